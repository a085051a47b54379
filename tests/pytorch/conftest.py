import weakref

import pytest


@pytest.fixture
def wrap(job):
    """Wraps a module as one worker of a job whose workers are threads."""
    import torch
    from ringsum.torch import DataParallel

    torch.set_num_threads(1)
    models = weakref.WeakSet()

    def wrap(module, optimizer=None, rank=0, workers=1, **settings):
        optimizer = optimizer or torch.optim.SGD(module.parameters(), lr=0.1)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        place |= {"name": f"w{rank}", "workers": workers, "exit_on_loss": False}
        models.add(model := DataParallel(module, optimizer, **place, **settings))
        model.optimizer = optimizer
        return model

    yield wrap
    job.each([*models], DataParallel.close)
