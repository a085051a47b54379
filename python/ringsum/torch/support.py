"""What cannot be trained correctly, and so is refused."""

from collections.abc import Container, Mapping

import torch
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from ringsum.torch.errors import Unsupported

_DTYPES = (torch.float32, torch.bfloat16, torch.float16)
NO_COMPILED_AUTOGRAD = (
    "ringsum cannot sum under compiled autograd. Leave torch._dynamo.config.compiled_autograd off "
    "and optimize_ddp at its default; torch.compile(model) works"
)


def check_parameters(parameters: Mapping[str, nn.Parameter]) -> torch.device:
    """Returns the device that they are all on."""
    if not parameters:
        raise Unsupported("the model has no parameter that requires a gradient")
    for name, parameter in parameters.items():
        if nn.parameter.is_lazy(parameter):
            raise Unsupported(f"parameter {name} has no shape yet; run one forward pass first")
        if type(parameter.data) is not torch.Tensor or parameter.layout != torch.strided:
            raise Unsupported(
                f"parameter {name} is sharded, quantized or sparse; every worker must hold the "
                "whole model in plain tensors, or be one of ringsum.replicas"
            )
        if parameter.dtype not in _DTYPES:
            raise Unsupported(
                f"parameter {name} is {parameter.dtype}; sums are float32, so use that, bfloat16 "
                "or float16"
            )
    device, *others = {parameter.device for parameter in parameters.values()}
    if others or device.type not in ("cpu", "cuda"):
        places = " and ".join(sorted(map(str, [device, *others])))
        raise Unsupported(f"the model is on {places}; put it on the CPU or on one CUDA device")
    return device


def check_layers(module: nn.Module) -> None:
    if getattr(module, "_ddp_params_and_buffers_to_ignore", None):
        raise Unsupported(
            "DataParallel keeps all of a model the same on every worker; to keep parts of it "
            "local, use ringsum.torch.ddp_hook"
        )
    for layer in module.modules():
        if isinstance(layer, DistributedDataParallel | nn.DataParallel):
            raise Unsupported(
                f"the model is already in a {type(layer).__name__}; wrap the bare model, or use "
                "ringsum.torch.ddp_hook"
            )


def check_optimizer(optimizer: Optimizer, summed: Container[torch.Tensor]) -> None:
    for group in optimizer.param_groups:
        if strays := [p for p in group["params"] if p.requires_grad and p not in summed]:
            raise Unsupported(
                f"the optimizer holds a parameter of shape {tuple(strays[0].shape)} whose "
                "gradient is not summed, since it was frozen or outside the model when that "
                "was wrapped; wrap first, and freeze afterwards"
            )
