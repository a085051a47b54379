from collections.abc import Iterator
from pathlib import Path

import pytest
from threaded_job import Job


@pytest.fixture
def job(tmp_path: Path) -> Iterator[Job]:
    with Job(tmp_path) as job:
        yield job
