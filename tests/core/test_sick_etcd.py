"""A job outlives one bad member of etcd, and its own old writes there."""

import contextlib
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from ringsum import _core
from support import hold_a_port, until

SECRET, KEY = "s" * 32, "ringsum/job/ring"


@pytest.fixture
def start_etcd(tmp_path):
    """Starts a member with each list of flags, and returns their addresses."""

    def start(scheme, *flags):
        clients, peers = (
            [hold_a_port(stack.enter_context(socket.socket())) for _ in flags] for _ in range(2)
        )
        for at, own in enumerate(flags):
            command = [
                *("etcd", "--logger=zap", f"--name=m{at}", *own),
                f"--listen-client-urls={scheme}://{clients[at]}",
                f"--advertise-client-urls={scheme}://{clients[at]}",
                f"--listen-peer-urls=http://{peers[at]}",
                f"--initial-advertise-peer-urls=http://{peers[at]}",
                "--initial-cluster=" + ",".join(f"m{n}=http://{it}" for n, it in enumerate(peers)),
            ]
            env, quiet = os.environ | {"NO_PROXY": "*"}, subprocess.DEVNULL
            member = subprocess.Popen(command, cwd=tmp_path, env=env, stderr=quiet)
            stack.callback(stack.enter_context(member).kill)
        return clients

    with contextlib.ExitStack() as stack:
        yield start


def reading(url):
    """How a new client's first read ends. None if no member answers."""
    try:
        _core.Store(url, SECRET).read(KEY)
    except ConnectionError:
        return None
    except PermissionError as error:
        return str(error)
    return "answered"


@pytest.fixture
def certificates(tmp_path, monkeypatch):
    def openssl(line):
        subprocess.run(["openssl", *line.split()], cwd=tmp_path, check=True, capture_output=True)

    new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    openssl(f"req -x509 {new_key} -subj /CN=ca -keyout ca.key -out ca.crt")
    openssl(f"req {new_key} -subj /CN=etcd -keyout key -out request")
    (tmp_path / "names").write_text("subjectAltName=IP:127.0.0.1\n")
    for name, days in ("good", 1), ("expired", -1):
        signed = "-CA ca.crt -CAkey ca.key -CAcreateserial -extfile names"
        openssl(f"x509 -req -in request {signed} -days {days} -out {name}")
    monkeypatch.setenv("RINGSUM_ETCD_CACERT", str(tmp_path / "ca.crt"))


@pytest.mark.usefixtures("certificates")
def test_two_members_of_etcd_serve_while_the_thirds_certificate_has_expired(start_etcd):
    flags = (["--key-file=key", f"--cert-file={name}"] for name in ("good", "good", "expired"))
    members = start_etcd("https", *flags)
    until(lambda: all(reading(f"etcds://{member}") for member in members))

    # Each client begins at a random member, and 60 all miss the third once in 10^10 runs.
    url = "etcds://" + ",".join(members)
    assert {until(lambda: reading(url)) for _ in range(60)} == {"answered"}


@pytest.mark.usefixtures("certificates")
def test_a_bad_certificate_is_named_though_the_other_member_is_down(start_etcd):
    (member,) = start_etcd("https", ["--key-file=key", "--cert-file=expired"])
    until(lambda: reading(f"etcds://{member}"))
    with socket.socket() as down:
        url = f"etcds://{member},{hold_a_port(down)}"

        def error(_):
            with pytest.raises(ConnectionError) as raised:
                _core.Store(url, SECRET).read(KEY)
            return str(raised.value)

        with ThreadPoolExecutor(16) as clients:  # Each begins at a random member.
            assert all("certificate" in each for each in clients.map(error, range(16)))


def test_a_key_that_is_written_again_and_again_does_not_fill_etcd(start_etcd):
    (member,) = start_etcd("http", [f"--quota-backend-bytes={1 << 20}", "--backend-batch-limit=1"])
    store, written = _core.Store(f"etcd://{member}", SECRET), 0
    until(lambda: reading(f"etcd://{member}"))
    while written < 400:
        try:
            written += store.swap(KEY, store.read(KEY)[0], os.urandom(16 << 10))
        except ConnectionError as error:
            assert "space exceeded" not in str(error), f"after {written} writes"


def test_a_newcomer_does_not_stop_a_ring_whose_etcd_is_full(start_etcd, job):
    (member,) = start_etcd("http", ["--quota-backend-bytes=4000000"])
    until(lambda: reading(f"etcd://{member}"))
    settings = {"coordinator": f"etcd://{member}", "secret": SECRET}
    rings = job.found(2, **settings)
    job.step(rings)
    store = _core.Store(f"etcd://{member}", SECRET)
    with contextlib.suppress(ConnectionError, PermissionError):
        for number in range(100):
            store.swap(f"filling/{number}", 0, os.urandom(1 << 20))
        pytest.fail("etcd never became full")

    newcomer = job.start(job.join, "w2", workers=2, join_timeout=3, **settings)
    while not newcomer.done():
        job.step(rings)
    job.step(rings)
    assert newcomer.exception() and rings[0].is_in_a_live_ring()
