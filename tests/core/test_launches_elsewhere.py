"""Workers that are started elsewhere find their job, and never run beside it."""

import os
import select
import subprocess
import sys
from contextlib import closing, nullcontext
from types import SimpleNamespace

import pytest
import ringsum
from lockstep_crew import SECRET, Crew, ask
from ringsum.core import launchers
from ringsum.core.errors import SettingError
from ringsum.lab import Topology
from ringsum.lab.network import Network
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from support import needs_root

JOIN = "join(workers=1, lockstep=False, join_timeout=2)"
WAITS = "run `ringsum init`"


def is_ready(worker, seconds):
    return bool(select.select([worker.stdout], [], [], seconds)[0])


def lose_the_store(crew, **options):
    """Its replacement has the same address, which the first worker cannot reach."""
    crew.network.cut(["w0"], ["store", "w1"])
    crew.coordinator.close()
    with crew.on("store"):
        address = crew.coordinator.url.removeprefix("ringsum://")
        crew.enter_context(ringsum.Coordinator(address, SECRET, **options))


def await_the_notice(capfd, worker):
    said = ""
    while WAITS not in said:
        assert not is_ready(worker, 0.05), "it has begun a run on a store that may hide one"
        said += capfd.readouterr().err


@needs_root
def test_no_launch_steps_beside_a_cut_off_run_that_the_store_has_forgotten(tmp_path, capfd):
    """The wait outlasts `join_timeout`, and ends by itself once the old run has had to stop."""
    lease = {"RINGSUM_REPLACE_AFTER": 12}
    with Crew(tmp_path, hosts=2) as crew:
        [old], [new] = crew.launch(1, lease, lockstep=False), crew.start([1], **lease)
        lose_the_store(crew)
        new.tell(JOIN)
        assert len(ask([old], "steps(3)")[0]) == 3
        await_the_notice(capfd, new)
        assert isinstance(new.answer(), int) and len(ask([new], "steps(1)")[0]) == 1
        old.tell("swallow(lambda: steps(1))")
        assert not is_ready(old, 2) or "error" in old.answer()


@needs_root
@pytest.mark.parametrize("kind", StoreKind)
def test_a_first_launch_on_a_new_store_begins_once_someone_says_so(
    tmp_path, capfd, monkeypatch, kind
):
    monkeypatch.setattr(ringsum._core, "Store", lambda *_: SimpleNamespace(init=lambda: None))
    with Crew(tmp_path) as crew:
        crew.network = crew.enter_context(closing(Network(Topology(), ["w0"], kind.hosts)))
        store = kind.create(crew.enter_context(closing(Site(crew.network))), SECRET)
        store.start()
        [new] = crew.start([0], RINGSUM_COORDINATOR=store.url)
        new.tell("join(workers=1, lockstep=False)")
        await_the_notice(capfd, new)
        with crew.on("w0"):
            command = [sys.executable, "-m", "ringsum", "init", f"--coordinator={store.url}"]
            subprocess.run(command, env=os.environ | {"RINGSUM_SECRET": SECRET}, check=True)
        assert isinstance(new.answer(), int)


@needs_root
@pytest.mark.parametrize(
    "word", [{"RINGSUM_GENERATION": 1}, {"SLURM_JOB_ID": 71, "_RINGSUM_FOLLOWS": 0}], ids=str
)
def test_a_killed_job_starts_again_soon_on_other_machines_at_its_launchers_word(tmp_path, word):
    with Crew(tmp_path, hosts=2) as crew:
        [old], [new] = crew.launch(1, lockstep=False), crew.start([1], **word)
        old.kill()
        old.wait()
        new.tell("join(workers=1, lockstep=False)")
        assert is_ready(new, 300) and isinstance(new.answer(), int)


PLAIN = "RANK=0 WORLD_SIZE=2 MASTER_ADDR=head MASTER_PORT=29500"
TORCHRUN = f"{PLAIN} TORCHELASTIC_RUN_ID=speech GROUP_WORLD_SIZE=2 LOCAL_WORLD_SIZE=1"
SRUN = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=0"


@pytest.mark.parametrize(
    ("variables", "why"),
    [
        ("RINGSUM_RANK=0", "nothing says which job"),
        ("RANK=0 WORLD_SIZE=2 SLURM_JOB_ID=7", "does not say which job"),
        (PLAIN, "may spell that otherwise"),
        (f"{TORCHRUN} {SRUN} SLURM_NTASKS=1 SLURM_STEP_NUM_TASKS=1", "several sruns"),
        (f"{TORCHRUN} {SRUN} SLURM_NTASKS=2 SLURM_STEP_NUM_TASKS=2", None),
        (f"{SRUN} SLURM_NTASKS=2", None),
        (TORCHRUN, None),
        (f"{PLAIN} LOCAL_WORLD_SIZE=2", None),
        (f"{PLAIN} MASTER_ADDR=localhost", None),
    ],
)
def test_a_job_needs_a_name_unless_all_its_workers_get_one_of_its_own(monkeypatch, variables, why):
    with monkeypatch.context() as patch:
        patch.setattr(os, "environ", dict(pair.split("=") for pair in variables.split()))
        with pytest.raises(SettingError, match=f"{why}.*RINGSUM_JOB") if why else nullcontext():
            launchers.refuse_a_nameless_launch(2)


def test_workers_that_are_numbered_by_hand_need_a_name_on_anothers_store():
    with pytest.raises(SettingError, match="RINGSUM_JOB"):
        ringsum.join({"w": (1,)}, "ringsum://localhost:1", rank=0, workers=2)
