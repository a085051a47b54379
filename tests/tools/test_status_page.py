"""The page in real Chromium, and the metrics as Prometheus reads them."""

import re
import subprocess
import sys
from base64 import b64encode
from collections.abc import Iterator
from pathlib import Path
from socket import gethostname
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from playwright.sync_api import Page, expect
from prometheus_client.parser import text_string_to_metric_families
from ringsum.tools.watch.monitor import Monitor
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.server import render
from ringsum.tools.watch.status import Cause, Status
from support import until
from threaded_job import Job, crash

ALERTS = Path(__file__).parents[2] / "examples/fleet/alerts.yml"
OF_A_JOB_OR_AGENTS = {"ringsum_loss", "ringsum_checkpoint_age_seconds", "ringsum_spares"}
"""tests/job/test_job_watching.py looks for these."""
HOSTILE_NAME = "<img src=x onerror=alert(1)>"
expect.set_options(timeout=60_000)


@pytest.fixture
def server(job: Job) -> Iterator[subprocess.Popen[str]]:
    words = ["status", "--serve", "--listen=:0", f"--coordinator={job.coordinator.url}"]
    command = [sys.executable, "-m", "ringsum", *words]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        yield process
        process.kill()


@pytest.fixture
def url(server: subprocess.Popen[str]) -> str:
    return server.stdout.readline().split()[-1]


@pytest.fixture
def login(server: subprocess.Popen[str], url: str) -> dict[str, str]:
    password = server.stdout.readline().split()[-1]
    return {"Authorization": f"Basic {b64encode(f'ringsum:{password}'.encode()).decode()}"}


@pytest.fixture
def page(page: Page, login: dict[str, str]) -> Page:
    page.context.set_extra_http_headers(login)
    return page


def test_the_page_follows_a_job_and_names_who_died(
    job: Job, server: subprocess.Popen[str], url: str, page: Page
) -> None:
    requests, errors = [], []
    page.on("request", lambda request: requests.append(request.url))
    page.on("console", lambda message: errors.append(message.text))
    page.goto(url)
    expect(page.locator("#state")).to_have_text("not running")

    names = ["w0", "w1", "w2", HOSTILE_NAME]
    *rings, doomed = job.each(names, lambda name: job.join(name, workers=4, rack=f"r{len(name)}"))
    for step in range(1, 4):
        job.step([*rings, doomed])
        expect(page.locator("#summary")).to_contain_text(f"step {step},")
    expect(page.locator(".rack")).to_have_count(2)
    curve = page.locator("[data-field=exposed_s] .curve")
    expect(curve).to_have_attribute("d", re.compile(r"^M[\d.,]+(V[\d.]+H[\d.]+){2}$"))

    crash(doomed)
    job.step(rings)
    expect(page.locator(".finding[data-cause='evicted']")).to_contain_text(
        f"{HOSTILE_NAME} evicted"
    )
    expect(page.locator(".worker[data-cause='evicted']")).to_have_text(HOSTILE_NAME)
    expect(page.locator("[data-field=members] output")).to_have_text("3")
    assert errors == []
    assert all(request.startswith(url) for request in requests)

    server.kill()
    expect(page.locator("#state")).to_have_text("out of date")


def test_one_culprit_among_1000_workers_is_on_the_first_screen(
    job: Job, url: str, page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    job.step([job.join("w0", workers=1)])
    monitor = Monitor(Observer(job.coordinator.url, "default"))
    until(lambda: monitor.look() or monitor.status.metrics)
    names = [(f"w{rank}", Cause.LINK if rank == 999 else None) for rank in range(1000)]
    racks = {f"r{start // 16}": dict(names[start : start + 16]) for start in range(0, 1000, 16)}
    monkeypatch.setattr(Status, "racks", lambda _: racks)

    page.set_viewport_size({"width": 1440, "height": 900})
    page.route(url, lambda route: route.fulfill(body=render(monitor), content_type="text/html"))
    page.goto(url)
    expect(page.locator(".worker")).to_have_count(1000)
    expect(page.locator("figure")).to_have_count(8)
    expect(page.get_by_text("w999")).to_be_in_viewport(ratio=1)
    page.unroute_all(behavior="ignoreErrors")


def test_the_server_is_read_only_and_answers_only_to_loopback(
    url: str, login: dict[str, str]
) -> None:
    assert url.startswith("http://127.0.0.1:")
    for request, code in [
        (Request(url, headers={"Host": "rebound.example"}), 403),
        (Request(url, data=b""), 501),
        (Request(f"{url}../server.py", headers=login), 404),
        (Request(url), 401),
    ]:
        with pytest.raises(HTTPError) as refusal:
            urlopen(request)
        assert refusal.value.code == code


def test_metrics_name_the_culprit_and_have_all_that_the_alerts_use(
    job: Job, url: str, login: dict[str, str]
) -> None:
    *rings, doomed = job.found(3)
    job.step([*rings, doomed])
    crash(doomed)
    job.step(rings)
    samples = {}
    while "ringsum_steps_total" not in samples or samples["ringsum_steps_total"].value < 2:
        text = urlopen(Request(f"{url}metrics", headers=login)).read().decode()
        families = text_string_to_metric_families(text)
        samples = {sample.name: sample for family in families for sample in family.samples}
    assert samples["ringsum_members"].value == 2
    at_fault = {"ringsum_job": "default", "worker": "w2", "host": gethostname(), "cause": "evicted"}
    assert samples["ringsum_worker_at_fault"].labels == at_fault
    used = set(re.findall(r"ringsum_\w+", ALERTS.read_text())) - {"ringsum_job"}
    assert used - samples.keys() == OF_A_JOB_OR_AGENTS
