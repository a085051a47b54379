"""The last two releases' examples, snippets and commands, on today's code."""

import json
import re
import socket
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest
import torch
from releases import LAST, RINGSUM, ROOT, SCRIPTS, THIRD, environment, run, source
from safetensors.torch import load_file, load_model

pytestmark = pytest.mark.long
BLOCK = re.compile(r"^(<!-- not run: .+? -->\n+)?```(\w*)\n((?s:.*?))^```$", re.MULTILINE)
# The other guides' blocks are fragments, or need a fleet.
GUIDES = ["checkpoints", "collectives", "data", "interface", "job", "pytorch", "replicas"]
CHANGELOG = (ROOT / "CHANGELOG.md").read_text()
HEADINGS = {THIRD: "## 0.2.0 with fixes\n", LAST: "## 0.3.0\n"}


@pytest.fixture(params=[THIRD, LAST])
def release(request):
    return request.param


@pytest.fixture
def shell(release, tmp_path):
    """Runs a command beside the old examples, and returns what it printed."""
    (tmp_path / "examples").symlink_to(source(release) / "examples")

    def succeed(command):
        ended = run(None, tmp_path, "bash", "-euo", "pipefail", "-c", command)
        assert ended.returncode == 0, f"{command}\n{ended.stdout}"
        return ended.stdout

    return succeed


def blocks(release, document):
    found = BLOCK.findall((source(release) / document).read_text())
    return [(kind, code) for excuse, kind, code in found if not excuse and kind in ("python", "sh")]


@pytest.mark.parametrize("document", ["README.md", *(f"docs/{name}.md" for name in GUIDES)])
def test_a_guides_snippets_run(document, release, shell, tmp_path):
    for language, code in blocks(release, document):
        if language == "sh":
            shell(code)
        elif "import" in code:
            (tmp_path / "train.py").write_text(code)
            shell("rm -rf exp *.pt; ringsum run -n 2 -- python train.py; rm -rf exp *.pt")


def test_the_changelog_names_each_documented_name_that_is_gone(release, tmp_path):
    old, new = (
        run(each, tmp_path, sys.executable, SCRIPTS / "interface.py") for each in (release, None)
    )
    assert old.returncode == new.returncode == 0, old.stdout + new.stdout
    guides = "".join(path.read_text() for path in (source(release) / "docs").glob("*.md"))
    upgrading = CHANGELOG[: CHANGELOG.index(HEADINGS[release])]

    def is_in(text, word):
        code = " ".join(re.findall(r"`+([^`]+)`+", text))
        return re.search(rf"(?<!\w){re.escape(word)}(?![a-z_])", code)

    gone = {*old.stdout.splitlines()} - {*new.stdout.splitlines()}
    gone = sorted(line.split()[1:] for line in gone if line.startswith("ringsum"))
    print(*gone, sep="\n")
    documented = [x for x in gone if x[-1].startswith("-") or all(is_in(guides, y) for y in x)]
    assert documented or release == LAST
    assert not [each for each in documented if not is_in(upgrading, each[-1])]


@pytest.mark.parametrize(
    "name", ["accelerate", "fabric", "lightning", "speechbrain", "transformers"]
)
def test_a_frameworks_example_runs(name, shell):
    script = f"examples/frameworks/with_{name}.py --epochs 1 --recordings 48"
    shell(f"ringsum run -n 2 --restarts 1 -- python {script}")


@pytest.mark.parametrize(
    "command",
    [
        "ringsum run -n 2 -- python examples/frameworks/with_jax.py --steps 50",
        "ringsum run -n 2 --restarts 1 -- python examples/speech/train.py --batches 20",
        "ringsum bench -n 2 --values 1e6 --warmup 4 --steps 7",
        "ringsum plan -n 256 --values 1.2e9 --rate 10gbit",
        "ringsum plan -n 512 --values 7e9 --rate 25gbit --processes 8 --sharded",
    ],
)
def test_an_example_or_command_runs(command, shell):
    shell(command)


def test_the_recipe_goes_on_from_its_old_folder(release, shell, tmp_path):
    shell("python examples/recipe/prepare.py build/recipe/data --every=12")
    train = "run -n 2 --restarts 3 -- python examples/recipe/train.py --num-epochs"
    assert run(release, tmp_path, *RINGSUM, *train.split(), 1).returncode == 0
    shell(f"ringsum {train} 2")
    shell("python examples/recipe/decode.py build/recipe/exp --epochs=1")


