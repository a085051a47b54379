"""The guide's blocks of commands, in order. A new one there needs a name here, and a test."""

import re
import shutil

from machine_room import ROOT
from support import until


def blocks(document):
    return re.findall(r"^```sh\n(.*?)^```$", (ROOT / "docs" / document).read_text(), re.M | re.S)


_BLOCKS = blocks("running-a-fleet.md")
INSTALL, WRITE_SETTINGS, LOAD, STORE, DOCTOR, BY_HAND, SBATCH, KUBECTL, SUSPEND = _BLOCKS[:9]
OPERATE, ORDERS, REPORT = _BLOCKS[9:]
(ETCD_USER,) = blocks("fleet-reference.md")


def start_the_store(room):
    shutil.copytree(ROOT / "examples/fleet", room.home, dirs_exist_ok=True)
    room.head.run(WRITE_SETTINGS)
    store = room.head.start(LOAD + STORE, "store")
    until(lambda: store.poll() or "serving" in (room.logs / "head-store.log").read_text())
    assert store.poll() is None
    room.head.run(LOAD + "ringsum init")
