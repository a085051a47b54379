"""Fine-tunes Whisper's decoder on Debian's telephone prompts, and prints its word error rate.

ringsum run -n 4 --restarts 1 -- python examples/recipe/finetune_whisper.py --kill-at 5
ringsum export build/whisper whisper.safetensors --tag best

Words are compared without case, accents or punctuation.
"""

import os
import signal
from pathlib import Path

import jiwer
import torch
import typer
from prepare import is_held_out, read, spell
from ringsum.torch import Batches, Job
from transformers import WhisperForConditionalGeneration, WhisperProcessor

SAMPLING_RATE, MOST_TOKENS, IGNORED = 16_000, 48, -100


def main(
    name: str = "openai/whisper-tiny",
    language: str = "it",
    folder: Path = Path("build/whisper"),
    epochs: int = 2,
    batch_seconds: float = 10,
    rate: float = 1e-4,
    kill_at: int | None = None,
):
    """To show a fault, rank 1 kills itself once, at step `kill_at`."""
    cuts = list(read(language))
    seen = [cut for cut in cuts if not is_held_out(cut)]
    device = torch.device("cpu")
    if torch.cuda.is_available():
        device = torch.device("cuda", int(os.environ["LOCAL_RANK"]) % torch.cuda.device_count())
    processor = WhisperProcessor.from_pretrained(name)
    processor.tokenizer.set_prefix_tokens(language, "transcribe")
    model = WhisperForConditionalGeneration.from_pretrained(name).to(device).train()
    model.freeze_encoder()
    optimizer = torch.optim.AdamW(model.get_decoder().parameters(), rate, fused=True)
    counters, error_rates = {"clips": 0}, []
    state = {"counters": counters, "error_rates": error_rates}
    config = {"name": name, "language": language}
    job = Job(model, optimizer, state=state, checkpoints=folder, config=config, log=show)

    def collate(cuts):
        audio = [cut.resample(SAMPLING_RATE).load_audio()[0] for cut in cuts]
        texts = [cut.supervisions[0].text for cut in cuts]
        heard = processor.feature_extractor(
            audio, sampling_rate=SAMPLING_RATE, return_attention_mask=True, return_tensors="pt"
        )
        said = processor.tokenizer(
            [f" {text}" for text in texts], padding=True, return_tensors="pt"
        )
        # The labels omit the start token, which the model adds itself.
        labels = said.input_ids.masked_fill(said.attention_mask == 0, IGNORED)[:, 1:]
        return heard, labels, texts

    def loss(batch):
        heard, labels, _ = batch
        if kill_at is not None and job.step >= kill_at:
            kill_rank_1_once()
        job.add(clips=torch.tensor(len(labels)))
        return summed_loss(heard.to(device), labels)

    def summed_loss(inputs, labels):
        tokens = (labels != IGNORED).sum().item()
        return model(**inputs, labels=labels.to(device)).loss * tokens, tokens

    def update():
        """The rate rises for five steps, then falls by clips seen, since faults add steps."""
        left = 1 - counters["clips"] / (epochs * len(seen))
        optimizer.param_groups[0]["lr"] = rate * min((job.step + 1) / 5, left)
        counters["clips"] += int(job.sums["clips"])
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()

    def score(batch):
        heard, labels, texts = batch
        encoded = {"encoder_outputs": model.get_encoder()(heard.input_features.to(device))}
        summed, count = summed_loss(encoded, labels)
        tokens = model.generate(
            **encoded, language=language, task="transcribe", max_length=MOST_TOKENS
        )
        guesses = [spell(each) for each in processor.batch_decode(tokens, skip_special_tokens=True)]
        edits = jiwer.process_words(texts, guesses)
        return {
            "loss": summed.item(),
            "tokens": count,
            "errors": edits.substitutions + edits.deletions + edits.insertions,
            "words": sum(len(text.split()) for text in texts),
            "transcripts": list(zip(texts, guesses, strict=True)),
        }

    def judge(totals):
        error_rates.append(totals["errors"] / totals["words"])
        if job.step and error_rates[-1] == min(error_rates[1:]):
            job.save("best")

    durations = [cut.duration for cut in seen]
    train = Batches.by_duration(seen, durations, batch_seconds, collate, buckets=8, num_workers=1)
    valid = Batches(list(filter(is_held_out, cuts)), 4, collate)
    job.evaluate("valid", score, valid, then=judge, epochs=1, at_start=True)
    print(sum(each.numel() for each in model.get_decoder().parameters()), "values are trained")
    job.run(loss, train, epochs=epochs, update=update)
    print("word error rate:", ", then ".join(f"{each:.1%}" for each in error_rates))


def kill_rank_1_once():
    if os.environ["RANK"] == "1" and os.environ.get("RINGSUM_RESTART_COUNT", "0") == "0":
        os.kill(os.getpid(), signal.SIGKILL)


def show(record):
    if figures := record.get("ringsum"):
        sent = "{workers} workers, {late} late, {bytes_sent} bytes sent".format(**figures)
        print(f"step {record['step']}: loss {record['loss']:.4f}, {sent}", flush=True)
    if totals := record.get("valid"):
        errors = f"{totals['errors']} errors in {totals['words']} words"
        print(f"step {record['step']}: {errors}, loss {totals['loss'] / totals['tokens']:.4f}")
        for said, guess in totals["transcripts"][:3]:
            print(f"    said  {said}\n    heard {guess}")


if __name__ == "__main__":
    typer.run(main)
