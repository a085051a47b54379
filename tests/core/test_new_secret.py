"""etcd keeps a job's keys for good, and its next launch may have another secret."""

import base64
import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from subprocess import PIPE
from typing import Any

import pytest
import ringsum
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import State
from support import hold_a_port, until
from threaded_job import Job, crash, gradient

SHAPES = {"w": (8,)}
OLD, NEW, WRONG = (digit * 32 for digit in "012")


class Launcher:
    def __init__(self, job: Job, url: str) -> None:
        self.job, self.url = job, url

    def join(self, name: str, secret: str, **settings: Any) -> ringsum.Ring:
        settings = {"workers": 2, "coordinator": self.url, "secret": secret, **settings}
        return self.job.join(name, SHAPES, **settings)

    def launch(self, secret: str) -> list[ringsum.Ring]:
        rings = self.job.each(["w0", "w1"], lambda name: self.join(name, secret))
        self.job.step(rings)
        return rings

    def finish(self, secret: str) -> None:
        for ring in self.launch(secret):
            ring.close()

    def assert_refused(self, secret: str) -> None:
        for error in self.job.errors(["w0", "w1"], lambda name: self.join(name, secret)):
            assert isinstance(error, ringsum.JoinError)
            assert "was written with a different secret" in str(error)

    def call_etcd(self, method: str, key: str, **fields: str) -> Any:
        fields["key"] = base64.b64encode(f"/ringsum/ringsum/default/{key}".encode()).decode()
        url = f"{self.url.replace('etcd:', 'http:').split(',')[0]}/v3/kv/{method}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, json.dumps(fields).encode()) as answer:
            return json.load(answer)


@pytest.fixture
def etcd(job: Job, monkeypatch: pytest.MonkeyPatch) -> Iterator[Launcher]:
    for name in ("SLURM_RESTART_COUNT", "SLURM_JOB_ID"):
        monkeypatch.delenv(name, raising=False)
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        yield Launcher(job, store.url)
        job.each(job._rings, ringsum.Ring.close)  # While it is up, or each would wait for it.


def test_any_secret_follows_a_finished_run_and_none_a_live_one(etcd: Launcher) -> None:
    for secret, other in [(OLD, NEW), (NEW, OLD), (OLD, NEW), (WRONG, OLD)]:
        rings = etcd.launch(secret)
        etcd.assert_refused(other)
        etcd.job.step(rings)
        etcd.job.each(rings, ringsum.Ring.close)


def test_a_mistyped_secret_that_comes_first_shuts_nobody_out(etcd: Launcher) -> None:
    etcd.finish(OLD)
    mistyped = etcd.job.start(etcd.join, "w1", WRONG)
    until(lambda: Observer(etcd.url, "default", WRONG).look().state == State.FORMING)
    etcd.launch(NEW)
    assert "different secret" in str(mistyped.exception())


def test_of_two_launches_with_new_secrets_one_runs(etcd: Launcher) -> None:
    etcd.finish(OLD)
    launches = [etcd.job.start(etcd.join, secret[0], secret, workers=1) for secret in (NEW, WRONG)]
    assert sorted(each.exception() is None for each in launches) == [False, True]


def test_a_run_has_finished_only_once_its_last_member_has_gone(etcd: Launcher) -> None:
    saver, other = etcd.launch(OLD)
    other.close()
    etcd.assert_refused(NEW)
    crash(saver)  # As if it had failed to note its close.
    etcd.launch(NEW)


def test_a_new_secret_does_not_follow_a_run_that_was_killed(etcd: Launcher) -> None:
    etcd.job.each(etcd.launch(OLD), crash)
    etcd.assert_refused(NEW)


def test_a_new_secret_does_not_start_beside_a_requeue(
    etcd: Launcher, monkeypatch: pytest.MonkeyPatch
) -> None:
    etcd.finish(OLD)
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    etcd.launch(NEW)
    monkeypatch.delenv("SLURM_RESTART_COUNT")
    etcd.assert_refused(WRONG)


def test_a_requeued_task_finds_a_run_that_followed_another_secret(
    etcd: Launcher, monkeypatch: pytest.MonkeyPatch
) -> None:
    etcd.finish(OLD)
    _, lost = etcd.launch(NEW)
    crash(lost)
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    assert Observer(etcd.url, "default", NEW).look().ring is not None


def test_a_live_run_takes_a_forged_finish_for_the_loss_of_its_keys(etcd: Launcher) -> None:
    etcd.finish(OLD)
    finish = {key: etcd.call_etcd("range", key)["kvs"][0]["value"] for key in ("run", "ring")}
    rings, observer = etcd.launch(NEW), Observer(etcd.url, "default", NEW)
    until(lambda: etcd.call_etcd("range", "run")["kvs"][0]["value"] != finish["run"])
    for key, value in finish.items():
        etcd.call_etcd("put", key, value=value)
    until(lambda: etcd.job.step(rings) and observer.look().ring is not None)


