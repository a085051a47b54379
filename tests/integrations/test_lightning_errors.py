"""With `save_on_exception`, a fault in some ranks' data ends all, and spoils no checkpoint."""

from importlib.metadata import version

import pytest
from framework_trials import HERE, run
from sweeping import assert_ends_alike

pytestmark = pytest.mark.skipif(
    version("lightning").startswith("2.4."), reason="this release has no save_on_exception"
)
PROCESSES = {"num_workers": 1, "persistent_workers": True}


def fit(folder, **more):
    command = [str(HERE / "scripts/lightning_errors.py")]
    return run(None, folder, workers=2, command=command, restarts=1, more=more)


@pytest.fixture(scope="module")
def unbroken(tmp_path_factory):
    return fit(tmp_path_factory.mktemp("unbroken"))


@pytest.mark.parametrize(("fault", "loading"), [("a bad file", {}), ("dead loaders", PROCESSES)])
def test_a_fault_in_one_ranks_loader_ends_all_ranks(fault, loading, unbroken, tmp_path):
    ours = fit(tmp_path, fault=[fault, 7], ranks=[1], loading=loading)
    assert all(code > 0 for code in ours.codes[0]), ours.log
    assert_ends_alike(ours, unbroken)


@pytest.mark.parametrize(
    "more",
    [
        {"fault": ["a bad file", 7], "ranks": [0, 1], "is_slow": True},
        {"fault": ["dead loaders", 7], "ranks": [0, 1], "loading": PROCESSES},
        {"fault": ["SIGTERM", 8], "ranks": [1], "loading": PROCESSES},
    ],
    ids=lambda more: more["fault"][0],
)
def test_ranks_that_stop_together_save_their_last_whole_update(more, unbroken, tmp_path):
    assert_ends_alike(ours := fit(tmp_path, **more), unbroken)
    last, resumed = ours.recorded("batch", 0)[0][-1][0], ours.recorded("batch", 1)[0][0][0]
    assert resumed == last + 1
