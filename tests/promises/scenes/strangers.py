"""Processes that lack the secret, or the job's settings."""

import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
from base64 import b64decode, b64encode
from contextlib import closing, suppress
from http.client import HTTPConnection
from signal import SIGCONT, SIGKILL, SIGSTOP

from crew import SECRET

WRONG = "0123456789abcdef0123"
TEXT = b"for members only"


def tool(*arguments, secret=SECRET):
    command = [sys.executable, "-m", "ringsum", *arguments]
    environment = os.environ | dict(
        RINGSUM_SECRET=secret, RINGSUM_COORDINATOR="ringsum://127.0.0.1:7400"
    )
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)


def ports():
    return [int(port) for port in re.findall(r":(\d+) ", subprocess.getoutput("ss -Hltn"))]


def garbage(stage):
    """Noise, idle connections and the replay of a true hello, at every port."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    stage.start_store()
    workers = stage.workers("job")
    stage.reaches(5)
    hellos, held = [], []
    with suppress(BlockingIOError):
        while packet := tap.recv(70000, socket.MSG_DONTWAIT):
            hellos += re.findall(rb"\x16\x03\x01.{50,}", packet, re.DOTALL)
    for _ in range(300):
        stage.fault("garbage")
        with suppress(OSError):
            line = socket.create_connection(("127.0.0.1", stage.dice.choice(ports())), 1)
            noise = stage.dice.randbytes(stage.dice.choice([1, 5, 100, 70000]))
            line.sendall(
                stage.dice.choice([b"", noise, b"\x16\x03\x01" + noise, b"\xff" * 64, *hellos[:2]])
            )
            held += [line] * (stage.dice.random() < 0.7)
    if stage.plant:
        stage.strike(workers[2:], SIGKILL)
    stage.hold("P102", stage.reaches(stage.step() + 20), "the job stopped")
    short = [r.step for r in stage.of("stepped", name="w0") if len(r.agreed["members"]) < 3]
    stage.hold("P102", not short, f"steps {short[:5]} lack a worker")
    stage.strike(workers[1:2], SIGKILL)
    workers[1:2] = stage.workers("job", [1])
    stage.hold("P102", stage.reaches(stage.step() + 20, name="w1"), "no restart got in")
    (stage.folder / "stop").touch()
    stage.hold("P102", stage.ends(workers) == [0] * 3, f"somebody failed: {stage.errors()}")
    stage.agree("P102")


def wrong_secret(stage):
    """A stranger tries to join, asks for the status, and listens while the model is copied."""
    secret = SECRET if stage.plant else WRONG
    stage.start_store()
    stage.workers("job")
    stage.reaches(5)
    stage.fault("a stranger")
    strangers = stage.workers("stranger", [1, 3], RINGSUM_SECRET=secret, RINGSUM_JOIN_TIMEOUT=4)
    codes = stage.ends(strangers, 20)
    stage.hold("P99", all(codes) and not stage.step(group="stranger"), f"strangers joined: {codes}")
    short = [
        r.step for r in stage.of("stepped", name="w0") if r.agreed["members"] != ["w0", "w1", "w2"]
    ]
    stage.hold("P99", not short, f"strangers changed the members of steps {short[:5]}")
    stage.hold(
        "P99",
        "w2" not in tool("status", "--json", secret=secret).stdout,
        "a stranger got the status",
    )

    tap, heard = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), []
    stage.workers("job", [4])
    listener = threading.Thread(
        target=lambda: heard.extend(iter(lambda: tap.recv(70000), None)), daemon=True
    )
    listener.start()
    if stage.plant:
        socket.create_connection(("127.0.0.1", 7400)).sendall(TEXT)
    stage.hold("P46", stage.reaches(1, name="w4"), "a newcomer got no copy")
    packets = list(heard)
    stage.hold(
        "P99",
        packets and not any(TEXT in each for each in packets),
        "the model travels in the clear",
    )
    stage.agree("P1")


def weak_secret(stage):
    subprocess.run(["ip", "address", "add", "10.77.0.1/24", "dev", "lo"], check=True)
    os.environ["HOME"] = str(stage.folder)
    stage.start_store()
    for number, secret in enumerate([SECRET if stage.plant else SECRET[:15], ""]):
        stage.fault("a weak secret")
        try:
            code = tool("coordinator", "--listen", "10.77.0.1:7500", secret=secret).returncode
        except subprocess.TimeoutExpired:
            code = None
        stage.hold("P100", code, f"the coordinator listens beyond loopback with {secret!r}")
        stage.workers(number, [0], RINGSUM_SECRET=secret, RINGSUM_LISTEN="10.77.0.1:7600")
        stage.until(lambda n=number: 7600 in ports() or stage.errors(group=n), 10)
        is_refused = 7600 not in ports() and "secret" in str(stage.errors(group=number)).lower()
        stage.hold("P100", is_refused, f"a worker listens beyond loopback with {secret!r}")


def other_settings(stage):
    key, value = stage.choose(
        ("bits", 4), ("min_workers", 1), ("schedule", "flat"), ("straggler_wait", 0.5)
    )
    stage.start_store()
    stage.workers("job")
    stage.reaches(5)
    stage.fault("other settings")
    settings = {} if stage.plant else {f"RINGSUM_{key.upper()}": value}
    codes = stage.ends(stage.workers("odd", [3], **settings), 20)
    is_told = all(codes) and key in str(stage.errors(group="odd"))
    stage.hold("P95", is_told, f"one with other {key} ended with {codes}: {stage.errors()}")
    stage.hold("P95", stage.reaches(stage.step() + 5), "the job stopped")
    stage.agree("P1")


def status(stage):
    stage.start_store()
    workers = stage.workers("job")
    stage.reaches(5)
    victim = stage.dice.randrange(3)
    stage.strike([workers[(victim + stage.plant) % 3]], stage.choose(SIGSTOP, SIGKILL))
    time.sleep(5)
    said = tool("status").stdout
    accused = set(re.findall(r"(w\d) (?:is |was )?(?:evicted|silent|missing)", said))
    stage.hold("P96", accused == {f"w{victim}"}, f"w{victim} was struck, and the status is {said}")
    stage.strike(workers, SIGCONT)
    stage.agree("P1")


def forger(stage):
    """One who can write to etcd, but lacks the secret, changes what it holds."""
    with open(stage.folder / "etcd.log", "w") as log:
        subprocess.Popen(["etcd", "--data-dir", "/dev/shm/etcd"], stdout=log, stderr=log)
    stage.url = "etcd://127.0.0.1:2379"

    def etcd(verb, **request):
        with closing(HTTPConnection("127.0.0.1", 2379)) as line:
            line.request("POST", f"/v3/kv/{verb}", json.dumps(request))
            return json.load(line.getresponse())

    workers = stage.workers("job")
    stage.hold("P43", stage.reaches(5), "the job never started")
    if stage.plant:
        stage.workers("job", [7])
        stage.reaches(stage.step() + 100)
    entries = etcd("range", key="AA==", range_end="AA==")["kvs"]
    for entry in entries:
        stage.fault("a forged value")
        stage.hold(
            "P101", b64decode(entry["key"]).startswith(b"/ringsum/"), f"{entry} is out of bounds"
        )
        forged = b64decode(entry["value"]).replace(b"w2", b"w7")
        etcd("put", key=entry["key"], value=b64encode(forged).decode())
    stage.strike(workers[1:2], SIGKILL)
    workers[1:2] = stage.workers("job", [1])
    time.sleep(8)
    names = {
        name for r in stage.of("stepped") for name in r.agreed["members"] + r.agreed["skipped"]
    }
    runs = {r.run for r in stage.of("stepped")}
    stage.hold(
        "P101", names == {"w0", "w1", "w2"} and len(runs) == 1, f"the job had {names} in {runs}"
    )
    stage.agree("P101")


SCENES = [garbage, wrong_secret, weak_secret, other_settings, status, forger]
