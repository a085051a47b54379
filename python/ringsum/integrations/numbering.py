"""Names and rotates the folders of Accelerate's `automatic_checkpoint_naming`."""

import re
from pathlib import Path

from accelerate.utils import ProjectConfiguration, broadcast_object_list


class Numbering:
    """The newest save has the highest number, though Accelerate counts from 0 after a restart."""

    def __init__(self) -> None:
        self.has_loaded = False
        self._anothers: set[int] = set()
        """Of a run from which this one has not resumed. Its rotation leaves them alone."""

    def next_folder(self, config: ProjectConfiguration) -> Path:
        """All call it."""
        present = broadcast_object_list([_numbers(config)])[0]
        if not self.has_loaded:
            if config.iteration in present:
                raise ValueError(
                    f"{_folder(config, config.iteration)} exists. Resume with load_state(), or set "
                    "project_configuration.iteration"
                )
            self._anothers |= {each for each in present if each > config.iteration}
        config.iteration = max(config.iteration, max(present, default=-1) + 1)
        return _folder(config, config.iteration)

    def surplus(self, config: ProjectConfiguration) -> list[Path]:
        ours = [each for each in _numbers(config) if each not in self._anothers]
        return [_folder(config, each) for each in ours[: -config.total_limit]]

    def newest(self, config: ProjectConfiguration) -> Path:
        if not (numbers := _numbers(config)):
            raise FileNotFoundError(f"{_folder(config, 0).parent} has no checkpoint to load")
        return _folder(config, numbers[-1])


def _folder(config: ProjectConfiguration, number: int) -> Path:
    return Path(config.project_dir, "checkpoints", f"checkpoint_{number}")


def _numbers(config: ProjectConfiguration) -> list[int]:
    names = (each.name for each in _folder(config, 0).parent.glob("*"))
    found = (re.fullmatch(r"checkpoint_(0|[1-9]\d*)", name) for name in names)
    return sorted(int(match[1]) for match in found if match)
