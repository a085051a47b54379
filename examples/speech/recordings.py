"""Two hours of telephone prompts in five languages, as frames and the units to predict for them.

The task is BEST-RQ's: hide stretches of speech, and name the unit of each hidden frame. A frame's
unit is the nearest of some fixed random directions, so no transcripts are needed.
"""

import wave
from pathlib import Path

import torch

SOUNDS = Path("/usr/share/asterisk/sounds")
LANGUAGES = ("en", "es", "fr", "it", "ru")
FEATURES, UNITS = 80, 64
CLIP_FRAMES, HIDDEN_FRAMES, HIDDEN_SHARE = 48, 2, 0.3
HELD_OUT_CLIPS = 256


class Recordings:
    def __init__(self):
        paths = [p for code in LANGUAGES for p in sorted(SOUNDS.glob(f"{code}_*_*_*/**/*.wav"))]
        if not paths:
            packages = " ".join(f"asterisk-core-sounds-{code}-wav" for code in LANGUAGES)
            raise SystemExit(f"No recordings under {SOUNDS}. Run: apt-get install {packages}")
        training = _frames([path for index, path in enumerate(paths) if index % 10])
        mean, deviation = training.mean(0), training.std(0)
        self._training = (training - mean) / deviation
        self._held_out = (_frames(paths[::10]) - mean) / deviation
        self._directions = torch.randn(FEATURES, UNITS, generator=torch.Generator().manual_seed(0))

    def clips(self, count, seed):
        """A function from some of the numbers below `count` to those clips, as a batch."""
        starts, hidden = self._choose(self._training, count, (seed,))
        return lambda numbers: self._cut(self._training, starts[numbers], hidden[numbers])

    def batch(self, clips, *key):
        """The same for the same numbers in `key`, so that a restarted worker needs no state."""
        return self._draw(self._training, clips, key)

    def validation(self, numbers=slice(None)):
        """The held-out clips, or those with some of the numbers below `HELD_OUT_CLIPS`."""
        starts, hidden = self._choose(self._held_out, HELD_OUT_CLIPS, ())
        return self._cut(self._held_out, starts[numbers], hidden[numbers])

    def random_clips(self, numbers):
        """One for each number, drawn from the global generator, which `Job` seeds for a batch."""
        return self.batch(len(numbers), torch.randint(2**31, ()).item())

    def _draw(self, frames, clips, key):
        return self._cut(frames, *self._choose(frames, clips, key))

    def _choose(self, frames, clips, key):
        generator = torch.Generator().manual_seed(hash(key) % 2**32)
        starts = torch.randint(len(frames) - CLIP_FRAMES, (clips, 1), generator=generator)
        draws = torch.rand(clips, CLIP_FRAMES // HIDDEN_FRAMES, generator=generator)
        return starts, (draws < HIDDEN_SHARE).repeat_interleave(HIDDEN_FRAMES, dim=1)

    def _cut(self, frames, starts, hidden):
        """Clips with their hidden frames zeroed, which frames those are, and their units."""
        speech = frames[starts + torch.arange(CLIP_FRAMES)]
        units = (speech[hidden] @ self._directions).argmax(dim=1)
        return speech * ~hidden[..., None], hidden, units


def _frames(paths):
    """40 log-mel energies every 10 ms, two to a frame."""
    mels = torch.log1p(torch.linspace(0, 4000, 129) / 700)
    centres = torch.linspace(0, mels[-1], FEATURES // 2 + 2)
    filters = (1 - (mels[:, None] - centres[1:-1]).abs() / centres[1]).clamp(min=0)
    window, energies = torch.hann_window(200), []
    for path in paths:
        with wave.open(str(path)) as file:
            raw = bytearray(file.readframes(file.getnframes()) + bytes(512))
        samples = torch.frombuffer(raw, dtype=torch.int16) / 32768
        spectrum = torch.stft(samples, 256, 80, 200, window, return_complex=True)
        energies.append((spectrum.abs().square().T @ filters + 1e-6).log())
    values = torch.cat(energies).flatten()
    return values[: len(values) // FEATURES * FEATURES].view(-1, FEATURES)
