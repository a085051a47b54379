"""The accuracy gate for examples/recipe: its ringsum form against its DDP form, seed by seed."""

import json
import os
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

import typer

RECIPE = Path(__file__).resolve().parents[1] / "examples" / "recipe"
FORMS = {
    "default": "",
    "no-holdback": ', tuning={"shrink": 0, "feedback": 0.2}',
    "16x": ", compression=16",
    "float32": ", bits=32",
}
"""More keywords for `Job`."""
GATE_PERCENT = {"loss": 0.4, "error rate": 1.0}
"""Those of docs/accuracy.md, for the default's averaged model, which is the recipe's product."""
FIRST_SEED = 101
"""The rate was tuned on seed 0."""


def main(
    folder: Path,
    data: Path = Path("build/recipe/data"),
    forms: str = "default",
    seeds: int = 16,
    workers: int = 8,
) -> None:
    """Trains whatever FOLDER/results.jsonl lacks. `forms` has commas between its names."""
    folder.mkdir(parents=True, exist_ok=True)
    (path := folder / "results.jsonl").touch()
    rows = map(json.loads, path.read_text().splitlines())
    scores = {(row["form"], row["seed"]): row for row in rows if row["workers"] == workers}
    names, numbers = [*filter(None, forms.split(","))], range(FIRST_SEED, FIRST_SEED + seeds)
    for seed in numbers:
        for form in ("ddp", *names):
            if (form, seed) not in scores:
                row = {"form": form, "seed": seed, "workers": workers}
                scores[form, seed] = row = row | train(folder, data, form, seed, workers)
                with path.open("a") as file:
                    print(json.dumps(row), file=file)

    passes = True
    print("| form | model | score | DDP | gap |\n|---|---|---|--:|--:|")
    for form in names:
        for model in ("average", "last"):
            for score, limit in GATE_PERCENT.items():
                ours, ddp = ([scores[f, n][model][score] for n in numbers] for f in (form, "ddp"))
                gaps = [100 * (a / b - 1) for a, b in zip(ours, ddp, strict=True)]
                gap, error = statistics.fmean(gaps), statistics.stdev(gaps) / seeds**0.5
                cells = f"{statistics.fmean(ddp):.4f} | {gap:+.2f}% ± {error:.2f}"
                print(f"| {form} | {model} | {score} | {cells} |")
                passes &= gap <= limit or (form, model) != ("default", "average")
    raise typer.Exit(0 if passes else 1)


def train(folder: Path, data: Path, form: str, seed: int, workers: int) -> dict[str, object]:
    """A run that was stopped starts over, since a resume would write residuals off."""
    shutil.rmtree(exp_dir := folder / f"{form}-{workers}-{seed}", ignore_errors=True)
    exp_dir.mkdir()
    tools = Path(sys.executable).parent
    if form == "ddp":
        launcher = [tools / "torchrun", "--standalone", f"--nproc-per-node={workers}"]
        script = RECIPE / "train_ddp.py"
    else:
        launcher = [tools / "ringsum", "run", f"-n{workers}", "--", sys.executable]
        script, tracked = exp_dir / "train.py", "config=config"
        before, after = (RECIPE / "train.py").read_text().split(tracked)
        script.write_text(before + tracked + FORMS[form] + after)
    options = [f"--data={data}", f"--exp-dir={exp_dir}", f"--seed={seed}"]
    paths = os.pathsep.join(filter(None, [str(RECIPE), os.environ.get("PYTHONPATH")]))
    env = os.environ | {"OMP_NUM_THREADS": "1", "PYTHONPATH": paths}
    with (exp_dir / "output.txt").open("w") as log:
        subprocess.run([*launcher, script, *options], env=env, stdout=log, stderr=log, check=True)
    decode = [sys.executable, RECIPE / "decode.py", exp_dir, f"--data={data}"]
    return json.loads(subprocess.check_output(decode, env=env))


if __name__ == "__main__":
    typer.run(main)
