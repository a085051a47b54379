"""A step whose tensors are handed in one by one."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from ringsum.core.errors import Error
from ringsum.core.outputs import Memory
from ringsum.core.rounds import Rounds
from ringsum.core.step import Array, Step


class Pending:
    """A step that has begun. It gives the same bits as `allreduce`, whatever the order of `add`."""

    def __init__(self, rounds: Rounds, note: bytes | None = None) -> None:
        self._rounds, self._handle, self._tensors = rounds, rounds.handle, rounds.tensors
        self._added: list[Callable[[], None]] = []
        self._names: set[str] = set()
        self._refusal: tuple[str, str] | None = None
        self._note = note
        self._is_empty, self._abstains = True, False
        self._is_withdrawn = False
        """A `finish` that raises takes the tensors back, and the next hands them in again."""
        with self._handle.call():
            rounds.begin()
            self._token = self._handle.pending = object()

    def add(self, name: str, gradient: Array, factor: float = 1.0) -> None:
        """Hands in one tensor, which must not change until `finish` returns. Does not block.

        It counts `factor` times. If it cannot be summed, every member raises `BadInput`.
        """
        self._check_open()
        if name in self._names:
            self.refuse(name, "was added twice")
        elif self._abstains:
            self.refuse(str(name), "was added after abstain()")
        elif reason := self._tensors.fault(name, gradient, streamed=True):
            self.refuse(str(name), reason)
        else:
            self.add_sound({name: self._tensors.readable(gradient)}, factor)

    def add_sound(self, gradients: Mapping[str, Memory], factor: float) -> None:
        """For `ringsum.torch`, whose arrays need none of the checks of `add`, and may be flat."""
        numbers = [*map(self._tensors.index.__getitem__, gradients)]
        self.add_by(partial(self._handle.core.add_all, numbers, [*gradients.values()], factor))
        self._names |= {*gradients}

    def add_by(self, add: Callable[[], None]) -> None:
        """Has `add` give tensors to the native side, now and whenever they were taken back."""
        self._check_open()
        add()
        # No call, after which Ctrl-C could part them.
        self._added += [add]
        self._is_empty = False

    def abstain(self) -> None:
        """Says that this worker has no gradient, so that it is not among the step's `members`.

        Call it before any `add`, and then `finish` as ever. Adding nothing does the same.
        """
        self._check_open()
        if self._added:
            raise Error(
                f"worker {self._handle.name} cannot abstain, since part of its gradient may have "
                "left; abstain before the first add(), or take the step back with ring.begin()"
            )
        self._abstains = True

    def note(self, data: bytes) -> None:
        """Tells every worker `data`, in the `notes` of this step or of its `BadInput`.

        A later note replaces it. It is dropped if this worker is late, but not if it abstains. All
        the notes of a step may have `NOTES_BYTES` together, and more make it a `BadInput`.
        """
        self._check_open()
        self._note = as_note(data)

    def refuse(self, tensor: str, reason: str) -> None:
        """Makes this step a `BadInput` on every member: "tensor T of worker W <reason>"."""
        self._check_open()
        self._refusal = self._refusal or (tensor[:1000], reason[:1000])
        self._handle.core.refuse(*self._refusal)

    def finish(self) -> Step:
        """Waits for the commit, as `allreduce` does. A tensor never added adds nothing.

        Where `allreduce` may be called again after an exception, so may this.
        """
        self._check_open()
        return self._rounds.finish(
            self._token, self._submit, is_empty=self._is_empty, abstains=self._abstains
        )

    def _omit(self, names: Sequence[str]) -> None:
        """After an `add`. These tensors will not be added, so their empty chunks may leave now."""
        self._names |= {*names}
        self.add_by(partial(self._handle.core.omit, [self._tensors.index[name] for name in names]))

    def _hand_in(self) -> None:
        """Lets the step commit while the caller does other work. Only `finish` may follow."""
        with self._handle.call(self._token):
            if self._rounds.takes_gradient:
                self._handle.core.hand_in(self._note)

    def _submit(self) -> None:
        core = self._handle.core
        if self._is_withdrawn:
            self._rounds.begin()
            if self._refusal:
                core.refuse(*self._refusal)
            for add in self._added:
                add()
        self._is_withdrawn = True
        core.finish(self._note)
        self._added = []

    def _check_open(self) -> None:
        if self._handle.pending is not self._token:
            raise Error("this step is over; call ring.begin() for the next")


def as_note(note: bytes) -> bytes:
    if not isinstance(note, bytes | bytearray | memoryview):
        raise TypeError(f"a note must be bytes, and this is a {type(note).__name__}")
    return bytes(note)
