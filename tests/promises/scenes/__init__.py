"""Short jobs, each of which goes through one event that random faults would seldom make."""

import random

from . import calls, drill, frameworks, lab, launcher, pickles, runs, strangers, wrapper
from .stage import Stage

SCENES = {
    scene.__name__: scene
    for module in (runs, calls, strangers, launcher, wrapper, drill, lab, frameworks, pickles)
    for scene in module.SCENES
}


def draw(seed):
    """`form` picks one of a scene's forms. With `plant`, the scene itself breaks its promise."""
    dice = random.Random(f"scenes {seed}")
    return dict(scene=dice.choice([*SCENES]), form=dice.randrange(720), plant=False)


def run(seed, case, folder, verdict):
    SCENES[case.scene](Stage(case, folder, random.Random(seed), verdict))
