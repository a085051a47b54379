"""Makes lhotse manifests and filterbanks of Debian's telephone prompts, in five languages.

python examples/recipe/prepare.py build/recipe/data
"""

import gzip
import re
import unicodedata
import zlib
from pathlib import Path

import lhotse
import torch
import typer
from lhotse.indexing import create_jsonl_index
from model import CHARACTERS, MELS, STRIDE

SOUNDS = Path("/usr/share/asterisk/sounds")
TRANSCRIPTS = "/usr/share/doc/asterisk-core-sounds-{0}/core-sounds-{0}.txt.gz"
LANGUAGES = ("en", "es", "fr", "it", "ru")
LONGEST_SECONDS = 8


def main(folder: Path, every: int = 1):
    """A tenth of the prompts are held out. The rest are heard at three speeds."""
    torch.set_num_threads(1)
    cuts = [cut for language in LANGUAGES for cut in read(language)][::every]
    train = lhotse.CutSet.from_cuts(cut for cut in cuts if not is_held_out(cut))
    train += train.perturb_speed(0.9) + train.perturb_speed(1.1)
    valid = lhotse.CutSet.from_cuts(filter(is_held_out, cuts))
    fbank = lhotse.Fbank(lhotse.FbankConfig(sampling_rate=8000, num_mel_bins=MELS))
    folder.mkdir(parents=True, exist_ok=True)
    for name, part in {"train": train, "valid": valid}.items():
        part = part.compute_and_store_features(fbank, folder.resolve() / name)
        part.to_file(manifest := folder / f"{name}.jsonl")
        create_jsonl_index(manifest)
        print(f"{manifest}: {len(part)} cuts, {sum(cut.duration for cut in part) / 3600:.2f} hours")


def read(language):
    try:
        text = gzip.decompress(Path(TRANSCRIPTS.format(language)).read_bytes()).decode()
        (voice,) = SOUNDS.glob(f"{language}_*_*_*")
    except (FileNotFoundError, ValueError):
        package = f"asterisk-core-sounds-{language}"
        raise SystemExit(f"Run: apt-get install {package} {package}-wav") from None
    for name, words in dict(re.findall(r"(?m)^([\w/-]+): (.*)", text)).items():
        path, words = voice / f"{name}.wav", spell(words)
        if not (words and path.exists()):
            continue
        cut = lhotse.Recording.from_file(path, f"{language}-{name.replace('/', '-')}").to_cut()
        # CTC needs a frame for each character, and some to spare.
        if 1.25 * len(words) * STRIDE / 100 < cut.duration < LONGEST_SECONDS:
            cut.supervisions = [
                lhotse.SupervisionSegment(cut.id, cut.id, 0, cut.duration, 0, words)
            ]
            yield cut


def spell(words):
    """In lower case, without accents, punctuation or remarks in brackets."""
    words = unicodedata.normalize("NFD", re.sub(r"[\[(<].*?[\])>]", "", words.lower()))
    return " ".join("".join(each for each in words if each in CHARACTERS[1:]).split())


def is_held_out(cut):
    """Decides by the cut's words, so that prompts with the same text stay together."""
    return zlib.crc32(cut.supervisions[0].text.encode()) % 10 == 0


if __name__ == "__main__":
    typer.run(main)
