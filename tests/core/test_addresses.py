"""Addresses and paths that are wrong as they often are on real machines."""

import os
import secrets
import socket
import subprocess
import sys
import threading
from contextlib import ExitStack, closing

import pytest
import ringsum
from ringsum.lab.network import Network
from ringsum.lab.topology import Topology
from ringsum.tools.watch import Observer
from support import hold_a_port, needs_root, until

pytestmark = needs_root

NAMES = ["w0", "w1", "w2"]
WORKER = """
import logging, os, numpy as np, psutil, ringsum
logging.basicConfig()
with ringsum.join({"w": (1000, 1000)}) as ring:
    print("members", len(ring.allreduce({"w": np.ones((1000, 1000), np.float32)}).members))
    peers = [c for c in psutil.Process().net_connections() if c.raddr and c.raddr.port != 7400]
    print("sent from", *{c.laddr.ip for c in peers})
    ring.allreduce({"w": np.ones((1000, 1000), np.float32)})
"""


class Hosts:
    """Three machines, of which the first has the coordinator too."""

    def __init__(self, stack):
        self.stack, self.secret = stack, secrets.token_hex(16)
        self.network = stack.enter_context(closing(Network(Topology(), NAMES)))
        self.head = self.network.hosts["w0"].address
        with self.namespace("w0").entered():
            stack.enter_context(ringsum.Coordinator("0.0.0.0:7400", self.secret))
            ringsum._core.Store("ringsum://127.0.0.1:7400", self.secret).init()

    def namespace(self, name):
        return self.network.hosts[name].namespace

    def start(self, name, arguments=("-c", WORKER), **settings):
        settings = {
            "coordinator": f"ringsum://{self.head}:7400",
            "secret": self.secret,
            "job": "default",
            "name": name,
            "workers": 3,
            **settings,
        }
        env = os.environ | {f"RINGSUM_{key.upper()}": str(v) for key, v in settings.items()}
        with self.namespace(name).entered():
            worker = subprocess.Popen(
                [sys.executable, *arguments],
                env=env,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        self.stack.enter_context(worker)
        self.stack.callback(worker.kill)
        return worker


@pytest.fixture
def hosts():
    with ExitStack() as stack:
        yield Hosts(stack)


def outputs(workers):
    return [worker.communicate(timeout=120)[0] for worker in workers]


@pytest.mark.parametrize("head_is_first", [True, False])
def test_a_worker_that_reaches_the_store_by_loopback_takes_an_address_that_others_can_dial(
    hosts, head_is_first
):
    starts = [
        lambda: hosts.start("w0", coordinator="ringsum://127.0.1.1:7400"),
        lambda: hosts.start("w1"),
        lambda: hosts.start("w2"),
    ]
    first, *rest = starts if head_is_first else starts[::-1]
    workers = [first()]
    assert "waiting to join" in workers[0].stdout.readline()
    workers += [start() for start in rest]
    assert all("members 3" in text for text in outputs(workers))


@pytest.mark.parametrize(
    ("setting", "address"), [("listen", "127.0.1.1"), ("advertise", "198.18.7.7")]
)
def test_every_worker_names_an_address_that_leads_nowhere(hosts, setting, address):
    workers = [hosts.start("w0", join_timeout=25, **{setting: address})]
    workers += [hosts.start(name, join_timeout=25) for name in NAMES[1:]]
    for text in outputs(workers):
        assert "JoinError" in text
        assert f"cannot reach w0 at {address}" in text.splitlines()[-1]


def test_a_worker_keeps_its_port_when_it_moves_from_loopback(hosts):
    workers = [hosts.start(name, listen=":7500") for name in NAMES[1:]]
    assert "waiting to join" in workers[0].stdout.readline()
    head = hosts.start("w0", listen=":7500", coordinator="ringsum://127.0.1.1:7400")
    assert "members 3" in outputs([head])[0]


def test_a_worker_that_can_neither_dial_nor_be_dialled_is_named_by_its_address(hosts):
    first = hosts.start("w0", advertise="198.18.7.7", listen="127.0.0.2", join_timeout=30)
    assert "waiting to join" in first.stdout.readline()
    for text in outputs([first, hosts.start("w1", join_timeout=20)]):
        assert "198.18.7.7" in text.splitlines()[-1]


def test_the_doctor_names_an_address_that_keeps_the_job_from_forming(hosts):
    host = hosts.start("w0")
    assert "waiting to join" in host.stdout.readline()
    hosts.start("w1", advertise="198.18.7.7")
    assert any("cannot reach w1" in line for line in host.stdout)
    (text,) = outputs([doctor := hosts.start("w2", ["-m", "ringsum", "doctor"])])
    assert doctor.returncode == 1 and "198.18.7.7" in text


def test_workers_that_all_listen_on_loopback_say_so(hosts):
    workers = [hosts.start(name, listen="127.0.1.1", join_timeout=3) for name in NAMES]
    for text in outputs(workers):
        assert "address is 127.0.1.1" in text.splitlines()[-1]


def test_a_worker_sends_from_the_address_that_it_listens_on(hosts):
    for n, name in enumerate(NAMES):
        # As with two cards in one subnet, the kernel would choose the other.
        lines = [
            f"addr add 198.18.9.{n + 1}/32 dev eth0",
            f"route add 198.18.0.0/24 via 198.19.0.1 dev eth0 onlink src 198.18.9.{n + 1}",
            "rule add dport 7400 table 7",
            "route add default via 198.19.0.1 dev eth0 onlink table 7",
        ]
        hosts.namespace(name).run(["ip", "-batch", "-"], lines)
    addresses = [hosts.network.hosts[name].address for name in NAMES]
    workers = [
        hosts.start(name, listen=address, join_timeout=20)
        for name, address in zip(NAMES, addresses, strict=True)
    ]
    for address, text in zip(addresses, outputs(workers), strict=True):
        assert f"sent from {address}\n" in text


def narrow_the_path_to_w2(hosts):
    rules = [
        "add table ip narrow",
        "add chain ip narrow in { type filter hook prerouting priority 0; }",
        "add rule ip narrow in meta length > 1300 drop",
    ]
    hosts.namespace("w2").run(["nft", "-f", "-"], rules)


def test_a_path_that_narrows_after_the_first_step_is_named(hosts, tmp_path):
    script = f"""
import logging, os, time, numpy as np, ringsum
logging.basicConfig()
with ringsum.join({{"w": (1000, 1000)}}) as ring:
    for _ in range(10):
        ring.allreduce(gradient := {{"w": np.random.rand(1000, 1000).astype(np.float32)}})
    print("stepped", flush=True)
    while not os.path.exists("{tmp_path}/narrow"):
        time.sleep(0.1)
    ring.allreduce(gradient)
"""
    workers = [hosts.start(name, ("-c", script), step_timeout=10) for name in NAMES]
    assert all("stepped\n" in worker.stdout for worker in workers)
    narrow_the_path_to_w2(hosts)
    (tmp_path / "narrow").touch()
    assert "MTU" in "".join(outputs(workers))


def test_a_path_that_drops_only_large_packets_is_named(hosts):
    narrow_the_path_to_w2(hosts)
    workers = [hosts.start(name, step_timeout=10, join_timeout=15) for name in NAMES]
    said = "".join(outputs(workers))
    assert "small packets have reached w2, but no large one has. This card's MTU is" in said


def test_a_worker_that_outwaits_the_host_still_says_why_it_was_turned_away(job):
    hosting = job.start(job.join, "w1", workers=2, cancel=(cancel := threading.Event()))
    observer = Observer(job.coordinator.url, "default")
    until(lambda: observer.look().rendezvous)
    with socket.socket() as held:
        nowhere = hold_a_port(held, "127.0.0.2")
        joining = job.start(job.join, "w0", workers=2, advertise=nowhere, join_timeout=8)
        until(lambda: getattr(observer.look().rendezvous, "conflict", None))
        cancel.set()
        assert isinstance(hosting.exception(), ringsum.Cancelled)
        assert f"cannot reach w0 at {nowhere}" in str(joining.exception())
