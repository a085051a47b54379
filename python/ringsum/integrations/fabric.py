"""Lightning Fabric: `Fabric(strategy=RingsumStrategy())`."""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from ringsum import replicas
from ringsum.integrations.hooks import KEY, load_into
from ringsum.integrations.strategy import Strategy, fabric
from ringsum.torch import DataParallel

_LENT = (
    "steps",
    "save",
    "flush",
    "flush_every",
    "flush_at",
    "weigh",
    "track",
    "collectives",
    "ring",
)


class RingsumStrategy(Strategy, fabric.strategies.DDPStrategy):
    """Takes the place of `strategy="ddp"`. Keywords go to `ringsum.torch.DataParallel`.

    A model that is set up with its optimizers gets that wrapper, so that a `Loader` can follow it.
    One that is set up alone gets DistributedDataParallel with ringsum's hook.

    Attributes:
        model: The latest `DataParallel`, for its `step`, `save`, `flush_every` and the rest.
    """

    model: DataParallel

    def __init__(self, **settings: Any) -> None:
        super().__init__(**settings)
        self._broadcasts_buffers = settings.get("broadcast_buffers", True)
        self._backward_sync_control = _NoSync()
        self._unclaimed: dict[str, Any] = {}
        """Our part of a checkpoint whose optimizers the script may yet load by itself."""

    def setup_module_and_optimizers(
        self, module: nn.Module, optimizers: list[Optimizer], *scheduler: Any
    ) -> Any:
        found = {"scaler": self._scaler, "broadcast_buffers": self._broadcasts_buffers}
        kind = replicas.DataParallel if "replica" in self.ringsum.settings else DataParallel
        self.model = kind(module, optimizers, **found | self.ringsum.next_settings())
        self.ringsum.states.append(self.model)
        model = self.model
        for each in optimizers:
            each.register_load_state_dict_post_hook(lambda _: self._claim(model))
            each.register_step_post_hook(lambda *_: self._unclaimed.clear())
        if model.progress.source == "optimizer":
            self._claim(model)
        # The model that Fabric returns looks names up in the script's module, past our wrapper.
        names: dict[str, Any] = {name: _Lent(getattr(self.model, name)) for name in _LENT}
        names["is_leader"] = self.model.is_leader
        vars(module).update({k: each for k, each in names.items() if not hasattr(module, k)})
        return self.model, optimizers, *scheduler

    def setup_module(self, module: nn.Module) -> Any:
        if not any(parameter.requires_grad for parameter in module.parameters()):
            return module
        ddp = super().setup_module(module)
        self.ringsum.attach(ddp, scaler=self._scaler)
        return ddp

    def get_module_state_dict(self, module: nn.Module) -> Any:
        return super().get_module_state_dict(_bare(module))

    def load_module_state_dict(self, module: nn.Module, *args: Any, **kwargs: Any) -> None:
        super().load_module_state_dict(_bare(module), *args, **kwargs)

    def save_checkpoint(self, path: Any, state: dict[str, Any], *args: Any, **kwargs: Any) -> None:
        usual = super().save_checkpoint
        ours = {}
        if _is_resumable(state):
            self.ringsum.flush()
            ours = {KEY: self.ringsum.state_dict()}
        self.save_whole(lambda draft: usual(draft, state | ours, *args, **kwargs), path)

    def load_checkpoint(self, path: Any, state: Any = None, *args: Any, **kwargs: Any) -> Any:
        self._unclaimed = {}
        remainder = super().load_checkpoint(path, state, *args, **kwargs)
        ours = remainder.pop(KEY, {})
        if isinstance(state, dict) and any(isinstance(x, Optimizer) for x in state.values()):
            self.ringsum.load_state_dict(ours)
        else:
            self._unclaimed = ours
        return remainder

    def _claim(self, model: DataParallel) -> None:
        """An optimizer has been loaded. At another step, it came from another checkpoint."""
        state = self._unclaimed.get(key := self.ringsum.key_in(self._unclaimed, model))
        if state and state.get("step") == model.progress.saved_step:
            self._unclaimed[key] = {}
            load_into(model, state)

    @property
    def _scaler(self) -> Any:
        return getattr(self.precision, "scaler", None)


class _NoSync(fabric.strategies.strategy._BackwardSyncControl):
    def no_backward_sync(self, module: nn.Module, enabled: bool) -> AbstractContextManager[Any]:
        if enabled and isinstance(module, DataParallel | DistributedDataParallel):
            return module.no_sync()
        return nullcontext()


class _Lent:
    """A part of the wrapper. A copy or a pickle of the module has None in its place."""

    def __init__(self, part: Any) -> None:
        self._part = part

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self._part(*args, **kwargs)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._part, name)

    def __reduce__(self) -> Any:
        return type(None), ()


def _is_resumable(state: Any) -> bool:
    """Weights alone, such as the best ones for a test, are no place to go on from."""
    if isinstance(state, dict):
        return "param_groups" in state or any(map(_is_resumable, state.values()))
    is_list = isinstance(state, list | tuple)
    return any(map(_is_resumable, state)) if is_list else isinstance(state, Optimizer)


def _bare(module: nn.Module) -> nn.Module:
    return module.module if isinstance(module, DataParallel) else module
