"""`ringsum run` and the fleet beneath it: what workers are told, and what is left afterwards."""

import json
import os
import select
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from importlib import metadata
from pathlib import Path

import psutil
import pytest
from ringsum import _core
from ringsum.lab import Fleet, LabError, StoreKind, Topology
from ringsum.launch.process import kill_together
from support import needs_root, until


def launcher(script, *options):
    return [sys.executable, "-m", "ringsum", "run", *options, "sh", "-c", script]


def run(script, *options):
    return subprocess.run(launcher(script, *options), capture_output=True, text=True)


def process_state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def test_workers_get_their_own_names_and_one_fresh_secret():
    script = 'printf "$RINGSUM_NAME $RINGSUM_RANK $RINGSUM_WORKERS $RINGSUM_SECRET"; echo oops >&2'
    done, again = run(script, "-n", "2"), run(script, "-n", "1")
    secret = done.stdout.split()[-1]
    assert done.returncode == 0
    assert sorted(done.stdout.splitlines()) == [f"[w{r}] w{r} {r} 2 {secret}" for r in range(2)]
    assert sorted(done.stderr.splitlines()) == ["[w0] oops", "[w1] oops"]
    assert len(secret) >= 32
    assert secret not in again.stdout


def test_the_lines_of_a_replicas_processes_do_not_mix(tmp_path):
    script = f"""
        cd {tmp_path}; printf "rank "; touch $RANK
        until [ -e 0 ] && [ -e 1 ] && [ -e 2 ] && [ -e 3 ]; do sleep 0.01; done
        printf "$RANK of $WORLD_SIZE"
    """
    done = run(script, "-n2", "--processes=2", "--group=job")
    assert sorted(done.stdout.splitlines()) == [f"[w{r // 2}] rank {r} of 4" for r in range(4)]


@pytest.mark.parametrize("group", ["job", "replica"])
def test_each_process_of_a_host_has_a_local_rank_of_its_own(group):
    done = run("echo $LOCAL_RANK", "-n2", "--processes=2", f"--group={group}")
    assert sorted(done.stdout.splitlines()) == [f"[w{r // 2}] {r}" for r in range(4)]


def test_survivors_finish_and_the_exit_code_tells_of_the_death(tmp_path):
    script = f"""
        if [ $RINGSUM_RANK = 0 ]; then echo $$ > {tmp_path}/pid; kill -9 $$; fi
        until [ -s {tmp_path}/pid ] && [ ! -e /proc/$(cat {tmp_path}/pid) ]; do sleep 0.01; done
        echo survived
    """
    done = run(script, "-n", "3")
    assert done.returncode == 128 + signal.SIGKILL
    assert done.stdout.count("survived") == 2
    assert "w0 died" in done.stderr


@pytest.mark.parametrize(("restarts", "code"), [(1, 7), (2, 0)])
def test_a_failing_worker_is_restarted_only_as_often_as_allowed(restarts, code):
    script = "cd $RINGSUM_STATE_DIR; echo >> runs; echo ran; [ $(wc -l < runs) = 3 ] || exit 7"
    done = run(script, "-n", "1", f"--restarts={restarts}")
    assert done.returncode == code
    assert done.stdout.count("ran") == restarts + 1


# w0 finishes at once, and the others go on when it is gone.
AFTER_W0 = """
    cd $RINGSUM_STATE_DIR
    if [ $RINGSUM_RANK = 0 ]; then echo $$ > pid; exit 0; fi
    until [ -s pid ] && [ ! -e /proc/$(cat pid) ]; do sleep 0.01; done
"""


def test_one_worker_leaving_does_not_stop_the_restarts_of_others():
    script = f"""{AFTER_W0}
        if [ $RINGSUM_RANK = 1 ]; then [ -e failed ] || {{ touch failed; exit 7; }}; touch back; fi
        until [ -e back ]; do sleep 0.01; done
    """
    done = run(script, "-n", "3", "--restarts=1")
    assert done.returncode == 0
    assert "w1 exited with code 7; restart 1 of 1" in done.stderr


def test_a_worker_that_fails_after_all_others_have_finished_is_not_restarted():
    done = run(f"{AFTER_W0} echo ran; exit 7", "-n", "2", "--restarts=1")
    assert (done.returncode, done.stdout) == (7, "[w1] ran\n")
    assert "the job is over" in done.stderr


