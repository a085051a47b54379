from common import (
    BATCH,
    CASE,
    DATA,
    EPOCHS,
    HELD_OUT,
    OUT,
    Counting,
    finished,
    insist,
    may_fail,
    names,
    newest,
    set_up,
    sgd,
    stepped,
    validate,
)
from lightning import Fabric
from ringsum.integrations.fabric import RingsumStrategy
from ringsum.torch import Loader
from torch.utils.data import DataLoader

set_up()
fabric, net = Fabric(strategy=RingsumStrategy()), Counting()
fabric.launch()
model, optimizer = fabric.setup(net, sgd(net.parameters()))
loader = Loader(model, DataLoader(DATA, BATCH))
state = {"model": model, "optimizer": optimizer, "data": loader}
held_out = fabric.setup_dataloaders(DataLoader(HELD_OUT, 2))
if path := newest():
    fabric.load(path, state)

for _ in loader.epochs(EPOCHS):
    for x in loader:
        fabric.backward(model(x))
        optimizer.step()
        optimizer.zero_grad()
        stepped(step := fabric.strategy.model.step, optimizer)
        validate(step, model, held_out, fabric.all_gather)
        if step % CASE.every == 0:
            path, needless = names(step, ".ckpt")
            with may_fail(step):
                fabric.save(path, state)
                model.collectives.remove(needless)
finished(net)
insist(lambda: fabric.save(OUT / "final.ckpt", {"model": model}))
