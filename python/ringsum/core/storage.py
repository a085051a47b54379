"""Named files on a disk or in an object store. Each appears whole, and every failure is OSError."""

import fcntl
import os
import re
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, Protocol
from urllib.parse import quote

import obstore
from obstore.exceptions import AlreadyExistsError, BaseError, InvalidPathError
from obstore.store import from_url

from ringsum.core.errors import SettingError
from ringsum.core.files import is_url, rename, sync

_ATTEMPTS = 6
_BLOCK_BYTES = 1 << 20
_DRAFT = re.compile(r"\.draft-[0-9a-f]{32}")
"""What a writer that was killed leaves of a file. Nothing ever reads one."""


class Unlistable(OSError):
    """obstore lists no folder in which anyone has made a key such as "exp//config.yaml"."""


class Stat(NamedTuple):
    size: int
    modified: float
    """By the storage's own clock."""


class Storage(Protocol):
    def create(self, name: str, data: bytes | memoryview) -> bool:
        """Writes durably, unless the name is taken. Of those who race, one is told True."""

    def replace(self, name: str, data: bytes) -> None:
        """Writes over what is there. A loss of power may undo it."""

    def read(self, name: str) -> memoryview: ...
    def stat(self, name: str) -> Stat | None: ...
    def children(self, folder: str) -> list[str]: ...
    def remove(self, name: str) -> None: ...

    def remove_folder(self, folder: str, names: Sequence[str]) -> None:
        """Removes those of its files, and then it if it is empty. A link to one is left alone."""


def storage_at(location: str) -> Storage:
    path = location.removeprefix("file://")
    if "://" in path:
        return Bucket(location)
    if not path or is_url(path):
        raise SettingError(f"{location!r} is no folder. Give a path, or a URL as a plain str")
    return Disk(Path(path).expanduser().absolute())


class Disk:
    """Not obstore's `LocalStore`, which never syncs."""

    def __init__(self, root: Path) -> None:
        self._root = root

    def create(self, name: str, data: bytes | memoryview) -> bool:
        view, is_ours = memoryview(data).cast("B"), False
        with self._draft(name) as draft:
            with draft.open("wb") as file:
                done = file.seek(_write_past_cache(file.fileno(), view))
                file.write(view[done:])
                file.flush()
                os.fsync(file.fileno())
            with suppress(FileExistsError):
                os.link(draft, self._root / name)
                is_ours = True
        for folder in Path(name).parents:  # Whoever made them may not have synced them yet.
            sync(self._root / folder)
        with suppress(PermissionError):
            sync(self._root.parent)
        return is_ours

    def replace(self, name: str, data: bytes) -> None:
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
        self._url, self._root = url, f"{scheme}://{bucket}"
        try:
            self._store = from_url(
                f"{self._root}/{quote(prefix)}",
                client_options={"allow_http": True, "timeout": "600s"},
            )
        except (BaseError, ValueError) as error:
            raise SettingError(f"{url} cannot be used as a folder: {_brief(error)}") from None

    def as_a_url(self) -> str | None:
        """Where its text would lead if # ? and % were special, unless that is here too."""
        with suppress(BaseError, ValueError):
            if (prefix := from_url(self._url.rstrip("/")).prefix) != self._store.prefix:  # type: ignore[union-attr]
                return f"{self._root}/{prefix or ''}"
        return None

    def create(self, name: str, data: bytes | memoryview) -> bool:
        for attempt in range(_ATTEMPTS):
            with _as_os_error(), suppress(AlreadyExistsError):
                obstore.put(self._store, name, data, mode="create")
                return True
            if self.stat(name):
                return False
            time.sleep(0.1 * 2**attempt)  # S3 also refuses while another's write is under way.
        raise OSError(f"{name} can neither be created nor found")

    def replace(self, name: str, data: bytes) -> None:
        with _as_os_error():
            obstore.put(self._store, name, data)

    def read(self, name: str) -> memoryview:
        with _as_os_error():
            return memoryview(obstore.get(self._store, name).bytes())

    def stat(self, name: str) -> Stat | None:
        with _as_os_error(), suppress(FileNotFoundError):
            found = obstore.head(self._store, name)
            return Stat(found["size"], found["last_modified"].timestamp())
        return None

    def children(self, folder: str) -> list[str]:
        with _as_os_error():
            found = obstore.list_with_delimiter(self._store, folder or None)
        paths = [*found["common_prefixes"], *(each["path"] for each in found["objects"])]
        return [path.rpartition("/")[2] for path in paths]

    def remove(self, name: str) -> None:
        with _as_os_error(), suppress(FileNotFoundError):
            obstore.delete(self._store, name)

    def remove_folder(self, folder: str, names: Sequence[str]) -> None:
        with _as_os_error(), suppress(FileNotFoundError):
            return obstore.delete(self._store, [f"{folder}/{name}" for name in names])
        for name in names:  # Some stores give up at the first that another has removed.
            self.remove(f"{folder}/{name}")
        return None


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


@contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except BaseError as error:
        raise (Unlistable if isinstance(error, InvalidPathError) else OSError)(
            _brief(error)
        ) from None


def _brief(error: Exception) -> str:
    return str(error).partition("\n\nDebug source")[0].replace("\n", " ")
