"""The bound on recovery of docs/guarantees.md, for each way in which a fault comes to light.

Each gives the seconds from a fault to the next view. The checker adds the step that is done again.
"""

from collections.abc import Callable

from ringsum.lab.faults.scene import RecordedJob

Bound = Callable[[RecordedJob], float]

_VIEW_CHANGE_S = 1.0
_ELECTION_S = 6.0
_BYPASS_S = 0.3
_LEAST_ABSENCE_S, _LONGEST_HEALTHY_PAUSE_S = 6.0, 0.75


def death(job: RecordedJob) -> float:
    return _VIEW_CHANGE_S


def several_deaths(job: RecordedJob) -> float:
    """Some members' neighbours may all have died with them."""
    return job.heartbeat_timeout + _VIEW_CHANGE_S


def silence(job: RecordedJob) -> float:
    """A fifth more to detect it, and a quarter for those whose neighbours all went silent too."""
    return 1.45 * job.heartbeat_timeout + _VIEW_CHANGE_S


def bypass(job: RecordedJob) -> float:
    """Of one frozen worker or silent machine, in a ring that may skip."""
    worth = min(_LEAST_ABSENCE_S / max(job.workers - 1, 1), _LONGEST_HEALTHY_PAUSE_S)
    return max(_BYPASS_S, worth * (job.straggler_wait == "auto")) + _VIEW_CHANGE_S


def hung_trainer(job: RecordedJob) -> float:
    return job.step_timeout + _VIEW_CHANGE_S


def death_and_election(job: RecordedJob) -> float:
    return _ELECTION_S + _VIEW_CHANGE_S


def in_turn(*bounds: Bound) -> Bound:
    """Each further fault during a recovery may start it again."""
    return lambda job: sum(bound(job) for bound in bounds)
