"""A sharded replica restarts, and its set-up clones the weights. Cases for `forked_replicas`."""

import copy
import signal

from forked_replicas import PATIENT, WIDTH, build, is_back, log, main, once, run, train, wrap

# isort: split
import torch


def a_restart_clones(how):
    """The first restart reads its clones, and must raise. The second leaves them unread."""

    def script(rank):
        model, optimizer = wrap("sharded")
        reads = model.ring.joined_late and once(f"read by {rank}")
        clone, (reference, _) = copy.deepcopy(model.module.state_dict()), build("sharded")
        reference.load_state_dict(clone) if how == "model" else None
        for step in model.steps(10_000):
            if reads and how == "model":
                reference(torch.ones(1, WIDTH))
            elif reads:
                clone["0.weight"].square()
            train(model, optimizer)
            if rank == 4 and step == 3 and once("killed"):
                signal.raise_signal(signal.SIGKILL)
            if is_back(model) and step > 4:
                break
        assert not reads

    codes = run(script, 3, restarts=2, **PATIENT)
    assert "before wrapping" in log()
    assert codes == [0, 0, 0], codes


if __name__ == "__main__":
    main(globals())
