"""Scripts with several models, optimizers or loaders. Each saves and is killed after `KILLS` steps.

Every step records its samples, and the end records the weights.
"""

import glob
import os
import signal
import sys

import lightning
import torch
import transformers
import trial
from lightning.pytorch.callbacks import ModelCheckpoint
from ringsum.integrations import fabric as for_fabric
from ringsum.integrations.accelerate import Accelerator
from ringsum.integrations.lightning import RingsumStrategy
from ringsum.integrations.transformers import Trainer
from torch import nn
from torch.nn.functional import softplus
from torch.utils.data import DataLoader
from trial import options

WIDTH, KILLS = 96, options.more.get("kills", [])
torch.manual_seed(0)
X = torch.randn(96, WIDTH)
LENGTHS = [10 + number % 7 + 40 * (number == 5) for number in range(96)]


def numbers(count):
    return DataLoader(range(count), 2, shuffle=True, generator=torch.Generator().manual_seed(count))


def after_step(step, batch, save):
    trial.record("batch", [step, batch.tolist()])
    if step in KILLS[trial.generation() :][:1]:
        save()
        os.kill(os.getpid(), signal.SIGKILL)


def finish(*modules):
    weights = nn.utils.parameters_to_vector(nn.ModuleList(modules).parameters())
    torch.save(weights.detach(), f"weights-{trial.rank()}.pt")


def play(backward, real, generator, critic, of_generator, of_critic):
    """As in DCGAN's loop, the generator's pass leaves a gradient in the critic."""
    fake = generator(real.flip(1))
    of_critic.zero_grad()
    backward(softplus(critic(torch.cat([-real, fake.detach()]))).mean())
    of_critic.step()
    of_generator.zero_grad()
    backward(softplus(-critic(fake)).mean())
    of_generator.step()


def gan():
    models = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
    return *models, *(torch.optim.Adam(each.parameters(), 0.01) for each in models)


def resumed(accelerator):
    if os.path.exists("last"):
        accelerator.load_state("last")
    return lambda: accelerator.save_state("last")


def train(accelerator, model, optimizer, loader, save, epochs, stage=""):
    for _ in loader.epochs(epochs, stage):
        for batch in loader:
            optimizer.zero_grad()
            accelerator.backward((model(X[batch]) - X[batch]).square().mean())
            optimizer.step()
            after_step(model.step, batch, save)


def accelerates_gan():
    accelerator = Accelerator(cpu=True, **trial.keywords)
    *players, loader = accelerator.prepare(*gan(), numbers(32))
    save = resumed(accelerator)
    for _ in loader.epochs(1):
        for batch in loader:
            play(accelerator.backward, X[batch], *players)
            after_step(players[0].step, batch, save)
    finish(*players[:2])


def prepared():
    accelerator, model = Accelerator(cpu=True, **trial.keywords), nn.Linear(WIDTH, WIDTH)
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    return accelerator, *accelerator.prepare(model, optimizer, numbers(12))


def accelerates_second_optimizer():
    accelerator, model, optimizer, loader = prepared()
    second = accelerator.prepare(torch.optim.SGD(model.parameters(), 0.5, momentum=0.9))
    save = resumed(accelerator)
    train(accelerator, model, optimizer, loader, save, 1)
    train(accelerator, model, second, loader, save, 2, "fine-tuning")
    finish(model)


def accelerates_late_loaders():
    """A resume saves again before it has prepared them."""
    accelerator, model, optimizer, loader = prepared()
    train(accelerator, model, optimizer, loader, save := resumed(accelerator), 1)
    if trial.generation():
        save()
        accelerator.load_state("last")
    for stage, count in options.more.get("stages", [("second", 16), ("third", 16)]):
        train(accelerator, model, optimizer, accelerator.prepare(numbers(count)), save, 2, stage)
    finish(model)


def accelerates_warm_start():
    """Its second run loads the first's checkpoint, and only then prepares other data."""
    accelerator, model, optimizer, _ = prepared()
    if not os.path.exists("last"):
        late = accelerator.prepare(numbers(16))
        train(accelerator, model, optimizer, late, lambda: accelerator.save_state("last"), 2, "")
    else:
        accelerator.load_state("last")
        late = accelerator.prepare(numbers(options.more["count"]))
        train(accelerator, model, optimizer, late, lambda: None, 2, "")
    finish(model)


