"""Starts child processes, relays their output, notices their ends, and lets none outlive us."""

import _thread
import fcntl
import io
import logging
import os
import resource
import select
import selectors
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil

from ringsum.core.errors import Error
from ringsum.core.reporting import JOINED
from ringsum.launch import janitor, pipelines, scratch
from ringsum.launch.replica import LANES, PIPES

OnLine = Callable[[str, bool], None]
"""Takes a line without its ending, and whether it came from standard error."""

_GRACE_SECONDS = 3.0
_LOADER = "pt_data_worker"
"""What PyTorch names a DataLoader's process."""
_LOOK_EVERY_SECONDS = 0.02
_TENDS_PIPES_EVERY_SECONDS = 2.0
_LONGEST_LINE_BYTES = _LARGEST_PIPE_BYTES = 1 << 20


class Child:
    """One run of a command, in a process group of its own.

    A scheduler signals every process, and a shell in front of the script dies of that while the
    script saves. So a run lasts as long as its command, or any process that has joined a job.
    """

    def __init__(
        self, popen: "subprocess.Popen[bytes]", reports: Path, lifeline: int, pipes: set[str]
    ) -> None:
        self.popen = popen
        self.lifeline = lifeline
        """The kernel kills the group when this descriptor closes, as at the launcher's death."""
        self.ended = threading.Event()
        """Set once the process is gone and all that it wrote has been relayed."""
        self.outlets: list[int] = []
        self._reports, self._own_pipes, self._is_stopping = reports, pipes, False
        self._scripts: set[int] = set()
        self._held: list[pipelines.Outlet] = []

    def signal(self, number: int) -> None:
        if self.popen.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.popen.pid, number)

    def ask_to_stop(self) -> None:
        """Sends SIGTERM. From now on the run lasts as long as any of its processes."""
        self._is_stopping = True
        self.keep_outputs_open()
        members = {*self._members()}
        savers = {pid for pid in members if _handles(pid, signal.SIGTERM)}.union(self._joined())
        # As `tee`, which must outlive a script that prints while it saves. It ends with its input.
        readers = pipelines.readers_of(savers, members - savers)
        if readers or _LOADER in self._names().values():
            _send(signal.SIGTERM, sorted(members - readers))
        else:
            self.signal(signal.SIGTERM)

    def keep_outputs_open(self) -> None:
        """A signal may kill whatever reads the script's output, and `print` would fail its save.

        Nothing is read here, since that would take lines from a reader that lives on.
        """
        for output in (Path(f"/proc/{pid}/fd/{at}") for pid in self._joined() for at in (1, 2)):
            with suppress(OSError):
                if output.is_fifo():
                    self.outlets.append(outlet := os.open(output, os.O_RDONLY | os.O_NONBLOCK))
                    fcntl.fcntl(outlet, fcntl.F_SETPIPE_SZ, _LARGEST_PIPE_BYTES)

    def tend_pipes(self) -> None:
        """Holds the pipes that a script prints into, from its `join` on."""
        new = {*self._joined()} - self._scripts
        self._scripts |= new
        if pipelines.outputs_of(new) - self._own_pipes:
            for reader in pipelines.readers_of(new, {*self._members()} - new):
                with suppress(OSError):
                    self._held.append(pipelines.Outlet(reader))
        for outlet in [it for it in self._held if it.has_served()]:
            self._held.remove(outlet)
            outlet.close()

    def close(self) -> None:
        for descriptor in (self.lifeline, *self.outlets):
            os.close(descriptor)
        for outlet in self._held:
            outlet.close()

    def warn(self, number: int) -> bool:
        _send(number, handlers := self.handlers_of(number))
        return bool(handlers)

    def handlers_of(self, number: int) -> list[int]:
        """Among those that have joined the job, or before then among all."""
        return [pid for pid in self._joined() or self._members() if _handles(pid, number)]

    def is_frozen(self) -> bool:
        """Whether a signal has stopped all its processes that have joined the job."""
        return {*map(_state, self._joined())} == {b"T"}

    def watch_a_survivor(self) -> int | None:
        """Once the command has ended: a descriptor for the end of a process that prolongs it."""
        end = os.waitid(os.P_PID, self.popen.pid, os.WEXITED | os.WNOWAIT)
        is_killed = end and (end.si_code, end.si_status) == (os.CLD_KILLED, signal.SIGKILL)
        scripts = [] if is_killed else self._joined()
        if self._is_stopping:
            self._kill_orphaned_loaders()
        for pid in scripts + self._members() if self._is_stopping else scripts:
            if _is_alive(pid):
                return _watch(pid)
        return None

    def _kill_orphaned_loaders(self) -> None:
        """They keep their script's pipes open, for whose closing its other children may wait."""
        names = self._names()
        for pid in (pid for pid, name in names.items() if name == _LOADER):
            with suppress(psutil.Error):
                if (loader := psutil.Process(pid)).ppid() not in names:
                    loader.kill()

    def _joined(self) -> list[int]:
        folder = self._reports / f"{JOINED}{self.popen.pid}"
        pids = (int(path.name) for path in folder.glob("*"))
        return [pid for pid in pids if _is_in_group(pid, self.popen.pid)]

    def _members(self) -> list[int]:
        """A DataLoader raises if its processes die, and without their script they never end."""
        return [pid for pid, name in self._names().items() if name != _LOADER]

    def _names(self) -> dict[int, str]:
        return _names_in_group(self.popen.pid) if self.popen.returncode is None else {}


