"""A script gets what DDP would give it on the workers that are left, or an error."""

from contextlib import contextmanager

import pytest
from launching import command
from ringsum.lab import Fleet

SKIPPING = {"RINGSUM_STRAGGLER_WAIT": "0.2", "RINGSUM_MIN_WORKERS": "2"}


@pytest.fixture
def start(tmp_path):
    @contextmanager
    def start(script, workers=3, **env):
        env = {"OMP_NUM_THREADS": "1", **SKIPPING, **env}
        with Fleet(command("usual_scripts.py", tmp_path, script), workers, env=env) as fleet:
            fleet.start()
            yield fleet

    return start


@pytest.fixture
def run(start):
    def run(script, restarts=0, **options):
        with start(script, **options) as fleet:
            code = fleet.wait(restarts)
            codes = [worker.returncode for worker in fleet.workers.values()]
        assert bool(code) == any(codes)
        return codes

    return run


@pytest.mark.parametrize(
    "script",
    [
        "rank_0_is_late_and_then_evaluates",
        "rank_0_is_frozen_when_all_are_told_to_stop",
        "a_worker_is_frozen_for_the_last_steps",
    ],
)
def test_the_final_model_is_saved(run, tmp_path, script):
    assert run(script) == [0, 0, 0]
    assert (tmp_path / "final.pt").exists()


def test_barriers_and_the_end_go_on_without_a_worker_that_stays_silent(start, capfd):
    with start("a_host_goes_silent") as fleet:
        assert [fleet.workers[name].wait() for name in ("w0", "w1")] == [0, 0]
    assert "a barrier went on without w2" in capfd.readouterr().err


def test_a_skipped_worker_has_its_own_place_in_a_gather(run):
    assert run("a_skipped_worker_pads_to_the_longest") == [0, 0, 0]


def test_a_barrier_raises_after_the_groups_timeout_and_does_not_open_after_step_timeout(run):
    assert run("rank_0_prepares_data_for_too_long", RINGSUM_STEP_TIMEOUT="1") == [0, 0, 0]


def test_the_others_fail_at_the_end_if_rank_0_is_gone(run, tmp_path, capfd):
    assert run("rank_0_dies") == [-9, 70, 0]
    assert "w1: rank 0 did not finish" in capfd.readouterr().err
    assert (tmp_path / "log-1").read_text() == "finished"


def test_a_job_whose_rank_0_fails_after_the_last_step_fails_and_is_not_run_again(run):
    first, *others = run("rank_0_dies_while_it_saves", restarts=1)
    assert first != 0 and others == [70, 70]


def test_every_step_has_a_leader_and_the_job_succeeds_without_rank_0(run, tmp_path):
    assert run("rank_0_dies_and_the_next_leader_is_late", workers=4) == [-9, 0, 0, 0]
    assert "".join((tmp_path / f"step-{n}").read_text() for n in range(8)) == "00011111"


@pytest.mark.parametrize("loop", ["", "_in_a_loop_of_its_own"])
def test_a_restarted_rank_0_gets_the_first_broadcast_and_the_current_averages(run, tmp_path, loop):
    assert run("a_worker_restarts_among_averages" + loop, restarts=1) == [0, 0, 0]
    assert len({(tmp_path / f"run-{rank}").read_text() for rank in range(3)}) == 1


def test_a_restart_that_leaves_out_one_of_two_like_calls_gets_the_others_answer(run):
    assert run("a_restarted_worker_leaves_out_a_broadcast", restarts=1) == [0, 0, 0]


@pytest.mark.parametrize("leads", [{}, {"LEADS": "1"}], ids=["rank 0", "leader"])
def test_a_restarted_rank_0_overwrites_no_file_of_a_loop_that_is_over(start, tmp_path, leads):
    with start("rank_0_restarts_in_a_later_epoch", RINGSUM_MIN_WORKERS="3", **leads) as fleet:
        (first := fleet.workers["w0"]).wait()
        first.start()
        assert first.wait() == (0 if leads else 1)
    assert [(tmp_path / f"epoch-{epoch}").read_text() for epoch in range(2)] == ["4", "8"]


def test_the_others_fail_at_the_end_if_a_restarted_rank_0_still_counts_on(start, capfd):
    with start("rank_0_restarts_and_counts_from_0") as fleet:
        (first := fleet.workers["w0"]).wait()
        first.start()
        assert [fleet.workers[name].wait() for name in ("w1", "w2")] == [70, 70]
    assert "loop over model.steps()" in capfd.readouterr().err


