"""The data for predicting sounds and words, made from files on the machine and then cached."""

import importlib.util
import re
import sysconfig
import wave
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import IO

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

CACHE = Path("build/accuracy")
SOUNDS = Path("/usr/share/asterisk/sounds")
LANGUAGES = ("en", "es", "fr", "it", "ru")
SAMPLE_HZ, WINDOW_SAMPLES, HOP_SAMPLES, FFT_SAMPLES = 8000, 200, 80, 256
MELS, UNITS, FRAMES_AHEAD = 40, 256, 3
VOCABULARY = 1024
SEQUENCE = 16
VALIDATION_SEQUENCES = 4096
HOLD_OUT_EVERY = 10

Batch = tuple[np.ndarray, np.ndarray]


@dataclass(frozen=True)
class Corpus:
    """Inputs (feature frames, or word numbers) and the class to predict at each position."""

    inputs: np.ndarray
    targets: np.ndarray
    held_out: np.ndarray
    is_one_pass: bool = False
    """Training sees no position twice."""

    @property
    def classes(self) -> int:
        return int(self.targets.max()) + 1

    def starts(self, held_out: bool) -> np.ndarray:
        """Where a sequence can start and lie wholly in one split."""
        return np.flatnonzero(sliding_window_view(self.held_out == held_out, SEQUENCE).all(axis=1))

    def batch(self, starts: np.ndarray) -> Batch:
        positions = starts[:, None] + np.arange(SEQUENCE)
        return self.inputs[positions], self.targets[positions]

    def batches(self, rng: np.random.Generator, size: int) -> Iterator[Batch]:
        starts = self.starts(held_out=False)
        if self.is_one_pass:
            order = rng.permutation(starts[starts % SEQUENCE == 0])
            yield from map(self.batch, order[: len(order) // size * size].reshape(-1, size))
            raise ValueError(f"the corpus ends after {len(order) // size} steps")
        while True:
            yield self.batch(rng.choice(starts, size))

    def validation(self) -> Batch:
        starts = self.starts(held_out=True)
        return self.batch(starts[np.linspace(0, len(starts) - 1, VALIDATION_SEQUENCES, dtype=int)])


def load(task: str) -> Corpus:
    path = CACHE / f"{task}.npz"
    if not path.exists():
        corpus = TASKS[task]()
        with atomically(path) as file:
            np.savez(file, inputs=corpus.inputs, targets=corpus.targets, held_out=corpus.held_out)
    with np.load(path) as arrays:
        return Corpus(**arrays, is_one_pass=task.startswith("long-"))


@contextmanager
def atomically(path: Path) -> Iterator[IO[bytes]]:
    """Several runs may start at once, and none may see half a file."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with NamedTemporaryFile(dir=path.parent, delete=False) as file:
        yield file
    Path(file.name).replace(path)


def speech(speeds: Sequence[float] = (1,)) -> Corpus:
    """From log-mel frames, predict the acoustic unit 30 ms ahead."""
    files = [
        np.concatenate([log_mels(resampled(sound, 1 / speed)) for speed in speeds])
        for sound in map(samples, recordings())
    ]
    frames = np.concatenate(files)
    frames = (frames - frames.mean(axis=0)) / frames.std(axis=0)
    units = _nearest(frames, _cluster(frames[:: 10 * len(speeds)]))
    return Corpus(frames[:-FRAMES_AHEAD], units[FRAMES_AHEAD:], _split(files)[:-FRAMES_AHEAD])


def text(packages: Sequence[str] = ()) -> Corpus:
    """Predict the next word of the source of Python's standard library, and of these packages."""
    folders = [Path(importlib.util.find_spec(name).origin).parent for name in packages]
    paths = standard_library() + [path for each in folders for path in sorted(each.rglob("*.py"))]
    files = [re.findall(r"\w+|[^\w\s]|\n", read(path)) for path in paths]
    common = Counter(word for file in files for word in file).most_common(VOCABULARY - 1)
    numbers = {word: number for number, (word, _) in enumerate(common, start=1)}
    documents = [np.array([numbers.get(word, 0) for word in file], np.int16) for file in files]
    words = np.concatenate(documents)
    return Corpus(words[:-1], words[1:], _split(documents)[:-1])


TASKS: dict[str, Callable[[], Corpus]] = {
    "speech": speech,
    "text": text,
    "long-speech": lambda: speech([0.85, 0.9, 0.95, 1, 1.05, 1.1, 1.15]),
    "long-text": lambda: text(["jax", "numpy", "scipy", "sympy", "torch", "transformers"]),
}


def recordings() -> list[Path]:
    paths = [path for code in LANGUAGES for path in sorted(SOUNDS.glob(f"{code}_*_*_*/**/*.wav"))]
    if not paths:
        packages = " ".join(f"asterisk-core-sounds-{code}-wav" for code in LANGUAGES)
        raise SystemExit(f"No recordings under {SOUNDS}. Run: apt-get install {packages}")
    return paths


def standard_library() -> list[Path]:
    root = Path(sysconfig.get_path("stdlib"))
    # Distributions differ in whether they ship these.
    optional = {"site-packages", "dist-packages", "test", "tests", "idlelib", "lib2to3"}
    return [p for p in sorted(root.rglob("*.py")) if optional.isdisjoint(p.relative_to(root).parts)]


def read(path: Path) -> str:
    return path.read_text(encoding="utf-8", errors="replace")


def samples(path: Path) -> np.ndarray:
    with wave.open(str(path)) as file:
        return np.frombuffer(file.readframes(file.getnframes()), "<i2") / 32768


def resampled(sound: np.ndarray, ratio: float) -> np.ndarray:
    """With about `ratio` times the samples."""
    if ratio == 1:
        return sound
    # Other lengths make for slow transforms.
    before = 4096 * (1 + len(sound) // 4096)
    after = 32 * round(before * ratio / 32)
    return np.fft.irfft(np.fft.rfft(sound, before), after)[: len(sound) * after // before] * ratio


def _split(files: list[np.ndarray]) -> np.ndarray:
    """Holds out whole files, so that validation never sees the neighbours of training data."""
    held_out = np.arange(len(files)) % HOLD_OUT_EVERY == 0
    return np.repeat(held_out, [len(file) for file in files])


def log_mels(sound: np.ndarray) -> np.ndarray:
    windows = sliding_window_view(np.pad(sound, (0, WINDOW_SAMPLES)), WINDOW_SAMPLES)[::HOP_SAMPLES]
    power = np.abs(np.fft.rfft(windows * np.hanning(WINDOW_SAMPLES), FFT_SAMPLES)) ** 2
    mel = np.log1p(np.fft.rfftfreq(FFT_SAMPLES, 1 / SAMPLE_HZ) / 700)
    centres, spacing = np.linspace(0, mel[-1], MELS + 2, retstep=True)
    filters = np.maximum(0, 1 - np.abs(mel[:, None] - centres[1:-1]) / spacing)
    return np.log(power @ filters + 1e-6).astype(np.float32)


def _cluster(frames: np.ndarray) -> np.ndarray:
    """K-means: the centres are the acoustic units."""
    centres = frames[np.random.default_rng(0).choice(len(frames), UNITS, replace=False)]
    for _ in range(20):
        units = _nearest(frames, centres)
        for unit in np.unique(units):
            centres[unit] = frames[units == unit].mean(axis=0)
    return centres


def _nearest(frames: np.ndarray, centres: np.ndarray) -> np.ndarray:
    half_norms = (centres**2).sum(axis=1) / 2
    parts = np.array_split(frames, 64)
    return np.concatenate([(part @ centres.T - half_norms).argmax(axis=1) for part in parts])
