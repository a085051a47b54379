"""The examples' task: to tell the language of a telephone prompt, from half a second of it."""

import wave
from pathlib import Path

import torch

SOUNDS = Path("/usr/share/asterisk/sounds")
LANGUAGES = ("en", "es", "fr", "it", "ru")
SAMPLES = 4000


class Prompts(torch.utils.data.Dataset):
    """`count` recordings for training, or with `held_out` as many others."""

    def __init__(self, count, held_out=False):
        paths = [p for code in LANGUAGES for p in sorted(SOUNDS.glob(f"{code}_*_*_*/*.wav"))]
        if not paths:
            packages = " ".join(f"asterisk-core-sounds-{code}-wav" for code in LANGUAGES)
            raise SystemExit(f"No recordings under {SOUNDS}. Run: apt-get install {packages}")
        order = torch.randperm(len(paths), generator=torch.Generator().manual_seed(0)).tolist()
        self.paths = [paths[index] for index in (order[-count:] if held_out else order[:count])]

    def __len__(self):
        return len(self.paths)

    def __getitem__(self, index):
        with wave.open(str(self.paths[index])) as file:
            raw = bytearray(file.readframes(SAMPLES).ljust(2 * SAMPLES, b"\0"))
        language = LANGUAGES.index(self.paths[index].parent.name[:2])
        return {"input_values": torch.frombuffer(raw, dtype=torch.int16) / 4096, "labels": language}


def wav2vec2():
    """A small one, with no dropout, so that two runs can be compared."""
    from transformers import Wav2Vec2Config, Wav2Vec2ForSequenceClassification

    sizes = {"hidden_size": 128, "intermediate_size": 384, "classifier_proj_size": 64}
    convolutions = {"conv_dim": [32] * 3, "conv_stride": [8, 5, 5], "conv_kernel": [16, 8, 8]}
    dropouts = ("hidden_dropout", "activation_dropout", "attention_dropout", "layerdrop")
    config = Wav2Vec2Config(
        **sizes | convolutions | dict.fromkeys(dropouts, 0.0),
        num_hidden_layers=2,
        num_attention_heads=4,
        num_conv_pos_embeddings=8,
        mask_time_prob=0.0,
        num_labels=len(LANGUAGES),
    )
    torch.manual_seed(0)
    return Wav2Vec2ForSequenceClassification(config)
