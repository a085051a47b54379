"""The data of the plain recipes, made from files on the machine and then cached."""

import re
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import matplotlib
import numpy as np
import torch
from numpy.random import Generator
from PIL import Image, ImageDraw, ImageFont
from torch import Tensor

from .. import corpora

T = TypeVar("T")

SIGNS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabdefghnqrt"
_MATPLOTLIB = Path(matplotlib.get_data_path())


def cached(make: Callable[[], T]) -> Callable[[], T]:
    """In a file, which all workers share."""

    @cache
    def load() -> Any:
        if not (path := corpora.CACHE / "jobs" / f"{make.__name__}.pt").exists():
            with corpora.atomically(path) as file:
                torch.save(make(), file)
        return torch.load(path, mmap=True)

    return load


def normal(rng: Generator, *shape: int) -> Tensor:
    return torch.from_numpy(rng.standard_normal(shape, np.float32))


@cached
def gaussians() -> Tensor:
    return normal(np.random.default_rng(1), 1 << 24)


def gaussian_rows(rng: Generator, rows: int, width: int, share: slice) -> Tensor:
    """Windows of one long draw, which is several times faster than drawing them."""
    windows = gaussians().unfold(0, width, 1)
    return windows[rng.integers(len(windows), size=rows)[share]]


@cached
def spectra() -> Tensor:
    """The magnitudes of English speech, frame by frame."""
    sound, window = torch.from_numpy(_sound("en")).float(), torch.hann_window(200)
    return torch.stft(sound, 256, 80, 200, window, return_complex=True).abs().T.contiguous()


@cached
def voices() -> Tensor:
    """100,000 log-mel frames in each of four languages."""
    mels = [corpora.log_mels(_sound(code))[:100_000] for code in corpora.LANGUAGES[:4]]
    frames = torch.from_numpy(np.stack(mels))
    return (frames - frames.mean((0, 1))) / frames.std((0, 1))


@cached
def glyphs() -> tuple[Tensor, Tensor]:
    """60,000 tilted signs of 16 x 16 pixels, and their labels."""
    names = "DejaVu(?!.*Display)|STIXGeneral|cm(r|b|ss|tt)10"
    files = [it for it in sorted(_MATPLOTLIB.glob("fonts/ttf/*.ttf")) if re.match(names, it.name)]
    fonts = [ImageFont.truetype(it, size) for it in files for size in (10, 12, 14)]
    rng, images = np.random.default_rng(0), []
    for label in (labels := rng.integers(len(SIGNS), size=60_000)):
        image, font = Image.new("L", (16, 16)), fonts[rng.integers(len(fonts))]
        x, y = 8 + rng.normal(size=2)
        ImageDraw.Draw(image).text((x, y), SIGNS[label], 255, font, anchor="mm")
        images.append(np.array(image.rotate(rng.normal() * 12, Image.Resampling.BILINEAR)))
    return torch.tensor(np.array(images)).flatten(1) / 255, torch.tensor(labels)


@cached
def patches() -> tuple[Tensor, Tensor]:
    """Of 8 x 8 pixels of a photograph: for training, and held out."""
    pixels = torch.tensor(
        np.array(Image.open(_MATPLOTLIB / "sample_data/grace_hopper.jpg"))
    ).float()
    found = ((pixels - pixels.mean()) / pixels.std()).unfold(0, 8, 2).unfold(1, 8, 2).flatten(2)
    is_held = torch.arange(len(found)) // 10 % 5 == 0
    return found[~is_held].flatten(0, 1), found[is_held].flatten(0, 1)


def _sound(language: str) -> np.ndarray:
    files = (path for path in corpora.recordings() if path.parent.name.startswith(f"{language}_"))
    return np.concatenate([*map(corpora.samples, files)])
