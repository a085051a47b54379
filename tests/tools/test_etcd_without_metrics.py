"""An etcd whose client port serves only gRPC is named, and its metrics can be found elsewhere."""

import contextlib
import socket
import socketserver
import subprocess
import threading

import pytest
from ringsum.tools.doctor import Grade, network
from ringsum.tools.watch import Observer
from support import hold_a_port, until


class OnlyGrpc(socketserver.BaseRequestHandler):
    """Stands in for `--listen-client-http-urls`, which etcd 3.4.23 lacks."""

    def handle(self):
        with contextlib.suppress(OSError):
            if self.request.recv(3, socket.MSG_PEEK) == b"PRI":
                with socket.create_connection(("127.0.0.1", self.server.etcd_port)) as etcd:
                    threading.Thread(target=copy, args=(etcd, self.request), daemon=True).start()
                    copy(self.request, etcd)


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def etcd(tmp_path):
    """Its URL, and the port at which it serves metrics."""
    with contextlib.ExitStack() as stack:
        client, peer = (hold_a_port(stack.enter_context(socket.socket())) for _ in range(2))
        front = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), OnlyGrpc))
        front.daemon_threads, front.etcd_port = True, int(client.rpartition(":")[2])
        threading.Thread(target=front.serve_forever, daemon=True).start()
        stack.callback(front.shutdown)
        address = "{}:{}".format(*front.server_address)
        command = f"""etcd --logger=zap --log-level=error --data-dir={tmp_path}/etcd
            --listen-client-urls=http://{client} --advertise-client-urls=http://{address}
            --listen-peer-urls=http://{peer}"""
        stack.callback(stack.enter_context(subprocess.Popen(command.split())).kill)
        yield f"etcd://{address}", front.etcd_port


def store_check(url):
    checks = network.checks(Observer(url, "default"), None)
    return next(check for check in checks if check.subject == "store")


def test_the_doctor_and_the_log_name_an_etcd_that_serves_only_grpc(job, etcd, caplog):
    url, _ = etcd
    until(lambda: store_check(url).grade is Grade.WARNING)
    assert "RINGSUM_ETCD_METRICS_PORT" in store_check(url).fix
    with job.join("w0", workers=1, coordinator=url):
        until(lambda: "serves no /metrics" in caplog.text)


def test_such_an_etcd_is_trusted_once_its_metrics_port_is_given(job, etcd, monkeypatch):
    url, port = etcd
    monkeypatch.setenv("RINGSUM_ETCD_METRICS_PORT", str(port))
    until(lambda: store_check(url).grade is Grade.OK)
    with job.join("w0", workers=1, coordinator=url) as ring:
        job.step([ring])
        until(lambda: not Observer(url, "default").look().ring.may_be_rolled_back)
