"""What an object store does, and a disk does not, stops no job."""

import itertools
import os
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
from flat_s3 import flat_s3
from ringsum.checkpoints import Folder, Unavailable
from simulated_run import assert_at
from support import until


@pytest.fixture
def server():
    with flat_s3() as server:
        yield server


@pytest.fixture
def location(server):
    return "s3://tests/exp"


def test_a_key_with_two_slashes_stops_no_resume_or_rollback(launch, server, location):
    launch().start().save(10, 20).close()
    server.keys["exp//config.yaml"] = b"mine"
    assert Folder(location).find().step == 20
    Folder(location).rollback(10)
    assert_at(launch().start()[0].arrays, 10)


@pytest.mark.parametrize("at", ["/probes/", "log/00000003", "/slice-"])
def test_a_resume_outlasts_more_refusals_than_the_client_retries(launch, server, at):
    launch(1).start().save(10).close()
    refusals = itertools.count()
    server.refusal = lambda method, key: at in key and next(refusals) < 12 and 503
    assert_at(launch(1).start()[0].arrays, 10)


def test_a_wrong_key_fails_the_launch_at_once(launch, server):
    server.refusal = lambda method, key: 403
    with pytest.raises(Unavailable, match="too few workers"):
        launch().start()


def test_a_job_takes_the_keys_that_its_script_has_renewed_and_keeps_its_endpoint(launch, server):
    run = launch(1).start().save(10)
    server.expired.add(os.environ["AWS_ACCESS_KEY_ID"])
    with flat_s3() as another, pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ACCESS_KEY_ID", "renewed")
        run.save(20).close()
    assert any("step-00000020" in key for key in server.keys) and not another.keys


def test_a_resume_outlasts_dropped_connections_from_its_first_request(launch, server):
    launch(1).start().save(10).close()
    dropped = itertools.count()
    server.verify_request = lambda *_: next(dropped) > 60
    assert_at(launch(1).start()[0].arrays, 10)


FORKS = """
import os, signal, obstore
from ringsum.core.storage import storage_at

storage_at("s3://tests").create("item", b"1")
if not os.fork():
    signal.alarm(30)
    store = obstore.store.from_url("s3://tests", client_options={"allow_http": True})
    both = bytes(obstore.get(store, "item").bytes()) + storage_at("s3://tests").read("item")
    os._exit(both != b"11")
assert os.wait()[1] == 0
"""


def test_a_process_that_is_forked_after_a_save_can_use_obstore(server):
    subprocess.run([sys.executable, "-c", FORKS], check=True)


ORPHANS = """
import os, psutil, sys
from ringsum.core.storage import storage_at

(storage := storage_at("s3://tests")).stat("item")
print(psutil.Process().children()[0].pid, flush=True)
os.fork() or sys.stdin.read()
os._exit(0)
"""


def test_the_process_that_makes_requests_ends_with_a_worker_whose_forks_live_on(server):
    def has_ended():
        with suppress(psutil.NoSuchProcess):
            return psutil.Process(helper).status() == psutil.STATUS_ZOMBIE
        return True

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", ORPHANS], **pipes) as worker:
        helper = int(worker.stdout.readline())
        until(has_ended)


def test_a_job_goes_on_saving_if_the_process_that_makes_its_requests_is_killed(launch):
    before = psutil.Process().children()
    run = launch().start().save(10)
    (helper,) = (each for each in psutil.Process().children() if each not in before)
    helper.kill()
    run.save(20).close()
    assert_at(launch().start()[0].arrays, 20)
