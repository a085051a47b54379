from common import BATCH, CASE, DATA, EPOCHS, OUT, Counting, finished, set_up, sgd, stepped
from ringsum.integrations.speechbrain import Brain
from speechbrain.utils.checkpoints import Checkpointer
from speechbrain.utils.epoch_loop import EpochCounter
from torch.utils.data import TensorDataset


class Learner(Brain):
    def compute_forward(self, batch, stage):
        return self.modules.net(batch[0])

    def compute_objectives(self, loss, batch, stage):
        return loss

    def on_fit_batch_end(self, batch, outputs, loss, should_step):
        stepped(self.optimizer_step, self.optimizer)

    def on_stage_end(self, stage, loss, epoch):
        self.checkpointer.save_and_keep_only()


set_up()
net, counter = Counting(), EpochCounter(EPOCHS)
options = {"noprogressbar": True, "ckpt_interval_steps": CASE.every, "distributed_backend": "gloo"}
brain = Learner({"net": net}, sgd, {}, options, Checkpointer(OUT, {"net": net, "counter": counter}))
brain.fit(counter, TensorDataset(DATA), train_loader_kwargs={"batch_size": BATCH})
finished(net)
