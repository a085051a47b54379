"""Whole jobs on one machine: workers, their store and, if asked, a shaped network between them.

with Fleet(["python", "train.py"], workers=32, topology=Topology(rate=1e9)) as fleet:
    fleet.start()
    fleet.workers["w3"].kill()
    fleet.network.cut(fleet.network.racks["r1"], fleet.network.racks["r0"])
    fleet.network.heal()
    fleet.wait()
"""

from ringsum.lab.errors import LabError
from ringsum.lab.fleet import Fleet
from ringsum.lab.network import Network
from ringsum.lab.stores import EtcdStore, Store, StoreKind
from ringsum.lab.topology import Queue, Topology, parse_rate
from ringsum.launch.process import Process

__all__ = [
    "EtcdStore",
    "Fleet",
    "LabError",
    "Network",
    "Process",
    "Queue",
    "Store",
    "StoreKind",
    "Topology",
    "parse_rate",
]
