"""`ringsum run`: a whole job on this machine's loopback, or one host's agent in a fleet."""

import os
import shlex
import signal
import socket
import sys
import time
import zlib
from collections.abc import Callable
from contextlib import closing
from typing import Annotated, Any

import typer

from ringsum import _core
from ringsum.core.coordinator import Coordinator
from ringsum.core.errors import LOST, SettingError
from ringsum.core.launchers import is_restart
from ringsum.core.reporting import WORKER
from ringsum.launch import local
from ringsum.launch.agent import Agent
from ringsum.launch.board import Board, default_job
from ringsum.launch.crew import Crew
from ringsum.launch.identity import Claim, this_boot
from ringsum.launch.meeting import meeting_at
from ringsum.launch.printer import Printer
from ringsum.launch.process import Output, Process
from ringsum.launch.reasons import After, run_again, succeeds_without, unfinished, worst
from ringsum.launch.replica import reserve_a_port
from ringsum.launch.roster import Terms
from ringsum.launch.supervisor import Supervisor, raise_descriptor_limit
from ringsum.launch.variables import Group, Layout
from ringsum.tools.cli import local_jobs, options

_ECHO_SECONDS = 1.0
"""`timeout` and the like signal a process, and then its group. That is one signal."""
_FLEET_RESTARTS = 3
_TIDIES = "_RINGSUM_TIDIES"
"""Has workers also remove other launchers' leftovers. From the lab, all would look dead."""
_OF_A_FLEET = ["per_host", "min_hosts", "wait", "lost_after", "host", "names", "launch"]
_OF_A_FLEET += ["health_check", "warm_spares"]


def _fleet(words: str, **more: Any) -> Any:
    return typer.Option(help=words, rich_help_panel="On each host of a fleet", **more)


