import ctypes
import re
import ssl
from pathlib import Path

import numpy as np

from cellcascade.tower.library_pages import unmap_library_pages


def read_file_resident_kb():
    return int(re.search(r"RssFile:\s+(\d+)", Path("/proc/self/status").read_text())[1])


def test_unmapping_reduces_the_resident_set_and_keeps_relocations():
    matrix = np.arange(64, dtype=np.float32).reshape(8, 8)
    expected_product = matrix @ matrix
    resident_kb = read_file_resident_kb()
    unmap_library_pages()
    assert read_file_resident_kb() < resident_kb
    assert np.array_equal(matrix @ matrix, expected_product)
    assert ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).get_ciphers()
    assert ctypes.CDLL(None).abs(-3) == 3
