"""The buffers that a module has gained, lost or given another form since its script made it.

A restarted script has the first ones, which `load_state_dict` could only fill. So the state names
the others, and a load makes those anew.
"""

from collections.abc import Iterable, Mapping

from torch import Tensor, nn

from ringsum.job.errors import JobError
from ringsum.torch.states import form_of


class LateBuffers:
    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._first = self._forms()

    def names(self) -> list[str]:
        now = self._forms()
        return sorted(k for k in now | self._first if now.get(k) != self._first.get(k))

    def make_like(self, saved: Mapping[str, Tensor], theirs: Iterable[str]) -> None:
        """Before `saved` is loaded. `theirs` are the `names` of the module that gave it.

        They are made in its order, since all workers must save the same bytes.
        """
        late = {*theirs, *self.names()}
        for name in [*filter(late.__contains__, saved), *late.difference(saved)]:
            path, _, key = name.rpartition(".")
            try:
                self._module.get_submodule(path).register_buffer(key, saved.get(name))
            except (AttributeError, KeyError) as error:
                raise JobError(f"this script's model cannot take the buffer {name}") from error

    def _forms(self) -> dict[str, object]:
        buffers = self._module.named_buffers(remove_duplicate=False)
        saved = self._module.state_dict(keep_vars=True)
        return {name: form_of(each) for name, each in buffers if saved.get(name) is each}
