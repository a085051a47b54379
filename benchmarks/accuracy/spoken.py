"""The recognizer's data: English phrases that espeak-ng speaks in many voices, over noise.

Every utterance has its own voice, speed, pitch and noise. Behind it plays one of the recorded
prompts. Held-out utterances have other phrases, and voices that training never hears.
"""

import ctypes
import multiprocessing
import re
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from . import corpora
from .corpora import CACHE, HOLD_OUT_EVERY, HOP_SAMPLES, MELS, SAMPLE_HZ, Batch

FRAMES = 256
_PHONES = (
    "_ p b t d k g tS dZ f v T D s z S Z h m n N l r w j i I E a A V 0 O o U u @ 3 e aI aU eI oU OI"
)
PHONES = _PHONES.split()
"""In espeak-ng's spelling. The first is CTC's blank, and pads a transcript."""
MOST_PHONES = 40
MOST_CHARACTERS = 40
PART = 4096
"""Utterances in a file. Part 0 is held out."""
ACCENTS = ("en", "en-us", "en-gb-scotland", "en-gb-x-rp", "en-gb-x-gbclan", "en-029")
VOICES = (
    "m1 m2 m3 m4 m5 m6 m7 m8 f1 f2 f3 f4 f5 Alex Alicia Andrea Andy Annie Denis Gene Hugo Jacky "
    "Lee Mario Michael adam anika antonio aunty belinda benjamin boris caleb david ed edward iven "
    "john linda max michel miguel norbert pablo paul quincy rob steph travis victor"
)
SIGNAL_TO_NOISE_DB = (5, 25)


class Utterances:
    """As a `Corpus`, with log-mel frames for inputs and phones for targets."""

    def __init__(self, count: int) -> None:
        parts = range(1 + -(-count // PART))
        # espeak-ng has global state, so only a fresh process speaks a part alike every time.
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(mp_context=context, max_tasks_per_child=1) as pool:
            list(pool.map(_make, [part for part in parts if not _path(part).exists()]))
        self._held_out, *self._parts = (np.load(_path(part), mmap_mode="r") for part in parts)

    def batches(self, rng: np.random.Generator, size: int) -> Iterator[Batch]:
        order = rng.permutation(PART * len(self._parts))
        for numbers in order[: len(order) // size * size].reshape(-1, size):
            yield _batch(np.stack([self._parts[n // PART][n % PART] for n in numbers]))

    def validation(self) -> Batch:
        return _batch(self._held_out)


def _batch(rows: np.ndarray) -> Batch:
    frames = rows[:, MOST_PHONES:].reshape(-1, FRAMES, MELS) * np.float32(1 / 32) - 4
    return frames, rows[:, :MOST_PHONES].astype(np.int32)


def _path(part: int) -> Path:
    return CACHE / "spoken" / f"{part}.npy"


def _make(part: int) -> None:
    """A row of bytes for each utterance: its phones, and then its frames."""
    rng, espeak = np.random.default_rng(part), _Espeak()
    is_held_out = part == 0
    phrases = _phrases(is_held_out)
    voices = [v for n, v in enumerate(VOICES.split()) if (n % HOLD_OUT_EVERY == 0) == is_held_out]
    background = np.concatenate([corpora.samples(path) for path in corpora.recordings()[::4]])
    length = FRAMES * HOP_SAMPLES
    rows = np.zeros((PART, MOST_PHONES + FRAMES * MELS), np.uint8)
    for row in rows:
        while True:
            phrase, voice = phrases[rng.integers(len(phrases))], rng.choice(voices)
            speech = espeak.speak(
                phrase, f"{rng.choice(ACCENTS)}+{voice}", *rng.integers([140, 25], [210, 75])
            )
            phones = espeak.phones(phrase)
            if len(speech) <= length and len(phones) <= MOST_PHONES:
                break
        talker = background[rng.integers(len(background) - length) :][:length]
        gains = speech.std() * 10 ** (-rng.uniform(*SIGNAL_TO_NOISE_DB, 2) / 20)
        sound = gains[0] * talker / (talker.std() + 1e-3) + gains[1] * rng.normal(size=length)
        sound[rng.integers(length - len(speech) + 1) :][: len(speech)] += speech
        frames = corpora.log_mels(sound)[:FRAMES]
        frames = (frames - frames.mean(axis=0)) / frames.std()
        row[: len(phones)] = phones
        row[MOST_PHONES:] = np.clip(32 * (frames.ravel() + 4), 0, 255).round()
    with corpora.atomically(_path(part)) as file:
        np.save(file, rows)


def _phrases(is_held_out: bool) -> list[str]:
    """Runs of common words from the comments and docstrings of Python's standard library."""
    texts = [corpora.read(path).lower() for path in corpora.standard_library()]
    files = [re.findall(r"(?<= )(?:[a-z]+ ){5,}", text) for text in texts]
    counts = Counter(word for file in files for run in file for word in run.split())
    return [
        phrase
        for number, file in enumerate(files)
        if (number % HOLD_OUT_EVERY == 0) == is_held_out
        for run in file
        for phrase in re.findall(rf"\b(?=(\w.{{20,{MOST_CHARACTERS - 1}}}) )", run)
        if all(counts[word] >= 3 for word in phrase.split())
    ]


class _Espeak:
    """Through its library, since a process for each phrase would take ten times as long."""

    _SYNCHRONOUS, _RATE, _PITCH = 2, 1, 3
    _SPACED_ASCII = ord(" ") << 8
    _PHONE = re.compile("|".join(sorted(PHONES[1:], key=len, reverse=True)))

    def __init__(self) -> None:
        try:
            self._library = ctypes.CDLL("libespeak-ng.so.1")
        except OSError:
            raise SystemExit("The recognizer's speech needs: apt-get install espeak-ng") from None
        self._hz = self._library.espeak_Initialize(self._SYNCHRONOUS, 1000, None, 0)
        self._pieces: list[bytes] = []
        callback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)
        self._callback = callback(self._collect)
        self._library.espeak_SetSynthCallback(self._callback)
        self._library.espeak_TextToPhonemes.restype = ctypes.c_char_p

    def speak(self, phrase: str, voice: str, words_a_minute: int, pitch: int) -> np.ndarray:
        self._pieces.clear()
        self._choose(voice)
        self._library.espeak_SetParameter(self._RATE, int(words_a_minute), 0)
        self._library.espeak_SetParameter(self._PITCH, int(pitch), 0)
        size = ctypes.c_size_t(len(phrase) + 1)
        self._library.espeak_Synth(phrase.encode(), size, 0, 0, 0, 0, None, None)
        sound = np.frombuffer(b"".join(self._pieces), "<i2") / 32768
        return corpora.resampled(sound, SAMPLE_HZ / self._hz)

    def phones(self, phrase: str) -> list[int]:
        """In American English, whatever the accent, and without stress or length."""
        self._choose("en-us")
        text = ctypes.byref(ctypes.c_char_p(phrase.encode()))
        spelled = self._library.espeak_TextToPhonemes(text, 0, self._SPACED_ASCII).decode()
        found = map(self._PHONE.search, spelled.split())
        return [PHONES.index(phone[0]) for phone in found if phone]

    def _choose(self, voice: str) -> None:
        if self._library.espeak_SetVoiceByName(voice.encode()):
            raise ValueError(f"espeak-ng has no voice {voice}")

    def _collect(self, address: int | None, count: int, _events: int) -> int:
        self._pieces.append(ctypes.string_at(address, 2 * count) if address else b"")
        return 0