def test_workers_that_are_restarted_as_the_job_ends_do_not_wait_for_it(monkeypatch):
    """The others outlive the ring, until both have been restarted."""
    monkeypatch.setenv("RINGSUM_JOIN_TIMEOUT", "inf")
    program = """
import os, pathlib, time, numpy, ringsum
starts = pathlib.Path(os.environ["RINGSUM_STATE_DIR"], "starts")
with starts.open("a") as file:
    file.write(".")
with ringsum.join({"x": (4,)}) as ring:
    ring.allreduce({"x": numpy.ones(4, numpy.float32)})
if ring.name in ("w2", "w3"):
    raise SystemExit(7)
while len(starts.read_text()) < 6:
    time.sleep(0.01)
"""
    done = run(f"exec {sys.executable} -c '{program}'", "-n", "4", "--restarts=3")
    assert done.returncode == 7
    assert done.stderr.count("exited with code 7; the job is over") == 2


@pytest.mark.parametrize(("ending", "code"), [("kill -9 $$", 128 + signal.SIGKILL), ("exit 0", 1)])
def test_nobody_waits_for_a_worker_that_has_ended_before_the_first_ring(monkeypatch, ending, code):
    monkeypatch.setenv("RINGSUM_JOIN_TIMEOUT", "inf")
    join = f"exec {sys.executable} -c 'import ringsum; ringsum.join({{}})'"
    done = run(f"if [ $RINGSUM_RANK = 1 ]; then {ending}; fi; {join}", "-n", "3")
    assert done.returncode == code
    assert "no ring can form without w1" in done.stderr


def test_status_finds_a_job_of_this_machine_without_its_address_or_secret(monkeypatch):
    monkeypatch.setenv("RINGSUM_JOB", f"found-{os.getpid()}")
    program = "import signal, ringsum; ring = ringsum.join({}); print(); signal.pause()"
    command = launcher(f"exec {sys.executable} -c '{program}'", "-n", "2")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as job:
        try:
            job.stdout.readline()
            status = [sys.executable, "-m", "ringsum", "status", "--json"]
            seen = json.loads(subprocess.run(status, capture_output=True, check=True).stdout)
        finally:
            job.terminate()
    assert [member["name"] for member in seen["ring"]["members"]] == ["w0", "w1"]


def test_the_command_tells_its_version():
    printed = subprocess.check_output([sys.executable, "-m", "ringsum", "--version"], text=True)
    assert printed == f"ringsum {metadata.version('ringsum')}+{_core.RELEASE.split('+')[1]}\n"


def test_workers_need_no_settings_and_launches_give_the_same_bits_on_any_store():
    program = """
import hashlib, numpy, ringsum
with ringsum.join({"x": (5000,)}) as ring:
    step = ring.allreduce({"x": numpy.arange(5000, dtype=numpy.float32)})
    print(len(step.members), hashlib.sha256(step.sums["x"]).hexdigest())
"""
    script = f"exec {sys.executable} -c '{program}'"
    printed = "".join(run(script, "-n", "3").stdout for _ in range(2))
    answers = [line.split()[1:] for line in printed.splitlines()]
    for store in StoreKind:
        command, hear = [sys.executable, "-c", program], lambda _, x, __: answers.append(x.split())
        with Fleet(command, 3, store=store, output=hear) as fleet:
            fleet.start()
            assert fleet.wait() == 0
    assert answers == [["3", answers[0][1]]] * 12


def test_an_etcd_member_that_dies_at_the_start_is_named_with_its_own_last_words(
    tmp_path, monkeypatch
):
    etcd = tmp_path / "etcd"
    etcd.write_text(f"""#!/bin/sh
        if [ $1 = --name=etcd1 ]; then echo panic; touch {tmp_path}/said; sleep 0.5; exit 2; fi
        until [ -e {tmp_path}/said ]; do sleep 0.01; done
        seq 100; exec sleep 600
    """)
    etcd.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    with Fleet(["true"], 1, store=StoreKind.ETCD) as fleet:
        with pytest.raises(LabError, match=r"etcd1 ended with code 2\n\[etcd1\] panic"):
            fleet.start()
        assert not fleet.workers["w0"].starts


def test_a_local_job_on_etcd_is_refused_with_the_way_to_run_one():
    done = run("echo ran", "-n", "1", "--store=etcd")
    assert done.returncode != 0 and done.stdout == ""
    assert "RINGSUM_COORDINATOR" in done.stderr


def test_a_killed_coordinator_comes_back_at_its_address():
    with Fleet(["true"], 1) as fleet:
        fleet.store.start()
        fleet.store.members["coordinator"].kill()
        assert not fleet.store.answers()
        fleet.store.start()
        assert fleet.store.answers()


