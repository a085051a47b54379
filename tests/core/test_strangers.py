"""What a job shows to those who lack its secret. Each address is in the test's own namespace."""

import base64
import contextlib
import json
import os
import subprocess
import sys
import threading
import zlib
from http.client import HTTPConnection
from ipaddress import ip_address
from urllib.parse import urlsplit

import numpy as np
import pytest
import ringsum
from open_bugs import given
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from ringsum.launch.board import Board
from ringsum.tools.watch import Observer
from ringsum.tools.watch.monitor import Monitor
from ringsum.tools.watch.server import Server
from support import needs_root, until

CARD = "192.0.2.1"

SERVES = f"""
import ringsum
for secret in "password", "\\u00e9" * 8:
    try:
        ringsum.Coordinator("{CARD}:0", secret=secret).close()
        print("listens")
    except Exception as error:
        print(error)
"""
DIALS = f"""
from ringsum.launch.board import Board
for secret in "short", None:
    try:
        print(Board("etcd://{CARD}:2379", "job", secret).roster())
    except Exception as error:
        print(error)
"""
MAKES_A_GROUP = """
import os, psutil, ringsum, torch
from ringsum.torch import backend
store = ringsum.Coordinator()
os.environ.update(RINGSUM_COORDINATOR=store.url, RINGSUM_JOB="job", RANK="0", WORLD_SIZE="1")
os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="29500")
backend.init()
torch.distributed.new_group(backend="gloo")
for each in psutil.Process().net_connections():
    if each.status == "LISTEN":
        print(each.laddr.ip, flush=True)
os._exit(0)
"""
IS_CALLED = """
import datetime, os, ringsum, torch.distributed as dist
from ringsum.torch import backend
os.environ.update(RINGSUM_SECRET="s" * 16, RANK="0", WORLD_SIZE="1")
store = ringsum.Coordinator()
os.environ.update(RINGSUM_COORDINATOR=store.url, MASTER_ADDR="{0}", MASTER_PORT="29500")
backend.init()
wait = datetime.timedelta(seconds=2)
for read in (
    lambda: dist.TCPStore("{0}", 29500, timeout=wait, wait_for_workers=False).num_keys(),
    lambda: ringsum._core.Store("ringsum://{0}:29500", "t" * 16).read("key"),
    lambda: ringsum._core.Store("ringsum://{0}:29500", "s" * 16).read("key"),
):
    try:
        print(read() and "served", flush=True)
    except (dist.DistError, PermissionError):
        print("refused", flush=True)
os._exit(0)
"""
MAKES_SUBGROUPS = """
import os, torch, torch.distributed as dist
from ringsum.torch import backend
for _ in range(2):
    backend.init()
    own, _ = dist.new_subgroups(2, backend="gloo")
    dist.all_reduce(total := torch.tensor(dist.get_rank()), group=own)
    print("total", total.item())
    dist.barrier()
    dist.destroy_process_group()
"""
FORGETS_ITS_SECRET = f"""
import datetime, os
from ringsum.torch import backend
os.environ.update(RINGSUM_COORDINATOR="ringsum://{CARD}:7400", RANK="1", WORLD_SIZE="2")
os.environ.update(MASTER_ADDR="{CARD}", MASTER_PORT="29500")
try:
    backend.init(datetime.timedelta(seconds=2))
except Exception as error:
    print(error)
"""
IS_TOLD_A_NAME = """
import datetime, os, ringsum, torch.distributed as dist
from ringsum.torch import backend
coordinator = ringsum.Coordinator()
os.environ.update(RINGSUM_COORDINATOR=coordinator.url, RINGSUM_JOIN_TIMEOUT="1")
store = dist.HashStore()
store.set("0//cpu//job", "another")
store.set_timeout(datetime.timedelta(seconds=5))
try:
    dist.init_process_group("ringsum", store=store, rank=1, world_size=2)
except ringsum.JoinError as error:
    print(error)
"""


@pytest.fixture
def lines_of(own_loopback, tmp_path):
    """Runs a script with no secret, on a machine that has a card and no neighbours."""

    def run(script):
        env = {key: value for key, value in os.environ.items() if key != "RINGSUM_SECRET"}
        command, env["HOME"] = [sys.executable, "-c", script], str(tmp_path)
        return subprocess.check_output(command, env=env, text=True).splitlines()

    subprocess.run(["ip", "address", "add", f"{CARD}/32", "dev", "lo"], check=True)
    return run


def ask(url, method, path, body=None, headers=None):
    with contextlib.closing(HTTPConnection(urlsplit(url).netloc.split(",")[0])) as connection:
        connection.request(method, path, body, headers or {})
        return connection.getresponse().read()


@needs_root
def test_a_secret_of_eight_characters_is_refused_beyond_loopback_in_any_alphabet(lines_of):
    plain, accented = lines_of(SERVES)
    given("16 characters" in plain, plain)
    assert "16 characters" in accented


