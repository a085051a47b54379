"""Under a fault, a collective gives all workers one answer, or all of them name a loss."""

import signal
import time

import pytest
from lockstep_crew import Crew, answers, ask, codes, tell, verdict
from ringsum.core.errors import LOST
from support import needs_root

pytestmark = pytest.mark.timeout(90)
SUM = "float(ringsum.Collectives(ring).sum(np.float64(10 ** int(ring.name[1:]))))"
REJECT = """table inet cut {{ chain out {{ type filter hook output priority 0;
    ip daddr {{ {} }} meta l4proto tcp reject with tcp reset; }}; }}"""


@pytest.fixture
def crew(tmp_path):
    with Crew(tmp_path) as crew:
        yield crew


@pytest.mark.parametrize("frozen", [3, 4])
def test_a_collective_ends_though_a_worker_has_closed_and_one_is_silent(crew, frozen):
    workers = crew.launch(5, patience=5)
    ask(workers, "steps(3)")
    ask(workers[4:], "ring.close()")
    workers[frozen].send_signal(signal.SIGSTOP)
    tell(workers[:3], SUM)
    error, named, _ = verdict(workers[:3])
    assert error == "WorkerLost" and set(named) <= {"w4", f"w{frozen}"}
    assert codes(workers[:3]) == {LOST}


def test_a_worker_that_goes_silent_during_a_collective_is_named(crew):
    *others, silent = workers = crew.launch(3, patience=5)
    ask(workers, "steps(3)")
    tell(others, "barrier()")
    silent.send_signal(signal.SIGSTOP)
    assert verdict(others) == ("WorkerLost", ["w2"], "silent")


def test_a_collective_ends_though_a_worker_can_open_no_connection(crew):
    workers = crew.launch(3, patience=5)
    ask(workers, "steps(5)")
    ask(workers[2:], "(it := __import__('resource')).setrlimit(it.RLIMIT_NOFILE, (3, 3))")
    results = ask(workers, "barrier(30)")
    assert all(each == 3 or each["error"] == "WorkerLost" for each in results)


@needs_root
def test_a_collective_has_one_answer_though_a_firewall_refuses_between_two_halves(tmp_path):
    with Crew(tmp_path, hosts=4) as crew:
        workers = crew.launch(4)
        ask(workers, "steps(3)")
        hosts = [crew.network.hosts[f"w{rank}"] for rank in range(4)]
        for rank, host in enumerate(hosts):
            others = ", ".join(it.address for it in (hosts[2:] if rank < 2 else hosts[:2]))
            host.namespace.run(["nft", "-f", "-"], [REJECT.format(others)])
        tell(workers, SUM)
        time.sleep(2)
        for host in hosts:
            host.namespace.run(["nft", "delete table inet cut"], [])
        outcomes = [each if each == 1111 else each["workers"] for each in answers(workers)]
        assert outcomes == outcomes[:1] * 4
