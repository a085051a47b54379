"""No step but a run's last is so small that its gradient is mostly noise."""

import pytest
import test_right_data
from ringsum.torch import Loader
from test_right_data import train, vanish
from torch.utils.data import DataLoader

start = test_right_data.start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step is judged only when dealt")
def test_a_small_step_that_loses_a_reader_still_has_an_eighth_of_a_full_one(job, start):
    def run(rank):
        loader, sizes = Loader(model := models[rank], DataLoader(range(57), 8)), []
        for _ in loader.epochs(1):
            for batch in loader:
                if rank == 0 and model.step == 1:
                    return vanish(model)
                train(model, batch)
                sizes.append(len(loader.counted))
            model.collectives.barrier()
        return sizes

    with start(6, min_workers=4, straggler_wait=float("inf")) as models:
        sizes = [*map(sum, zip(*job.each(range(6), run)[1:], strict=True))]
    assert min(sizes[:-1]) >= 48 / 8, sizes
