"""The guide's manifest, as it stands, given to Kubernetes' own API server."""

import guide
import pytest
from kubernetes_cluster import ADDRESSES, Kubernetes
from machine_room import Room
from support import needs_root
from training import Training

pytestmark = needs_root
KINDS = ["job", "trainer"]


class Applied(Training):
    def __init__(self, room, kind):
        super().__init__(room, kind)
        self.room, self.cluster = room, Kubernetes(room)
        guide.start_the_store(room)
        room.head.run(guide.KUBECTL)

    def ending(self):
        return self.until(self.cluster.ending, self.cluster.tend_pods)

    def finish(self):
        self.ask_to_end()
        assert self.ending() == "Complete"
        self.assert_each_item_once_an_epoch()

    def meanwhile(self):
        self.cluster.tend_pods()
        assert not self.cluster.ending()


@pytest.fixture
def job(tmp_path, kind):
    with Room(tmp_path, unlisted=ADDRESSES) as room:
        yield Applied(room, kind)


@pytest.mark.parametrize("kind", ["job", pytest.param("trainer", marks=pytest.mark.long)])
def test_the_manifest_is_valid_and_its_job_outlasts_an_eviction(job):
    misspelt = "sed s/workingDir/workDir/ job.yaml | kubectl apply --dry-run=server -f - 2>&1"
    assert "unknown field" in job.room.head.run(misspelt, check=False)
    job.cluster.evict(host := max(crew := job.crew()))
    crew = job.crew(after=[crew[host]])
    if job.kind == "trainer":
        job.assert_resumed(crew)
    job.finish()


@pytest.mark.long
@pytest.mark.parametrize("kind", ["job"])
def test_a_pod_on_a_dead_node_is_replaced(job):
    """No controller runs the CronJob here, so its command is run as it stands in the server."""
    head, path = job.room.head, "{.spec.jobTemplate.spec.template.spec.containers[0].command[2]}"
    head.run("kubectl apply -f dead-nodes.yaml")
    head.run(f"kubectl get cronjob speech-dead-nodes -o jsonpath='{path}' > mark.sh")
    job.cluster.lose_the_node(host := max(crew := job.crew()))
    job.crew(after=[crew[host]])
    assert host not in job.cluster.hostnames()
    job.until(lambda: head.run("bash -e mark.sh; sleep 2") or host in job.cluster.hostnames())
    job.until(lambda: host in job.cluster.hostnames())
    job.finish()


@pytest.mark.long
@pytest.mark.parametrize("kind", KINDS)
def test_a_job_outlasts_more_killed_pods_than_it_has_spares(job):
    crew, killed = job.crew(), []
    for host in sorted(crew)[1:]:
        job.cluster.machine(host).kill("ringsum run")
        killed.append(crew[host])
        crew = job.crew(after=killed)
    job.finish()


@pytest.mark.long
@pytest.mark.parametrize("kind", KINDS)
def test_a_job_whose_working_pods_are_evicted_saves_and_resumes_in_new_ones(job):
    for host in (crew := job.crew()):
        job.cluster.evict(host)
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish()


@pytest.mark.long
@pytest.mark.parametrize("kind", KINDS)
def test_a_job_that_is_suspended_saves_and_resumes(job):
    crew = job.crew()
    job.room.head.run(guide.SUSPEND)
    job.until(lambda: not job.cluster.hostnames())
    job.room.head.run(guide.SUSPEND.replace("true", "false"))
    job.assert_resumed(job.crew(after=crew.values()))
    job.finish()


@pytest.mark.long
@pytest.mark.parametrize("kind", ["job"])
@pytest.mark.parametrize("script", ["import missing", "exit(70)"])
def test_a_script_that_always_fails_ends_the_job(job, script):
    (job.room.home / "train.py").write_text(script)
    assert job.ending() == "Failed"
