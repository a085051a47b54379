"""A named process of a job, a worker or a member of the store, and the ways that it can fail."""

import secrets
import signal
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from functools import partial

from ringsum.core.launchers import START
from ringsum.core.warm import WARM, give_a_place
from ringsum.launch.supervisor import Child, Supervisor

Output = Callable[[str, str, bool], None]
"""Takes a process's name, one of its lines, and whether that came from standard error.

It is called on the thread that watches all the processes, so it must not wait for any of them.
"""


class Process:
    """It may be started many times. `command` and `env` may be changed between runs."""

    def __init__(
        self,
        supervisor: Supervisor,
        name: str,
        command: Sequence[str],
        env: Mapping[str, str],
        output: Output,
    ) -> None:
        self.name = name
        self.command = list(command)
        self.env = dict(env)
        self.on_its_host: Callable[[], AbstractContextManager[None]] = nullcontext
        """Inside this block, new sockets and processes see the network as this process does."""
        self.starts = 0
        self.started_at = 0.0
        self._supervisor = supervisor
        self._on_line = partial(output, name)
        self._warm: Process | None = None
        self._child: Child | None = None
        self._early_warnings: list[int] | None = None
        """Those that come while a run is being started."""

    @property
    def running(self) -> bool:
        """True for a paused process too."""
        return self._child is not None and not self._child.ended.is_set()

    @property
    def pid(self) -> int | None:
        return self._child.popen.pid if self._child and self.running else None

    @property
    def returncode(self) -> int | None:
        """Of the latest run, once it has ended. Negative for a signal."""
        return self._child.popen.returncode if self._child and not self.running else None

    def start(self, extra_env: Mapping[str, str] | None = None) -> None:
        """Starts a run. `extra_env` holds for this run alone."""
        if self.running:
            raise RuntimeError(f"{self.name} is already running")
        env = {**self.env, **(extra_env or {}), START: secrets.token_hex(8)}
        self._early_warnings = warnings = list[int]()
        warm, self._warm = self._warm, None
        if warm and warm.running:
            give_a_place(warm.env[WARM], {k: v for k, v in env.items() if warm.env.get(k) != v})
            self._child, warm._on_line = warm._child, self._on_line
        else:
            with self.on_its_host():
                self._child = self._supervisor.spawn(self.command, env, self._relay)
        self._early_warnings = None
        for number in warnings:
            self.warn(number)
        self.starts, self.started_at = self.starts + 1, time.monotonic()

    def inherit(self, warm: "Process") -> None:
        """Has the next run go on from one that waits for its place."""
        self._warm = warm

    def _relay(self, line: str, is_error: bool) -> None:
        self._on_line(line, is_error)

    def kill(self) -> None:
        """Sends SIGKILL, and returns once the process is gone."""
        self.signal(signal.SIGKILL)
        self.wait()

    def restart(self, extra_env: Mapping[str, str] | None = None) -> None:
        self.kill()
        self.start(extra_env)

    def ask_to_stop(self) -> None:
        """Sends SIGTERM. From now on it runs for as long as any of its children does."""
        if self._child:
            self._child.ask_to_stop()
        self.resume()

    def keep_outputs_open(self) -> None:
        if self._child:
            self._child.keep_outputs_open()

    def warn(self, number: int) -> bool:
        """Returns whether any of its processes handles that signal, and so has had it."""
        if self._early_warnings is not None:
            self._early_warnings.append(number)
            return False
        return bool(self._child and self._child.warn(number))

    def handles(self, number: int) -> bool:
        return bool(self._child and self._child.handlers_of(number))

    def is_frozen(self) -> bool:
        return bool(self._child and self._child.is_frozen())

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.signal(signal.SIGCONT)

    def signal(self, number: int) -> None:
        """Signals the process and its children, if it is running."""
        if self._child:
            self._child.signal(number)

    def wait(self, timeout: float | None = None) -> int | None:
        """Returns the exit code, or None if it still runs after `timeout` seconds."""
        if self._child:
            self._child.ended.wait(timeout)
        return self.returncode


def say(output: Output, line: str) -> None:
    """A line of the launcher's own."""
    output("ringsum", line, True)


def kill_together(processes: Sequence[Process]) -> float:
    """Returns once all are gone, with the seconds from the first signal to the last.

    On a crowded machine a process takes half a second to go, so all are signalled first.
    """
    began = time.monotonic()
    for process in processes:
        process.signal(signal.SIGKILL)
    spread = time.monotonic() - began
    for process in processes:
        process.wait()
    return spread
