"""What can be wrong with machines. Each illness draws its victims and its rates from the seed."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from ringsum.lab.faults.scene import Scene

from benchmarks.sick.worker import set_pace

SPREAD = 0.2
"""Each rate and time is drawn within this share of its row's."""


def about(scene: Scene, value: float) -> float:
    return value * scene.random.uniform(1 - SPREAD, 1 + SPREAD)


def rest(seconds: float, until: float) -> bool:
    """Returns whether the illness goes on after that."""
    time.sleep(max(0, min(seconds, until - time.time())))
    return time.time() < until


def slow_links(count: int, share: float, scene: Scene, until: float) -> None:
    rate = scene.fleet.network.topology.rate
    assert rate
    for victim in scene.pick(count):
        scene.fleet.network.set_rate(victim, rate * about(scene, share))


def lossy_link(scene: Scene, until: float) -> None:
    scene.fleet.network.isolate(scene.pick(), share=about(scene, 0.2))


def flapping_link(scene: Scene, until: float) -> None:
    victims = scene.pick()
    while time.time() < until:
        scene.fleet.network.isolate(victims)
        rest(scene.random.uniform(0.5, 4), until)
        scene.fleet.network.heal()
        rest(scene.random.uniform(2, 10), until)


def slow_rank_0(scene: Scene, until: float) -> None:
    times = about(scene, 5)
    set_pace(scene.folder, scene.pick(among=["w0"])[0], times, times)


def slow_others(count: int, times: float, scene: Scene, until: float) -> None:
    for victim in scene.pick(count, among=scene.others(["w0"])):
        drawn = about(scene, times)
        set_pace(scene.folder, victim, drawn, drawn)


def kills(scene: Scene, until: float) -> None:
    while time.time() < until:
        worker = scene.random.choice(list(scene.fleet.workers.values()))
        scene.victims.append(worker.name)
        worker.kill()
        scene.until_ended([worker], "a killed worker to end")
        worker.start()
        rest(about(scene, 3.5), until)


def several(scene: Scene, until: float) -> None:
    slow_links(1, 0.1, scene, until)
    slow_links(1, 0.3, scene, until)
    lossy_link(scene, until)
    slow_others(1, 5, scene, until)
    slow_others(1, 1.8, scene, until)


def freeze(scene: Scene, until: float) -> None:
    scene.pick_worker().pause()


def uneven_batches(scene: Scene, until: float) -> None:
    for name in scene.fleet.workers:
        set_pace(scene.folder, name, 0.5, 1.5)


@dataclass(frozen=True)
class Illness:
    strike: Callable[[Scene, float], None]
    """Takes the time at which it ends, and need not wait for that."""
    goal: float | None = None
    victims_could_work: bool = False


ILLNESSES = {
    "four-slow-links": Illness(partial(slow_links, 4, 0.1), 0.95),
    "lossy-link": Illness(lossy_link, 0.95),
    "middling-link": Illness(partial(slow_links, 1, 0.3), 0.95),
    "flapping-link": Illness(flapping_link, 0.95),
    "slow-rank-0": Illness(slow_rank_0, 0.95),
    "two-slow-workers": Illness(partial(slow_others, 2, 5), 0.95),
    "middling-worker": Illness(partial(slow_others, 1, 1.8), 0.95),
    "kills": Illness(kills, 0.90, victims_could_work=True),
    "slow-link": Illness(partial(slow_links, 1, 0.1)),
    "several": Illness(several),
    "freeze": Illness(freeze),
    "uneven-batches": Illness(uneven_batches),
    "healthy": Illness(lambda scene, until: None),
}
"""Those with a goal run by default."""
