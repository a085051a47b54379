"""Reads and corrects the counts of epochs and batches in a checkpoint of Lightning's."""

from collections.abc import Mapping
from typing import Any

from ringsum.integrations.strategy import pl

IS_2_4 = pl.__version__.startswith("2.4.")


def counted(loop: Mapping[str, Any], accumulation: int) -> int | None:
    """The batches whose gradients a checkpoint has, or None if that is all of its epoch's."""
    epochs, batches = loop["epoch_progress"]["current"], loop["epoch_loop.batch_progress"]
    processed: int = batches["current"]["processed"]
    is_last = batches["is_last_batch"] and processed == batches["current"]["ready"]
    if is_last or epochs["started"] == epochs["processed"]:
        return None
    return processed - processed % accumulation


def reopen_the_epoch(loop: Mapping[str, Any]) -> None:
    """Lightning ends an epoch in which a fit stops, as by `max_time`."""
    for counts in loop["epoch_progress"].values():
        counts["completed"] = counts["processed"] = counts["processed"] - 1


def rewind(loop: Mapping[str, Any], counted: int) -> None:
    """A step that was under way begins again. Release 2.4 would repeat the batch that saved."""
    batches = loop["epoch_loop.batch_progress"]
    unapplied = batches["current"]["ready"] - counted
    if unapplied or IS_2_4:
        batches["is_last_batch"] &= not unapplied
        for counts in batches["current"], batches["total"]:
            counts.update(dict.fromkeys(counts, counts["ready"] - unapplied))


def spare_repeats(loop: Mapping[str, Any], epoch_loop: Any) -> None:
    """Release 2.4 would repeat an epoch's end or a validation, and cut a due validation short."""
    for counts in loop["epoch_progress"].values():
        counts["completed"] = counts["processed"]
    training, validation = (
        loop["epoch_loop.batch_progress"],
        loop["epoch_loop.val_loop.batch_progress"],
    )
    has_stepped, has_validated = (
        each["current"]["completed"] == each["current"]["ready"] for each in (training, validation)
    )

    def begin(fetcher: Any) -> None:
        del epoch_loop.on_run_start
        epoch_loop.on_run_start(fetcher)
        if not has_stepped:
            epoch_loop.val_loop._restarting = False
        elif has_validated and not training["is_last_batch"]:
            epoch_loop._restarting = False
        if epoch_loop._num_ready_batches_reached() and not epoch_loop._should_check_val_fx(fetcher):
            epoch_loop._restarting = False  # Or it trains a batch in that validation's place.

    epoch_loop.on_run_start = begin
