"""Serves the page, the status as JSON, and the metrics. No request reaches the job itself."""

import base64
import hmac
import json
import socket
import time
from dataclasses import asdict
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from urllib.parse import urlsplit

from jinja2 import Environment, PackageLoader
from prometheus_client import CollectorRegistry
from prometheus_client.exposition import choose_encoder

from ringsum import _core
from ringsum.core.addresses import is_loopback
from ringsum.core.secret import tag
from ringsum.launch.board import Board
from ringsum.tools.watch.figures import FIGURES
from ringsum.tools.watch.metrics import StatusCollector
from ringsum.tools.watch.monitor import Monitor
from ringsum.tools.watch.terminal import summary

USER = "ringsum"
_FILES = {"/page.css": "text/css", "/page.js": "text/javascript"}
_PAGES = Environment(loader=PackageLoader("ringsum.tools.watch", "page"), autoescape=True)
_PAGES.globals.update(figures=FIGURES, summary=summary, time=time)


def render(monitor: Monitor) -> str:
    return _PAGES.get_template("index.html").render(status=monitor.status, points=monitor.points())


class Server(ThreadingHTTPServer):
    def __init__(self, host: str, port: int, monitor: Monitor) -> None:
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        address = socket.getaddrinfo(host, port, self.address_family)[0][4][0]
        self.is_private = is_loopback(str(address))
        secret = monitor.observer.secret or ""
        if not self.is_private and len(secret) < _core.SHORTEST_SECRET:
            raise ValueError(
                f"beyond loopback it needs a RINGSUM_SECRET of {_core.SHORTEST_SECRET} characters "
                "or more, from which its password is made"
            )
        self.password = tag("the status page", secret)[:32]
        super().__init__((str(address), port), _Handler)
        self.monitor = monitor
        self.metrics = CollectorRegistry()
        board = Board(monitor.observer.coordinator, monitor.observer.job, secret)
        self.metrics.register(StatusCollector(lambda: monitor.status, board))
        self.url = f"http://{f'[{host}]' if ':' in host else host}:{self.server_port}/"


class _Handler(BaseHTTPRequestHandler):
    server: Server
    timeout = 10

    def do_GET(self) -> None:
        path, monitor = urlsplit(self.path).path, self.server.monitor
        host = urlsplit(f"//{self.headers.get('Host', '')}").hostname or ""
        # Otherwise any web site could read this one, by pointing a name of its own at 127.0.0.1.
        if self.server.is_private and not is_loopback(host):
            self.send_error(HTTPStatus.FORBIDDEN, "this server answers only to localhost")
        elif not self._has_the_password():
            self.send_response(HTTPStatus.UNAUTHORIZED)
            self.send_header("WWW-Authenticate", 'Basic realm="ringsum status"')
            self.end_headers()
        elif path in _FILES:
            self._send((files(__package__) / f"page{path}").read_bytes(), _FILES[path])
        elif path == "/":
            self._send(render(monitor).encode(), "text/html; charset=utf-8")
        elif path == "/status.json":
            self._send(json.dumps(asdict(monitor.status)).encode(), "application/json")
        elif path == "/metrics":
            encode, kind = choose_encoder(self.headers.get("Accept", ""))
            self._send(encode(self.server.metrics), kind)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def _has_the_password(self) -> bool:
        wanted = b"Basic " + base64.b64encode(f"{USER}:{self.server.password}".encode())
        given = self.headers.get("Authorization", "").encode()
        return hmac.compare_digest(given, wanted)

    def _send(self, body: bytes, kind: str) -> None:
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Cache-Control", "no-store")
        self.send_header("Content-Security-Policy", "default-src 'self'; img-src data:")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        """A line for each poll would bury everything else."""
