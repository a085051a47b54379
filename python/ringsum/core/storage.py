"""Named files on a disk or in an object store. Each appears whole, and every failure is OSError."""

import errno
import fcntl
import os
import re
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from pickle import PickleBuffer
from typing import Any, NamedTuple
from urllib.parse import quote

from obstore.exceptions import BaseError

from ringsum.core import object_store
from ringsum.core.errors import SettingError
from ringsum.core.files import is_url, rename, sync
from ringsum.core.launchers import is_restart

_ATTEMPTS = 6
_BLOCK_BYTES = 1 << 20
_DRAFT = re.compile(r"\.draft-[0-9a-f]{32}")
"""What a writer that was killed leaves of a file. Nothing ever reads one."""


class Outage(OSError):
    """An object store is overloaded, or has stopped answering."""


class Unlistable(OSError):
    """obstore lists no folder in which anyone has made a key such as "exp//config.yaml"."""


class NoHardLinks(OSError):
    """Without them a file cannot appear whole, and only if its name is free."""


_NO_LINKS = errno.ENOSYS, errno.ENOTSUP, errno.EPERM
_PASSING = errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.ENOSPC, errno.EDQUOT
_BUSY = "408", "429", "500", "502", "503", "504"
_DROPPED = re.compile("IncompleteMessage|Canceled|ChannelClosed|ConnectionReset|BrokenPipe")
_ERRORS = {
    "FileNotFoundError": FileNotFoundError,
    "AlreadyExistsError": FileExistsError,
    "InvalidPathError": Unlistable,
}


class Stat(NamedTuple):
    size: int
    modified: float
    """By the storage's own clock."""


def may_pass(error: OSError) -> bool:
    """Unlike a wrong name or key, which is better reported at once."""
    return isinstance(error, Outage) or error.errno in _PASSING


class Disk:
    """Not obstore's `LocalStore`, which never syncs."""

    def __init__(self, root: Path) -> None:
        self._root = root

    def create(self, name: str, data: bytes | memoryview) -> bool:
        """Writes durably, unless the name is taken. Of those who race, one is told True."""
        view, is_ours = memoryview(data).cast("B"), False
        with self._draft(name) as draft:
            with draft.open("wb") as file:
                done = file.seek(_write_past_cache(file.fileno(), view))
                file.write(view[done:])
                file.flush()
                os.fsync(file.fileno())
            try:
                os.link(draft, self._root / name)
                is_ours = True
            except FileExistsError:
                pass
            except OSError as error:
                if error.errno not in _NO_LINKS:
                    raise
                raise NoHardLinks(
                    f"the file system of {self._root} has no hard links ({error.strerror}), which "
                    "checkpoints need. If it is a mounted bucket, give the bucket's URL instead"
                ) from error
        for folder in Path(name).parents:  # Whoever made them may not have synced them yet.
            sync(self._root / folder)
        with suppress(PermissionError):
            sync(self._root.parent)
        return is_ours

    def replace(self, name: str, data: bytes) -> None:
        """Writes over what is there. A loss of power may undo it."""
        with self._draft(name) as draft:
            draft.write_bytes(data)
            rename(draft, self._root / name)

    def read(self, name: str) -> memoryview:
        return memoryview((self._root / name).read_bytes())

    def stat(self, name: str) -> Stat | None:
        # NFS answers a plain stat from its cache, and asks the server on an open.
        with suppress(FileNotFoundError), (self._root / name).open("rb") as file:
            found = os.fstat(file.fileno())
            return Stat(found.st_size, found.st_mtime)
        return None

    def children(self, folder: str) -> list[str]:
        with suppress(FileNotFoundError):
            return os.listdir(self._root / folder)
        return []

    def remove(self, name: str) -> None:
        (self._root / name).unlink(missing_ok=True)

    def remove_folder(self, folder: str, names: Sequence[str]) -> None:
        """Removes those of its files, and then it if it is empty. A link to one is left alone."""
        if (self._root / folder).is_symlink():
            return
        errors = []
        for name in [*names, *filter(_DRAFT.fullmatch, self.children(folder))]:
            try:
                if not (self._root / folder / name).is_symlink():
                    self.remove(f"{folder}/{name}")
            except OSError as error:
                errors.append(error)
        if errors:
            raise errors[0]
        with suppress(OSError):
            (self._root / folder).rmdir()

    @contextmanager
    def _draft(self, name: str) -> Iterator[Path]:
        draft = (self._root / name).with_name(f".draft-{uuid.uuid4().hex}")
        draft.parent.mkdir(parents=True, exist_ok=True)
        try:
            yield draft
        finally:
            draft.unlink(missing_ok=True)