@needs_root
def test_an_agent_without_a_secret_dials_no_store_beyond_loopback(lines_of):
    short, none = lines_of(DIALS)
    given("16 characters" in short, short)
    assert "16 characters" in none


@needs_root
def test_the_integrations_process_group_listens_only_on_loopback_without_a_secret(lines_of):
    given(addresses := lines_of(MAKES_A_GROUP), "the coordinator listens")
    assert [each for each in addresses if not ip_address(each).is_loopback] == []


@needs_root
def test_a_group_on_several_machines_that_lacks_its_secret_is_told_so_at_once(lines_of):
    assert "16 characters" in lines_of(FORGETS_ITS_SECRET)[0]


@needs_root
@pytest.mark.parametrize("master", [CARD, "127.0.0.1"])
def test_the_integrations_store_admits_no_stranger(lines_of, master):
    assert lines_of(IS_CALLED.format(master)) == ["refused", "refused", "served"]


def test_gloo_groups_of_some_ranks_meet_at_that_store_in_one_default_group_after_another():
    command = [sys.executable, "-m", "ringsum", "run", "-n4", "--", sys.executable, "-c"]
    lines = subprocess.check_output([*command, MAKES_SUBGROUPS], text=True).splitlines()
    assert sorted(line[-1] for line in lines if "total" in line) == [*"11115555"]


@pytest.mark.parametrize(("here", "is_confined"), [("4", True), ("2", False)])
def test_localhost_confines_only_a_job_whose_ranks_are_all_here(monkeypatch, here, is_confined):
    from ringsum.torch.meeting import is_confined_to_loopback

    env = {"RINGSUM_SECRET": "s" * 16, "MASTER_ADDR": "localhost", "MASTER_PORT": "29500"}
    for key, value in (env | {"WORLD_SIZE": "4", "LOCAL_WORLD_SIZE": here}).items():
        monkeypatch.setenv(key, value)
    assert is_confined_to_loopback() == is_confined


@needs_root
def test_no_rank_takes_its_jobs_name_from_a_stranger(lines_of):
    assert "holds a different secret" in lines_of(IS_TOLD_A_NAME)[0]


@needs_root
def test_the_status_page_names_no_worker_to_one_who_lacks_the_secret(own_loopback):
    secret = "s" * 16
    with (
        ringsum.Coordinator(secret=secret) as store,
        ringsum.join({"w": (1,)}, store.url, name="private", workers=1, secret=secret) as ring,
    ):
        ring.allreduce({"w": np.ones(1, np.float32)})
        monitor = Monitor(Observer(store.url, "default", secret))
        until(lambda: monitor.look() or monitor.status.metrics)
    with Server("0.0.0.0", 0, monitor) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()

        def is_named(path, password):
            login = base64.b64encode(f"ringsum:{password}".encode()).decode()
            headers = {"Authorization": f"Basic {login}"} if password else {}
            return b"private" in ask(server.url, "GET", path, headers=headers)

        paths, passwords = ("/status.json", "/"), (None, "wrong", server.password)
        named = [[is_named(path, each) for each in passwords] for path in paths]
        server.shutdown()
    assert named == [[False, False, True]] * 2


@needs_root
def test_the_status_page_stays_on_loopback_without_a_secret(own_loopback, monkeypatch):
    monkeypatch.delenv("RINGSUM_SECRET", raising=False)
    with pytest.raises(ValueError, match="16 characters"):
        Server("0.0.0.0", 0, Monitor(Observer("ringsum://127.0.0.1:7400", "job"))).server_close()


def test_the_status_page_names_no_worker_to_another_user_of_the_machine(job):
    job.step([job.join("a-private-name", workers=1)])
    monitor = Monitor(Observer(job.coordinator.url, "default"))
    until(lambda: monitor.look() or monitor.status.metrics)
    with Server("127.0.0.1", 0, monitor) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        answer = ask(server.url, "GET", "/status.json")
        server.shutdown()
    assert b"a-private-name" not in answer


def test_etcd_names_no_worker_to_one_who_lacks_the_secret(job):
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        board = Board(store.url, "job")
        board.write("ringsum/job/roster", 0, {"host": "a-private-name"})
        assert board.read("ringsum/job/roster")[1] == {"host": "a-private-name"}
        settings = {"coordinator": store.url, "listen": "127.77.78.79", "rack": "a-private-rack"}
        with job.join("a-private-name", workers=1, **settings) as ring:
            job.step([ring])
            everything = "POST", "/v3/kv/range", json.dumps({"key": "AA==", "range_end": "AA=="})
            entries = until(lambda: json.loads(ask(store.url, *everything)).get("kvs"))
    values = b"".join(base64.b64decode(entry.get("value", "")) for entry in entries)
    roster = zlib.compress(json.dumps({"host": "a-private-name"}).encode())
    assert not [it for it in (b"a-private", bytes([127, 77, 78, 79]), roster) if it in values]