@pytest.mark.parametrize(("restarts", "codes"), [(0, [-9, 70, 70]), (1, [0, 0, 0])])
def test_a_leader_that_set_up_keeps_is_rank_0(run, tmp_path, restarts, codes):
    assert run("set_up_keeps_who_leads", restarts, STAY=str(2 + restarts)) == codes
    assert (tmp_path / "final.pt").exists() == bool(restarts)


def test_a_job_fails_if_a_restarted_rank_0_keeps_that_it_does_not_lead(run, tmp_path, capfd):
    assert run("set_up_keeps_who_leads", 1, STAY="3", ASKS="1") == [70, 70, 70]
    assert not (tmp_path / "final.pt").exists()
    assert "rank 0 was restarted, in a script that asks who leads" in capfd.readouterr().err


@pytest.mark.parametrize("env", [{}, {"KEEPS": "1"}], ids=["rank == 0", "an earlier answer"])
def test_a_job_whose_saver_is_gone_fails_though_it_uses_the_leader(run, env):
    assert run("the_leader_only_logs", **env) == [-9, 70, 70]


@pytest.mark.parametrize("env", [{}, {"TRACKS": "1"}], ids=["untracked", "tracked"])
def test_a_restarted_worker_does_not_train_against_its_own_copy_of_the_model(start, capfd, env):
    with start("a_reference_is_copied_after_wrapping", **env) as fleet:
        (last := fleet.workers["w2"]).wait()
        assert ("no worker will be able to restart" in capfd.readouterr().err) == (not env)
        last.start()
        assert last.wait() == (0 if env else 1)


@pytest.mark.parametrize(("env", "code"), [({}, 0), ({"OWN": "1"}, 70)], ids=["save", "own file"])
def test_only_a_confirmed_save_stands_in_for_rank_0s(run, tmp_path, env, code):
    assert run("all_take_the_state_and_the_leader_saves", **env) == [-9, code, code]
    assert (tmp_path / "final.pt").exists()


def test_a_job_that_has_lost_nobody_is_led_by_rank_0_and_succeeds(run):
    assert run("rank_0_has_no_batch_in_the_last_step") == [0, 0, 0]


def test_a_job_fails_if_a_warm_start_leaves_it_no_step(run):
    assert run("a_warm_start_is_past_its_last_step", workers=2) == [70, 70]


def test_a_leader_that_may_have_written_over_its_successors_last_save_fails(run, tmp_path):
    codes = run("the_leader_is_evicted_while_it_saves", RINGSUM_STEP_TIMEOUT="2")
    assert (tmp_path / "final.pt").read_text() == "2" and codes[0] == 70


def test_a_restarted_worker_is_not_given_an_earlier_epochs_broadcast(start, capfd):
    with start("a_broadcast_opens_each_epoch") as fleet:
        (last := fleet.workers["w2"]).wait()
        assert "no worker can restart after this epoch" in capfd.readouterr().err
        last.start()
        assert last.wait() == 1
    assert "cannot restart in epoch 1" in capfd.readouterr().err


@pytest.mark.parametrize("script", ["rank_0_is_not_the_first_by_name", "two_models_are_wrapped"])
def test_all_workers_refuse_to_wrap(run, script):
    assert run(script, workers=2) == [0, 0]


def test_a_rank_that_is_given_as_an_argument_names_the_worker(run):
    assert run("the_rank_is_an_argument", workers=2) == [0, 0]


def test_a_collective_after_close_says_what_to_do(run):
    assert run("a_barrier_follows_close", workers=2) == [0, 0]


def test_set_up_goes_on_after_a_dry_run(run, tmp_path):
    assert run("a_worker_restarts_through_a_dry_run", restarts=1) == [0, 0, 0]
    assert len({(tmp_path / f"run-{rank}").read_text() for rank in range(3)}) == 1


@pytest.mark.parametrize(
    ("script", "advice"),
    [
        ("the_checkpoint_is_broadcast", "ringsum.torch.joined_late()"),
        ("the_checkpoint_is_broadcast_and_loaded_only_at_first", None),
        ("gloo_is_left_in", 'init_process_group("ringsum")'),
    ],
)
def test_a_script_whose_restart_may_never_succeed_is_told_at_once(run, capfd, script, advice):
    assert run(script, workers=2) == [0, 0]
    said = capfd.readouterr().err
    assert advice in said if advice else "restart" not in said
