"""Checks of the way to the job: the card and its address, the store, the secret and the peers."""

import os
import socket
from collections.abc import Iterator
from ipaddress import ip_address

import psutil

from ringsum import _core
from ringsum.core.addresses import card_of, named_ip, socket_address
from ringsum.tools.doctor.check import Check, Grade
from ringsum.tools.watch import Cause, Observer, State, Status

_NEW_SECRET = "RINGSUM_SECRET=$(openssl rand -hex 32)"


def checks(observer: Observer | None, values: int | None) -> Iterator[Check]:
    if observer is None:
        fix = "Give --coordinator to check the address, the link, the store and the secret."
        yield Check("network", Grade.UNCHECKED, "no coordinator is named", fix)
        return
    is_local = False
    try:
        routed = observer.native.local_ip()
        listen = named_ip(os.environ.get("RINGSUM_LISTEN")) or routed
        advertised = named_ip(os.environ.get("RINGSUM_ADVERTISE")) or listen
    except (OSError, ValueError) as error:
        fix = "Check the host names in RINGSUM_COORDINATOR, RINGSUM_LISTEN and RINGSUM_ADVERTISE."
        yield Check("address", Grade.FAILED, str(error), fix)
    else:
        is_local = all(ip_address(ip).is_loopback for ip in (routed, listen, advertised))
        address = _address(routed, listen, advertised)
        yield address if address.grade is Grade.FAILED else _taken_port() or address
        yield _link(card_of(advertised) or card_of(routed), values)
    status = observer.look()
    yield _store(observer, status)
    yield _secret(status, is_local)
    yield _peers(status)


def _address(routed: str, listen: str, advertised: str) -> Check:
    route = f"the route to the store is from {routed}, on {card_of(routed)}"
    if not card_of(listen):
        found = f"no card of this machine has {listen}; {route}"
        return Check("address", Grade.FAILED, found, "Correct RINGSUM_LISTEN, or unset it.")
    if ip_address(advertised).is_loopback and not ip_address(routed).is_loopback:
        found = f"other machines cannot dial {advertised}; {route}"
        return Check("address", Grade.FAILED, found, "Unset RINGSUM_LISTEN and RINGSUM_ADVERTISE.")
    if not (card := card_of(advertised)):
        found = f"others will dial {advertised}, which no card of this machine has; {route}"
        fix = "Unless that address is forwarded here, correct RINGSUM_ADVERTISE or unset it."
        return Check("address", Grade.WARNING, found, fix)
    if card != card_of(routed) and not ip_address(routed).is_loopback:
        found = f"others will dial {advertised}, on {card}, but {route}"
        fix = "To see whether they can, run this with --rehearse on all the workers at once."
        return Check("address", Grade.UNCHECKED, found, fix)
    reach = ", so all workers must be on this machine" if card == "lo" else ""
    return Check("address", Grade.OK, f"{advertised}, on {card}{reach}")


def _taken_port() -> Check | None:
    """Listens for a moment, as a worker would."""
    if not (text := os.environ.get("RINGSUM_LISTEN")):
        return None
    ip, _, port = socket_address(text).rpartition(":")
    family = socket.AF_INET6 if ip.startswith("[") else socket.AF_INET
    try:
        socket.create_server((ip.strip("[]"), int(port)), family=family).close()
    except OSError as error:
        found = f"nothing can listen on {ip}:{port}: {os.strerror(error.errno or 0)}"
        fix = "Unless this machine's worker is running already, give RINGSUM_LISTEN another port."
        return Check("address", Grade.FAILED, found, fix)
    return None


def _link(card: str | None, values: int | None) -> Check:
    cards, addresses = psutil.net_if_stats(), psutil.net_if_addrs()
    if card not in cards or not (mbit_s := cards[card].speed):
        found = f"{card} does not state its rate"
        return Check("link", Grade.UNCHECKED, found, "--rehearse measures it.")
    found = f"{card} states {mbit_s} Mbit/s, with an MTU of {cards[card].mtu}"
    if values:
        found += f", so a step at 2 bits takes at least {4 * values / (mbit_s * 1e6):.2g} s"
    for other, stats in cards.items():
        ips = [a.address for a in addresses.get(other, []) if a.family == socket.AF_INET]
        # Bridges and tunnels claim any rate, so only hardware counts.
        is_hardware = os.path.exists(f"/sys/class/net/{other}/device")
        if stats.isup and stats.speed > mbit_s and ips and is_hardware:
            fix = f"{other} is faster, at {stats.speed} Mbit/s: try RINGSUM_LISTEN={ips[0]}."
            return Check("link", Grade.WARNING, found, fix)
    return Check("link", Grade.OK, found)


def _store(observer: Observer, status: Status) -> Check:
    if finding := status.finding(Cause.STORE):
        return Check("store", Grade.FAILED, finding.text, finding.fix)
    if status.coordinator.startswith("etcd") and not status.finding(Cause.SECRET):
        try:
            observer.native.try_a_write()
        except (OSError, ValueError) as error:
            fix = "See `etcdctl alarm list`, and whether this user may write."
            return Check("store", Grade.FAILED, f"it answers, but took no write: {error}", fix)
    if warning := observer.native.store_warning():
        return Check("store", Grade.WARNING, *warning)
    return Check("store", Grade.OK, f"{status.coordinator} answers")


def _secret(status: Status, is_local: bool) -> Check:
    secret = os.environ.get("RINGSUM_SECRET", "")
    if finding := status.finding(Cause.SECRET):
        return Check("secret", Grade.FAILED, finding.text, finding.fix)
    fix = f"Give every worker, and the coordinator, the same {_NEW_SECRET}."
    if len(secret) >= _core.SHORTEST_SECRET:
        return Check("secret", Grade.OK, "set")
    found = "short enough to be guessed" if secret else "none"
    if not is_local:
        return Check("secret", Grade.FAILED, f"{found}, which is refused beyond loopback", fix)
    if secret:
        found += ", and another user of this machine who guesses it can run code in a worker"
        return Check("secret", Grade.WARNING, found, fix)
    found += ", so a random one that only this user can read stands in, on loopback only"
    return Check("secret", Grade.OK, found)


def _peers(status: Status) -> Check:
    if status.rendezvous and (conflict := status.rendezvous.conflict):
        found = f"job '{status.job}' cannot form: {conflict}"
        return Check("peers", Grade.FAILED, found, "Correct that worker, and start it again.")
    if status.metrics or status.rendezvous:
        return Check("peers", Grade.OK, f"job '{status.job}' answers, and is {status.state.value}")
    if status.state is State.UNREACHABLE:
        if not (finding := status.finding(Cause.JOB)):
            return Check("peers", Grade.UNCHECKED, "only the store knows them", "Mend that first.")
        return Check("peers", Grade.FAILED, finding.text, finding.fix)
    fix = "Run this with --rehearse on all the workers at once."
    return Check("peers", Grade.UNCHECKED, f"no worker of job '{status.job}' was found", fix)