def run(
    context: typer.Context,
    command: options.Command,
    workers: Annotated[
        int | None,
        typer.Option("--workers", "-n", min=1, help="Run a job of this many workers here."),
    ] = None,
    store: Annotated[str, typer.Option(hidden=True)] = "coordinator",
    # Gains a job that gets its dead workers back. Off with -n since a lockstep script that does not
    # resume would train from its start again, as under torchrun. Turn it on for a `Job`, or a
    # script that resumes. See journal/who-is-in-a-job.md.
    restarts: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="How many times a failed worker is started again, in lockstep with all. In a "
            "fleet, an hour of running starts the count afresh.",
            show_default=f"0, or {_FLEET_RESTARTS} with --hosts",
        ),
    ] = None,
    processes: options.Processes = None,
    group: Annotated[
        Group | None,
        typer.Option(
            help="With --processes, what torch.distributed covers. Only a replica that has a group "
            "of its own is restarted alone, as a `Job` wants.",
            show_default="replica, or job with --hosts",
        ),
    ] = None,
    grace: Annotated[
        float,
        typer.Option(min=0, help="Seconds that the workers have to save, after a signal to end."),
    ] = 1800.0,
    after: Annotated[
        After,
        typer.Option(
            help="Whose script must run to its end after a `Job`: that of all ranks, or of rank 0."
        ),
    ] = After.ALL,
    hosts: Annotated[
        int | None, _fleet("How many hosts train. The rest are spares.", min=1)
    ] = None,
    per_host: Annotated[int, _fleet("Workers on each host.", min=1)] = 1,
    min_hosts: Annotated[
        int | None, _fleet("The fewest that the job starts on.", min=1, show_default="half")
    ] = None,
    wait: Annotated[
        float, _fleet("Seconds without an arrival, before it starts with too few.", min=0)
    ] = 60.0,
    lost_after: Annotated[float, _fleet("Seconds that an agent may be silent.", min=2)] = 10.0,
    host: Annotated[
        str | None,
        _fleet(
            "This host's name.", envvar=["RINGSUM_HOST", "SLURMD_NODENAME"], show_default="hostname"
        ),
    ] = None,
    names: Annotated[
        str,
        _fleet("The hosts to expect, such as a,n[1-8].", envvar="SLURM_STEP_NODELIST"),
    ] = "",
    launch: Annotated[
        str,
        _fleet(
            "Names this launch. A host that comes after its end then starts no new one.",
            envvar="RINGSUM_LAUNCH",
        ),
    ] = "",
    health_check: Annotated[
        str, _fleet("A shell command that must succeed before this host takes a place.")
    ] = "",
    # Gains the script's start-up when a spare takes a place. Off since the script then runs before
    # it has a rank, and holds the spare's memory. Turn it on if it needs no rank before its job.
    # See journal/spares-checks-and-sizes.md.
    warm_spares: Annotated[
        bool, _fleet("A spare runs the script as far as its job, and waits there for a place.")
    ] = False,
) -> None:
    """Run a job on this machine: ringsum run -n 8 -- python train.py

    Or run the same on each host of a fleet: ringsum run --hosts 32 -- python train.py
    That needs RINGSUM_COORDINATOR, RINGSUM_SECRET and RINGSUM_JOB.

    When a worker of a `Job` or of `join` dies, the others go on, and it is restarted alone. A
    lockstep job is restarted whole. A worker that exits with 70 is never restarted. The exit code
    is 0 if every worker's last run succeeded, or with `--after leader` rank 0's after a `Job`, and
    75 if a `Job` has paused. Otherwise it is that of the first to fail for good.

    In a fleet, SIGTERM to one agent drains its host, and to all it saves and pauses the job. Every
    agent exits with the job's code, which is 75 for a pause. A host that leaves a job that goes on
    exits with 143, or with 0 after `ringsum drain`.
    """
    if (workers is None) == (hosts is None):
        raise typer.BadParameter("give -n for a job on this machine, or --hosts for a fleet")
    if store != "coordinator":
        raise typer.BadParameter(
            "for etcd, set RINGSUM_COORDINATOR, and give --hosts 1 --per-host N"
        )
    for name in _OF_A_FLEET if workers else ():
        if getattr(context.get_parameter_source(name), "name", "") == "COMMANDLINE":
            raise typer.BadParameter(f"--{name.replace('_', '-')} goes only with --hosts")
    os.environ.setdefault(_TIDIES, "1")
    raise_descriptor_limit()
    with closing(Printer()) as printer, closing(Supervisor()) as supervisor:
        if hosts is None:
            layout = Layout(workers or 1, processes, group or Group.REPLICA)
            raise typer.Exit(
                _run_here(command, layout, restarts or 0, grace, after, supervisor, printer)
            )
        if (min_hosts or 0) > hosts:
            raise typer.BadParameter("--min-hosts cannot be more than --hosts")
        layout = Layout(per_host, processes, group or Group.JOB)
        if warm_spares and layout.is_one_group:
            raise typer.BadParameter("--warm-spares with --processes needs --group replica")
        shape = f"ringsum {_core.VERSION} with --per-host {per_host}"
        shape += f" --processes {processes} --group {layout.group.value}" if processes else ""
        shape += " --after leader" if after == After.LEADER else ""
        digest = zlib.crc32(os.fsencode(shlex.join(command)))
        allocation, step = (os.environ.get(key, "") for key in ("SLURM_JOB_ID", "SLURM_STEP_ID"))
        terms = Terms(
            hosts=hosts,
            min_hosts=min_hosts or (hosts + 1) // 2,
            per_host=per_host,
            restarts=_FLEET_RESTARTS if restarts is None else restarts,
            wait=wait,
            lost_after=lost_after,
            claim=Claim(shape, launch, f"{digest:08x}", allocation, step, this_boot()),
            names=frozenset(options.host_names(names, "--names")),
            is_requeued=is_restart(),
            after=after,
            replace_after=_replace_after(),
        )
        agent = Agent(
            command,
            layout,
            terms,
            board=(board := _board()),
            host=host or socket.gethostname(),
            grace=grace,
            supervisor=supervisor,
            output=printer,
            health_check=health_check,
            warms_up=warm_spares,
        )
        _hear_signals(agent.leave, agent.warn)
        found_by = zip(local_jobs.VARIABLES, (board.url, board.job, board.secret), strict=True)
        local_jobs.publish(supervisor.directory, dict(found_by))
        raise typer.Exit(agent.run())


