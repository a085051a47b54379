"""The pretrained models, each cut into a frozen front and the top that is trained.

A front's output is computed once for each recording. A top takes utterances of one length.
"""

from collections.abc import Callable
from itertools import groupby
from typing import NamedTuple

import numpy as np
import torch
import transformers
from torch import Tensor, nn
from torch.nn.functional import cross_entropy, ctc_loss, gelu

from .recordings import SAMPLING_RATE

Front = Callable[[np.ndarray], Tensor]


class Utterance(NamedTuple):
    language: str
    text: str
    frames: Tensor
    """From the front, at 50 a second."""


class Wav2Vec2Top(nn.Module):
    """CTC over the letters of all the languages, with a new output layer."""

    def __init__(self, layers: nn.ModuleList, width: int, letters: str) -> None:
        super().__init__()
        self.layers, self.letters = layers, ["", *letters]
        self.output = nn.Linear(width, len(self.letters))
        _start_afresh(self.output)

    def loss(self, batch: list[Utterance]) -> tuple[Tensor, int]:
        chances = self._scores(batch).float().log_softmax(-1).transpose(0, 1)
        said = [self.letters.index(letter) for each in batch for letter in each.text]
        lengths = [len(chances)] * len(batch), [len(each.text) for each in batch]
        wanted = torch.tensor(said, device=chances.device)
        return ctc_loss(chances, wanted, *lengths, reduction="sum"), len(said)

    def transcribe(self, batch: list[Utterance]) -> list[str]:
        best = self._scores(batch).argmax(-1).tolist()
        return ["".join(self.letters[letter] for letter, _ in groupby(row)) for row in best]

    def _scores(self, batch: list[Utterance]) -> Tensor:
        return self.output(_through(self.layers, torch.stack([each.frames for each in batch])))


