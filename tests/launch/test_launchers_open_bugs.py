"""What the launcher is known to get wrong."""

import subprocess
from pathlib import Path

from open_bugs import given, is_open
from staged_fleet import fleet  # noqa: F401
from test_spares_take_over import drain_and_get_stuck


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


@is_open("a-drain-in-a-resume")
def test_with_no_restarts_a_ring_that_a_drain_has_stopped_does_not_wait(fleet):
    fleet.start("abc", restarts=0)
    drain_and_get_stuck(fleet, has_gone_on=False)
    assert (fleet.roster.generation, fleet.roster.phase) != (0, "running")
