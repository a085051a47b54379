"""The Whisper example learns through a kill, and transformers can load what it saves."""

import re
import subprocess
import sys

from example_runs import EXAMPLES, run
from safetensors.torch import load_file, load_model


def test_whispers_word_error_rate_falls_through_a_kill(tmp_path):
    from transformers import WhisperForConditionalGeneration

    folder, exported = tmp_path / "exp", tmp_path / "whisper.safetensors"
    words = "--folder", folder, "--epochs=1", "--kill-at=3"
    printed = run(3, EXAMPLES / "recipe" / "finetune_whisper.py", *words, restarts=1)
    assert "restart 1 of 1" in printed and "of all workers" not in printed
    first, second, third = re.findall(r"word error rate: (\S+)%, then (\S+)%", printed)
    assert first == second == third and float(first[1]) < 0.8 * float(first[0])

    export = [sys.executable, "-m", "ringsum", "export", folder, exported, "--tag=best"]
    subprocess.run(export, check=True)
    model = WhisperForConditionalGeneration.from_pretrained("openai/whisper-tiny")
    tuned = load_file(exported)
    changed = [name for name, each in tuned.items() if not each.equal(model.state_dict()[name])]
    assert changed and not any(name.startswith("model.encoder") for name in changed)
    load_model(model, exported)
