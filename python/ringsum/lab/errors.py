"""The lab's one error, and the check for the programs that it drives."""

import os
import shutil

from ringsum.core.errors import Error


class LabError(Error):
    """A job could not be set up or run. The message says what to do about it."""


def find_program(name: str, package: str) -> str:
    """Returns the program's path, or says which Debian package provides it."""
    path = shutil.which(name) or shutil.which(name, path=os.pathsep.join(["/usr/sbin", "/sbin"]))
    if path is None:
        raise LabError(f"`{name}` is not installed. On Debian: apt-get install {package}")
    return path
