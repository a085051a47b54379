"""Importing ringsum changes nothing outside it, and its parts import one another in one order."""

import ast
import subprocess
import sys
from graphlib import TopologicalSorter
from pathlib import Path

import pytest
import ringsum

ROOT = Path(ringsum.__file__).parent
MODULES = {
    ".".join(path.relative_to(ROOT.parent).with_suffix("").parts).removesuffix(".__init__"): path
    for path in sorted(ROOT.rglob("*.py"))
}
ORDER = [
    "core",
    "checkpoints",
    "torch",
    "replicas",
    "job",
    "integrations",
    "launch",
    "tools",
    "lab",
]
"""Each part knows only those before it."""


def statements(node, lazy):
    """Its imports. Those inside a function are lazy, and those for a type checker never run."""
    for child in ast.iter_child_nodes(node):
        if isinstance(child, ast.Import | ast.ImportFrom):
            yield child
        elif isinstance(child, ast.If) and ast.unparse(child.test) == "TYPE_CHECKING":
            continue
        elif lazy or not isinstance(child, ast.FunctionDef):
            yield from statements(child, lazy)


def imports_of(module, lazy=True):
    for each in statements(ast.parse(MODULES[module].read_text()), lazy):
        for alias in each.names:
            if isinstance(each, ast.Import):
                yield alias.name
            else:
                assert not each.level, f"{module} has a relative import"
                name = f"{each.module}.{alias.name}"
                yield name if name in MODULES or name == "ringsum._core" else each.module


def floor(module):
    part = [*module.split("."), "core"][1]
    return ORDER.index("tools" if part == "__main__" else part)


def test_each_part_imports_only_the_parts_before_it():
    assert not [
        f"{module} imports {other}"
        for module in MODULES
        for other in sorted({*imports_of(module)} & MODULES.keys())
        # The command line also has the lab's commands.
        if floor(other) > floor(module) and not module.startswith("ringsum.tools.cli")
    ]


def test_no_modules_import_one_another_in_a_circle():
    graph = {module: {*imports_of(module)} & MODULES.keys() for module in MODULES}
    assert {*TopologicalSorter(graph).static_order()} == MODULES.keys()


def changes_by(modules, planted=""):
    """What importing them changes, once all that they take from other packages is imported."""
    reached = [*modules]
    for module in reached:
        needed = {*imports_of(module, lazy=False), module.rpartition(".")[0]}
        reached += needed & MODULES.keys() - {*reached}
    trees = [ast.parse(MODULES[module].read_text()) for module in reached]
    lines = {ast.unparse(each) for tree in trees for each in statements(tree, lazy=False)}
    others = [line for line in sorted(lines) if not line.split()[1].startswith(("ringsum", "__"))]
    if "import torch" in others:  # `torch.compiler.disable` imports it, and it patches PyTorch.
        others.append("import torch._dynamo")
    if "import transformers" in others:  # It imports itself anew at the first use of its Trainer.
        others.append("from transformers import Trainer")
    ours = f"import {', '.join(modules)}\n{planted}"
    command = [sys.executable, Path(__file__).with_name("patches.py"), "\n".join(others), ours]
    ended = subprocess.run(command, capture_output=True, text=True)
    if ended.returncode:
        pytest.fail(ended.stderr)
    return ended.stdout.splitlines()


@pytest.mark.usefixtures("stock_python")
def test_importing_every_module_patches_nothing():
    assert changes_by([module for module in MODULES if not module.endswith("__main__")]) == []


def test_the_numpy_interface_imports_no_pytorch():
    script = "import sys, ringsum; sys.exit('torch' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


@pytest.mark.parametrize(
    "patch",
    [
        "import os; os.unlink = lambda *_: None",
        "import pathlib; pathlib.Path.rename = print",
        "import sys; sys.excepthook = print",
        "import sys; sys.addaudithook(lambda *_: None)",
        "import sys; sys.meta_path.append(sys.meta_path[0])",
        "import signal; signal.signal(signal.SIGTERM, print)",
        "import copy; copy._copy_dispatch[list] = print",
    ],
)
def test_the_search_for_patches_finds_a_planted_one(patch):
    assert changes_by(["ringsum"], patch)