def test_a_join_that_times_out_on_a_full_etcd_says_so(etcd: Launcher) -> None:
    member = etcd.call_etcd("range", "run")["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"}
    url = f"{etcd.url.replace('etcd:', 'http:').split(',')[0]}/v3/maintenance/alarm"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(url, json.dumps(alarm).encode()).close()

    def join(turn: int) -> None:
        """Each gives up at another point of its round of reads and writes."""
        etcd.join("w0", OLD, workers=1, job=str(turn), join_timeout=1 + turn * 0.13)

    for error in etcd.job.errors(range(8), join):
        assert "space exceeded" in str(error)


FREEZES = """
import sys, numpy, ringsum
url, secret, state_dir = sys.argv[1:]
ring = ringsum.join({"w": (8,)}, url, name="frozen", workers=1, secret=secret, state_dir=state_dir)
ring.allreduce({"w": numpy.ones(8, "f")})
input()
ring.allreduce({"w": numpy.ones(8, "f")})
"""


def test_a_run_that_wakes_does_not_go_on_over_a_later_one_that_has_finished(etcd: Launcher) -> None:
    command = [sys.executable, "-c", FREEZES, etcd.url, OLD, str(etcd.job.state_dir)]
    lease = os.environ | {"RINGSUM_REPLACE_AFTER": "2"}
    with subprocess.Popen(command, env=lease, stdin=PIPE, stderr=PIPE, text=True) as frozen:
        try:
            until(lambda: "kvs" in etcd.call_etcd("range", "run"))
            frozen.send_signal(signal.SIGSTOP)
            assert os.WIFSTOPPED(os.waitpid(frozen.pid, os.WUNTRACED)[1])
            for key in ("ring", "rendezvous", "run"):
                etcd.call_etcd("deleterange", key)
            etcd.finish(NEW)
            time.sleep(2)  # Its lease is over by now.
            frozen.send_signal(signal.SIGCONT)
            assert "different secret" in frozen.communicate("\n")[1]
            assert frozen.returncode == 1
        finally:
            frozen.kill()


def test_a_new_secret_follows_a_finished_run_on_the_same_port(etcd: Launcher) -> None:
    with socket.socket() as held:
        listen = hold_a_port(held, "127.0.0.4")
        unnoted = etcd.job.start(etcd.join, "w0", OLD, listen=listen)
        rings = [etcd.join("w1", OLD), unnoted.result()]
        etcd.job.step(rings)
        rings[0].close()
        crash(rings[1])  # As if it had failed to note its close.
        etcd.join("w0", NEW, workers=1, listen=listen)


def test_a_new_secret_follows_a_finished_run_on_all_its_ports(etcd: Launcher) -> None:
    with socket.socket() as held, socket.socket() as also_held:
        listen = {"w0": hold_a_port(held), "w1": hold_a_port(also_held)}
        rings = etcd.job.each(listen, lambda name: etcd.join(name, OLD, listen=listen[name]))
        etcd.job.step(rings)
        rings[0].close()
        crash(rings[1])
        first = etcd.job.start(etcd.join, "w1", NEW, listen=listen["w1"])
        until(lambda: first.done() or Observer(etcd.url, "default", NEW).look().rendezvous)
        etcd.job.step([etcd.join("w0", NEW, listen=listen["w0"]), first.result()])


def test_a_requeue_with_a_new_secret_ends_the_last_run(
    etcd: Launcher, monkeypatch: pytest.MonkeyPatch
) -> None:
    old = etcd.launch(OLD)
    saved = old[0].state_dict()
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    elsewhere = etcd.job.state_dir / "new"
    new = etcd.job.each(["w0", "w1"], lambda name: etcd.join(name, NEW, state_dir=elsewhere))
    etcd.job.each(new, lambda ring: ring.load_state_dict(saved))
    etcd.job.step(new)
    etcd.job.each(new, ringsum.Ring.close)

    def train(ring: ringsum.Ring) -> None:
        while True:
            ring.allreduce(gradient(SHAPES))

    until(old[0]._core.is_replaced)
    for error in etcd.job.errors(old, train):
        assert "requeued with another secret" in str(error)


def test_a_requeue_with_a_new_secret_follows_a_launch_that_never_formed(
    etcd: Launcher, monkeypatch: pytest.MonkeyPatch
) -> None:
    def leaves_a_rendezvous() -> bool:
        with pytest.raises(ringsum.JoinError):
            etcd.join("w0", OLD, join_timeout=1)
        return "kvs" in etcd.call_etcd("range", "rendezvous")

    until(leaves_a_rendezvous)
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    etcd.launch(NEW)


def test_a_later_generation_with_another_secret_leaves_a_live_run_alone(
    etcd: Launcher, monkeypatch: pytest.MonkeyPatch
) -> None:
    live = etcd.launch(OLD)
    monkeypatch.setenv("RINGSUM_GENERATION", "1")
    etcd.assert_refused(NEW)
    etcd.job.step(live)
