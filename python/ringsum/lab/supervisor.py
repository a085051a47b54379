"""Starts child processes, relays their output, notices their ends, and lets none outlive us."""

import logging
import os
import selectors
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import IO

from ringsum.lab import janitor
from ringsum.lab.errors import LabError

OnLine = Callable[[str, bool], None]
"""Takes a line without its ending, and whether it came from standard error."""

_GRACE_SECONDS = 3.0
_SIGNAL_SPREAD_SECONDS = 5.0
"""A scheduler signals every process, so a shell may die of that before the launcher has heard."""
_POLL_SECONDS = 0.25
_LOADER = "pt_data_worker"
"""What PyTorch names a DataLoader's process."""
_LONGEST_LINE_BYTES = 1 << 20
_SHARED_MEMORY = Path("/dev/shm")
_LEAST_SHARED_BYTES = 1 << 30


class Child:
    """One run of a command, in a process group of its own."""

    def __init__(self, popen: "subprocess.Popen[bytes]") -> None:
        self.popen = popen
        self.ended = threading.Event()
        """Set once the process is gone and all that it wrote has been relayed."""
        self.may_linger = False
        """It lasts until its whole group has ended. A shell may die while its script saves."""
        self.warnings: set[int] = set()
        """The signals that `warn` has passed on. The process itself may have had them too."""
        self.inner_warnings: set[int] = set()
        """Those that it has sent to a bash behind that process."""
        self.warned: set[int] = set()
        """The other programs that it has warned, without their forks."""
        self.died_at: float | None = None
        """When the process itself was seen to have ended."""

    def signal(self, number: int) -> None:
        if self.popen.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.popen.pid, number)

    def ask_to_stop(self) -> None:
        """A DataLoader raises if its processes die, so they are left to end with their script."""
        names = _names_in_group(self.popen.pid) if self.popen.returncode is None else {}
        if _LOADER not in names.values():
            return self.signal(signal.SIGTERM)
        for pid in (pid for pid, name in names.items() if name != _LOADER):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)

    def warn(self, number: int) -> None:
        """Any other process would die of it, such as a shell in front of the script."""
        names = _names_in_group(self.popen.pid) if self.popen.returncode is None else {}
        others = (pid for pid, name in names.items() if name != _LOADER)
        parents = {}
        for pid in others:
            with suppress(OSError):
                status = Path(f"/proc/{pid}/status").read_bytes()
                if int(status.rpartition(b"SigCgt:")[2].split()[0], 16) >> (number - 1) & 1:
                    parents[pid] = int(status.rpartition(b"PPid:")[2].split()[0])
        # All is noted first, since the first process may die of it, and is then reaped at once.
        for pid, parent in parents.items():
            if pid == self.popen.pid:
                continue
            if _is_bash(pid):
                self.inner_warnings.add(number)
            if not (parent in parents and _is_a_fork(pid, parent)):
                self.warned.add(pid)
        self.warnings.add(number)
        for pid in parents:
            with suppress(OSError):
                os.kill(pid, number)

    def has_died_of_a_warning(self) -> bool:
        """As bash does if it has an EXIT trap, for which it catches every fatal signal.

        A shell in front of that one tells of it by its exit code.
        """
        if (code := self._status(os.CLD_EXITED)) is not None:
            return code - 128 in self.inner_warnings
        return self._status(os.CLD_KILLED) in self.warnings

    def may_yet_be_asked_to_stop(self) -> bool:
        """Whether it has just died of a scheduler's signal, and left others that may be saving."""
        self.died_at = self.died_at or time.monotonic()
        is_recent = time.monotonic() < self.died_at + _SIGNAL_SPREAD_SECONDS
        unheard = {signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2} - self.warnings
        if self.may_linger or not is_recent or self._status(os.CLD_KILLED) not in unheard:
            return False
        if (watch := _watch_a_member(self.popen.pid, None)) is not None:
            os.close(watch)
        return watch is not None

    def _status(self, how: int) -> int | None:
        """Its exit code or its fatal signal, if it has ended in that way."""
        end = None
        with suppress(ChildProcessError):
            end = os.waitid(os.P_PID, self.popen.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return end.si_status if end is not None and end.si_code == how else None


def _is_bash(pid: int) -> bool:
    with suppress(OSError):
        return os.path.basename(os.readlink(f"/proc/{pid}/exe")) == "bash"
    return False


def _is_a_fork(pid: int, parent: int) -> bool:
    """Or another run of its parent's program. Such a helper may never end by itself."""
    with suppress(OSError):
        return os.path.samefile(f"/proc/{pid}/exe", f"/proc/{parent}/exe")
    return False


def _names_in_group(group: int) -> dict[int, str]:
    names = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            if os.getpgid(pid) == group:
                names[pid] = Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
    return names


class Supervisor:
    """One thread serves all the children, so that a thousand of them cost little.

    It takes no lock that a launcher waits on. Ctrl-C raises at any point in the launcher's thread,
    and so could leave that lock held, and no child would ever be reaped.
    """

    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="ringsum-", dir=_scratch_parent()))
        """Private scratch space, removed at the end."""
        self.exits: SimpleQueue[Child] = SimpleQueue()
        """Each child, once it has ended."""
        if signal.getsignal(signal.SIGCHLD) is signal.SIG_IGN:
            # Inherited from a job runner. The kernel would reap every child, and all would read 0.
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._janitor = subprocess.Popen(
            [sys.executable, "-I", "-S", janitor.__file__, self.directory],
            stdin=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        self._children: list[Child] = []
        self._undecided: list[tuple[Child, list[_Pipe]]] = []
        """Those that `may_yet_be_asked_to_stop`."""
        self._selector = selectors.EpollSelector()
        self._closing = os.eventfd(0)
        self._selector.register(self._closing, selectors.EVENT_READ)
        self._thread = threading.Thread(target=self._serve, name="supervisor", daemon=True)
        self._thread.start()

    def spawn(self, command: Sequence[str], env: Mapping[str, str], on_line: OnLine) -> Child:
        try:
            popen = subprocess.Popen(
                command,
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                start_new_session=True,
            )
        except OSError as error:
            raise LabError(f"cannot start `{command[0]}`: {error.strerror}") from None
        assert popen.stdout and popen.stderr
        child = Child(popen)
        self._tell_janitor(f"+{popen.pid}")
        pipes = [_Pipe(popen.stdout, on_line, False), _Pipe(popen.stderr, on_line, True)]
        exit_watch = os.pidfd_open(popen.pid)
        for pipe in pipes:
            self._selector.register(pipe.file, selectors.EVENT_READ, partial(self._relay, pipe))
        reap = partial(self._reap, child, exit_watch, pipes)
        self._selector.register(exit_watch, selectors.EVENT_READ, reap)
        self._children.append(child)
        return child

    def close(self) -> None:
        """Asks every child to end, kills those that don't, and removes the directory."""
        for child in self._children:
            child.signal(signal.SIGTERM)
            child.signal(signal.SIGCONT)
        deadline = time.monotonic() + _GRACE_SECONDS
        for child in self._children:
            if not child.ended.wait(max(0.0, deadline - time.monotonic())):
                child.signal(signal.SIGKILL)
        for child in self._children:
            child.ended.wait()
        os.eventfd_write(self._closing, 1)
        self._thread.join()
        self._selector.close()
        os.close(self._closing)
        self._janitor.communicate()
        shutil.rmtree(self.directory, ignore_errors=True)  # The janitor may have been killed.

    def _serve(self) -> None:
        looked_at = 0.0
        while True:
            for key, _ in self._selector.select(_POLL_SECONDS if self._undecided else None):
                if key.fd == self._closing:
                    return
                key.data()
            if self._undecided and time.monotonic() > looked_at + _POLL_SECONDS:
                undecided, self._undecided = self._undecided, []
                for child, pipes in undecided:
                    self._end_or_linger(child, pipes)
                looked_at = time.monotonic()

    def _relay(self, pipe: "_Pipe") -> None:
        if not pipe.file.closed and pipe.read() == b"":
            self._finish(pipe)

    def _finish(self, pipe: "_Pipe") -> None:
        if not pipe.file.closed:
            self._selector.unregister(pipe.file)
            pipe.drain_and_close()

    def _reap(self, child: Child, exit_watch: int, pipes: list["_Pipe"]) -> None:
        self._selector.unregister(exit_watch)
        os.close(exit_watch)
        self._end_or_linger(child, pipes)

    def _end_or_linger(self, child: Child, pipes: list["_Pipe"]) -> None:
        if child.may_yet_be_asked_to_stop():
            return self._undecided.append((child, pipes))
        may_linger = child.may_linger or child.has_died_of_a_warning()
        among = None if child.may_linger else child.warned
        if may_linger and (watch := _watch_a_member(child.popen.pid, among)) is not None:
            reap = partial(self._reap, child, watch, pipes)
            self._selector.register(watch, selectors.EVENT_READ, reap)
            return
        # Its own children go with it. Until it is reaped, the group's number cannot be reused.
        child.signal(signal.SIGKILL)
        self._tell_janitor(f"-{child.popen.pid}")
        for pipe in pipes:
            self._finish(pipe)
        child.popen.wait()
        child.ended.set()
        self.exits.put(child)

    def _tell_janitor(self, line: str) -> None:
        assert self._janitor.stdin
        with suppress(BrokenPipeError):
            self._janitor.stdin.write(f"{line}\n".encode())


def _watch_a_member(group: int, among: set[int] | None) -> int | None:
    """A descriptor that is readable once some live process of the group has ended.

    A DataLoader's do not count. Without their script they may never end.
    """
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            if os.getpgid(pid) == group and (among is None or pid in among):
                name, _, state = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")
                if not (state.startswith(b"Z") or name.endswith(_LOADER.encode())):
                    return os.pidfd_open(pid)
    return None


class _Pipe:
    """Cuts one of a child's outputs into lines."""

    def __init__(self, file: IO[bytes], on_line: OnLine, is_error: bool) -> None:
        os.set_blocking(file.fileno(), False)
        self.file = file
        self._on_line = on_line
        self._is_error = is_error
        self._unfinished = b""

    def read(self) -> bytes | None:
        """Relays what has arrived and returns it: None if nothing yet, and empty at the end."""
        try:
            data = os.read(self.file.fileno(), 1 << 16)
        except BlockingIOError:
            return None
        # A carriage return ends a line too, or a progress bar would show only at the end.
        lines = (self._unfinished + data).splitlines(keepends=True)
        self._unfinished = b""
        for line in lines:
            if line.endswith((b"\n", b"\r")) or len(line) >= _LONGEST_LINE_BYTES:
                self._emit(line)
            else:
                self._unfinished = line
        return data

    def drain_and_close(self) -> None:
        while self.read():
            pass
        if self._unfinished:
            self._emit(self._unfinished)
        self.file.close()

    def _emit(self, line: bytes) -> None:
        try:
            self._on_line(line.rstrip(b"\r\n").decode(errors="replace"), self._is_error)
        except OSError:
            pass  # Whoever read our output may be gone, as after `| head`. The job goes on.
        except Exception:
            # Were this thread to end, no child would be reaped, and the launcher would never end.
            logging.getLogger("ringsum").exception("cannot relay the line %r", line)


def _scratch_parent() -> Path | None:
    """Shared memory, unless it is missing or as small as a container's default."""
    if not os.access(_SHARED_MEMORY, os.W_OK):
        return None
    return _SHARED_MEMORY if shutil.disk_usage(_SHARED_MEMORY).free > _LEAST_SHARED_BYTES else None
