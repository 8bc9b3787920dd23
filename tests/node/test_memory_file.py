import errno
import os

import pytest

from cellcascade.node.memory_file import create_memory_file


def test_file_needs_no_function_of_the_os_module_and_is_not_inherited(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with open(create_memory_file("test"), "r+b", buffering=0) as file:
        file.write(b"data")
        assert os.pread(file.fileno(), 8, 0) == b"data" and not os.get_inheritable(file.fileno())


def test_failure_is_an_os_error():
    with pytest.raises(OSError, match="memfd_create") as error:
        create_memory_file("x" * 300)
    assert error.value.errno == errno.EINVAL
