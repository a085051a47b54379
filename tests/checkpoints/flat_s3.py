"""An S3 in memory that a test can have refuse. As at Amazon, any string is a key."""

import re
import threading
from contextlib import contextmanager
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from s3_server import KEY, SECRET, client_of


@contextmanager
def flat_s3():
    """Its `refusal(method, key)` may return a status to answer with. It refuses `expired` keys."""
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.socket.listen(128)
        server.keys, server.refusal = {}, lambda method, key: None
        server.expired = set()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = {"AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}
        environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.server_port}"
        with client_of(environment | {"AWS_REGION": "us-east-1", "NO_PROXY": "127.0.0.1"}):
            yield server
        server.shutdown()


class _Handler(BaseHTTPRequestHandler):
    def answer(self):
        url, body = urlsplit(self.path), self.rfile.read(int(self.headers["Content-Length"] or 0))
        key = unquote(url.path).removeprefix("/tests").removeprefix("/")
        is_expired = any(f"={k}/" in self.headers["Authorization"] for k in self.server.expired)
        refusal = 400 if is_expired else self.server.refusal(self.command, key)
        status, body = (refusal, b"") if refusal else self.perform(key, parse_qs(url.query), body)
        self.send_response(status)
        for header in ("Content-Length", len(body)), ("Last-Modified", formatdate(usegmt=True)):
            self.send_header(*header)
        self.send_header("ETag", '"0"')
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def perform(self, key, query, body):
        keys = self.server.keys
        if self.command == "PUT" and self.headers["If-None-Match"]:
            return (200 if keys.setdefault(key, body) is body else 412), b""
        if self.command == "PUT":
            keys[key] = body
            return 200, b""
        if self.command in ("POST", "DELETE"):
            gone = [key] if key else re.findall("<Key>([^<]*)", body.decode())
            for each in gone:
                keys.pop(each, None)
            return 200, _xml("DeleteResult", "<Deleted><Key>{}</Key></Deleted>", gone)
        if "list-type" in query:
            child = re.compile(re.escape(query.get("prefix", [""])[0]) + "[^/]*")
            names = {f"{match[0]}/" for match in map(child.match, [*keys]) if match}
            row = "<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>"
            return 200, _xml("ListBucketResult", row, names)
        return (200, keys[key]) if key in keys else (404, b"")

    def log_message(self, *_):
        pass


def _xml(root, row, values):
    return f"<{root}>{''.join(map(row.format, values))}</{root}>".encode()
