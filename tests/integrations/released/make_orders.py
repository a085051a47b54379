"""Makes orders-VERSION.tar.xz. Give it VERSION, and run it with the Python of that release.

0.1.0 is ace43432, and 0.2.0 is a7a2fd91.
For each loader it has a checkpoint from inside an epoch, and the batches that followed it.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

HERE = Path(__file__).absolute().parent
CASES = {
    "0.1.0": [
        ("accelerate", "plain", {"own count": True}),
        ("accelerate", "generator", {}),
        *(
            (each, data, {})
            for each in ("accelerate", "transformers", "lightning")
            for data in ("subset", "stream", "lhotse")
        ),
    ],
    "0.2.0": [
        ("accelerate", "plain", {"dispatches": True}),
        ("accelerate", "generator", {}),
        ("accelerate", "persistent", {}),
        ("transformers", "plain", {}),
        ("transformers", "stream", {}),
        ("lightning", "plain", {"resume_in_epoch": True}),
    ],
    "366eaa30": [
        ("accelerate", "plain", {"has_stages": True}),
        ("accelerate", "generator", {"breaks": True}),
        ("accelerate", "module's generator", {}),
        ("accelerate", "subset", {"is_stateful": True}),
        ("transformers", "counting", {}),
        ("transformers", "lhotse", {}),
        ("lightning", "plain", {"stops": True}),
        ("lightning", "subset", {}),
        ("lightning", "stream", {}),
    ],
}

with tarfile.open(HERE / f"orders-{sys.argv[1]}.tar.xz", "w:xz") as archive:
    for framework, data, more in CASES[sys.argv[1]]:
        with tempfile.TemporaryDirectory() as folder:
            options = json.dumps({"data": data, "more": more, "width": 1})
            Path(folder, "options.json").write_text(options)
            command = [sys.executable, "-m", "ringsum", "run", "-n", "2", "--", sys.executable]
            command += [HERE.parent / "scripts/upgraded.py", framework]
            subprocess.run(command, cwd=folder, env=os.environ | {"TRIAL": options}, check=True)
            saved = "out" if framework == "accelerate" else "out/*[-=]6*"
            for path in (
                x for each in (saved, "record-*", "*.json") for x in Path(folder).glob(each)
            ):
                archive.add(path, f"{framework}-{data}/{path.relative_to(folder)}")
