"""Bugs to plant in ringsum, in memory, to show that the check can fail."""

from ringsum.torch import exchange
from ringsum.torch.data import dealing


def wrap(kind, name, change):
    usual = getattr(kind, name)
    setattr(kind, name, lambda self, *a, **k: change(usual, self, *a, **k))


PLANTS = {
    "weights_ignored": lambda: wrap(
        exchange.Exchange, "begin", lambda f, s, w, *a, **k: f(s, w and 1.0, *a, **k)
    ),
    "resume_loses_place": lambda: wrap(
        dealing.Dealer, "load_state_dict", lambda f, s, state: f(s, {**state, "position": 0})
    ),
}
