"""What the launcher is known to get wrong."""

import subprocess
from contextlib import suppress
from pathlib import Path

import ringsum
from open_bugs import given, is_open
from ringsum.core.errors import NameSpent


@is_open("a-pause-can-look-like-a-failure")
def test_the_batch_script_does_not_leave_a_paused_job_as_failed(tmp_path):
    (tmp_path / "fleet.env").write_text("""
srun() { return 75; }
ringsum() { : > asked; return 76; }
scontrol() { : > held; }
""")
    script = Path(__file__).parents[2] / "examples" / "fleet" / "job.sbatch"
    code = subprocess.run(["bash", script], cwd=tmp_path).returncode
    given((tmp_path / "asked").exists(), "the script has asked for the result")
    assert code == 0 or (tmp_path / "held").exists()


@is_open("a-forgotten-name-serves-a-second-job")
def test_a_second_job_of_one_name_is_refused_though_the_store_has_forgotten_the_first(job):
    job.step([ring := job.join("w0", workers=1, rejoin=False)])
    ring.close()
    job.coordinator.close()
    job.coordinator, second = ringsum.Coordinator(job.coordinator.url.split("//")[1]), None
    with suppress(NameSpent):
        second = job.join("w0", workers=1, rejoin=False)
    assert second is None
