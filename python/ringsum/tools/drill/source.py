"""What the script's text says of its variables. It goes by names alone, whatever their scope."""

import ast
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

_SHOWS = {"print", "echo", "info", "debug", "warning", "set_postfix", "set_description"}
_UPDATES = {"append", "extend", "add", "update", "reset", "clear"}


class Source:
    def __init__(self, files: Sequence[str]) -> None:
        self.texts = {file: Path(file).read_text() for file in files}
        self.words: set[str] = set()
        """All names, attributes and keywords."""
        self.carried: set[str] = set()
        """Names whose new value is made from the old."""
        self.used: set[str] = set()
        """Names that reach anything but the screen."""
        self.temporary: set[str] = set()
        """Names that every turn of a loop sets afresh."""
        self.indices: set[str] = set()
        """Names that `enumerate` sets."""
        self.lines: dict[str, str] = {}
        """Where each name is first set."""
        self._shows = set(_SHOWS)
        """Functions that only show their arguments."""
        trees = {
            file: ast.parse(re.sub(r"(?<![\w.])self\.(?=\w)", "self_", text))
            for file, text in self.texts.items()
        }
        for file, tree in trees.items():
            for node in ast.walk(tree):
                self.words |= {getattr(node, field, "") for field in ("id", "attr", "arg")}
                if isinstance(node, ast.Assign | ast.AugAssign):
                    stored, is_update = _names(node, ast.Store), isinstance(node, ast.AugAssign)
                    self.carried |= stored if is_update else stored & _names(node, ast.Load)
                if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
                    self.lines.setdefault(node.id, f"{Path(file).name}:{node.lineno}")
                if isinstance(node, ast.For | ast.While):
                    self.temporary |= {*_set_afresh(node.body)}
                if isinstance(node, ast.For):
                    self.temporary |= _names(node.target, ast.Store)
                    if ast.unparse(node.iter).startswith("enumerate("):
                        self.indices |= _names(node.target, ast.Store)
        before = -1
        while before < (before := len(self.used)):
            for tree in trees.values():
                self._follow(tree.body)

    def _follow(self, block: Sequence[ast.AST]) -> bool:
        """Adds to `used`, and returns whether the block does anything but show values."""
        return any([self._matters(statement) for statement in block])

    def _matters(self, node: ast.AST) -> bool:
        children = [*ast.iter_child_nodes(node)]
        inner = [each for each in children if isinstance(each, ast.stmt | ast.ExceptHandler)]
        matters = self._follow(inner)
        if isinstance(node, ast.FunctionDef):
            (self._shows.discard if matters else self._shows.add)(node.name)
        elif isinstance(node, ast.Assign | ast.AugAssign):
            target = node.targets[0] if isinstance(node, ast.Assign) else node.target
            if isinstance(target, ast.Tuple) and isinstance(node.value, ast.Tuple):
                pairs = zip(target.elts, node.value.elts, strict=False)
                return self._follow([ast.Assign([each], value) for each, value in pairs])
            matters = bool(_names(target, ast.Load) or _names(node, ast.Store) & self.used)
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            owner, _, function = ast.unparse(node.value.func).rpartition(".")
            matters = function not in self._shows or "file=" in ast.unparse(node)
            if function in _UPDATES and owner.isidentifier():
                matters = owner in self.used
        elif not isinstance(node, ast.If):
            matters = True
        for child in children if matters else []:
            if child not in inner:
                attributes = {
                    f"self_{a.attr}" for a in ast.walk(child) if isinstance(a, ast.Attribute)
                }
                self.used |= _names(child, ast.Load) | attributes
        return matters

    def name_of(self, variable: str) -> str:
        """From such as `stats['best']` or `Model.count`, to `stats` or `self_count`."""
        root, attribute, *_ = [*re.split(r"[.[]", variable), ""]
        return root if root in self.lines or not attribute else f"self_{attribute}"

    def sums_divided_by(self, names: Sequence[str]) -> Iterator[str]:
        """Lines that divide by the number of workers, just after a sum over those present."""
        size = "|".join([r"[\w.]*world_size\b", *(rf"{name}\b" for name in names)])
        a_sum = r"(all_reduce|collectives\.sum)\((?!.*(AVG|MAX|MIN|mean))"
        pattern = rf"{a_sum}(.*\n){{0,3}}?.*(?<!/)(/=?|div_?\() *({size})"
        for file, text in self.texts.items():
            for match in re.finditer(pattern, text):
                yield f"{Path(file).name}:{len(text[: match.end()].splitlines())}"


def _names(node: ast.AST, context: type) -> set[str]:
    names = (each for each in ast.walk(node) if isinstance(each, ast.Name))
    return {name.id for name in names if isinstance(name.ctx, context)}


def _set_afresh(block: Sequence[ast.stmt]) -> Iterator[str]:
    for node in block:
        if isinstance(node, ast.Assign):
            yield from _names(node, ast.Store) - _names(node, ast.Load)
        elif isinstance(node, ast.With | ast.Try):
            yield from _set_afresh(node.body)
