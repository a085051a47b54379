"""A backend for `torch.distributed` that runs on Gloo, and ends a process that breaks NCCL's rules.

- Only the main thread makes collectives. On the CPU that runs the backward pass too.
- Any two processes make the collectives that they share in one order, whatever the groups.
- Tensors are on the device. Here that is PyTorch's own memory, and not NumPy's or a mapped file's.
- ringsum makes no group while the default one has a device, as NCCL would then split that.

It writes a record of the collectives in the current folder.
"""

import atexit
import os
import secrets
import sys
import threading
import traceback
from collections import Counter
from functools import partial

import torch.distributed as dist

NAME, BROKEN = "strict", 86
"""Its name, and the exit code."""
_RECORD_BYTES, _HOOK = 100, 1 << 40
_shared = Counter()
"""How many collectives this process has had with each other."""
_files = {}


def register():
    dist.Backend.register_backend(NAME, _create, extended_api=True, devices=["cpu"])


def _create(options, _):
    ranks = options.global_ranks_in_group or [*range(options.group_size)]
    if not dist.is_initialized():
        _files["name"] = options.store.compare_set("strict", "", secrets.token_hex(4)).decode()
    elif dist.group.WORLD.bound_device_id and _is_called_by("/ringsum/replicas/"):
        _fail("ringsum has split the communicator of the whole job")
    check = partial(_check, options.group_id[:20], ranks[options.group_rank], ranks)
    options.process_group.register_pre_hook(_HOOK, check)
    # A group that outlived the interpreter with a hook of Python's would crash the process.
    atexit.register(options.process_group.unregister_pre_hook, _HOOK)
    place = options.group_rank, options.group_size
    return dist.ProcessGroupGloo(options.store, *place, options.timeout)


def _check(group, rank, ranks, collective):
    what = f"{collective.name.name} in group {group}"
    if threading.current_thread() is not threading.main_thread():
        _fail(f"a second thread has called {what}")
    tensors = *collective.input_tensors, *collective.output_tensors
    is_on_host = any(not each.untyped_storage().resizable() for each in tensors)
    if is_on_host and not _is_called_by("_object"):  # PyTorch moves a pickle to the device.
        _fail(f"{what} was given host memory")
    ours = what.encode().ljust(_RECORD_BYTES)
    for other in {*ranks} - {rank}:  # Whichever comes second sees the other's record.
        at, _shared[other] = _RECORD_BYTES * _shared[other], _shared[other] + 1
        os.pwrite(_record(rank, other), ours, at)
        theirs = os.pread(_record(other, rank), _RECORD_BYTES, at)
        if len(theirs) == _RECORD_BYTES and theirs != ours:
            _fail(f"the order differs: {rank} has {what}, and {other} {theirs.decode().strip()}")


def _record(writer, reader):
    if (writer, reader) not in _files:
        path = f"collectives-{_files['name']}-{writer}-{reader}"
        _files[writer, reader] = os.open(path, os.O_RDWR | os.O_CREAT)
    return _files[writer, reader]


def _is_called_by(words):
    frames = traceback.walk_stack(None)
    return any(words in f"{each.f_code.co_filename} {each.f_code.co_name}" for each, _ in frames)


def _fail(why):
    traceback.print_stack()
    print(f"NCCL would not allow this: {why}", file=sys.stderr, flush=True)
    os._exit(BROKEN)
