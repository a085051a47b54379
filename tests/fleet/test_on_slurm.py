"""The guide's sbatch script, as it stands, on a real Slurm."""

import time

import guide
import pytest
from machine_room import Room
from slurm_cluster import Slurm
from support import needs_root
from training import Training

pytestmark = needs_root
NODES = ["n1", "n2", "n3", "n4"]
long = pytest.mark.long
each_kind = pytest.mark.parametrize("kind", ["job", "trainer"])
only_job = pytest.mark.parametrize("kind", ["job"])


class Submitted(Training):
    def __init__(self, room, kind):
        super().__init__(room, kind)
        self.room, self._slurm = room, Slurm(room)
        guide.start_the_store(room)
        self.submit()

    def submit(self):
        self.id = self.room.head.run(guide.SBATCH).split()[-1]

    def meanwhile(self):
        assert self._is_queued(), self._slurm.job(self.id)

    def limit_to(self, minutes):
        self.room.head.run(f"scontrol update JobId={self.id} TimeLimit={minutes}")

    def hold_past_the_signal(self, cause, seconds):
        """No step ends until that long after the signal which `cause` brings about."""
        (hold := self.room.home / "hold").touch()
        cause()
        self.until(lambda: "workers have" in (self.room.home / "slurm-1.out").read_text())
        time.sleep(seconds)
        hold.unlink()

    def reboot(self, host):
        self._slurm.reboot(host)

    def await_a_requeue(self):
        self.until(lambda: self._slurm.job(self.id)["Restarts"] != "0")

    def ending(self):
        """Its state, exit code and number of requeues."""
        self.until(lambda: not self._is_queued(), lambda: None)
        job = self._slurm.job(self.id)
        return job["JobState"], job["ExitCode"], int(job["Restarts"])

    def finish(self, requeues=0):
        self.ask_to_end()
        assert self.ending() == ("COMPLETED", "0:0", requeues)
        self.assert_each_item_once_an_epoch()

    def _is_queued(self):
        return self.id in self.room.head.run("squeue --noheader --format=%i").split()


@pytest.fixture
def job(tmp_path, kind):
    with Room(tmp_path, NODES) as room:
        yield Submitted(room, kind)


def not_the_first(crew):
    """The first node also runs the script."""
    return max(crew)


@pytest.mark.parametrize(
    ("kind", "seconds"),
    [
        ("job", 3),
        pytest.param("trainer", 3, marks=long),
        # Longer than KillWait, which must not apply.
        pytest.param("job", 40, marks=long),
        pytest.param("trainer", 40, marks=long),
    ],
)
def test_at_the_time_limits_warning_a_job_saves_requeues_and_repeats_no_step(job, seconds):
    crew = job.crew()
    job.hold_past_the_signal(lambda: job.limit_to(5), seconds)
    job.await_a_requeue()
    job.limit_to(60)
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish(requeues=1)


@long
@each_kind
@pytest.mark.parametrize("grace", [0, 60])
def test_a_preempted_job_saves_is_requeued_and_repeats_no_step(job, grace):
    crew, run = job.crew(), job.room.head.run
    run(f"scontrol update PartitionName=all GraceTime={grace}")
    job.hold_past_the_signal(lambda: run("sbatch --partition=urgent --nodes=4 --wrap=true"), 5)
    job.await_a_requeue()
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish(requeues=1)


@long
@each_kind
def test_a_killed_worker_is_restarted_and_a_killed_task_is_replaced_by_the_spare(job):
    host = not_the_first(crew := job.crew())
    machine = job.room.machines[host]
    machine.run(f"kill -KILL {crew[host]['pid']}")
    assert job.crew(after=[crew[host]]).keys() == crew.keys()
    machine.kill("ringsum run")
    job.crew(without=[host])
    assert not machine.processes("train.py")
    job.finish()


@pytest.mark.parametrize("kind", ["job", pytest.param("trainer", marks=long)])
def test_the_spare_takes_the_place_of_a_dead_node(job):
    host = not_the_first(job.crew())
    job.room.machines[host].die()
    job.crew(without=[host])
    job.finish()


@long
@only_job
def test_a_job_is_requeued_when_a_node_reboots_and_srun_kills_all_its_tasks(job):
    job.reboot(not_the_first(crew := job.crew()))
    job.await_a_requeue()
    job.crew(after=crew.values())
    job.finish(requeues=1)


@long
@each_kind
def test_a_job_whose_script_dies_with_the_first_node_still_saves_at_the_warning(job):
    job.crew()
    job.limit_to(9)  # Slurm may refuse to change a job once it has lost a node.
    job.room.machines["n1"].die()
    crew = job.crew(without=["n1"])
    job.until(lambda: "down" in job.room.head.run("sinfo --nodes=n1"))
    job.until(lambda: not any(job.room.machines[host].processes("ringsum run") for host in crew))
    job.await_a_requeue()
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish(requeues=1)


@long
@each_kind
def test_a_drained_node_hands_over_to_the_spare_and_no_step_is_repeated(job):
    host = not_the_first(before := job.crew())
    job.room.head.run(f"{guide.LOAD} ringsum drain {host}")
    crew = job.crew(without=[host])
    if job.kind == "trainer":
        job.assert_resumed(crew)
    else:
        assert all(crew[each]["pid"] == before[each]["pid"] for each in before.keys() - {host})
    job.finish()


@long
@only_job
def test_a_job_that_is_paused_stays_paused_until_it_is_submitted_again(job):
    crew = job.crew()
    job.room.head.run(guide.LOAD + guide.ORDERS)
    assert job.ending() == ("FAILED", "76:0", 0)
    job.submit()
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish()


@long
@each_kind
def test_a_cancelled_job_saves_and_is_not_requeued(job):
    crew = job.crew()
    job.hold_past_the_signal(lambda: job.room.head.run(f"scancel {job.id}"), 5)
    assert job.ending()[::2] == ("CANCELLED", 0)
    job.submit()
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish()


@long
@only_job
def test_a_job_without_a_result_fails_though_the_last_one_succeeded(job):
    job.crew()
    job.finish()
    script = job.room.home / "job.sbatch"
    script.write_text((whole := script.read_text()).replace("python train.py", "missing"))
    job.submit()
    assert job.ending() == ("FAILED", "1:0", 0)

    script.write_text(whole)
    (job.room.home / "train.py").write_text("import time; time.sleep(600)")
    job.submit()
    job.until(lambda: "running" in job.room.head.run(guide.LOAD + "ringsum hosts"))
    for name in NODES:
        job.until(lambda name=name: job.room.machines[name].processes("ringsum run"))
        job.room.machines[name].kill("ringsum run")
    assert job.ending() == ("FAILED", "1:0", 0)
