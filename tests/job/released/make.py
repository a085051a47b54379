"""Makes the checkpoints beside it. Run it here, with `ringsum run -n 2` of the release ace43432."""

import ringsum.torch
import torch
from torch import nn
from torch.utils.data import DataLoader

torch.manual_seed(1)
model = nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 4))
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 10, 0.9)
model = ringsum.torch.DataParallel(model, optimizer, also=[scheduler])
loader = ringsum.torch.Loader(model, DataLoader(torch.randn(80, 8), batch_size=4, shuffle=True))
parts = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "loader": loader}
parts["ringsum"] = model.ringsum_state

for _ in loader.epochs(2):
    for x in loader:
        model(x).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
        if model.step in (13, 20):
            state = {key: part.state_dict() for key, part in parts.items()}
            model.save(state, f"step-{model.step}.pt", is_result=model.step == 20)
