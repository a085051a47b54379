"""Workers' and hosts' names, as people read them."""

import re
from collections.abc import Iterable

_SHOWN = 8


def by_number(name: str) -> tuple[int, str]:
    """Sorts w2 before w10."""
    return len(name), name


def expand(names: str) -> list[str]:
    """Reads a list of hosts as Slurm writes it: "a,n[08-10]" is a, n08, n09 and n10."""
    found = []
    for name in re.findall(r"(?:\[[^]]*\]|[^,\s])+", names):
        if not (match := re.search(r"\[(\d+(-\d+)?(,\d+(-\d+)?)*)\]", name)):
            if "[" in name or "]" in name:
                raise ValueError(f"cannot have {name}")
            found.append(name)
            continue
        for first, _, last in (span.partition("-") for span in match[1].split(",")):
            if int(last or first) < int(first):
                raise ValueError(f"cannot count down, as {name} does")
            for number in range(int(first), int(last or first) + 1):
                found += expand(name.replace(match[0], str(number).zfill(len(first)), 1))
    return found


def some_of(names: Iterable[str]) -> str:
    """For a message."""
    names = sorted(names, key=by_number)
    shown = ", ".join(names[:_SHOWN])
    return shown if len(names) <= _SHOWN else f"{shown} and {len(names) - _SHOWN} more"
