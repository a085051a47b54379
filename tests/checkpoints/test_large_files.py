"""Copies reuse their memory and go past the page cache, and neither changes a byte of a file."""

import errno
import fcntl
import os

import numpy as np
import pytest
from ringsum.checkpoints.pool import Pool
from ringsum.core.storage import Disk

MIB = 1 << 20


def random_bytes(size):
    data = Pool().take(size)
    data[:] = np.random.default_rng(size).integers(256, size=size, dtype=np.uint8)
    return data.data


def test_memory_is_used_again_only_once_its_last_reader_has_let_go():
    pool = Pool()
    hung_write = pool.take(100)[8:].data
    hung_write[0] = 1
    (later := pool.take(100))[:] = 2
    assert hung_write[0] == 1
    del hung_write
    assert pool.take(100)[8] == 1
    pool.trim()
    assert pool.take(100)[8] == 0
    assert later[8] == 2


@pytest.mark.parametrize("size", [0, MIB - 1, MIB, 2 * MIB + 4099])
@pytest.mark.parametrize("offset", [0, 1])
def test_a_file_has_its_bytes_whatever_their_length_and_address(tmp_path, size, offset):
    assert Disk(tmp_path).create("file", data := random_bytes(size + 1)[offset:][:size])
    assert (tmp_path / "file").read_bytes() == data


@pytest.mark.parametrize("fault", ["refused", "cut short", "torn"])
def test_a_file_is_whole_though_its_direct_write_fails(tmp_path, monkeypatch, fault):
    def control(descriptor, command, flags=0, usual=fcntl.fcntl):
        if flags & os.O_DIRECT and fault == "refused":
            raise OSError(errno.EINVAL, "Invalid argument")
        return usual(descriptor, command, flags & ~os.O_DIRECT)

    def write(descriptor, data, usual=os.write):
        if fault == "cut short":
            return usual(descriptor, data[:5000])
        usual(descriptor, bytes(len(data)))
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(fcntl, "fcntl", control)
        patch.setattr(os, "write", write)
        assert Disk(tmp_path).create("file", data := random_bytes(2 * MIB + 5))
    assert (tmp_path / "file").read_bytes() == data
