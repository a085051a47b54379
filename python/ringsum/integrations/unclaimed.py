"""The places in a checkpoint of Accelerate's whose loaders the script has yet to prepare."""

from collections.abc import Mapping
from typing import Any

from ringsum.torch.errors import Unsupported

COLUMNS = "places", "marks", "batch_sizes", "reads_ahead", "loops", "dataset_sizes"
"""Of ringsum's part of the checkpoint. Each has an entry for every loader."""
_AMBIGUOUS = (
    "this loader was prepared after load_state(), and the checkpoint has a place that may be its "
    "own or that of another loader of its size. Prepare all loaders before load_state(), or call "
    "loader.resume_at(0) to begin this one afresh. Nothing is lost"
)


class Unclaimed:
    def __init__(self) -> None:
        self.rows: list[dict[str, Any]] = []

    def keep(self, saved: Mapping[str, Any], prepared: int) -> None:
        """From a checkpoint that is being loaded into so many loaders."""
        count = len(saved["places"]) if "marks" in saved else 0
        rows = ({k: saved[k][at] for k in COLUMNS if k in saved} for at in range(prepared, count))
        self.rows = [{"loops": []} | row for row in rows if row["places"]]

    def give_up(self, size: int | None) -> None:
        """The script has itself placed a loader of so many samples."""
        own = next((row for row in self.rows if row.get("dataset_sizes") == size), None)
        self.rows = [row for row in self.rows if row is not own]

    def claim(self, size: int | None, stage: str | None) -> dict[str, Any] | None:
        """The columns for a loader of so many samples, as its loop over that stage begins.

        A script may leave finished stages out by itself, so only a name shows whose such a one is.
        So it is for a place that has no size, since the load may be a warm start on other data.
        """
        fitting = [
            row
            for row in self.rows
            if row.get("dataset_sizes") in (None, size)
            and (stage or row.get("dataset_sizes") is not None)
            and (stage is None or stage in (row["places"].get("stages") or [stage]))
        ]
        if not fitting:
            return None
        place = fitting[0]["places"]
        if fitting[1:] or (not stage and 0 < place.get("total", 0) <= place["epoch"]):
            raise Unsupported(_AMBIGUOUS)
        self.rows = [row for row in self.rows if row is not fitting[0]]
        return {key: [value] for key, value in fitting[0].items()}
