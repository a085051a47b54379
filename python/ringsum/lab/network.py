"""A data centre in miniature: a namespace for each host, a switch for each rack, and a spine.

    host eth0 --- p<N> rack's switch uplink --- p<N> spine

The switches route instead of bridging. Then each link needs one static neighbour at each end,
where a bridged network of 1,000 hosts needs a million, and nothing is ever flooded.
"""

import os
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from ipaddress import IPv4Network
from typing import TypeVar

from ringsum.lab import shaping
from ringsum.lab.errors import find_program
from ringsum.lab.namespace import Namespace
from ringsum.lab.topology import Queue, Topology

HOST_DEVICE = "eth0"
STORE_RACK = "store"
_UPLINK = "uplink"

# Reserved for benchmarks by RFC 2544. Hosts have no route to anywhere else.
_SUBNET = IPv4Network("198.18.0.0/16")
_GATEWAY = "198.19.0.1"
# Every link joins just two devices, so all can share these two addresses.
_LOWER_MAC = "02:00:00:00:00:01"
_UPPER_MAC = "02:00:00:00:00:02"

_Item = TypeVar("_Item")
_Shaper = Callable[[str, float], str]


@dataclass(frozen=True)
class Host:
    rack: str
    address: str
    port: str
    """The device of the rack's switch that leads here."""
    namespace: Namespace


class Network:
    """The workers' racks, and one more with unshaped links for the store's hosts."""

    def __init__(
        self, topology: Topology, workers: Sequence[str], store_hosts: Sequence[str] = ()
    ) -> None:
        self.topology = topology
        self.racks = topology.racks(workers)
        """The names of the workers in each rack."""
        self.hosts: dict[str, Host] = {}
        """By the name of each worker or member of the store. Workers may share one."""
        self._switches: dict[str, Namespace] = {}
        self._racks_with_cuts: set[str] = set()
        self._usual_shapers: dict[tuple[Namespace, str], str] = {}
        """The line that restores each device whose rate has been changed."""
        self._namespaces = ExitStack()
        try:
            self.spine = self._new_namespace()
            """Its device `p<N>` leads to the Nth of `racks`."""
            self._ip = [find_program("ip", "iproute2"), "-batch", "-"]
            self._tc = [find_program("tc", "iproute2"), "-batch", "-"]
            for rack, names in {**self.racks, STORE_RACK: list(store_hosts)}.items():
                self._add_rack(rack, names)
            self._wire_spine()
            _in_parallel(self._wire_rack, self._switches)
            _in_parallel(self._wire_host, set(self.hosts.values()))
            if topology.loss:
                self._filter(self.racks, _lose_packets(topology.loss))
        except BaseException:
            self.close()
            raise

    def cut(
        self,
        sources: Iterable[str],
        targets: Iterable[str],
        *,
        one_way: bool = False,
        share: float = 1,
    ) -> None:
        """Silently drops all that `sources` send to `targets`, and the reverse unless `one_way`.

        With a `share`, each packet is dropped by that chance. Cuts add up until `heal`.
        """
        senders = [self.hosts[name] for name in sources]
        receivers = [self.hosts[name] for name in targets]
        if not senders or not receivers:
            return
        directions = [(senders, receivers), *([] if one_way else [(receivers, senders)])]
        drop = _drop(share)
        rules = [
            f"add rule ip lab cuts ip saddr {_address_set(a)} ip daddr {_address_set(b)} {drop}"
            for a, b in directions
        ]
        chain = [
            "add table ip lab",
            "add chain ip lab cuts { type filter hook forward priority 0; }",
        ]
        # Every packet of either direction passes a switch of each side, so one side's will do.
        racks = min(({host.rack for host in side} for side in (senders, receivers)), key=len)
        self._racks_with_cuts |= racks
        self._filter(racks, chain + rules)

    def isolate(self, names: Iterable[str], share: float = 1) -> None:
        """Cuts these hosts off from all the others. They still reach one another."""
        inside = set(names)
        self.cut(inside, self.hosts.keys() - inside, share=share)

    def set_rate(self, name: str, rate: float) -> None:
        """Changes a host's link to `rate` bits a second, both ways, until `heal`."""
        rates = rate, self._link_rate((host := self.hosts[name]).rack)
        self._reshape(host.namespace, HOST_DEVICE, shaping.host_shaper, *rates)
        self._reshape(self._switches[host.rack], host.port, shaping.port_shaper, *rates)

    def set_uplink_rate(self, rack: str, rate: float) -> None:
        """Changes a rack's uplink to `rate` bits a second, both ways, until `heal`."""
        port = f"p{list(self._switches).index(rack)}"
        for switch, device in (self.spine, port), (self._switches[rack], _UPLINK):
            self._reshape(switch, device, shaping.port_shaper, rate, self._uplink_rate(rack))

    def heal(self) -> None:
        """Ends every cut and restores every rate."""
        self._filter(self._racks_with_cuts, ["delete table ip lab"])
        self._racks_with_cuts.clear()
        while self._usual_shapers:
            (namespace, _), line = self._usual_shapers.popitem()
            namespace.run(self._tc, [line])

    def close(self) -> None:
        self._namespaces.close()

    def _add_rack(self, rack: str, names: Sequence[str]) -> None:
        self._switches[rack] = self._new_namespace()
        sharing = 1 if rack == STORE_RACK else self.topology.host_size
        for index in range(0, len(names), sharing):
            address = str(_SUBNET[1 + len(self.hosts)])
            host = Host(rack, address, f"p{index}", self._new_namespace())
            self.hosts |= dict.fromkeys(names[index : index + sharing], host)

    def _new_namespace(self) -> Namespace:
        namespace = Namespace()
        self._namespaces.callback(namespace.close)
        namespace.set_sysctl("net.ipv4.ip_forward", "1")
        with suppress(FileNotFoundError):
            namespace.set_sysctl("net.ipv6.conf.default.disable_ipv6", "1")
        # Keeps each flow on one core. Without it, as before Linux 6.3, veth may reorder packets.
        with suppress(FileNotFoundError):
            namespace.set_sysctl("net.core.rps_default_mask", _cpu_mask())
        return namespace

    def _wire_spine(self) -> None:
        links, shapers = [], []
        for index, (rack, switch) in enumerate(self._switches.items()):
            links += self._link_down(f"p{index}", _UPLINK, switch, self._hosts_in(rack))
            if rate := self._uplink_rate(rack):
                shapers.append(shaping.port_shaper(f"p{index}", rate))
        self._configure(self.spine, links, shapers)

    def _wire_rack(self, rack: str) -> None:
        links, shapers = _link_up(_UPLINK), []
        if rate := self._uplink_rate(rack):
            shapers.append(shaping.port_shaper(_UPLINK, rate))
        for host in self._hosts_in(rack):
            links += self._link_down(host.port, HOST_DEVICE, host.namespace, [host])
            if rate := self._link_rate(rack):
                shapers.append(shaping.port_shaper(host.port, rate))
        self._configure(self._switches[rack], links, shapers)

    def _wire_host(self, host: Host) -> None:
        links = [
            f"link set {HOST_DEVICE} txqueuelen {shaping.HOST_QUEUE_PACKETS}",
            f"address add {host.address}/{_SUBNET.prefixlen} dev {HOST_DEVICE} noprefixroute",
            *_link_up(HOST_DEVICE),
        ]
        shapers = []
        if rate := self._link_rate(host.rack):
            shapers.append(shaping.host_shaper(HOST_DEVICE, rate))
            if self.topology.queue is Queue.PRIORITY:
                shapers.append(shaping.priority_queue(HOST_DEVICE))
        self._configure(host.namespace, links, shapers)

    def _link_down(
        self, port: str, far_device: str, far_end: Namespace, behind: Iterable[Host]
    ) -> list[str]:
        """Makes a link from a switch's port to a host or a lower switch, and routes over it."""
        device = f"mtu {self.topology.mtu} numtxqueues 1 numrxqueues 1"
        return [
            f"link add {port} address {_UPPER_MAC} {device} type veth "
            f"peer name {far_device} address {_LOWER_MAC} {device} netns {far_end.path}",
            *_routes(port, _LOWER_MAC, [host.address for host in behind]),
        ]

    def _configure(self, namespace: Namespace, links: list[str], shapers: list[str]) -> None:
        namespace.run(self._ip, ["link set lo up", *links])
        if shapers:
            namespace.run(self._tc, shapers)

    def _reshape(
        self, place: Namespace, device: str, shaper: _Shaper, rate: float, usual: float | None
    ) -> None:
        line = shaper(device, usual) if usual else shaping.no_shaper(device)
        self._usual_shapers[place, device] = line
        place.run(self._tc, [shaper(device, rate)])

    def _filter(self, racks: Iterable[str], script: list[str]) -> None:
        def apply(rack: str) -> None:
            self._switches[rack].run([find_program("nft", "nftables"), "-f", "-"], script)

        _in_parallel(apply, racks)

    def _hosts_in(self, rack: str) -> list[Host]:
        return [host for host in dict.fromkeys(self.hosts.values()) if host.rack == rack]

    def _link_rate(self, rack: str) -> float | None:
        return None if rack == STORE_RACK else self.topology.rate

    def _uplink_rate(self, rack: str) -> float | None:
        return None if rack == STORE_RACK else self.topology.uplink_rate


