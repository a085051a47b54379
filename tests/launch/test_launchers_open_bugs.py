"""What the launcher is known to get wrong."""

import subprocess
from pathlib import Path

from open_bugs import given, is_open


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
