"""A file that a framework's script leaves to rank 0 is not taken for saved once that is lost."""

import json

import pytest
from test_lost_writers import check


class Missing(Exception):
    pass


UNSEEN = pytest.mark.xfail(strict=True, raises=Missing, reason="nothing shows that it asks")


@pytest.mark.parametrize("way", ["none", "global_rank", pytest.param("environment", marks=UNSEEN)])
def test_a_job_fails_without_rank_0s_export(tmp_path, way):
    check("own_exports.py", tmp_path, "export", way)
    codes = json.loads((tmp_path / "codes.notes").read_text())
    if way != "none" and codes == [-9, 0, 0]:
        raise Missing
    assert codes[1:] == [0 if way == "none" else 70] * 2


@pytest.mark.parametrize("framework", ["accelerate", "lightning", "speechbrain", "transformers"])
def test_a_worker_that_the_script_passes_over_at_its_end_cannot_vouch(tmp_path, framework):
    check("own_exports.py", tmp_path, "left_to_rank_0", framework)


@pytest.mark.parametrize("path", ["{}.pt", "last.pt"])
def test_a_job_fails_if_a_restarted_rank_0_has_missed_a_save_of_accelerates(tmp_path, path):
    """Unless it has since saved under that name."""
    check("own_exports.py", tmp_path, "restart_misses_a_save", path)


def test_speechbrain_lists_no_half_of_a_checkpoint_that_was_saved_on_main(tmp_path):
    check("own_exports.py", tmp_path, "speechbrain_saves_on_main")