def _link_up(device: str) -> list[str]:
    return _routes(device, _UPPER_MAC, [str(_SUBNET)])


def _routes(device: str, far_mac: str, destinations: Iterable[str]) -> list[str]:
    return [
        f"link set {device} up",
        f"neighbour add {_GATEWAY} lladdr {far_mac} dev {device} nud permanent",
        *(f"route add {to} via {_GATEWAY} dev {device} onlink" for to in destinations),
    ]


def _lose_packets(share: float) -> list[str]:
    return [
        "add table ip loss",
        "add chain ip loss ports { type filter hook forward priority 0; }",
        f'add rule ip loss ports oifname "p*" {_drop(share)}',
    ]


def _drop(share: float) -> str:
    return "drop" if share >= 1 else f"numgen random mod 1000000 < {share * 1e6:.0f} drop"


def _address_set(hosts: Iterable[Host]) -> str:
    return "{ " + ", ".join(host.address for host in hosts) + " }"


def _cpu_mask() -> str:
    """Our cores, as the kernel writes a mask: hexadecimal, with a comma every 32 bits."""
    mask = sum(1 << cpu for cpu in os.sched_getaffinity(0))
    shifts = reversed(range(0, mask.bit_length(), 32))
    return ",".join(f"{mask >> shift & 0xFFFFFFFF:x}" for shift in shifts)


def _in_parallel(work: Callable[[_Item], None], items: Iterable[_Item]) -> None:
    with ThreadPoolExecutor(max_workers=8) as pool:
        list(pool.map(work, items))
