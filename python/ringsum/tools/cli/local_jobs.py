"""Finds the job that a command means. One of `ringsum run` on this machine needs no options.

The launcher leaves the job's address and secret in its scratch folder, which only its user can read
and which goes when it does.
"""

import json
import os
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import typer

from ringsum.core.fields import option
from ringsum.core.launchers import job_name
from ringsum.core.reporting import JOB
from ringsum.launch import scratch
from ringsum.launch.board import Board, default_job
from ringsum.tools.watch import Observer

_FILE = "job.json"
VARIABLES = ("RINGSUM_COORDINATOR", "RINGSUM_JOB", "RINGSUM_SECRET")


@dataclass
class Target:
    coordinator: str | None = option(
        None, "ringsum://host:port, or etcd://a:2379,...", envvar=VARIABLES[0], metavar="URL"
    )
    job: str | None = option(None, "The job's name.", envvar=VARIABLES[1])

    def observer(self, *, looks_here: bool = True) -> Observer:
        if looks_here and (env := find(self.coordinator, self.job)):
            return Observer(*map(env.__getitem__, VARIABLES))
        try:
            return Observer(self.coordinator or "", self.job or job_name())
        except ValueError as error:
            raise typer.BadParameter(str(error), param_hint="--coordinator") from None

    def board(self) -> Board:
        if env := find(self.coordinator, self.job, of_workers=False):
            return Board(*map(env.__getitem__, VARIABLES))
        return Board(self.coordinator or "", self.job or default_job())


def publish(folder: Path, env: Mapping[str, str]) -> None:
    (folder / _FILE).write_text(json.dumps({key: env[key] for key in VARIABLES}))


def running() -> list[dict[str, str]]:
    """The variables of each of this user's jobs. Several agents here may be of one job."""
    found: dict[str, dict[str, str]] = {}
    for folder in scratch.folders():
        with suppress(OSError):
            if text := (folder / _FILE).read_text():
                env = found.setdefault(text, json.loads(text))
                env[JOB] = env.get(JOB, "") + (folder / JOB).read_text()
    return [*found.values()]


def find(
    coordinator: str | None, job: str | None, *, of_workers: bool = True
) -> dict[str, str] | None:
    """The one job here that fits. None if there is none, but `coordinator` says where to look.

    A script may name its ring otherwise than its launcher has, and `of_workers` asks for that name.
    """
    here = [env for env in running() if coordinator in (None, env["RINGSUM_COORDINATOR"])]
    local = [env for env in here if job in (None, env["RINGSUM_JOB"], *_rings(env))]
    if of_workers:
        local = [env | {"RINGSUM_JOB": _ring_meant(env, job)} for env in local]
    if coordinator and job and not (local or os.environ.get("RINGSUM_SECRET")):
        local = [env | {"RINGSUM_JOB": job} for env in here]
    if len(local) != 1 and coordinator is None:
        urls = ", ".join(sorted(env["RINGSUM_COORDINATOR"] for env in local))
        found = f"several jobs: {urls}" if local else "no job"
        raise typer.BadParameter(
            f"say which job is meant, since `ringsum run` has {found} on this machine",
            param_hint="--coordinator",
        )
    return local[0] if len(local) == 1 else None


def _rings(env: Mapping[str, str]) -> list[str]:
    return env.get(JOB, "").splitlines()


def _ring_meant(env: Mapping[str, str], job: str | None) -> str:
    """The latest stands in for the launcher's name, if no ring has had that."""
    name, rings = job or env["RINGSUM_JOB"], _rings(env)
    return rings[-1] if rings and name not in rings else name
