"""SeaweedFS on loopback: a real S3 server, which honours conditional writes."""

import json
import os
import random
import socket
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest import mock

import pytest
from ringsum.core.storage import storage_at

ROOT = Path(__file__).parents[1]
KEY, SECRET = "tests", "only-for-tests"


def _free_ports(count):
    """Below those that the kernel hands out, which another test may take before the server."""
    ports = []
    for port in random.SystemRandom().sample(range(10_000, 32_768), 1000):
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.append(port)
        if len(ports) == count:
            return ports


def client_of(environment):
    """Hides this machine's own AWS settings, so that nothing can lead a client elsewhere."""
    others = {name: os.environ[name] for name in os.environ if not name.startswith("AWS")}
    return mock.patch.dict(os.environ, others | environment, clear=True)


@contextmanager
def s3_server(folder, host="127.0.0.1", spare="100MiB"):
    """Yields the environment that leads a client to its bucket, which is named `tests`."""
    weed = subprocess.check_output([ROOT / "scripts/install-s3-server"], text=True).strip()
    names = [f"{s}.port{g}" for s in ("master", "volume", "filer", "s3") for g in ("", ".grpc")]
    ports = dict(zip(names, _free_ports(len(names)), strict=True))
    user = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}
    (folder / "s3.json").write_text(json.dumps({"identities": [user | {"actions": ["Admin"]}]}))
    command = [weed, "server", "-s3", f"-ip={host}", f"-ip.bind={host}", f"-dir={folder}"]
    command += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false"]
    command += ["-master.raftHashicorp", "-master.electionTimeout=1s", "-volume.max=50"]
    command += [f"-volume.minFreeSpace={spare}"]  # By default it turns read-only with 1% left.
    command += ["-master.volumeSizeLimitMB=256", *(f"-{k}={port}" for k, port in ports.items())]
    environment = {
        "AWS_ENDPOINT_URL": f"http://{host}:{ports['s3.port']}",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "NO_PROXY": host,
    }
    with (folder / "output").open("w") as output:
        server = subprocess.Popen(command, cwd=folder, stdout=output, stderr=output)
    try:
        with client_of(environment):
            _await_a_write(server, storage_at("s3://tests"), folder / "output")
        yield environment
    finally:
        server.kill()
        server.wait()


@pytest.fixture(scope="session")
def s3_environment(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as environment:
        yield environment


def _await_a_write(server, bucket, output):
    """An administrator's first write makes the bucket."""
    end = time.monotonic() + 80
    while server.poll() is None and time.monotonic() < end:
        try:
            return bucket.replace("ready", b"yes")
        except OSError:
            time.sleep(0.2)
    raise RuntimeError(f"the S3 server did not start:\n{output.read_text()[-2000:]}")
