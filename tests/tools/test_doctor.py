"""`ringsum doctor` passes a sound machine, and gives the fix for each thing that is not."""

import contextlib
import json
import os
import re
import subprocess
import sys
import urllib.request
from pathlib import Path
from typing import Any

import pytest
import ringsum
from ringsum.lab import Fleet, Topology
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from ringsum.tools.doctor import Grade, machine, network
from ringsum.tools.doctor.check import Check
from ringsum.tools.watch import Observer
from support import needs_root
from threaded_job import Job, crash
from watching import command

DOCTOR = [sys.executable, "-m", "ringsum", "doctor"]


def grades(output: str) -> dict[str, str]:
    rows = [line.split() for line in output.splitlines() if not line.startswith(" ")]
    return {subject: grade for grade, subject, *_ in rows}


def test_a_sound_machine_passes_and_finds_its_peers(job: Job) -> None:
    job.found(2)
    done = command("doctor", "--values=1e6", RINGSUM_COORDINATOR=job.coordinator.url)
    assert done.returncode == 0
    well = {subject for subject, grade in grades(done.stdout).items() if grade == "ok"}
    assert well >= {"address", "store", "secret", "peers", "descriptors", "memory", "residual"}


@pytest.mark.parametrize(("size", "grade"), [("16", "ok"), ("8", "failed"), ("12", "failed")])
def test_replicas_may_have_their_ranks_from_one_launch(size: str, grade: str) -> None:
    assert grades(command("doctor", "--processes=8", WORLD_SIZE=size).stdout)["replica"] == grade


def test_all_of_a_hosts_workers_share_its_memory_and_its_room(tmp_path: Path) -> None:
    env = {"LOCAL_WORLD_SIZE": str(10**9), "RINGSUM_STATE_DIR": str(tmp_path)}
    found = grades(command("doctor", "--values=1e6", **env).stdout)
    assert found["memory"] == found["residual"] == "failed"


@pytest.mark.parametrize("group", ["replica", "job"])
def test_all_of_a_hosts_replicas_are_counted(group: str) -> None:
    layout = "-n2", "--processes=2", f"--group={group}"
    done = command("run", *layout, "--", *DOCTOR, "--values=1e6", "--processes=2")
    assert "for this host's 2 workers" in " ".join(done.stdout.split())


def test_the_machine_is_checked_even_without_a_coordinator() -> None:
    done = command("doctor", "--values=1e6")
    assert done.returncode == 0
    assert grades(done.stdout)["memory"] == "ok" and "--coordinator" in done.stdout


@pytest.mark.parametrize(
    ("arguments", "env", "subject", "fix"),
    [
        ([], {"RINGSUM_SECRET": "another secret, long enough"}, "secret", "RINGSUM_SECRET"),
        ([], {"RINGSUM_COORDINATOR": "ringsum://127.0.0.1:1"}, "store", "Check that address"),
        ([], {"RINGSUM_LISTEN": "198.18.255.1"}, "address", "RINGSUM_LISTEN"),
        (["--values=1e15"], {}, "memory", "limit"),
        (["--processes=8"], {}, "replica", "RINGSUM_REPLICA"),
        (["--workers=2000000000"], {}, "descriptors", "LimitNOFILE=4000000000"),
        ([], {"RINGSUM_STATE_DIR": "/proc/self/fd/state"}, "residual", "RINGSUM_STATE_DIR"),
    ],
)
def test_each_fault_fails_its_own_check(
    arguments: list[str], env: dict[str, str], subject: str, fix: str
) -> None:
    with ringsum.Coordinator(secret="the job's own secret") as coordinator:
        sound = {"RINGSUM_COORDINATOR": coordinator.url, "RINGSUM_SECRET": "the job's own secret"}
        done = command("doctor", "--values=1e6", *arguments, **sound | env)
    assert done.returncode == 1
    assert [key for key, grade in grades(done.stdout).items() if grade == "failed"] == [subject]
    assert fix in done.stdout


