"""The worker's end of the faults that strike at a chosen place, or make its storage fail.

The nemesis leaves orders as files. The first worker to remove one has taken it.
"""

import errno
import os
import signal
import sys
import time
from contextlib import suppress

import obstore
from crew import record

READS = {"open", "os.listdir", "get", "head", "list_with_delimiter"}
WRITES = {"os.link", "os.rename", "os.remove", "os.mkdir", "os.rmdir", "write", "put", "delete"}


def order(name):
    with suppress(FileNotFoundError):
        return os.readlink(f"orders/{name}")


def take(name):
    with suppress(FileNotFoundError):
        if text := order(name):
            os.unlink(f"orders/{name}")
            return text


def pass_by(place):
    """At a trap the whole process stands still, until the nemesis has struck."""
    if seconds := take(f"stall.{place}"):
        time.sleep(float(seconds))
    if os.urandom(1)[0] < 256 * float(order(f"trap.{place}") or 0) and take(f"trap.{place}"):
        record("trapped", place=place, pid=os.getpid())
        os.kill(os.getpid(), signal.SIGSTOP)


def sickness():
    return order(f"sick.{os.environ['CHECK_HOST']}")


def before(call):
    pass_by("write" if call in WRITES else "read")
    while sickness() == "hangs":
        time.sleep(0.02)
    kind = sickness()
    if kind in ("ESTALE", "EIO") or (kind in ("ENOSPC", "EROFS") and call in WRITES):
        raise OSError(getattr(errno, kind), os.strerror(getattr(errno, kind)))


def watch_storage(location):
    def audit(event, arguments):
        if (event in READS or event in WRITES) and str(arguments[0]).startswith(location):
            before("write" if event == "open" and arguments[2] & os.O_WRONLY else event)

    def watch(module, name):
        usual = getattr(module, name)

        def call(*arguments, **options):
            if module is obstore:
                before(name)
            result = usual(*arguments, **options)
            if name in ("put", "link") and sickness() == "loses answers":
                raise OSError(errno.ETIMEDOUT, "the write was made, and its answer was lost")
            return result

        setattr(module, name, call)

    sys.addaudithook(audit)
    watch(os, "link")
    for name in "get", "head", "list_with_delimiter", "put", "delete":
        watch(obstore, name)