def _run_here(
    command: list[str],
    layout: Layout,
    restarts: int,
    grace: float,
    after: After,
    supervisor: Supervisor,
    output: Output,
) -> int:
    """The launcher itself serves the store, which so lives exactly as long as the job can."""
    folder, env = supervisor.directory, local.identity()
    job, secret = env["RINGSUM_JOB"], env["RINGSUM_SECRET"]
    with Coordinator(secret=secret) as store, reserve_a_port("127.0.0.1") as master:
        env |= layout.shared(folder, 1) | meeting_at("127.0.0.1", master.getsockname()[1], "lo")
        env = {**os.environ, **env, "RINGSUM_COORDINATOR": store.url}
        places, command = (layout.own(0, n) for n in range(layout.workers)), layout.command(command)
        workers = [Process(supervisor, own[WORKER], command, env | own, output) for own in places]
        crew = Crew(workers, folder, output)
        crew.restarts, crew.grace, crew.after = restarts, grace, after
        crew.is_told_whole, crew.knows_the_past = layout.is_one_group, not is_restart()

        def stop(_: int) -> None:
            crew.ask_to_stop(grace)
            crew.say(f"workers have {grace:g} s to end; a second Ctrl-C kills them")

        heard = _hear_signals(stop, crew.warn)
        local_jobs.publish(folder, env)
        crew.start()
        code = local.run(crew, supervisor, lambda: local.look(store.url, job, secret))
    if crew.has_succeeded and not heard:
        lost = [worker for worker in crew.workers if worker.returncode]
        if owing := [worker.name for worker in lost if crew.is_needed(worker)]:
            crew.say(f"the {unfinished(owing)}. {run_again(has_rank_0='w0' not in owing)}")
            return worst([code]) or 1
        if lost:
            crew.say(succeeds_without(worker.name for worker in lost))
        return 0
    if crew.is_paused or crew.has_quit_on_a_warning:
        return LOST
    return 128 + heard[0][0] if heard else worst([code])


def _replace_after() -> float:
    try:
        return _core.Observer.replace_after()
    except ValueError as error:
        raise SettingError(str(error)) from None


def _board() -> Board:
    if not (url := os.environ.get("RINGSUM_COORDINATOR")):
        raise SettingError(
            "--hosts needs RINGSUM_COORDINATOR, the store at which the hosts meet. Start one with "
            "`ringsum coordinator --listen ADDRESS:7400`, and set it to ringsum://ADDRESS:7400"
        )
    return Board(url, os.environ.get("RINGSUM_JOB") or default_job())


def _hear_signals(
    stop: Callable[[int], None], warn: Callable[[int], None]
) -> list[tuple[int, float]]:
    """Returns a list that holds each signal to end, once it has come, with its time."""
    heard: list[tuple[int, float]] = []

    def hear(number: int, _: object) -> None:
        heard.append((number, now := time.monotonic()))
        if len(heard) == 1:
            stop(number)
        elif number == signal.SIGINT and now > heard[0][1] + _ECHO_SECONDS:
            # A scheduler may send SIGTERM twice, so only a second Ctrl-C cuts a save short.
            sys.exit(128 + number)

    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, hear)
    for number in (signal.SIGUSR1, signal.SIGUSR2):  # A scheduler's warning of a time limit.
        signal.signal(number, lambda number, _: warn(number))
    return heard
