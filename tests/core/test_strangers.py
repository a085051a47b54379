"""What a job shows to those who lack its secret. Each address is in the test's own namespace."""

import base64
import contextlib
import json
import os
import subprocess
import sys
import threading
from http.client import HTTPConnection
from ipaddress import ip_address
from urllib.parse import urlsplit

import pytest
from open_bugs import given, is_open
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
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
import os, psutil, ringsum
from ringsum.torch import backend
store = ringsum.Coordinator()
os.environ.update(RINGSUM_COORDINATOR=store.url, RINGSUM_JOB="job", RANK="0", WORLD_SIZE="1")
os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="29500")
backend.init()
for each in psutil.Process().net_connections():
    if each.status == "LISTEN":
        print(each.laddr.ip, flush=True)
os._exit(0)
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


def ask(url, method, path, body=None):
    with contextlib.closing(HTTPConnection(urlsplit(url).netloc.split(",")[0])) as connection:
        connection.request(method, path, body)
        return connection.getresponse().read()


@needs_root
@is_open("a-secrets-length-is-counted-in-bytes")
def test_a_secret_of_eight_characters_is_refused_beyond_loopback_in_any_alphabet(lines_of):
    plain, accented = lines_of(SERVES)
    given("16 characters" in plain, plain)
    assert "16 characters" in accented


@needs_root
@is_open("an-agent-without-a-secret-dials-beyond-loopback")
def test_an_agent_without_a_secret_dials_no_store_beyond_loopback(lines_of):
    short, none = lines_of(DIALS)
    given("16 characters" in short, short)
    assert "16 characters" in none


@needs_root
@is_open("an-integration-opens-a-store-to-strangers")
def test_the_integrations_process_group_listens_only_on_loopback_without_a_secret(lines_of):
    given(addresses := lines_of(MAKES_A_GROUP), "the coordinator listens")
    assert [each for each in addresses if not ip_address(each).is_loopback] == []


@is_open("the-status-page-has-no-password")
def test_the_status_page_names_no_worker_to_one_who_lacks_the_secret(job):
    job.step([job.join("a-private-name", workers=1)])
    monitor = Monitor(Observer(job.coordinator.url, "default"))
    until(lambda: monitor.look() or monitor.status.metrics)
    with Server("127.0.0.1", 0, monitor) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        answer = ask(server.url, "GET", "/status.json")
        server.shutdown()
    assert b"a-private-name" not in answer


@is_open("etcds-values-are-readable")
def test_etcd_names_no_worker_to_one_who_lacks_the_secret(job):
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        with job.join("a-private-name", workers=1, coordinator=store.url):
            everything = "POST", "/v3/kv/range", json.dumps({"key": "AA==", "range_end": "AA=="})
            entries = until(lambda: json.loads(ask(store.url, *everything)).get("kvs"))
    values = b"".join(base64.b64decode(entry.get("value", "")) for entry in entries)
    assert b"a-private-name" not in values
