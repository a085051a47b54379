"""What `lost` says of a split stream whose data is right."""

from test_loop_idioms import Wrong, job_notes, known


@known("it gave no batch before its epoch ended, so its order was never checked")
def test_a_stream_with_a_fixed_order_loses_nothing_epochs_after_a_restart(tmp_path):
    notes = job_notes(tmp_path, "last epoch", "split_a_shuffled_stream", "kill", "47", "own")
    (ours, lost), (theirs, _) = notes
    assert sorted(ours + theirs) == [*range(24)]
    if lost:
        raise Wrong(lost)
