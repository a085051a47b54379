"""The guide's commands on hosts with no scheduler, and the reference's on a real etcd."""

import guide
import pytest
from machine_room import Room
from support import needs_root, until
from training import Training

pytestmark = needs_root
NODES = ["n1", "n2", "n3", "n4"]


@pytest.fixture
def room(tmp_path):
    with Room(tmp_path, NODES) as room:
        for name in NODES:
            room.switch_on(name)
        yield room


def start(room, names, block, log):
    return [room.machines[name].start(guide.LOAD + block, log) for name in names]


def rehearse(room):
    assert [each.wait() for each in start(room, NODES[:3], guide.DOCTOR, "doctor")] == [0] * 3
    assert "3 workers summed together" in (room.logs / "n1-doctor.log").read_text()


class ByHand(Training):
    agents = ()

    def meanwhile(self):
        assert any(agent.poll() is None for agent in self.agents)


def test_the_guide_leads_from_empty_hosts_to_a_job_that_is_drained_paused_and_resumed(room):
    guide.start_the_store(room)
    rehearse(room)
    job = ByHand(room, "job")
    job.agents = start(room, NODES[:3], guide.BY_HAND, "agent")
    job.crew()
    job.agents += start(room, ["n4"], guide.BY_HAND, "agent")
    job.until(lambda: "n4" in room.head.run(guide.LOAD + "ringsum hosts"))

    room.head.run(guide.LOAD + guide.OPERATE)
    crew = job.crew(without=["n2"])
    room.head.run(guide.LOAD + guide.ORDERS)
    assert [agent.wait() for agent in job.agents] == [75, 0, 75, 75]
    assert room.head.run(guide.LOAD + "ringsum hosts --result >&2 || echo $?") == "76"

    job.agents = start(room, NODES[1:], guide.BY_HAND, "agent")
    job.assert_resumed(job.crew(after=crew.values()))
    job.ask_to_end()
    assert [agent.wait() for agent in job.agents] == [0] * 3
    job.assert_each_item_once_an_epoch()
    room.head.run(guide.REPORT)
    (page,) = room.home.rglob("*.html")
    assert "n2" in page.read_text()


def test_the_references_user_of_etcd_has_the_rights_that_a_fleet_needs(room):
    urls = "--listen-client-urls=http://0.0.0.0:2379 --advertise-client-urls=http://head:2379"
    room.head.start(f"etcd --logger=zap --data-dir=/run/etcd --bcrypt-cost=4 {urls}", "etcd")
    until(lambda: room.head.run("etcdctl endpoint health && echo up", check=False).endswith("up"))
    room.head.run(f"PASSWORD=only-for-tests\n{guide.ETCD_USER}")
    room.head.run("etcdctl user add root:root; etcdctl auth enable")
    room.head.run(guide.WRITE_SETTINGS.replace("ringsum://head:7400", "etcd://head:2379"))
    room.env |= {"RINGSUM_ETCD_USER": "trainer", "RINGSUM_ETCD_PASSWORD": "only-for-tests"}
    rehearse(room)