class Bucket:
    """Credentials and the endpoint come from the environment, as `AWS_ENDPOINT_URL` does."""

    def __init__(self, url: str) -> None:
        if not url.startswith(("s3://", "gs://", "az://")):
            raise SettingError(f"{url} is no folder. Give a path, or an s3://, gs:// or az:// URL")
        scheme, _, path = url.partition("://")
        bucket, _, prefix = path.rstrip("/").partition("/")
        if not re.fullmatch(r"[\w.@-]+", bucket):
            raise SettingError(f"{url} cannot be used as a folder: {bucket!r} is no bucket's name")
        self._text, self._root = url, f"{scheme}://{bucket}"
        self._url = f"{self._root}/{quote(prefix)}"
        self._helper, self._has_answered = object_store.helper(), False
        try:
            self._prefix = object_store.store_at(self._url).prefix
        except (BaseError, ValueError) as error:
            raise SettingError(f"{url} cannot be used as a folder: {_brief(error)}") from None

    def as_a_url(self) -> str | None:
        """Where its text would lead if # ? and % were special, unless that is here too."""
        with suppress(BaseError, ValueError):
            if (prefix := object_store.store_at(self._text.rstrip("/")).prefix) != self._prefix:
                return f"{self._root}/{prefix or ''}"
        return None

    def create(self, name: str, data: bytes | memoryview) -> bool:
        for attempt in range(_ATTEMPTS):
            with suppress(FileExistsError):
                self._ask("put", name, PickleBuffer(memoryview(data).toreadonly()), "create")
                return True
            if self.stat(name):
                return False
            time.sleep(0.1 * 2**attempt)  # S3 also refuses while another's write is under way.
        raise OSError(f"{name} can neither be created nor found")

    def replace(self, name: str, data: bytes) -> None:
        self._ask("put", name, data, "overwrite")

    def read(self, name: str) -> memoryview:
        return memoryview(self._ask("get", name))

    def stat(self, name: str) -> Stat | None:
        with suppress(FileNotFoundError):
            found = self._ask("head", name)
            return Stat(found["size"], found["last_modified"].timestamp())
        return None

    def children(self, folder: str) -> list[str]:
        found = self._ask("list", folder or None)
        paths = [*found["common_prefixes"], *(each["path"] for each in found["objects"])]
        return [path.rpartition("/")[2] for path in paths]

    def remove(self, name: str) -> None:
        with suppress(FileNotFoundError):
            self._ask("delete", name)

    def remove_folder(self, folder: str, names: Sequence[str]) -> None:
        try:
            self._ask("delete", [f"{folder}/{name}" for name in names])
        except FileNotFoundError:  # Some stores give up at the first that another has removed.
            for name in names:
                self.remove(f"{folder}/{name}")

    def _ask(self, verb: str, *arguments: object) -> Any:
        helper = self._helper
        try:
            answer = helper.ask(self._url, verb, *arguments)
        except object_store.Failed as failure:
            kind, text = failure.args[0], _brief(failure.args[1])
            if kind not in _ERRORS and (renewed := helper.with_new_credentials()):
                self._helper = renewed
                return self._ask(verb, *arguments)
            # obstore gives these only as text. At a first launch, silence may be a wrong endpoint.
            is_there = self._has_answered or is_restart() or _DROPPED.search(failure.args[1])
            status = re.search(r"status code: (\d{3})", text)
            is_out = status[1] in _BUSY if status else kind == "GenericError" and is_there
            raise _ERRORS.get(kind, Outage if is_out else OSError)(text) from None
        self._has_answered = True
        return answer


Storage = Disk | Bucket


def storage_at(location: str) -> Storage:
    path = location.removeprefix("file://")
    if "://" in path:
        return Bucket(location)
    if not path or is_url(path):
        raise SettingError(f"{location!r} is no folder. Give a path, or a URL as a plain str")
    return Disk(Path(path).expanduser().absolute())


def _write_past_cache(descriptor: int, data: memoryview) -> int:
    """Writes the whole blocks, if the file system takes them at this address. Returns their bytes.

    Through the page cache a write costs 40 times the CPU, and takes the pages that training has
    just freed. The caller writes the rest as usual, and so meets any error that lasts.
    """
    if not (blocks := data[: len(data) - len(data) % _BLOCK_BYTES]):
        return 0
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        return os.write(descriptor, blocks)
    except OSError:
        return 0
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)


def _brief(error: object) -> str:
    return str(error).partition("\n\nDebug source")[0].replace("\n", " ")
