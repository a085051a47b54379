"""Debian's recorded speech with transcripts, in six languages other than English.

Czech and Dutch are actors' lines from the game Fish Fillets. The rest are telephone prompts.
"""

import gzip
import re
import unicodedata
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import soundfile
from scipy.signal import resample_poly

SAMPLING_RATE = 16_000
FOLDS = 5
LONGEST_SECONDS = 10
# CTC has 50 frames a second, and needs some to spare. A faster transcript is a wrong one.
MOST_LETTERS_A_SECOND = 25
# In samples, with silence. Few lengths mean few compiled kernels.
PADDED_TO = 5120

GAME = Path("/usr/share/games/fillets-ng")
PROMPTS = Path("/usr/share/asterisk/sounds")
PROMPT_TEXTS = "/usr/share/doc/asterisk-core-sounds-{0}/core-sounds-{0}.txt.gz"


class Recording(NamedTuple):
    language: str
    text: str
    path: Path

    def audio(self) -> np.ndarray:
        samples, rate = soundfile.read(self.path, dtype="float32", always_2d=True)
        mono = resample_poly(samples.mean(axis=1), SAMPLING_RATE, rate)
        return np.pad(mono, (0, -len(mono) % PADDED_TO))


def recordings() -> list[Recording]:
    readers = {"cs": _lines, "nl": _lines} | dict.fromkeys(("es", "fr", "it", "ru"), _prompts)
    found = []
    for language, read in readers.items():
        spelt = [Recording(language, spell(text), path) for text, path in read(language)]
        if not (usable := list(filter(_is_usable, spelt))):
            raise SystemExit(f"no recordings in {language!r}: `make pretrained` installs them")
        found += usable
    return found


def spell(text: str) -> str:
    """In lower case, without punctuation or remarks in brackets. Accents count."""
    text = unicodedata.normalize("NFC", re.sub(r"[\[(<].*?[\])>]", "", text.lower()))
    return " ".join(re.findall(r"[^\W_]+", text))


def is_held_out(text: str, seed: int) -> bool:
    """By its words, since some recordings say the same. Five seeds in a row test each once."""
    return zlib.crc32(text.encode()) % FOLDS == seed % FOLDS


def _is_usable(recording: Recording) -> bool:
    """Digits do not say how they were spoken."""
    if not recording.text.replace(" ", "").isalpha() or not recording.path.exists():
        return False
    seconds = soundfile.info(recording.path).duration
    return len(recording.text) / MOST_LETTERS_A_SECOND < seconds <= LONGEST_SECONDS


def _lines(language: str) -> Iterator[tuple[str, Path]]:
    for script in sorted(GAME.glob(f"script/*/dialogs_{language}.lua")):
        sounds = GAME / "sound" / script.parent.name / language
        pattern = r'dialogId\("([^"]+)".*\s+dialogStr\("(.*)"\)'
        for name, text in dict(re.findall(pattern, script.read_text("utf-8"))).items():
            yield text, sounds / f"{name}.ogg"


def _prompts(language: str) -> Iterator[tuple[str, Path]]:
    for voice in sorted(PROMPTS.glob(f"{language}_*_*_*"))[:1]:
        listing = gzip.decompress(Path(PROMPT_TEXTS.format(language)).read_bytes()).decode()
        for name, text in dict(re.findall(r"(?m)^([\w/-]+): (.*)", listing)).items():
            yield text, voice / f"{name}.wav"
