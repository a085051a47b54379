"""Whether the workers of silent agents may be stepping, on the other side of a cut.

A ring needs the store to go on without any of its members. So it has stopped once one member has,
or else when its lease has run out. See journal/silence-is-no-proof.md.
"""

from collections.abc import Callable, Mapping, Set

from ringsum.launch.roster import Report, Roster, host_of


def lacks_proof_of_an_end(
    roster: Roster,
    reports: Mapping[str, Report],
    seated: Mapping[str, Report],
    stored_members: Callable[[], Set[str] | None],
) -> bool:
    """`seated` has what is known of each seat's workers. `stored_members` gives hosts."""
    present = {*roster.present}
    unheard = [agent for agent, it in seated.items() if not (agent in present or it.is_done)]
    if not unheard or roster.has_paused or roster.has_a_result:
        return False
    if 2 * sum(bool(report.leaves) for report in seated.values()) > len(seated):
        return False  # As a scheduler ends a job: by SIGTERM to all, and then by SIGKILL.
    if not (silent := _not_rebooted(unheard, present, reports)):
        return False
    if (members := stored_members()) is None:
        has_joined = any(report.has_joined for report in seated.values())
        if roster.last_formed != roster.generation and not has_joined:
            return False
        # In lockstep all are members. Otherwise the others may all have been evicted.
        members = {*map(host_of, seated)} if roster.is_whole else silent
    stepping = {
        host_of(agent)
        for agent, report in seated.items()
        if report.is_in_a_ring and not report.is_stuck and agent in present
    }
    heard = {*map(host_of, present | {*seated})} - silent
    return not (members <= heard or members & (heard - stepping))


def _not_rebooted(agents: list[str], present: Set[str], reports: Mapping[str, Report]) -> set[str]:
    """Their hosts. Another machine under the old name proves nothing."""
    here = {(host_of(agent), reports[agent].ip) for agent in present & reports.keys()}
    names = {host for host, _ in here}

    def is_back(agent: str) -> bool:
        last = reports.get(agent)  # The store may have lost it.
        return (host_of(agent), last.ip) in here if last else host_of(agent) in names

    return {host_of(agent) for agent in agents if not is_back(agent)}