def test_a_fleet_removes_the_seal_of_its_coordinator():
    with Fleet(["true"], 1, has_disk=True) as fleet:
        fleet.store.start()
        files = psutil.Process(fleet.store.members["coordinator"].pid).open_files()
    seals = [file.path for file in files if "-seal-" in file.path]
    assert seals and not any(map(os.path.exists, seals))


def test_a_coordinator_without_a_secret_refuses_to_listen_beyond_loopback(monkeypatch):
    monkeypatch.delenv("RINGSUM_SECRET", raising=False)
    command = [sys.executable, "-m", "ringsum", "coordinator", "--listen=0.0.0.0:0"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1
    assert "secret" in done.stderr.lower()
    assert "Traceback" not in done.stderr


def test_killing_together_waits_for_no_worker_before_it_strikes_the_next():
    held, released = threading.Event(), threading.Event()

    def hold_the_supervisor(*line):
        """Meanwhile, nobody is told that a worker has ended."""
        held.set()
        released.wait()

    command = ["sh", "-c", "echo started; exec sleep 600"]
    with Fleet(command, 3, output=hold_the_supervisor) as fleet, ThreadPoolExecutor() as pool:
        workers = list(fleet.workers.values())
        try:
            fleet.start()
            held.wait()
            killing = pool.submit(kill_together, workers)
            until(lambda: all(process_state(worker.pid) == "Z" for worker in workers))
        finally:
            released.set()
        killing.result()
        assert [worker.returncode for worker in workers] == [-signal.SIGKILL] * 3


def test_a_line_that_cannot_be_printed_does_not_hang_the_launcher(monkeypatch):
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    done = run(r"printf '\377\nnext\n'", "-n", "1")
    assert (done.returncode, done.stdout) == (0, "[w0] next\n")
    assert "cannot relay" in done.stderr


def test_a_missing_program_is_named():
    command = [*launcher("", "-n", "2")[:-3], "no-such-program"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1
    assert "cannot start `no-such-program`" in done.stderr


def test_a_script_in_place_of_a_program_is_told_to_name_python(tmp_path):
    (tmp_path / "train.py").touch()
    command = [*launcher("", "-n", "2")[:-3], "train.py"]
    done = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert done.returncode == 1
    assert "Write `python train.py`" in done.stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_a_launcher_that_is_signalled(number):
    script = 'trap "" TERM; sleep 600 & echo $RINGSUM_STATE_DIR $$ $!; wait'
    with subprocess.Popen(
        launcher(script, "-n", "2", "--grace=3"),
        stdout=subprocess.PIPE,
        text=True,
        # A test runner that was started in the background would pass on an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        lines = [process.stdout.readline().split() for _ in range(2)]
        state_directory = Path(lines[0][1])
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        watches = [os.pidfd_open(int(pid)) for pid in {*children, *lines[0][2:], *lines[1][2:]}]
        assert state_directory.is_dir()
        process.send_signal(number)
        assert process.wait() in (128 + number, -signal.SIGKILL)
    for watch in watches:
        assert select.select([watch], [], [], 60)[0], "a process survived"
        os.close(watch)
    assert not state_directory.parent.exists()


def test_a_worker_can_be_paused_killed_and_started_with_other_settings():
    lines = []
    command = ["sh", "-c", "echo ${MOOD:-calm}; exec sleep 600"]
    with Fleet(command, 1, output=lambda *line: lines.append(line)) as fleet:
        worker = fleet.workers["w0"]
        worker.start({"MOOD": "doomed"})
        until(lambda: lines)
        worker.pause()
        until(lambda: process_state(worker.pid) == "T")
        worker.resume()
        until(lambda: process_state(worker.pid) == "S")
        worker.kill()
        assert worker.returncode == -signal.SIGKILL
        worker.start()
        until(lambda: len(lines) == 2)
    assert lines == [("w0", "doomed", False), ("w0", "calm", False)]
    assert not worker.running


@pytest.mark.parametrize(
    "topology", [None, pytest.param(Topology(), marks=needs_root)], ids=["loopback", "lab"]
)
def test_etcd_elects_another_leader_and_takes_the_old_one_back(topology):
    with Fleet(["true"], 1, store=StoreKind.ETCD, topology=topology) as fleet:
        fleet.store.start()
        old = until(fleet.store.leader)
        old.kill()
        assert not fleet.store.answers()
        until(lambda: fleet.store.leader() not in (None, old))
        fleet.store.start()
        assert old.running
