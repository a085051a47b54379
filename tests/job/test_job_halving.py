"""A job that loses half of its workers saves, since it may be about to lose the rest."""

from signal import SIGKILL

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script, variant


@pytest.mark.parametrize(("lost", "saves"), [(4, 1), (3, 0)])
def test_a_ring_of_eight_saves_once_it_has_lost_four(launch, lost, saves):
    script = variant(
        Script,
        steps=12,
        epochs=None,
        micro_batches=1,
        options={
            "save_every": 1000,
            "min_workers": 2,
            "straggler_wait": float("inf"),
            "heartbeat_timeout": 60,
        },
        faults=[(f"w{7 - index}", "loss", 2 + index, SIGKILL) for index in range(lost)],
    )
    crew = launch(script, 8).ends(*[0] * (8 - lost), *[-SIGKILL] * lost)
    steps = {each["step"] for each in crew.events("log") if "saved" in each}
    assert len({step for step in steps if 0 < step < 12}) == saves, steps
