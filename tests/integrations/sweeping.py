"""Runs the sweep's scripts through their stops, and compares them with unbroken runs on DDP."""

from collections import defaultdict

import torch
from framework_trials import HERE, run


def swept(framework, folder, data="plain", more=None, stops=(), **options):
    command = [str(HERE / "scripts" / f"swept_{framework}.py")]
    options = {"data": data, "more": more or {}, "stops": stops, "restarts": len(stops)} | options
    return run(None, folder, workers=2, command=command, **options)


def batches(job):
    """By rank and step, those that are in the final weights."""
    kept = {}
    for start in range(len(job.codes)):
        made = defaultdict(list)
        for rank, record in enumerate(job.recorded("batch", start)):
            for step, samples in record:
                made[rank, step] += samples
        kept |= made
    return kept


def scores(job):
    starts = (job.recorded("score", start) for start in range(len(job.codes)))
    return {step: score for ranks in starts for step, score in ranks[0]}


def assert_ends_alike(ours, stock):
    assert batches(ours.succeeded()) == batches(stock.succeeded())
    torch.testing.assert_close(scores(ours), scores(stock), rtol=1e-4, atol=1e-6)
    assert ours.recorded("best") == stock.recorded("best")
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)
    assert ours.files == stock.files
    assert "may repeat" not in ours.log
