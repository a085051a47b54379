"""A `Loader` whose epochs the script ends by `break`."""

from itertools import islice

from open_bugs import is_open
from ringsum.torch import Loader, Unsupported
from test_loader import counting, steps_of
from torch.utils.data import DataLoader


@is_open("a-loaders-resume-reopens-a-broken-off-epoch")
def test_a_save_after_a_break_resumes_in_the_next_epoch_or_is_refused(wrap):
    model, states = counting(wrap), []
    loader = Loader(model, DataLoader(range(40), 4))
    try:
        for _ in loader.epochs(2):
            [*islice(steps_of(model, loader), 3)]
            states.append(loader.state_dict())
    except Unsupported:
        return
    loader.load_state_dict(states[0])
    assert next(loader.epochs(2)) == 1
