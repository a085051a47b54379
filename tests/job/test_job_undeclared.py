"""What a script has not declared is lost in a resume, just as under plain PyTorch."""

from crews import launch  # noqa: F401
from job_scripts import Script, variant
from torch.optim import lr_scheduler


class Forgetting(Script):
    def make_state(self):
        self.scheduler = lr_scheduler.LambdaLR(self.optimizer, lambda at: 0.5**at)
        return {}

    def update(self):
        self.optimizer.step()
        self.scheduler.step()


def test_an_undeclared_scheduler_starts_again_as_it_does_under_plain_pytorch(launch):
    saved = None
    for steps in 2, 5:
        crew, plain = launch(variant(Forgetting, steps=steps), 1).ends(), Forgetting()
        if saved:
            plain.optimizer.load_state_dict(saved)
        for _ in range(3 if saved else 2):
            plain.update()
        saved = plain.optimizer.state_dict()
    rates = [each["param_groups"][0]["lr"] for each in (crew.result()[0], saved)]
    assert rates == [0.01 / 8] * 2
