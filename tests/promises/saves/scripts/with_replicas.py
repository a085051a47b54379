"""Two processes to a worker. One that saves folders is sharded."""

import ringsum.replicas
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from common import CASE, OUT, Net, finished, insist, may_fail, names, newest, set_up, sgd, stepped
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

dist.init_process_group("gloo")
set_up()
net, is_file = Net(), CASE.layout == "file"
if not is_file:
    fully_shard(net, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
optimizer = sgd(net.parameters())
model = ringsum.replicas.DataParallel(net, optimizer, own_ranks=True)
parts = {"model": model, "optimizer": optimizer, "ringsum": model.ringsum_state}
torch.manual_seed(ringsum.replicas.rank())


def shards():
    weights, moments = get_state_dict(net, optimizer)
    return {"model": weights, "optimizer": moments, "ringsum": model.ringsum_state}


def state():
    if is_file:
        return {key: part.state_dict() for key, part in parts.items()}
    taken = shards()
    return lambda to: dcp.save(taken, checkpoint_id=to)


if path := newest():
    if is_file:
        for key, saved in torch.load(path).items():
            parts[key].load_state_dict(saved)
    else:
        dcp.load(saved := shards(), checkpoint_id=path)
        weights, moments = saved["model"], saved["optimizer"]
        set_state_dict(net, optimizer, model_state_dict=weights, optim_state_dict=moments)

for _ in model.steps(CASE.steps):
    model(torch.rand(4, 5)).backward()
    optimizer.step()
    optimizer.zero_grad()
    stepped(model.step, optimizer)
    if model.step % CASE.every == 0:
        path, needless = names(model.step, ".pt" * is_file)
        with may_fail(model.step):
            model.save(state(), path, remove=needless)
finished(net)
insist(lambda: model.save(model.state_dict(), OUT / "final.pt", is_result=True))
dist.destroy_process_group()
