"""Replicas and hooks take compression's error out of Adam's second moment too."""

import replica_moments
from launching import run


def test_the_moment_is_about_float32s_whole_sharded_under_zero_and_under_either_hook():
    run(4, replica_moments.__file__)
