"""Makes loaders-VERSION.json. Give it VERSION, and run it with the Python of that release.

For each kind of loader it has a state from inside an epoch, and one from an epoch's last step.
"""

import json
import sys
import tempfile
from pathlib import Path

import ringsum

sys.path.insert(0, str(Path(__file__).parents[1]))
from released_checkpoints import KINDS, cases

with ringsum.Coordinator() as coordinator, tempfile.TemporaryDirectory() as folder:
    place = {"coordinator": coordinator.url, "state_dir": folder}
    saved = {
        name: {"state": case["checkpoint"]["data"], "seen": case["seen"]}
        for kind in KINDS
        for name, case in cases(kind, None, place)
    }
Path(__file__).with_name(f"loaders-{sys.argv[1]}.json").write_text(json.dumps(saved) + "\n")
