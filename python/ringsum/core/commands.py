"""What a command line would delete or move, as far as its own words show."""

import glob
import itertools
import os
import shlex
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

_SHELLS = frozenset({"sh", "bash", "dash", "zsh"})
_PREFIXES = frozenset({"sudo", "exec", "command", "then", "else", "do", "{"})
_PUNCTUATION = "();&|\n"


def harms(command: Sequence[Any], folder: Any) -> list[tuple[str, Path]]:
    """Each verb and path of its `rm` and `mv`. Of a line that makes no sense, those before that."""
    found: list[tuple[str, Path]] = []
    with suppress(ValueError, TypeError, OSError):
        found.extend(_of_program([*map(os.fsdecode, command)], Path(os.fsdecode(folder or "."))))
    return found


def _of_program(words: list[str], folder: Path) -> Iterator[tuple[str, Path]]:
    while words and words[0] in _PREFIXES:
        words = words[1:]
    program = os.path.basename(words[0]) if words else ""
    flags = [word for word in words[1:] if word.startswith("-")]
    operands = [word for word in words[1:] if word and not word.startswith("-")]
    paths = [folder / each for each in operands]
    if program in _SHELLS and operands and any(_has(flag, "c") for flag in flags):
        yield from _of_line(operands[0], folder)
    elif program == "rm":
        is_deep = "--recursive" in flags or any(_has(flag.lower(), "r") for flag in flags)
        yield from (("delete", path) for path in paths if is_deep or not path.is_dir())
    elif program == "mv" and len(paths) > 1:
        if "-t" in words[:-1]:
            paths.append(paths.pop(operands.index(words[words.index("-t") + 1])))
        *sources, target = paths
        for source in sources:
            yield "move", source
            yield "replace", target / source.name if target.is_dir() else target


def _of_line(line: str, folder: Path) -> Iterator[tuple[str, Path]]:
    lexer = shlex.shlex(f"{line}\n", posix=True, punctuation_chars=_PUNCTUATION)
    lexer.whitespace, lexer.whitespace_split, lexer.commenters = " \t", True, ""
    words: list[str] = []
    for token in lexer:
        if not token or token.strip(_PUNCTUATION):
            words.append(token)
            continue
        if words and words[0] in ("cd", "pushd"):
            folder /= _expand(words[-1])
        elif words and os.path.basename(words[0]) in _SHELLS:
            yield from _of_program(words, folder)
        elif {"rm", "mv"}.intersection(map(os.path.basename, words)):
            words = [*itertools.takewhile(lambda word: not {*"<>"} & {*word}, words)]
            matches = (glob.glob(each, root_dir=folder) or [each] for each in map(_expand, words))
            yield from _of_program([word for each in matches for word in sorted(each)], folder)
        words = []


def _expand(word: str) -> str:
    return os.path.expanduser(os.path.expandvars(word))


def _has(flag: str, letter: str) -> bool:
    return letter in flag and not flag.startswith("--")
