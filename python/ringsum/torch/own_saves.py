"""Keeps what a script's own `torch.save` would destroy, in a restart that has not resumed.

Nobody has asked for such a run, and it writes early steps under the names of later ones.
"""

import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ringsum.core.saving import kept_stem
from ringsum.torch import private

logger = logging.getLogger("ringsum")


class OwnSaves:
    def __init__(self, name: str, is_afresh: Callable[[], bool]) -> None:
        self._name, self._is_afresh = name, is_afresh
        self._began = time.time()
        self._seen: set[Path] = set()
        self.remove = private.before_saving_to(self._keep)

    def _keep(self, name: str) -> None:
        """Several ranks may write one file at once, so all give its copy the same number.

        It lies in the working folder, since the script may take all beside that file for its own.
        """
        if (path := Path(os.path.realpath(name))) in self._seen or not self._is_afresh():
            return
        self._seen.add(path)
        with suppress(OSError):  # The script's save must go on as it would have.
            if path.is_file() and (status := path.stat()).st_mtime < self._began:
                kept = Path.cwd() / f"{kept_stem(path)}{status.st_ino}"
                with suppress(FileExistsError):
                    os.link(path, kept)
                path.unlink()
                why = "this restart has not resumed, and saves over"
                logger.warning("%s: %s %s, which is kept as %s", self._name, why, path, kept)
