"""A job's roster and its agents' reports, as keys of the store.

A call raises `ConnectionError` if the store does not answer, and `PermissionError` if it refuses.
"""

import json
import os
import zlib
from typing import Any

from ringsum import _core
from ringsum.core.errors import SettingError
from ringsum.core.secret import tag
from ringsum.launch.roster import Report, Roster

AGENTS_A_BUCKET = 32
"""With a key for each agent, nobody could list them. With one for all, their writes would clash."""
_FORM = 5
"""Raise it when a roster or a report changes, since an agent fails on one that it cannot read."""


class Board:
    def __init__(self, url: str, job: str, secret: str | None = None) -> None:
        self.url, self.job = url, job
        self.secret = secret or os.environ.get("RINGSUM_SECRET", "")
        """Empty for this user's own, which the core keeps to loopback."""
        try:
            self._store = _core.Store(url, self.secret)
        except ValueError as error:
            raise SettingError(f"the coordinator cannot be {url!r}: {error}") from None
        self._key = self.key_of(_FORM)
        self._version: int | None = None
        self._roster: Roster | None = None

    def key_of(self, form: int) -> str:
        """On etcd, an agent with a wrong secret must not overwrite a roster that it cannot read."""
        return f"ringsum/{self.job}/agents-{tag(f'agents {form}', self.secret)[:12]}"

    def roster(self) -> Roster | None:
        """It crosses the network only if it has changed. The caller must not change it."""
        if self._version is None or not self._store.is_at(self._key, self._version):
            self._version, fields = self.read(self._key)
            self._roster = Roster.read(fields) if fields else None
        return self._roster

    def replace(self, roster: Roster) -> bool:
        """Writes over the roster that was last read, unless another agent has done so."""
        assert self._version is not None
        return self.write(self._key, self._version, vars(roster) | {"serial": roster.serial + 1})

    def reports(self, roster: Roster) -> dict[str, Report]:
        buckets = (self.read(f"{self._key}/{at}")[1] for at in range(roster.buckets))
        return {agent: Report.read(row) for bucket in buckets for agent, row in bucket.items()}

    def file(self, agent: str, report: Report, roster: Roster) -> bool:
        """Returns False if another report came in between. It drops those of agents long gone."""
        key = bucket_of(self._key, agent, roster.buckets)
        version, bucket = self.read(key)
        listed = {*roster.present, *(seat.agent for seat in roster.seats)}
        kept = {a: r for a, r in bucket.items() if a in listed or Report(*r).roll >= roster.roll}
        return self.write(key, version, kept | {agent: report})

    def read(self, key: str) -> tuple[int, dict[str, Any]]:
        version, value = self._store.read(key)
        return version, json.loads(zlib.decompress(value)) if value else {}

    def write(self, key: str, version: int, fields: dict[str, Any]) -> bool:
        return self._store.swap(key, version, _packed(fields))

    def write_in_clear(self, key: str, version: int, fields: dict[str, Any]) -> bool:
        """For the agents of earlier releases, which decrypt nothing."""
        return self._store.swap_in_clear(key, version, _packed(fields))


def _packed(fields: dict[str, Any]) -> bytes:
    return zlib.compress(json.dumps(fields).encode())


def bucket_of(key: str, agent: str, buckets: int) -> str:
    """The key that holds an agent's report, under a roster's."""
    return f"{key}/{zlib.crc32(agent.encode()) % buckets}"


def default_job() -> str:
    """Unlike a worker's default, it is the same in every step of a Slurm job."""
    return os.environ.get("SLURM_JOB_ID") or "default"