def test_the_whisper_example_goes_on_from_its_old_pause(release, shell, tmp_path):
    words = "run -n 2 -- python examples/recipe/finetune_whisper.py --epochs 1"
    options = {
        "cwd": tmp_path,
        "env": environment(release),
        "stdout": subprocess.PIPE,
        "text": True,
    }
    with subprocess.Popen([*RINGSUM, *words.split()], **options) as job:
        assert any("step 0:" in line for line in job.stdout)
        job.terminate()
        job.communicate()
    assert job.returncode == 75
    printed = shell(f"ringsum {words}")
    assert "step 0:" not in printed and "%, then " in printed


def test_an_export_with_tied_weights_says_how_to_load_it(release, shell, tmp_path):
    tie = "model.again = torch.nn.Linear(256, 256)\nmodel.again.weight = model.weight\n"
    script = blocks(release, "README.md")[0][1].replace("optimizer = ", f"{tie}optimizer = ")
    assert run(release, tmp_path, sys.executable, "-c", script).returncode == 0
    assert "safetensors.torch.load_model" in shell("ringsum export exp model.safetensors")
    assert run(release, tmp_path, *RINGSUM, "export", "exp", "old.safetensors").returncode == 0
    model = torch.nn.Linear(256, 256)
    model.again = torch.nn.Linear(256, 256)
    model.again.weight = model.weight
    load_model(model, tmp_path / "model.safetensors")
    old = load_file(tmp_path / "old.safetensors")
    if release == LAST:  # It too writes a tied weight once.
        old["again.weight"] = old["weight"]
    torch.testing.assert_close(model.state_dict(), old)


def test_the_commands_for_a_jobs_folder_work(release, shell, tmp_path):
    (tmp_path / "train.py").write_text(blocks(release, "docs/job.md")[0][1])
    shell("ringsum drill -- python train.py")
    shell("ringsum run -n 2 -- python train.py; ringsum checkpoints exp")
    shell("ringsum export exp model.safetensors; ringsum export exp b.pt --tag best --part model")
    torch.nn.Linear(16, 4).load_state_dict(torch.load(tmp_path / "b.pt"))
    shell("ringsum report exp --last 12h; ringsum report exp --text; ringsum report exp --json")
    shell("ringsum rollback 100 exp --skip-batches 5; ringsum run -n 2 -- python train.py")


def test_the_fleet_guides_commands_work(release, shell, tmp_path, monkeypatch):
    script = blocks(release, "README.md")[0][1]
    (tmp_path / "train.py").write_text(script.replace("epochs=10", "epochs=100_000"))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    store = f"--coordinator ringsum://{address}"
    monkeypatch.setenv("RINGSUM_COORDINATOR", f"ringsum://{address}")
    monkeypatch.setenv("RINGSUM_SECRET", "0123456789abcdef" * 4)
    monkeypatch.setenv("RINGSUM_JOB", "speech")
    with ExitStack() as stack:

        def start(words):
            options = {"cwd": tmp_path, "env": environment(None)}
            process = stack.enter_context(subprocess.Popen([*RINGSUM, *words.split()], **options))
            stack.callback(process.terminate)
            return process

        def agents(words):
            return [start(f"run --hosts 2 --host n{host} {words}") for host in (1, 2)]

        start(f"coordinator --listen {address}")
        doctors = agents("--restarts 0 -- ringsum doctor --values 1e6 --rehearse")
        assert [each.wait() for each in doctors] == [0, 0]
        for _ in "launch", "resume":
            saves = len([*tmp_path.glob("exp/step-*")])
            hosts = agents("-- python train.py")
            while len([*tmp_path.glob("exp/step-*")]) == saves:
                assert all(each.poll() is None for each in hosts)
                time.sleep(0.1)
            assert json.loads(shell(f"ringsum status {store} --json"))
            shell(f"for order in status hosts save pause; do ringsum $order {store}; done")
            assert [each.wait() for each in hosts] == [75, 75]
        shell("ringsum report exp")
