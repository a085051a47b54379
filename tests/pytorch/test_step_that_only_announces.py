"""A step in which a worker only says that it has restarted has no gradient."""

import torch
from ringsum.torch import DataParallel, Loader
from torch.utils.data import DataLoader


def test_a_step_that_only_announces_a_restart_moves_no_weight(job):
    module = torch.nn.Linear(2, 2)
    optimizer = torch.optim.AdamW(module.parameters())
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    model = DataParallel(module, optimizer, name="w0", workers=1, **place)
    loader, moved = Loader(model, DataLoader(torch.ones(4, 2)), is_whole=False), []
    try:
        for batch in loader:
            before = module.weight.detach().clone()
            model(batch).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            if not model.last_step.members:
                moved.append(not torch.equal(before, module.weight))
            loader._is_unannounced = model.step == 1
    finally:
        model.close()
    assert moved == [False]