def fabrics_gan():
    """The options say whether it saves its objects or their states, and who loads them."""
    fabric = lightning.Fabric(
        accelerator="cpu", strategy=for_fabric.RingsumStrategy(**options.ringsum)
    )
    fabric.launch()
    generator, critic, of_generator, of_critic = gan()
    generator, of_generator = fabric.setup(generator, of_generator)
    critic, of_critic = fabric.setup(critic, of_critic)
    parts = dict(zip("gcab", (generator, critic, of_generator, of_critic), strict=True))
    if os.path.exists("last") and options.more.get("loads_by_hand"):
        for key, state in fabric.load("last").items():
            parts[key].load_state_dict(state)
    elif os.path.exists("last"):
        fabric.load("last", parts)

    def save():
        states = {key: each.state_dict() for key, each in parts.items()}
        fabric.save("last", states if options.more.get("saves_states") else parts)

    for step in generator.steps(8):
        batch = torch.arange(4) + 8 * step + 4 * trial.rank()
        play(fabric.backward, X[batch], *parts.values())
        after_step(step + 1, batch, save)
    finish(generator, critic)


def fabrics_warm_start():
    """It takes a checkpoint's weights alone, and then loads an optimizer's state of its own."""
    fabric = lightning.Fabric(accelerator="cpu", strategy=for_fabric.RingsumStrategy())
    fabric.launch()

    def made():
        model = nn.Linear(WIDTH, WIDTH)
        return fabric.setup(model, torch.optim.Adam(model.parameters(), 0.01))

    def train(model, optimizer, steps):
        for step in model.steps(steps):
            optimizer.zero_grad()
            fabric.backward(model(X[step]).square().mean())
            optimizer.step()
            trial.record("batch", [step + 1, []])

    model, optimizer = made()
    if not os.path.exists("last"):
        train(model, optimizer, 2)
        train(*(second := made()), 7)
        fabric.save("last", dict(zip("mo", second, strict=True)))
    elif options.more["resumes"]:
        fabric.load("last", {"m": model, "o": optimizer})
        train(model, optimizer, 9)
    else:
        fabric.load("last", {"m": model})
        optimizer.load_state_dict(optimizer.state_dict())
        train(model, optimizer, 9)


def kill_before(step):
    if step - 1 == options.more.get("killed_after"):
        os.kill(os.getpid(), signal.SIGKILL)


def trainer():
    class Model(nn.Linear):
        def forward(self, x, number):
            kill_before(step := trainer.state.global_step + 1)
            trial.record("batch", [step, number.tolist()])
            return {"loss": (super().forward(x) - x).square().mean()}

    given = {"per_device_train_batch_size": 4, "save_steps": 2} | options.more["arguments"]
    arguments = transformers.TrainingArguments("out", use_cpu=True, report_to=[], **given)
    data = [{"x": x, "number": number} for number, x in enumerate(X)]
    lengths = LENGTHS if options.lengths else None
    trainer = Trainer(Model(WIDTH, WIDTH), arguments, train_dataset=data, lengths=lengths)
    trainer.train(resume_from_checkpoint=bool(glob.glob("out/checkpoint-*")))
    trial.record("end", [trainer.state.global_step, trainer.optimizer.param_groups[0]["lr"]])


def lightnings_fit():
    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.encoder, self.head = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
            self.encoder.requires_grad_(not options.more.get("is_frozen"))

        def training_step(self, batch):
            kill_before(self.global_step + 1)
            trial.record("batch", [self.global_step + 1, batch.tolist()])
            return (self.head(self.encoder(X[batch]).tanh()) - X[batch]).square().mean()

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters(), 0.01, eps=1e-4)

    settings = options.ringsum | ({"lengths": LENGTHS} if options.lengths else {})
    lightning.Trainer(
        accelerator="cpu",
        strategy="ddp" if options.stock else RingsumStrategy(**settings),
        devices=int(os.environ["WORLD_SIZE"]),
        max_epochs=options.more.get("epochs", 1),
        callbacks=[ModelCheckpoint("out", save_last=True, **options.more.get("saves", {}))],
        logger=False,
        enable_progress_bar=False,
    ).fit(model := Model(), DataLoader(range(96), 4, shuffle=True), ckpt_path="last")
    finish(model)


globals()[sys.argv[1]]()
