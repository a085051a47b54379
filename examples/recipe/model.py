"""A small CTC recognizer. As in a Zipformer, its middle runs at half the frame rate, each layer has
a learned bypass, and its dropout follows a count of batches that the training loop sets."""

import torch
from torch import nn
from torch.nn import functional

CYRILLIC = "".join(map(chr, range(0x430, 0x450)))
CHARACTERS = "_ abcdefghijklmnopqrstuvwxyz0123456789" + CYRILLIC
"""The first is CTC's blank."""
MELS, STRIDE = 40, 4


class Recognizer(nn.Module):
    def __init__(self, width=64):
        super().__init__()
        self.embed = nn.Conv1d(MELS, width, 2 * STRIDE - 1, STRIDE, STRIDE - 1)
        self.first, self.middle, self.last = Layer(width), Layer(width), Layer(width)
        self.predict = nn.Linear(width, len(CHARACTERS))
        self.batch_count = 0

    def forward(self, features, frames):
        """Each character's log-probability at every fourth frame, and the numbers of those."""
        dropout = max(0.05, 0.15 - self.batch_count / 4000) if self.training else 0.0
        is_speech = torch.arange(features.shape[1]) < frames[:, None]
        x = functional.silu(self.embed(((features + 7) / 4 * is_speech[..., None]).mT)).mT
        is_speech = is_speech[:, ::STRIDE]
        x = self.first(x, is_speech, dropout)
        slow = x[:, ::2]
        change = self.middle(slow, is_speech[:, ::2], dropout) - slow
        x = self.last(x + change.repeat_interleave(2, dim=1)[:, : x.shape[1]], is_speech, dropout)
        return self.predict(x).log_softmax(dim=-1), is_speech.sum(dim=1)


class Layer(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.query_key_value = nn.Linear(width, 3 * width)
        self.gate = nn.Linear(width, 2 * width)
        self.convolution = nn.Conv1d(width, width, 9, padding="same", groups=width)
        self.mix = nn.Linear(width, width)
        self.feed_forward = nn.Sequential(
            nn.Linear(width, 3 * width), nn.SiLU(), nn.Linear(3 * width, width)
        )
        self.norm = nn.LayerNorm(width)
        self.bypass = nn.Parameter(torch.full((width,), 0.5))

    def forward(self, given, is_speech, dropout):
        x = functional.glu(self.gate(given)) * is_speech[..., None]
        x = given + self.mix(functional.silu(self.convolution(x.mT).mT))
        heads = self.query_key_value(x).unflatten(2, (3, 2, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(*heads, is_speech[:, None, None])
        x = x + attended.transpose(1, 2).flatten(2)
        x = x + functional.dropout(self.feed_forward(x), dropout)
        return torch.lerp(given, self.norm(x), self.bypass)


def ctc_loss(scores, frames, texts):
    """Summed over the batch."""
    targets = torch.tensor([CHARACTERS.index(each) for each in "".join(texts)])
    lengths = torch.tensor([len(text) for text in texts])
    scores = scores.transpose(0, 1)
    return functional.ctc_loss(scores, targets, frames, lengths, 0, "sum", zero_infinity=True)


def count_errors(scores, frames, texts):
    """The characters that greedy decoding gets wrong, adds or leaves out."""
    errors = 0
    for best, length, text in zip(scores.argmax(dim=-1), frames, texts, strict=True):
        heard = [CHARACTERS[each] for each in best[:length].unique_consecutive().tolist() if each]
        row = list(range(len(text) + 1))
        for character in heard:
            above, row = row, [row[0] + 1]
            for at, said in enumerate(text):
                row.append(min(above[at] + (character != said), above[at + 1] + 1, row[at] + 1))
        errors += row[-1]
    return errors
