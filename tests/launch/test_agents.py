"""`ringsum run --hosts`: how a fleet's job starts, grows, is drained and ends."""

import signal
import subprocess

import pytest
from hosts import RINGSUM, SCRIPT, hosts  # noqa: F401
from ringsum.core.names import expand
from ringsum.lab import StoreKind
from support import until

each_kind = pytest.mark.parametrize("kind", ["join", "lockstep"])


@pytest.mark.parametrize("hosts", [{"store": kind} for kind in StoreKind], indirect=True)
def test_workers_get_torchruns_variables_and_spares_exit_with_the_job(hosts):
    script = """
import os, time
print(*map(os.environ.get, ["RINGSUM_HOST", "GROUP_RANK", "RANK", "LOCAL_RANK", "WORLD_SIZE",
    "LOCAL_WORLD_SIZE", "RINGSUM_NAME", "RINGSUM_WORKERS", "MASTER_ADDR", "MASTER_PORT"]))
while not os.path.exists("finish"):
    time.sleep(0.1)
"""
    hosts.run("", "--hosts=2", "--per-host=2", script=script).start("n10", "n9")
    until(lambda: hosts.log("n10").count("[w") == hosts.log("n9").count("[w") == 2)
    hosts.start("spare")
    until(lambda: "spare  spare" in hosts.cli("hosts").stdout)
    assert hosts.finish("n9", "n10", "spare") == [0, 0, 0]
    port = hosts.roster().master.rpartition(":")[2]
    lines = (hosts.log("n9") + hosts.log("n10") + hosts.log("spare")).splitlines()
    assert sorted(line for line in lines if line.startswith("[w")) == [
        f"[w{r}] n{9 + r // 2} {r // 2} {r} {r % 2} 4 2 w{r} 4 127.0.0.1 {port}" for r in range(4)
    ]


@each_kind
def test_a_job_starts_without_a_host_that_it_names_and_grows_when_hosts_come(hosts, kind):
    hosts.run(kind, "--hosts=3", "--wait=2", "--min-hosts=2", "--names=n[1-3]").start("n1", "n3")
    hosts.await_steps("n1", "n3")
    assert "starts on 2 of 3 hosts, without n2" in hosts.log("n1")
    before = hosts.seen("n1")["count"]
    hosts.start("n2")
    hosts.await_steps("n1", "n2", "n3")
    hosts.start("n4", options=["--hosts=4"])
    hosts.await_steps("n1", "n2", "n3", "n4")
    assert hosts.variable("RANK", "n1", "n3", "n2", "n4") == ["0", "1", "2", "3"]
    assert hosts.variable("RINGSUM_GENERATION", "n1") == ["2" if kind == "lockstep" else "0"]
    assert hosts.seen("n4")["count"] > before
    assert hosts.finish("n1", "n2", "n3", "n4") == [0] * 4


@each_kind
def test_a_host_is_drained_by_an_order_or_a_signal(hosts, kind):
    hosts.run(kind, "--hosts=3").start_with_spares("abc", "d")
    refused = hosts.cli("drain", "z")
    assert refused.returncode == 1 and "no host z. Its hosts are a, b, c, d" in refused.stderr
    assert hosts.cli("drain", "a").returncode == 0
    assert hosts.codes("a") == [0]
    hosts.await_steps(*"bcd")
    assert hosts.variable("RANK", *"dbc") == ["0", "1", "2"]
    before = hosts.seen("b")["count"]
    hosts.agents["d"].terminate()
    assert hosts.codes("d") == [128 + signal.SIGTERM]
    hosts.await_steps(*"bc")
    assert hosts.seen("b")["count"] > before
    assert kind == "join" or int((hosts.folder / "saved").read_text()) >= before
    assert hosts.finish(*"bc") == [int(kind == "join")] * 2, "under `join`, rank 0's place is empty"


@pytest.mark.parametrize(
    ("number", "to_every_process", "code_after_a_save"),
    [(signal.SIGTERM, False, 0), (signal.SIGTERM, True, 1), (signal.SIGUSR1, True, 1)],
)
def test_a_signal_to_all_hosts_keeps_the_save_and_the_same_command_resumes(
    hosts, number, to_every_process, code_after_a_save
):
    hosts.env["CODE_AFTER_A_SAVE"] = str(code_after_a_save)
    hosts.run("lockstep", "--hosts=2", "--launch=one").start_with_spares("ab", "c")
    if to_every_process:
        hosts.signal_everything(number, *"abc")
    for name in "" if to_every_process else "abc":
        hosts.agents[name].send_signal(number)
    assert hosts.codes(*"abc") == [75] * 3
    assert hosts.cli("hosts").returncode == 75
    saved = int((hosts.folder / "saved").read_text())
    assert saved == hosts.seen("b")["count"]
    hosts.start(*"ab")
    hosts.await_steps(*"ab")
    assert hosts.seen("b")["count"] > saved
    assert hosts.variable("RINGSUM_RESTART_COUNT", "a") == ["0"]
    assert hosts.finish(*"ab") == [0, 0]
    hosts.start("late")
    assert hosts.codes("late") == [0] and "the job has succeeded" in hosts.log("late")


