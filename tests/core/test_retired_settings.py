"""A setting that the codec no longer has is refused or named at the start, with what to do."""

import pytest
import ringsum


@pytest.mark.parametrize(
    "key",
    ["scale", "feedback_cap", "release", "flush_above", "scales_rate", "scales_floor", "turns"],
)
def test_a_retired_key_of_the_tuning_is_refused_with_its_upgrade_step(job, key):
    with pytest.raises(ringsum.JoinError, match=f"{key} is gone, .*remove it from the tuning"):
        job.join("w0", workers=1, tuning={key: 1})


@pytest.mark.parametrize(("mode", "warns"), [("cache", True), ("stream", True), ("off", False)])
def test_the_switch_for_a_gpus_codec_says_that_the_cpu_is_used(
    job, caplog, monkeypatch, mode, warns
):
    monkeypatch.setenv("RINGSUM_GPU_CODEC", mode)
    job.step(job.found(1))
    assert ("so the CPU compresses the gradients" in caplog.text) == warns