def test_leftovers_are_named_with_a_command_that_removes_them_and_nothing_else(job: Job) -> None:
    crash(job.found(3, job="run")[0])
    job.each(job.found(2, job="run.1"), crash)
    files = set(job.state_dir.iterdir())
    env = {"RINGSUM_COORDINATOR": job.coordinator.url, "RINGSUM_STATE_DIR": str(job.state_dir)}

    done = command("doctor", "--job=next", COLUMNS="1000", **env)
    assert done.returncode == 0 and "job 'run.1' to restart" in done.stdout
    assert set(job.state_dir.iterdir()) == files
    (removal,) = re.findall(r": (rm .*)", done.stdout)
    subprocess.run(removal, shell=True, check=True)
    assert set(job.state_dir.iterdir()) == {f for f in files if f.name.startswith("run.w")}


def test_a_rehearsal_takes_an_empty_variable_as_unset(job: Job) -> None:
    env = {"RINGSUM_COORDINATOR": job.coordinator.url, "RINGSUM_JOIN_TIMEOUT": ""}
    done = command("doctor", "--rehearse", RINGSUM_WORKERS="1", RINGSUM_NAME="w0", **env)
    assert done.returncode == 0 and "summed together" in done.stdout


@needs_root
def test_a_rehearsal_measures_the_links() -> None:
    lines: list[str] = []
    with Fleet(
        [*DOCTOR, "--rehearse"],
        3,
        topology=Topology(200e6),
        env={"COLUMNS": "200"},
        output=lambda _, line, __: lines.append(line),
    ) as fleet:
        fleet.start()
        assert fleet.wait() == 0, lines
    rates = [int(line.split()[-2]) for line in lines if "3 workers summed together" in line]
    # The cards claim 10 Gbit/s.
    assert len(rates) == 3 and max(rates) <= 220


@needs_root
def test_a_worker_that_others_cannot_dial_is_told_so() -> None:
    with Fleet(["true"], 1, topology=Topology()) as fleet:
        fleet.store.start()
        with fleet.workers["w0"].on_its_host():
            env = {**os.environ, **fleet.env, "RINGSUM_ADVERTISE": "localhost", "COLUMNS": "200"}
            done = subprocess.run(DOCTOR, env=env, capture_output=True, text=True)
    assert grades(done.stdout)["address"] == "failed"
    assert "cannot dial 127.0.0.1" in done.stdout and "on eth0" in done.stdout


@pytest.mark.parametrize(
    ("sysctl", "grade", "fix"),
    [
        ("5000", Grade.OK, ""),
        ("200000", Grade.WARNING, "sysctl -w"),
        (None, Grade.UNCHECKED, "ip route"),
    ],
)
def test_a_kernel_that_cannot_resend_sooner_for_one_socket_is_told_what_to_set(
    sysctl: str | None, grade: Grade, fix: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    unknown_option = 999
    monkeypatch.setattr(machine, "_TCP_RTO_MIN_US", unknown_option)
    monkeypatch.setattr(machine, "_RTO_SYSCTL", tmp_path / "sysctl")
    if sysctl:
        (tmp_path / "sysctl").write_text(sysctl)
    found = machine.retransmission()
    assert found.grade is grade and fix in found.fix


def test_an_etcd_that_answers_but_is_over_its_quota_fails() -> None:
    def ask(path: str, **fields: str) -> Any:
        url = f"{store.url.replace('etcd:', 'http:').split(',')[0]}/v3/maintenance/{path}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, json.dumps(fields).encode()) as answer:
            return json.load(answer)

    def check(secret: str = "s" * 32) -> Check:
        checks = network.checks(Observer(store.url, "job", secret), None)
        return next(each for each in checks if each.subject == "store")

    with contextlib.closing(Site(None)) as site:
        (store := StoreKind.ETCD.create(site, "unused")).start()
        assert check("mistyped" * 4).grade is check().grade is Grade.OK
        member = ask("status")["header"]["member_id"]
        ask("alarm", action="ACTIVATE", memberID=member, alarm="NOSPACE")
        assert (full := check()).grade is Grade.FAILED and "space exceeded" in full.found


def test_an_address_on_another_card_than_the_stores_is_not_vouched_for(monkeypatch) -> None:
    monkeypatch.setattr(network, "card_of", {"10.0.0.2": "eth0", "172.17.0.1": "docker0"}.get)
    check = network._address("10.0.0.2", "172.17.0.1", "172.17.0.1")
    assert check.grade is Grade.UNCHECKED and "172.17.0.1, on docker0" in check.found
