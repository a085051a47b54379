"""Fails if importing an integration replaces anything in PyTorch, a framework or Python's files."""

import importlib
import sys

WATCHED = (
    "torch",
    "accelerate",
    "lightning",
    "speechbrain",
    "transformers",
    "os",
    "shutil",
    "builtins",
)


def callables():
    modules = [each for name, each in sys.modules.items() if name.partition(".")[0] in WATCHED]
    classes = [x for each in modules for x in vars(each).values() if issubclass(type(x), type)]
    return {
        (owner, name): value
        for owner in modules + classes
        for name, value in vars(owner).items()
        if callable(value) or type(value) in (property, classmethod)
    }


before = callables()
importlib.import_module(f"ringsum.integrations.{sys.argv[1]}")
after = callables()
assert len(before) > 10_000
assert not (replaced := [key for key in before if after.get(key) is not before[key]]), replaced