class WhisperTop(nn.Module):
    """The encoder's last layers and the whole decoder, whose frozen part is in bfloat16."""

    # Whisper may repeat itself without end, and a few such utterances would decide a run.
    FRAMES_A_TOKEN = 4
    TOKENS_PADDED_TO = 16
    IGNORED = -100

    def __init__(self, model: nn.Module, tokenizer: transformers.WhisperTokenizer) -> None:
        super().__init__()
        self.layers, self.norm = model.model.encoder.layers, model.model.encoder.layer_norm
        self.decoder, self.tokenizer = model.model.decoder, tokenizer

    def loss(self, batch: list[Utterance]) -> tuple[Tensor, int]:
        heard, end = self._encode(batch), self.tokenizer.eos_token_id
        said = [self.tokenizer.encode(f" {each.text}", add_special_tokens=False) for each in batch]
        length = self.TOKENS_PADDED_TO * (max(map(len, said)) // self.TOKENS_PADDED_TO + 1)
        given = [
            self._prompt(each) + row + [end] * (length - 1 - len(row))
            for each, row in zip(batch, said, strict=True)
        ]
        wanted = [[*row, end] + [self.IGNORED] * (length - 1 - len(row)) for row in said]
        states = self._decode(heard, given).last_hidden_state[:, -length:].flatten(0, 1)
        targets = torch.tensor(wanted, device=heard.device).flatten()
        # Half of all places are padding, and scores are the costliest part.
        count = sum(len(row) + 1 for row in said)
        places = (targets == self.IGNORED).argsort(stable=True)
        places = places[: count + -count % self.TOKENS_PADDED_TO]
        scores = self._scores(states[places]).float()
        summed = cross_entropy(scores, targets[places], ignore_index=self.IGNORED, reduction="sum")
        return summed, count

    def transcribe(self, batch: list[Utterance]) -> list[str]:
        heard, end = self._encode(batch), self.tokenizer.eos_token_id
        tokens, said, past = [*map(self._prompt, batch)], [[] for _ in batch], None
        for _ in range(heard.shape[1] // self.FRAMES_A_TOKEN):
            output = self._decode(heard, tokens, past_key_values=past, use_cache=True)
            best = self._scores(output.last_hidden_state[:, -1]).argmax(-1).tolist()
            for row, token in zip(said, best, strict=True):
                row.append(end if end in row else token)
            tokens, past = [row[-1:] for row in said], output.past_key_values
            if all(end in row for row in said):
                break
        return self.tokenizer.batch_decode(said, skip_special_tokens=True)

    def _prompt(self, utterance: Utterance) -> list[int]:
        names = "startoftranscript", utterance.language, "transcribe", "notimestamps"
        return self.tokenizer.convert_tokens_to_ids([f"<|{name}|>" for name in names])

    def _encode(self, batch: list[Utterance]) -> Tensor:
        return self.norm(_through(self.layers, torch.stack([each.frames for each in batch])))

    def _decode(
        self, heard: Tensor, tokens: list[list[int]], **cache: object
    ) -> transformers.utils.ModelOutput:
        embedded = self.decoder.embed_tokens(torch.tensor(tokens, device=heard.device)).float()
        return self.decoder(inputs_embeds=embedded, encoder_hidden_states=heard, **cache)

    def _scores(self, states: Tensor) -> Tensor:
        return states @ self.decoder.embed_tokens.weight.T


Top = Wav2Vec2Top | WhisperTop


def cut(name: str, trained: int, letters: str, device: torch.device) -> tuple[Front, Top]:
    """The top has the last `trained` layers of each of the model's stacks."""
    kind = transformers.AutoConfig.from_pretrained(name).model_type
    return {"wav2vec2": _cut_wav2vec2, "whisper": _cut_whisper}[kind](
        name, trained, letters, device
    )


def _cut_wav2vec2(name: str, trained: int, letters: str, device: torch.device) -> tuple[Front, Top]:
    dropouts = dict.fromkeys(("attention_dropout", "activation_dropout", "hidden_dropout"), 0.0)
    model = transformers.Wav2Vec2Model.from_pretrained(name, **dropouts)
    # The last two layers have attention scores of up to 2e4, and at usual rates learn only blanks.
    torch.manual_seed(0)
    model.encoder.layers[-2:].apply(_start_afresh)
    extractor = transformers.Wav2Vec2FeatureExtractor.from_pretrained(name)
    layers, model.encoder.layers = model.encoder.layers[-trained:], model.encoder.layers[:-trained]
    model.to(device)

    def front(audio: np.ndarray) -> Tensor:
        heard = extractor(audio, sampling_rate=SAMPLING_RATE, return_tensors="pt")
        return model(heard.input_values.to(device)).last_hidden_state[0]

    return front, Wav2Vec2Top(layers, model.config.hidden_size, letters)


def _cut_whisper(name: str, trained: int, _: str, device: torch.device) -> tuple[Front, Top]:
    model = transformers.WhisperForConditionalGeneration.from_pretrained(name, dtype=torch.float32)
    processor = transformers.WhisperProcessor.from_pretrained(name)
    encoder, decoder = model.model.encoder, model.model.decoder
    lower, encoder.layers = encoder.layers[:-trained], encoder.layers[-trained:]
    for frozen in (lower, encoder.conv1, encoder.conv2, encoder.embed_positions):
        frozen.to(device)
    for frozen in (decoder.embed_tokens, *decoder.layers[:-trained].modules()):
        frozen.requires_grad_(False)
        if isinstance(frozen, nn.Linear | nn.Embedding):
            frozen.bfloat16()

    def front(audio: np.ndarray) -> Tensor:
        """Whisper pads to 30 s, which would be nine tenths of the work here. This does not."""
        with torch.autocast("cpu", enabled=False):
            heard = processor.feature_extractor(
                audio, sampling_rate=SAMPLING_RATE, padding="longest", return_tensors="pt"
            )
        frames = gelu(encoder.conv2(gelu(encoder.conv1(heard.input_features.to(device))))).mT
        return _through(lower, frames + encoder.embed_positions.weight[: frames.shape[1]])[0]

    return front, WhisperTop(model, processor.tokenizer)


def _start_afresh(module: nn.Module) -> None:
    if isinstance(module, nn.LayerNorm):
        module.reset_parameters()
    elif isinstance(module, nn.Linear):
        nn.init.normal_(module.weight, std=0.02)
        nn.init.zeros_(module.bias)


def _through(layers: nn.ModuleList, frames: Tensor) -> Tensor:
    for layer in layers:
        frames = layer(frames, attention_mask=None)
    return frames
