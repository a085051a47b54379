"""Rank 0 prepares the data, and the others wait. Lightning's own barrier for that is Gloo's."""

import os
import sys
import time
from pathlib import Path

import lightning
import torch
from ringsum.integrations import fabric
from ringsum.integrations.lightning import RingsumStrategy


def download():
    time.sleep(0.5)
    Path("data").touch()


class Module(lightning.LightningModule):
    prepare_data_per_node = False

    def prepare_data(self):
        download() if self.trainer.is_global_zero else None

    def test_step(self, batch):
        assert Path("data").exists()


os.chdir(sys.argv[2])
if sys.argv[1] == "fabric":
    (worker := lightning.Fabric(strategy=fabric.RingsumStrategy())).launch()
    with worker.rank_zero_first():
        download() if worker.is_global_zero else None
        assert Path("data").exists()
else:
    trainer = lightning.Trainer(strategy=RingsumStrategy(), logger=False)
    trainer.test(Module(), torch.utils.data.DataLoader(torch.ones(4, 1)))
