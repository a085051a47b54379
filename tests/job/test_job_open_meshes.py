"""Wrong gradients under tensor parallelism that are known and not fixed."""

from job_scripts import replay
from meshes import HEAD, Transformer
from open_bugs import given, is_open
from replica_crews import replicas  # noqa: F401
from torch import nn


def assert_refused_or_right(crew, refusal):
    """After one step, Adam's first moments are the gradients."""
    if any(crew.codes()):
        given(refusal in crew.output() and not crew.events("update"), crew.output())
        return
    ours, plain = crew.result()[0]["state"], replay(crew).outcome()[0]["state"]
    errors = [
        float((ours[at]["exp_avg"] - each["exp_avg"]).norm() / each["exp_avg"].norm())
        for at, each in plain.items()
    ]
    assert max(errors) < 0.01


class MirrorsItsHeads(Transformer):
    """Two heads are the other two in reverse order of columns, and so are a norm's gradients."""

    steps, epochs = 1, None

    def make_model(self):
        model = super().make_model()
        attention = model.blocks[1].attention
        attention.head_norm = nn.RMSNorm(HEAD)
        for layer in attention.q, attention.k, attention.v:
            first, second = layer.weight.detach().view(2, 2, HEAD, -1)
            second.copy_(first.flip(1))
        first, second = attention.out.weight.detach().view(-1, 2, 2, HEAD).unbind(1)
        second.copy_(first.flip(2))
        return model


@is_open("gradients-of-equal-norm-pass-for-equal")
def test_a_replicated_parameters_different_gradients_of_one_norm_are_noticed(replicas):
    assert_refused_or_right(replicas(MirrorsItsHeads, "tp=2", 1, 2), "get different gradients")


class CompilesItsBlocks(Transformer):
    steps, epochs = 1, None

    def make_optimizer(self):
        optimizer = super().make_optimizer()
        for block in () if self.is_replay else self.model.blocks:
            block.compile(backend="aot_eager")
        return optimizer


@is_open("compiled-blocks-get-wrong-gradients-under-tensor-parallelism")
def test_compiled_blocks_get_the_right_gradients_or_are_refused(replicas):
    assert_refused_or_right(replicas(CompilesItsBlocks, "dp=2 tp=2", 1, 4), "compile")
