from common import (
    BATCH,
    CASE,
    DATA,
    EPOCHS,
    HELD_OUT,
    OUT,
    Counting,
    finished,
    may_fail,
    names,
    newest,
    set_up,
    sgd,
    stepped,
    validate,
)
from ringsum.integrations.accelerate import Accelerator
from torch.utils.data import DataLoader

set_up()
accelerator, net = Accelerator(cpu=True), Counting()
model, optimizer, loader = accelerator.prepare(net, sgd(net.parameters()), DataLoader(DATA, BATCH))
held_out = accelerator.prepare(DataLoader(HELD_OUT, 2))
if path := newest():
    accelerator.load_state(path)

for _ in loader.epochs(EPOCHS):
    for x in loader:
        accelerator.backward(model(x))
        optimizer.step()
        optimizer.zero_grad()
        stepped(model.step, optimizer)
        validate(model.step, model, held_out, accelerator.gather)
        if model.step % CASE.every == 0:
            path, needless = names(model.step)
            with may_fail(model.step):
                accelerator.save_state(path)
                model.collectives.remove(needless)
finished(net)
accelerator.save_model(model, OUT / "final")
accelerator.end_training()
