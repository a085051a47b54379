"""A ring's save on a disk that has room for two checkpoints."""

import subprocess
import sys

from support import needs_root

SCRIPT = """
from pathlib import Path
import ringsum
from ringsum.core.drafts import Draft

def checkpoint(step):
    return lambda to: Path(to).write_text(step * 50_000)

coordinator = ringsum.Coordinator()
settings = dict(name="w0", workers=1, coordinator=coordinator.url, lockstep=True)
with ringsum.join({"w": (4,)}, **settings) as ring:
    group = ringsum.Collectives(ring)
    group.save(checkpoint("1"), "last")
    (left := Draft(Path("last"))).open()
    checkpoint("2")(left.new)
    left.seal()
    group.save(checkpoint("3"), "last")
    assert Path("last").read_text() == "3" * 50_000
"""


@needs_root
def test_a_whole_draft_of_a_preempted_run_blocks_no_later_save_of_a_ring(tmp_path):
    mount = f'mount -t tmpfs -o size=256k small {tmp_path} && cd {tmp_path} && exec "$@"'
    command = ["unshare", "-m", "sh", "-c", mount, "-", sys.executable, "-c", SCRIPT]
    subprocess.run(command, check=True, timeout=120)
