"""The lab's links carry, slow and drop real packets as they are told to."""

import os
import select
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing

import pytest
from ringsum.lab import Network, Queue, Topology, parse_rate
from support import needs_root

WORKERS = [f"w{rank}" for rank in range(6)]
PAIRS = {(a, b) for a in WORKERS for b in WORKERS if a != b}
PORT = 9000


def lab(**topology):
    return closing(Network(Topology(rack_size=2, **topology), WORKERS, ["coordinator"]))


def socket_on(network, name, kind=socket.SOCK_STREAM):
    with network.hosts[name].namespace.entered():
        opened = socket.socket(type=kind)
    opened.settimeout(60)
    return opened


def assert_only_blocked(network, blocked):
    """Sends a datagram between every two workers. The blocked ones go first, to give them time."""
    with ExitStack() as stack:
        ends = {n: stack.enter_context(socket_on(network, n, socket.SOCK_DGRAM)) for n in WORKERS}
        for end in ends.values():
            end.bind(("", PORT))
        for a, b in [*blocked, *(PAIRS - blocked)]:
            ends[a].sendto(f"{a} {b}".encode(), (network.hosts[b].address, PORT))
        arrived = set()
        while True:
            heartbeat_timeout = 0.1 if arrived >= PAIRS - blocked else 30
            ready, _, _ = select.select(ends.values(), [], [], heartbeat_timeout)
            if not ready:
                break
            arrived |= {tuple(end.recv(100).decode().split()) for end in ready}
    assert arrived == PAIRS - blocked


def seconds_to_send(network, flows, size):
    """Sends `size` bytes over TCP for each (from, to), all at once."""
    with ExitStack() as stack:
        threads = []
        for a, b in flows:
            listener = stack.enter_context(socket_on(network, b))
            listener.listen()
            sender = stack.enter_context(socket_on(network, a))
            sender.connect((network.hosts[b].address, listener.getsockname()[1]))
            receiver = stack.enter_context(listener.accept()[0])
            receiver.settimeout(None)
            threads.append(threading.Thread(target=sender.sendall, args=[bytes(size)]))
            threads.append(threading.Thread(target=receiver.recv, args=[size, socket.MSG_WAITALL]))
        start = time.monotonic()
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return time.monotonic() - start


def queues(network, name):
    with network.hosts[name].namespace.entered():
        return subprocess.check_output(["tc", "qdisc", "show", "dev", "eth0"], text=True)


@needs_root
def test_cuts_drop_just_what_they_name_add_up_and_heal():
    with lab() as network:
        assert_only_blocked(network, set())
        network.cut(["w0"], ["w1", "w4"], one_way=True)
        assert_only_blocked(network, {("w0", "w1"), ("w0", "w4")})
        network.cut(["w2"], ["w5"])
        assert_only_blocked(network, {("w0", "w1"), ("w0", "w4"), ("w2", "w5"), ("w5", "w2")})
        network.heal()
        assert_only_blocked(network, set())


@needs_root
def test_a_lossy_network_drops_its_share_of_packets():
    with lab(loss=0.25) as network, ExitStack() as stack:
        sender, receiver = (
            stack.enter_context(socket_on(network, name, socket.SOCK_DGRAM))
            for name in ["w0", "w5"]
        )
        receiver.bind(("", PORT))
        arrived = 0
        for _ in range(10):
            for _ in range(100):
                sender.sendto(b"?", (network.hosts["w5"].address, PORT))
            while select.select([receiver], [], [], 0.1)[0]:
                arrived += len(receiver.recv(1))
    assert 650 < arrived < 850


@needs_root
def test_an_isolated_rack_still_talks_to_itself():
    with lab() as network:
        rack = network.racks["r1"]
        network.isolate(rack)
        assert_only_blocked(network, {(a, b) for a, b in PAIRS if (a in rack) != (b in rack)})


@needs_root
def test_two_labs_with_the_same_addresses_do_not_meet():
    with lab() as first, lab() as second:
        first.isolate(["w0"])
        assert_only_blocked(second, set())


# 1 MB takes a second at 8 Mbit/s, less the burst. A busy machine can only make it longer.
@needs_root
@pytest.mark.parametrize("flow", [("w0", "coordinator"), ("coordinator", "w0")])
def test_a_link_is_shaped_both_ways(flow):
    with lab(rate=8e6) as network:
        assert seconds_to_send(network, [flow], 1_000_000) > 0.9


@needs_root
def test_a_rack_shares_its_oversubscribed_uplink():
    with lab(rate=80e6, oversubscription=20) as network:
        assert seconds_to_send(network, [("w0", "w2"), ("w1", "w4")], 500_000) > 0.9


@needs_root
@pytest.mark.parametrize("rate", [None, 1e9])
def test_a_slowed_link_is_slow_both_ways_until_healed(rate):
    with lab(rate=rate) as network:
        before = queues(network, "w0")
        network.set_rate("w0", 8e6)
        assert seconds_to_send(network, [("w0", "w3")], 500_000) > 0.4
        assert seconds_to_send(network, [("w3", "w0")], 500_000) > 0.4
        network.heal()
        assert queues(network, "w0") == before


@needs_root
@pytest.mark.parametrize("queue", list(Queue))
def test_an_urgent_packet_overtakes_only_in_a_priority_queue(queue):
    with (
        lab(rate=1e6, queue=queue) as network,
        socket_on(network, "w0", socket.SOCK_DGRAM) as sender,
        socket_on(network, "w1", socket.SOCK_DGRAM) as receiver,
    ):
        receiver.bind(("", PORT))
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        to = (network.hosts["w1"].address, PORT)
        for _ in range(120):
            sender.sendto(bytes(1400), to)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, 6)
        sender.sendto(b"urgent", to)
        last = [receiver.recv(1500) for _ in range(121)][-1]
        assert (last == b"urgent") == (queue is Queue.FIFO)


@needs_root
def test_a_lab_leaves_no_descriptor_and_so_no_namespace():
    before = set(os.listdir("/proc/self/fd"))
    with lab(rate=1e9) as network:
        network.isolate(["w0"])
    assert set(os.listdir("/proc/self/fd")) <= before


def test_without_root_the_lab_says_so():
    unprivileged = ["setpriv", "--bounding-set=-sys_admin"] if os.geteuid() == 0 else []
    command = [*unprivileged, sys.executable, "-m", "ringsum", "lab", "-n", "2", "true"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1
    assert "needs root" in done.stderr
    assert "Traceback" not in done.stderr


def test_rates_are_read_as_tc_writes_them():
    assert parse_rate("100mbit") == 100e6
    assert parse_rate("2.5Gbit/s") == 2.5e9
    for ambiguous in ["100", "1gb", "0mbit"]:
        with pytest.raises(ValueError, match="not a link rate"):
            parse_rate(ambiguous)
