"""The lint that keeps frames, bytecode, heap scans and patches out of the package."""

import subprocess
import sys
from pathlib import Path

LINT = Path(__file__).parents[1] / "scripts" / "lint-guesses"
FORBIDDEN = [
    "import sys; sys._getframe(1)",
    "from inspect import currentframe as now; now()",
    "import traceback; traceback.extract_stack()",
    "generator.gi_frame",
    "import dis; dis.get_instructions(method)",
    "getattr(method, '__code__', None)",
    "import gc; gc.get_objects()",
    "from unittest.mock import patch; patch.object(loader, 'step')",
    "import builtins; vars(builtins)['open'] = ours",
    "import os; os.kill = ours",
    "import os; setattr(os, name, ours)",
    "type(sampler).set_epoch = ours",
    "sampler.__class__ = Ours",
]
ALLOWED = [
    "import gc; gc.collect()",
    "import os; os.environ['RANK'] = '0'",
    "self.trace = self.stack = dis",
    "from ringsum.core import saving; saving.LIMIT = 1",
]


def test_each_kind_of_guess_is_named_and_plain_code_is_not(tmp_path):
    for number, line in enumerate(FORBIDDEN + ALLOWED):
        (tmp_path / f"{number}.py").write_text(line)
    done = subprocess.run([sys.executable, LINT, tmp_path], capture_output=True, text=True)
    named = {int(Path(line.partition(":")[0]).stem) for line in done.stderr.splitlines()}
    assert (done.returncode, named) == (1, {*range(len(FORBIDDEN))})
