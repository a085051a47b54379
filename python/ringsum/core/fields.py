"""Fields of a dataclass that are also options of the command line."""

from dataclasses import field
from typing import Any


def option(default: object, words: str = "", **more: Any) -> Any:
    """`more` is for `typer.Option`, which only the command line imports."""
    return field(default=default, metadata={"help": words, **more})
