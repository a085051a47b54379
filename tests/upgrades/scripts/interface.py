"""Prints each command, option, public name and parameter of the ringsum that it imports."""

import importlib
import inspect

import typer
from ringsum.tools.cli import app

MODULES = ["checkpoints", "job", "torch"]
FRAMEWORKS = ["accelerate", "fabric", "lightning", "speechbrain", "transformers"]

for name, command in typer.main.get_command(app).commands.items():
    for option in ("", *(each for param in command.params for each in param.opts)):
        print("ringsum", name, option)


def show(path, value, depth):
    print(*path)
    if not getattr(value, "__module__", "").startswith("ringsum"):
        return
    function = value.__init__ if inspect.isclass(value) else value
    if inspect.isfunction(function):
        for parameter in inspect.signature(function).parameters.keys() - {"self"}:
            print(*path, f"{parameter}=")
    if inspect.isclass(value) and depth:
        for name in {*dir(value), *getattr(value, "__dataclass_fields__", ())}:
            if not name.startswith("_"):
                show([*path, name], getattr(value, name, None), 0)


for suffix in "", *(f".{x}" for x in MODULES), *(f".integrations.{x}" for x in FRAMEWORKS):
    module = importlib.import_module(f"ringsum{suffix}")
    own = [x for x, y in vars(module).items() if getattr(y, "__module__", "") == module.__name__]
    for name in getattr(module, "__all__", own):
        if not name.startswith("_"):
            show([module.__name__, name], getattr(module, name), 1)