def _watch(pid: int) -> int:
    """A descriptor that can be read once the process has ended.

    A pidfd would do, but conda's Python has none, and nor has RHEL 8's kernel.
    """

    def wait() -> None:
        try:
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        except ChildProcessError:
            while _is_alive(pid):
                time.sleep(_LOOK_EVERY_SECONDS)
        os.eventfd_write(ended, 1)

    ended = os.eventfd(0)
    _thread.start_new_thread(wait, ())  # `threading` would take locks, which Ctrl-C can leave held.
    return ended


def _is_alive(pid: int) -> bool:
    return _state(pid) != b"Z"


def _state(pid: int) -> bytes:
    """The kernel's letter for it. One that has gone counts as a zombie."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][:1]
    return b"Z"


def _send(number: int, pids: Sequence[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _handles(pid: int, number: int) -> bool:
    with suppress(OSError):
        caught = Path(f"/proc/{pid}/status").read_bytes().rpartition(b"SigCgt:")[2].split()[0]
        return bool(int(caught, 16) >> (number - 1) & 1)
    return False


def _is_in_group(pid: int, group: int) -> bool:
    with suppress(ProcessLookupError):
        return os.getpgid(pid) == group
    return False


def _names_in_group(group: int) -> dict[int, str]:
    names = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            if os.getpgid(pid) == group:
                names[pid] = Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
    return names


class Supervisor:
    """One thread relays for all the children, so that a thousand of them cost little.

    It takes no lock that a launcher waits on. Ctrl-C raises at any point in the launcher's thread,
    and so could leave that lock held, and no child would ever be reaped.
    """

    def __init__(self) -> None:
        self.directory, self._claim = scratch.create()
        """Private scratch space, removed at the end."""
        self._exits = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        if signal.getsignal(signal.SIGCHLD) is signal.SIG_IGN:
            # Inherited from a job runner. The kernel would reap every child, and all would read 0.
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._janitor = subprocess.Popen(
            [sys.executable, "-I", "-S", janitor.__file__, self.directory],
            stdin=subprocess.PIPE,
            start_new_session=True,
        )
        self._children: list[Child] = []
        self._selector = selectors.EpollSelector()
        self._closing = os.eventfd(0)
        self._selector.register(self._closing, selectors.EVENT_READ)
        self._thread = threading.Thread(target=self._serve, name="supervisor", daemon=True)
        self._thread.start()

    def spawn(self, command: Sequence[str], env: Mapping[str, str], on_line: OnLine) -> Child:
        far_end, lifeline = os.pipe()
        outlets, inlets = zip(
            *(os.pipe() for _ in range(2 + 2 * int(env.get(LANES, 0)))), strict=True
        )
        pipes = [_Pipe(outlet, on_line, at % 2 == 1) for at, outlet in enumerate(outlets)]
        try:
            popen = subprocess.Popen(
                command,
                env={**env, PIPES: " ".join(map(str, inlets[2:]))},
                stdin=subprocess.DEVNULL,
                stdout=inlets[0],
                stderr=inlets[1],
                start_new_session=True,
                pass_fds=[far_end, *inlets[2:]],
            )
        except OSError as error:
            os.close(lifeline)
            advice = f". Write `python {command[0]}`" if command[0].endswith(".py") else ""
            raise Error(f"cannot start `{command[0]}`: {error.strerror}{advice}") from None
        else:
            fcntl.fcntl(far_end, fcntl.F_SETOWN, -popen.pid)
            fcntl.fcntl(far_end, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(far_end, fcntl.F_SETFL, os.O_ASYNC)
        finally:
            for descriptor in far_end, *inlets:
                os.close(descriptor)
        child = Child(popen, self.directory, lifeline, {*map(pipelines.name_of, outlets)})
        exit_watch = _watch(popen.pid)
        for pipe in pipes:
            self._selector.register(pipe.file, selectors.EVENT_READ, partial(self._relay, pipe))
        reap = partial(self._reap, child, exit_watch, pipes)
        self._selector.register(exit_watch, selectors.EVENT_READ, reap)
        self._children.append(child)
        return child

    def wait_for_an_exit(self, timeout: float) -> None:
        """A `SimpleQueue` would wait for ever, if a signal's handler returned after the timeout."""
        (waiting := select.poll()).register(self._exits, select.POLLIN)
        waiting.poll(1000 * timeout)
        with suppress(BlockingIOError):
            os.eventfd_read(self._exits)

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
        os.close(self._exits)
        self._janitor.communicate()
        shutil.rmtree(self.directory, ignore_errors=True)  # The janitor may have been killed.
        self._claim.close()

    def _serve(self) -> None:
        tended_at = time.monotonic()
        while True:
            for key, _ in self._selector.select(_TENDS_PIPES_EVERY_SECONDS):
                if key.fd == self._closing:
                    return
                key.data()
            if time.monotonic() - tended_at >= _TENDS_PIPES_EVERY_SECONDS:
                for child in (it for it in self._children if not it.ended.is_set()):
                    with suppress(OSError):
                        child.tend_pipes()
                tended_at = time.monotonic()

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
        if (watch := child.watch_a_survivor()) is not None:
            reap = partial(self._reap, child, watch, pipes)
            self._selector.register(watch, selectors.EVENT_READ, reap)
            return
        # Its own children go with it. Until it is reaped, the group's number cannot be reused.
        child.signal(signal.SIGKILL)
        child.close()
        for pipe in pipes:
            self._finish(pipe)
        child.popen.wait()
        child.ended.set()
        os.eventfd_write(self._exits, 1)


class _Pipe:
    """Cuts one of a child's outputs into lines."""

    def __init__(self, descriptor: int, on_line: OnLine, is_error: bool) -> None:
        os.set_blocking(descriptor, False)
        self.file = io.FileIO(descriptor)
        self._on_line = on_line
        self._is_error = is_error
        self._unfinished = b""

    def read(self) -> bytes | None:
        """Relays what has arrived and returns it: None if nothing yet, and empty at the end."""
        if (data := self.file.read(1 << 16)) is None:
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


def raise_descriptor_limit() -> None:
    """The usual soft limit of 1,024 is spent by 250 workers."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
