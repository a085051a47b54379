"""What was saved stays saved, and a job whose files may be wrong does not exit 0."""

import pickle
from contextlib import closing
from pathlib import Path

import pytest
import torch
from launching import command
from ringsum.lab import Fleet
from ringsum.lab.site import print_prefixed
from ringsum.torch import DataParallel
from support import until


def fleet_of(folder, script, workers=3, output=print_prefixed, **env):
    env = {"OMP_NUM_THREADS": "1", "RINGSUM_MIN_WORKERS": "2", **env}
    return Fleet(command("saving_scripts.py", folder, script), workers, env=env, output=output)


def codes_of(fleet):
    return [worker.wait() for worker in fleet.workers.values()]


def step_in(path):
    return torch.load(path)["step"]


def test_a_job_survives_a_writer_that_is_frozen_and_one_that_is_killed(tmp_path):
    with fleet_of(tmp_path, "the_writer_is_frozen_and_later_killed") as fleet:
        fleet.start()
        until((tmp_path / "first-loop.pt").exists)
        fleet.workers["w0"].resume()
        assert fleet.wait(restarts=1) == 0
        assert codes_of(fleet) == [0, 0, 0]
    assert step_in(tmp_path / "best.pt") == step_in(tmp_path / "first-loop.pt") == 4
    assert 4 < step_in(tmp_path / "second-loop.pt") < step_in(tmp_path / "final.pt")
    assert (tmp_path / "killed").exists() and not [*tmp_path.glob(".ringsum-*")]


@pytest.fixture(scope="module")
def overwritten(tmp_path_factory):
    """The exit codes, the output and the folder of a job whose leader wrote late."""
    folder, lines = tmp_path_factory.mktemp("overwritten"), []
    script, env = "the_leader_stalls_in_a_write_of_its_own", {"RINGSUM_STEP_TIMEOUT": "4"}
    with fleet_of(folder, script, output=lambda _, line, __: lines.append(line), **env) as fleet:
        fleet.start()
        return codes_of(fleet), lines, folder


def test_all_fail_if_a_leader_may_have_written_over_a_later_file(overwritten):
    codes, lines, _ = overwritten
    assert codes == [70, 70, 70]
    assert any("w1: w0 lost its place in the ring while it led" in line for line in lines)


def test_a_leader_that_stalls_in_a_write_of_its_own_spoils_no_later_file(overwritten):
    assert step_in(overwritten[2] / "best.pt") == 4


def test_a_leader_that_raises_in_a_late_write_of_its_own_fails_the_job(tmp_path):
    """It has taken no `state_dict()`, and the job has declared its result."""
    script, env = "the_leader_raises_in_a_late_write_of_its_own", {"RINGSUM_STEP_TIMEOUT": "6"}
    with fleet_of(tmp_path, script, **env) as fleet:
        fleet.start()
        assert fleet.wait(restarts=1) != 0
        assert fleet.workers["w0"].returncode == 70


OTHER_MEANS = pytest.mark.xfail(
    strict=True,
    reason="a small file that holds no tensor of the model's looks like a log",
    raises=AssertionError,
)


@pytest.mark.parametrize(
    "env",
    [
        pytest.param({}, id="alone"),
        pytest.param({"ALL_TAKE": "1"}, id="all"),
        pytest.param({"WRITES": "parameters"}, id="parameters"),
        pytest.param({"WRITES": "text"}, id="text", marks=OTHER_MEANS),
    ],
)
def test_all_fail_if_a_restarted_rank_0_has_missed_a_file(tmp_path, capfd, env):
    with fleet_of(tmp_path, "rank_0_misses_a_write_of_its_own", **env) as fleet:
        fleet.start()
        (first := fleet.workers["w0"]).wait()
        said_in_good_time = capfd.readouterr().err
        first.start()
        assert codes_of(fleet) == [70, 70, 70]
    assert step_in(tmp_path / "best.pt") == 2
    assert "the script leaves its files to rank 0" in said_in_good_time


def test_a_script_with_ddps_hook_saves_and_rotates(tmp_path):
    with fleet_of(tmp_path, "ddp_saves_through_its_hook", 2, GLOO_SOCKET_IFNAME="lo") as fleet:
        fleet.start()
        assert codes_of(fleet) == [0, 0]


def test_only_a_scripts_own_pickle_of_the_weights_is_a_sign_of_a_file(job, tmp_path):
    layer = torch.nn.Linear(4, 4)
    optimizer = torch.optim.SGD(layer.parameters(), 0.1)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    with closing(DataParallel(layer, optimizer, name="w0", workers=1, **place)) as model:
        for _ in model.steps(2):
            model(torch.ones(4)).sum().backward()
            optimizer.step()
            model.save(model.state_dict(), tmp_path / "saved.pt")
            pickle.dumps(torch.ones(4, 4))
            assert not model._may_have_written()
            torch.save(model.state_dict(), tmp_path / "own.pt")
            assert model._may_have_written()
    assert torch.load(tmp_path / "own.pt")["module.weight"].equal(layer.weight)


@pytest.mark.skipif(
    not Path("/proc/thread-self/io").exists(), reason="no count of a thread's writes"
)
def test_a_state_that_is_written_without_torch_save_is_told_from_one_that_is_only_taken(
    job, tmp_path
):
    layer = torch.nn.Linear(600, 600)
    optimizer = torch.optim.SGD(layer.parameters(), 0.1)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    with closing(DataParallel(layer, optimizer, name="w0", workers=1, **place)) as model:
        for _ in model.steps(2):
            model(torch.ones(600)).sum().backward()
            optimizer.step()
            state = layer.state_dict()
            (tmp_path / "log").write_text(str(state))
            assert model._signs_of_own_files() == (True, False)
            pytest.importorskip("safetensors.torch").save_file(state, tmp_path / "weights")
            assert model._signs_of_own_files() == (True, True)
