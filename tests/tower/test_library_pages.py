import ctypes
import re
import ssl
from pathlib import Path

import numpy as np

from cellcascade.tower.library_pages import list_unmodified_mappings, unmap_library_pages


def read_file_resident_kb():
    return int(re.search(r"RssFile:\s+(\d+)", Path("/proc/self/status").read_text())[1])


def test_only_read_only_library_mappings_without_private_pages_are_listed():
    mappings = [
        ("1000-2000 r-xp", "/lib/libc.so.6", 0, 0),
        ("2000-3000 r--p", "/lib/libc.so.6", 4, 0),
        ("3000-4000 r--p", "/lib/libm.so.6", 0, 4),
        ("4000-5000 rw-p", "/lib/libm.so.6", 0, 0),
        ("5000-6000 r--p", "/data/blobs/weights", 0, 0),
        ("6000-7000 r--p", "/lib/libz.so", 0, 0),
    ]
    smaps = "".join(
        f"{header} 00000000 fe:00 1  {path}\nAnonymous: {anonymous_kb} kB\nSwap: {swap_kb} kB\nVmFlags: rd\n"
        for header, path, anonymous_kb, swap_kb in mappings
    )
    assert list_unmodified_mappings(smaps.encode().splitlines(keepends=True)) == [(0x1000, 0x2000), (0x6000, 0x7000)]


def test_unmapping_reduces_the_resident_set_and_keeps_relocations():
    matrix = np.arange(64, dtype=np.float32).reshape(8, 8)
    expected_product = matrix @ matrix
    resident_kb = read_file_resident_kb()
    unmap_library_pages()
    assert read_file_resident_kb() < resident_kb
    assert np.array_equal(matrix @ matrix, expected_product)
    assert ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).get_ciphers()
    assert ctypes.CDLL(None).abs(-3) == 3
