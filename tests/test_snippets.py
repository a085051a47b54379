"""Every snippet in the README and the guides runs.

A `python` block is a whole script. It is saved as train.py and run on two workers. A `sh` block is
run by bash beside the last such script. A block that needs other machines, or would install or
build something, says so on the line above it: `<!-- not run: the reason -->`.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
DOCUMENTS = [
    "README.md",
    "docs/checkpoints.md",
    "docs/collectives.md",
    "docs/interface.md",
    "docs/pytorch.md",
    "docs/replicas.md",
]
BLOCK = re.compile(r"^(<!-- not run: .+? -->\n+)?```(\w*)\n((?s:.*?))^```$", re.MULTILINE)
NOT_CODE = {"text", "mermaid", "diff"}


def snippets():
    for document in DOCUMENTS:
        text, script = (ROOT / document).read_text(), ""
        for block in BLOCK.finditer(text):
            excuse, language, code = block.groups()
            if not excuse and language not in NOT_CODE:
                script = code if language == "python" else script
                line = text.count("\n", 0, block.start()) + 1
                yield pytest.param(language, code, script, id=f"{document}:{line}")


def test_the_readme_has_snippets():
    assert any(snippet.id.startswith("README.md") for snippet in snippets())


@pytest.mark.parametrize(("language", "code", "script"), list(snippets()))
@pytest.mark.usefixtures("stock_python")
def test_a_snippet_runs(tmp_path, language, code, script):
    assert language in ("python", "sh"), f"mark output as one of {NOT_CODE}"
    (tmp_path / "train.py").write_text(script)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    command = "ringsum run -n 2 -- python train.py" if language == "python" else code
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    env = {**os.environ, "PATH": path, "OMP_NUM_THREADS": "1"}
    subprocess.run(["bash", "-euo", "pipefail", "-c", command], cwd=tmp_path, env=env, check=True)
