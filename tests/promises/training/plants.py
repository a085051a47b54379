"""Bugs to plant in ringsum, in memory, to show that the check can fail."""

from ringsum.torch import dealing, exchange, lanes, replica


def wrap(kind, name, change):
    usual = getattr(kind, name)
    setattr(kind, name, lambda self, *a, **k: change(usual, self, *a, **k))


PLANTS = {
    "lost_batches_forgotten": lambda: wrap(
        dealing.Dealer, "_settle", lambda f, s, *a: (f(s, *a), s._lost.clear())
    ),
    "absent_lane_advances": lambda: wrap(
        lanes.Lanes, "advance", lambda f, s, m, k, n: f(s, m and [*m, *k], (), n)
    ),
    "weights_ignored": lambda: wrap(
        exchange.Exchange, "begin", lambda f, s, w, scale: f(s, w and 1.0, scale)
    ),
    "resume_loses_place": lambda: wrap(
        dealing.Dealer, "resume", lambda f, s, state: f(s, {**state, "position": 0})
    ),
    "joiner_lacks_momentum": lambda: (
        setattr(replica, "_load_optimizer", lambda *a: None),
        setattr(replica.Replica, "check", lambda *a: None),
    ),
}
