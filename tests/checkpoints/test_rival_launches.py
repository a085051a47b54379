"""One run at a time holds a folder, and one that loses it has harmed nothing."""

import errno
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from flat_s3 import flat_s3
from ringsum.checkpoints import Folder, InUse, Refused, lease
from ringsum.core.storage import storage_at
from simulated_run import assert_readable

both_kinds = pytest.mark.parametrize("location", ["disk", "s3"], indirect=True)


@both_kinds
def test_of_many_that_create_one_name_one_wins(location, stride):
    storage, barrier = storage_at(str(location)), threading.Barrier(8)

    def create(name, racer):
        barrier.wait()
        return storage.create(name, bytes([racer]) * 1000)

    with ThreadPoolExecutor(8) as pool:
        for name in map(str, range(0, 20, stride)):
            won = list(pool.map(create, [name] * 8, range(8)))
            assert sum(won) == 1
            assert storage.read(name) == bytes([won.index(True)]) * 1000


def test_a_create_that_met_anothers_unfinished_write_is_made_again():
    with flat_s3() as server:
        storage, conflicts = storage_at("s3://tests/exp"), [409]
        server.refusal = lambda method, key: conflicts and conflicts.pop()
        assert storage.create("entry", b"ours")
        assert storage.read("entry") == b"ours"


@both_kinds
def test_a_launch_or_rollback_beside_a_live_run_is_refused_and_harms_nothing(launch, location):
    live, folder = launch().start().save(10, 20), Folder(location)
    with ThreadPoolExecutor() as pool:
        rollback = pool.submit(folder.rollback, 10)
        with pytest.raises(InUse, match="live run"):
            (rival := launch(1, keep=1)).start()
        assert isinstance(rollback.exception(), InUse)
    rival.close()
    assert folder.log.last().number == 3
    live.save(30).close()
    assert assert_readable(location) == [10, 20, 30]
    assert not folder.storage.children("_ringsum/leases")
    assert not folder.storage.children("_ringsum/probes")


@both_kinds
def test_of_two_launches_at_once_one_runs(launch, location):
    runs, winners = [launch().reach("Comparing") for _ in range(2)], []
    for run in [run.reach("Claiming") for run in runs]:
        try:
            winners.append(run.start())
        except InUse:
            run.close()
    (winner,) = winners
    winner.save(10)
    assert assert_readable(location) == [10]


@both_kinds
def test_a_run_that_was_taken_for_dead_confirms_and_removes_nothing(launch, location, short_lease):
    old = launch(keep=1, keep_older=False).start().save(5)
    for worker in old:
        worker.mount.fail(errno.EIO, lambda verb, name: "leases" in name)
    new = launch().start().save(9000)
    with pytest.raises(InUse, match="taken over"):
        old.save(10)
    old.close()
    new.save(9001).close()
    assert assert_readable(location) == [5, 9000, 9001]


def test_a_killed_run_holds_its_folder_no_longer_than_its_lease(launch, location):
    launch().start().save(10).kill()
    folder, began = Folder(location), time.monotonic()
    assert not lease.is_alive(folder.storage, folder.log.last().run)
    assert time.monotonic() - began < 2 * lease.SECONDS
    began = time.monotonic()
    assert not lease.is_alive(folder.storage, folder.log.last().run)
    assert time.monotonic() - began < lease.SECONDS


@pytest.mark.parametrize(
    "where",
    [
        "",
        "ftp://127.0.0.1/exp",
        *map(Path, ["s3://tests/exp", "s3a://tests/exp", "S3://tests/exp", "file:///exp"]),
        *(Path(f"{scheme}://tests/exp").resolve() for scheme in ("gs", "azure", "oss", "r2")),
    ],
)
def test_a_location_that_is_no_folder_is_refused(where):
    with pytest.raises(Refused, match="URL"):
        Folder(where)


def test_a_worker_whose_probe_was_too_slow_still_removes_it(launch, location):
    run = launch(deadline=1)
    run[0].mount.hang(lambda verb, name: verb == "read" and "/probes/" in name)
    assert run.start().any.state_dict()["ledger"]["sick"] == ["w0"]
    run[0].mount.heal()
    run.until(lambda: not Folder(location).storage.children("_ringsum/probes"))
