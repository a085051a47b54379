"""A small Conformer: attention and a convolution between two half feed-forward layers."""

from torch import nn


class Conformer(nn.Module):
    def __init__(self, features, units, width=96, depth=4):
        super().__init__()
        self.embed = nn.Linear(features, width)
        self.blocks = nn.Sequential(*(Block(width) for _ in range(depth)))
        self.predict = nn.Linear(width, units)

    def forward(self, speech, hidden):
        """Scores every unit for each hidden frame."""
        return self.predict(self.blocks(self.embed(speech))[hidden])


class Block(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.before = feed_forward(width)
        self.attention_norm = nn.LayerNorm(width)
        self.attention = nn.MultiheadAttention(width, num_heads=4, batch_first=True)
        self.convolution_norm = nn.LayerNorm(width)
        self.convolution = nn.Sequential(
            nn.Conv1d(width, 2 * width, 1),
            nn.GLU(dim=1),
            nn.Conv1d(width, width, 9, padding="same", groups=width, bias=False),
            nn.BatchNorm1d(width),
            nn.SiLU(),
            nn.Conv1d(width, width, 1),
        )
        self.after = feed_forward(width)
        self.norm = nn.LayerNorm(width)

    def forward(self, x):
        x = x + self.before(x) / 2
        normed = self.attention_norm(x)
        x = x + self.attention(normed, normed, normed, need_weights=False)[0]
        x = x + self.convolution(self.convolution_norm(x).mT).mT
        return self.norm(x + self.after(x) / 2)


def feed_forward(width):
    return nn.Sequential(
        nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.SiLU(), nn.Linear(4 * width, width)
    )
