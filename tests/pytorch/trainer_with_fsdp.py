"""On a CPU, Accelerate drops Trainer's `fsdp=` without a sign."""

import sys

import pytest
import torch
from ringsum.integrations.transformers import Trainer
from ringsum.torch import Unsupported
from transformers import TrainingArguments

arguments = TrainingArguments(sys.argv[1], use_cpu=True, fsdp="full_shard")
with pytest.raises(Unsupported, match="the whole model"):
    Trainer(torch.nn.Linear(8, 8), arguments)
