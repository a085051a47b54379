"""The two tasks' data, made from files that are already on the machine and then cached."""

import re
import sysconfig
import wave
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from tempfile import NamedTemporaryFile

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

    @property
    def classes(self) -> int:
        return int(self.targets.max()) + 1

    def starts(self, held_out: bool) -> np.ndarray:
        """Where a sequence can start and lie wholly in one split."""
        return np.flatnonzero(sliding_window_view(self.held_out == held_out, SEQUENCE).all(axis=1))

    def batch(self, starts: np.ndarray) -> Batch:
        positions = starts[:, None] + np.arange(SEQUENCE)
        return self.inputs[positions], self.targets[positions]

    def validation(self) -> Batch:
        starts = self.starts(held_out=True)
        return self.batch(starts[np.linspace(0, len(starts) - 1, VALIDATION_SEQUENCES, dtype=int)])


def load(task: str) -> Corpus:
    path = CACHE / f"{task}.npz"
    if not path.exists():
        corpus = TASKS[task]()
        CACHE.mkdir(parents=True, exist_ok=True)
        # Several runs may start at once, and none may see half a file.
        with NamedTemporaryFile(dir=CACHE, delete=False) as file:
            np.savez(file, **vars(corpus))
        Path(file.name).replace(path)
    with np.load(path) as arrays:
        return Corpus(**arrays)


def speech() -> Corpus:
    """From log-mel frames, predict the acoustic unit 30 ms ahead."""
    paths = [path for code in LANGUAGES for path in sorted(SOUNDS.glob(f"{code}_*_*_*/**/*.wav"))]
    if not paths:
        packages = " ".join(f"asterisk-core-sounds-{code}-wav" for code in LANGUAGES)
        raise SystemExit(f"No recordings under {SOUNDS}. Run: apt-get install {packages}")
    recordings = [_log_mels(path) for path in paths]
    frames = np.concatenate(recordings)
    frames = (frames - frames.mean(axis=0)) / frames.std(axis=0)
    units = _nearest(frames, _cluster(frames[::10]))
    return Corpus(frames[:-FRAMES_AHEAD], units[FRAMES_AHEAD:], _split(recordings)[:-FRAMES_AHEAD])


def text() -> Corpus:
    """Predict the next word of the Python standard library's source."""
    root = Path(sysconfig.get_path("stdlib"))
    # Distributions differ in whether they ship these.
    optional = {"site-packages", "dist-packages", "test", "tests", "idlelib", "lib2to3"}
    files = [
        re.findall(r"\w+|[^\w\s]|\n", path.read_text(encoding="utf-8", errors="replace"))
        for path in sorted(root.rglob("*.py"))
        if optional.isdisjoint(path.relative_to(root).parts)
    ]
    common = Counter(word for file in files for word in file).most_common(VOCABULARY - 1)
    numbers = {word: number for number, (word, _) in enumerate(common, start=1)}
    documents = [np.array([numbers.get(word, 0) for word in file], np.int32) for file in files]
    words = np.concatenate(documents)
    return Corpus(words[:-1], words[1:], _split(documents)[:-1])


TASKS: dict[str, Callable[[], Corpus]] = {"speech": speech, "text": text}


def _split(files: list[np.ndarray]) -> np.ndarray:
    """Holds out whole files, so that validation never sees the neighbours of training data."""
    held_out = np.arange(len(files)) % HOLD_OUT_EVERY == 0
    return np.repeat(held_out, [len(file) for file in files])


def _log_mels(path: Path) -> np.ndarray:
    with wave.open(str(path)) as file:
        samples = np.frombuffer(file.readframes(file.getnframes()), "<i2") / 32768
    samples = np.pad(samples, (0, WINDOW_SAMPLES))
    windows = sliding_window_view(samples, WINDOW_SAMPLES)[::HOP_SAMPLES]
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