@pytest.mark.parametrize(
    ("lockstep", "code", "most_runs"), [(True, 7, 3), (True, 70, 1), (False, 7, 6), (False, 70, 1)]
)
def test_a_crash_loop_ends_every_agent_with_its_code(hosts, lockstep, code, most_runs):
    script = f"""
import os, time
from ringsum.core.reporting import LOCKSTEP, report
{"report(LOCKSTEP)" * lockstep}
print("ran")
while not os.path.exists("finish"):
    time.sleep(0.1)
raise SystemExit({code})
"""
    hosts.run("", "--hosts=3", "--restarts=2", script=script).start(*"abcd")
    until(lambda: (roster := hosts.roster()) and len(roster.present) == 4 and roster.seats)
    assert hosts.finish(*"abcd") == [code] * 4
    assert 0 < max(hosts.log(name).count("] ran") for name in "abcd") <= most_runs
    assert f"has failed with code {code}" in hosts.log("d")


def test_a_drain_does_not_wait_for_workers_whose_ring_cannot_form(hosts):
    hosts.env["RINGSUM_JOIN_TIMEOUT"] = "inf"
    late = "import os, time\nwhile os.environ['RINGSUM_HOST'] == 'b': time.sleep(1)"
    hosts.run("lockstep", "--hosts=2", script=late + SCRIPT).start(*"ab")
    until(lambda: "only 1 of 2 workers" in hosts.log("a"))
    assert hosts.cli("drain", "b").returncode == 0
    hosts.await_steps("a")
    assert hosts.finish(*"ab") == [0, 0]


def test_a_host_whose_workers_have_finished_leaves_without_stopping_the_last_export(hosts):
    export = "while env['RANK'] == '0' and not os.path.exists('exported'): time.sleep(0.1)\n"
    script = SCRIPT.replace("if saves and", export + "if saves and")
    hosts.run("lockstep", "--hosts=2", script=script).start(*"ab")
    hosts.await_steps(*"ab")
    (hosts.folder / "finish").touch()
    until(lambda: len(hosts.processes("b")) == 2)
    assert hosts.cli("drain", "b").returncode == 0
    (hosts.folder / "exported").touch()
    assert hosts.codes(*"ab") == [0, 0]
    assert hosts.roster().generation == 0


def test_an_agent_with_other_options_or_another_secret_is_refused_and_harms_nothing(hosts):
    hosts.run("lockstep", "--hosts=2").start(*"ab")
    hosts.await_steps(*"ab")
    hosts.start("c", options=["--per-host=2"])
    assert hosts.codes("c") == [1] and "Give every host the same" in hosts.log("c")
    hosts.env = hosts.env | {"RINGSUM_SECRET": "another secret, and as long"}
    hosts.start("d")
    assert hosts.codes("d") == [1] and "secret" in hosts.log("d")
    assert hosts.finish(*"ab") == [0, 0]
    assert hosts.variable("RINGSUM_GENERATION", *"ab") == ["0", "0"]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("", "give -n"),
        ("-n2 --hosts=2", "give -n"),
        ("-n2 --per-host=2", "--per-host goes only with --hosts"),
        ("--hosts=2 --min-hosts=3", "cannot be more"),
        ("--hosts=2 --names=n[1-2", "cannot have n[1-2"),
        ("--hosts=2 --names=n[2-1]", "cannot count down"),
        ("--hosts=2", "needs RINGSUM_COORDINATOR"),
    ],
)
def test_options_that_make_no_sense_are_refused(options, words):
    done = subprocess.run([*RINGSUM, "run", *options.split(), "true"], capture_output=True)
    assert done.returncode and words in done.stderr.decode()


def test_a_list_of_hosts_is_read_as_slurm_writes_it():
    assert expand("a,n[08-10,7] r[1-2]g[1-2]") == [
        "a",
        "n08",
        "n09",
        "n10",
        "n7",
        "r1g1",
        "r1g2",
        "r2g1",
        "r2g2",
    ]
