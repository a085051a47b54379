import os
import uuid

import pytest
from ringsum.checkpoints import lease
from s3_server import client_of, s3_environment  # noqa: F401
from simulated_run import Run


@pytest.fixture
def location(request, tmp_path):
    """A folder on the disk, or in S3 for a test that is parametrized so."""
    if getattr(request, "param", "disk") == "disk":
        yield tmp_path / "exp"
        return
    with client_of(request.getfixturevalue("s3_environment")):
        yield f"s3://tests/{uuid.uuid4().hex}/exp"


@pytest.fixture
def stride(location):
    """SeaweedFS takes seconds over writes that race, so a loop may skip some of its cases there."""
    return int(os.environ.get("S3_STRIDE", 5)) if isinstance(location, str) else 1


@pytest.fixture
def short_lease(monkeypatch):
    monkeypatch.setattr(lease, "SECONDS", 0.1)


@pytest.fixture
def launch(location):
    runs = []

    def launch(workers=3, at=location, **options):
        runs.append(Run(at, workers, **options))
        return runs[-1]

    yield launch
    for run in runs:
        run.close()
