"""What Trainer and Accelerate have saved stays saved, and a restart changes no result of theirs."""

import json
import os
import signal
import subprocess
import sys
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest
import ringsum
import torch
from launching import command
from ringsum.integrations.folders import cannot_be_replaced, checkpoints_in, surplus
from ringsum.integrations.job import most_trusted
from ringsum.integrations.lone_saves import Turn, write_into
from ringsum.torch.private import is_divided_by

FAULTS = ["SIGKILL", "SIGSTOP"]


class Cases:
    """The process that forks each case. One that has not answered is ended with all its workers."""

    process = None

    def run(self, folder, *case):
        env = os.environ | {"OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": ""}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = self.process or subprocess.Popen(
            command("hugging_face_faults.py"), env=env, start_new_session=True, **pipes
        )
        try:
            with ringsum.Coordinator() as coordinator:
                line = json.dumps([coordinator.url, str(folder), *case])
                print(line, file=self.process.stdin, flush=True)
                assert self.process.stdout.readline() == "0\n"
        except BaseException:
            self.close()
            raise
        finally:
            print(*(log.read_text() for log in folder.glob("log")))

    def close(self):
        if process := self.process:
            self.process = None
            os.killpg(process.pid, signal.SIGKILL)
            process.communicate()


@pytest.fixture(scope="module")
def cases():
    with closing(Cases()) as cases:
        yield cases


@pytest.fixture
def run(cases, tmp_path):
    return partial(cases.run, tmp_path)


@pytest.mark.parametrize("fault", FAULTS)
def test_trainers_best_and_last_checkpoints_outlive_a_writer_lost_at_any_stage(run, fault):
    run("trainer_loses_writers", fault)


@pytest.mark.parametrize("fault", FAULTS)
def test_accelerates_state_outlives_a_writer_lost_at_any_stage(run, fault):
    run("accelerate_loses_writers", fault)


def test_a_full_disk_raises_on_all_and_leaves_the_old_checkpoint(run):
    run("disks_fill")


def test_another_worker_makes_the_last_save_if_its_writer_dies_in_it(run):
    run("last_save_loses_its_writer", "SIGKILL")


def test_another_worker_saves_the_same_weights_if_a_writer_dies_during_training(run):
    run("saves_of_the_model_in_training_lose_their_writer")


@pytest.mark.parametrize("when", ["before", "in"])
def test_a_model_is_saved_if_its_writer_restarts_in_time_for_the_next_step(run, when):
    run("a_writer_restarts_in_time_for_the_next_step", when)


def test_a_job_fails_if_a_save_is_lost_with_its_successor_in_the_last_step(run):
    run("a_successor_is_lost_in_the_last_step")


def test_a_model_is_saved_after_end_training(run):
    run("accelerate_saves_after_its_end")


@pytest.mark.parametrize("saver", ["save_model", "save_pretrained"])
def test_the_model_is_saved_if_rank_0_dies_after_the_last_step(run, saver):
    run("rank_0_dies_in_the_last_evaluation", saver)


def test_a_trainer_script_whose_last_save_is_rank_0s_alone_fails_without_it(run, tmp_path):
    run("rank_0_alone_was_to_save")
    if (tmp_path / "succeeded").exists():
        pytest.fail("the job succeeded, and rank 0's file is missing")


@pytest.mark.parametrize("saver", ["save", "save_model", "save_pretrained"])
def test_a_replaced_run_of_accelerate_spoils_no_file_of_the_next(run, saver):
    run("accelerate_saves_in_a_run_that_may_be_replaced", saver)


UNFENCED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it has no fence")


def test_a_lone_save_that_freezes_before_its_rename_spoils_no_file_of_the_next_run(run, tmp_path):
    run("a_lone_save_freezes_after_the_stores_answer")
    if (tmp_path / "steps").read_text() != "100":
        pytest.fail("the old run has replaced the next one's model")


@pytest.mark.parametrize("saver", ["save", "save_model", "save_pretrained"])
@pytest.mark.parametrize("frozen", ["old", "new"])
def test_of_two_runs_the_new_ones_lone_save_stays_whichever_freezes(run, saver, frozen):
    run("two_runs_save_and_one_freezes", saver, frozen)


def test_a_link_is_followed_to_what_any_call_has_saved_through_it(run):
    run("accelerate_saves_in_three_ways_through_a_link")


@pytest.mark.parametrize("saver", ["save", "save_model", "save_pretrained"])
def test_a_lone_save_spares_a_checkpoint_that_its_name_leads_to(run, saver):
    run("accelerate_saves_at_a_link_to_a_checkpoint", saver)


@pytest.mark.xfail(strict=True, raises=FileExistsError, reason="it looks like another's link")
def test_a_launch_may_save_its_model_through_its_own_link_over_an_earlier_ones_file(run, tmp_path):
    run("accelerate_saves_through_two_launches_links")
    if (tmp_path / "refused").exists():
        raise FileExistsError


def test_a_run_takes_no_draft_from_a_thread_of_its_own(run):
    run("accelerate_saves_one_name_in_two_threads")


@UNFENCED
def test_a_stalled_writers_export_by_another_library_spoils_no_later_model(run, tmp_path):
    run("a_stalled_writer_calls_save_pretrained", True)
    if (tmp_path / "steps").read_text() != "2":
        pytest.fail("the job succeeded, and an earlier model has replaced a later one")


def test_save_pretrained_writes_where_a_saved_model_was_moved_copied_or_linked(run):
    run("save_pretrained_follows_save_model_under_another_name")


def test_save_model_writes_where_a_model_that_was_saved_twice_was_moved(run, tmp_path):
    run("save_model_follows_two_under_another_name")
    if (tmp_path / "steps").read_text() != "7":
        pytest.fail("the job succeeded, and the folder holds the earlier model")


def test_a_successor_takes_no_mark_that_came_with_a_copied_folder_for_its_writers(run, tmp_path):
    run("a_writer_dies_in_a_folder_that_was_copied")
    assert (tmp_path / "steps").read_text() == "7"


def test_accelerate_saves_a_model_in_a_forked_process(run, tmp_path):
    run("accelerate_saves_a_model_in_a_child")
    if not any(tmp_path.glob("final/*.safetensors")):
        pytest.fail("the job succeeded, and the model is missing")


@pytest.mark.parametrize("framework", ["accelerate", "trainer"])
def test_a_slow_childs_model_replaces_no_later_one_though_rank_0_is_lost(run, framework):
    run("children_save_models_out_of_order", framework)


def test_accelerate_saves_in_a_forked_process(run):
    run("accelerate_saves_in_a_child")


def test_a_replaced_runs_forked_child_spoils_no_file_of_the_next(run, tmp_path):
    run("a_replaced_runs_child_saves")
    if (tmp_path / "last").read_bytes() != b"100":
        pytest.fail("the child has replaced the next run's file")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like an outage")
def test_nor_does_a_child_with_no_store(run, tmp_path):
    run("a_replaced_runs_child_saves", None)
    if (tmp_path / "last").read_bytes() != b"100":
        pytest.fail("the child has replaced the next run's file")


@pytest.mark.parametrize("parent", ["killed", "finished"])
@pytest.mark.parametrize("call", ["save", "save_model"])
def test_a_child_that_outlives_its_run_saves_only_if_that_has_finished(run, call, parent):
    run("a_child_saves_once_the_next_run_has", call, parent)


def test_a_child_of_a_run_that_exits_1_spoils_no_file_of_the_next(run, tmp_path):
    run("a_child_saves_once_the_next_run_has", "save", "failed")
    if (tmp_path / "out/model.safetensors").read_bytes() != b"100":
        pytest.fail("the child has replaced the next run's file")


def test_a_child_of_a_finished_job_saves_though_its_parents_next_has_failed(run):
    run("a_child_saves_once_its_parents_next_job_has_failed")


LOOKS_FAILED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it exits 1")


@pytest.mark.parametrize("code", [0, pytest.param(1, marks=LOOKS_FAILED)])
def test_so_it_does_if_that_next_job_is_another_program(run, tmp_path, code):
    run("a_child_saves_once_its_parent_has_run_a_program", code)
    if not (tmp_path / "first.pt").exists():
        pytest.fail("the child's save was refused")


def test_a_restart_before_the_first_step_may_clear_what_its_set_up_has_saved(run):
    run("a_restart_clears_what_its_set_up_has_saved")


def test_save_pretrained_removes_its_old_shards_and_no_others(run):
    run("save_pretrained_replaces_shards")


@pytest.mark.parametrize("habit", ["barrier", "gather"])
def test_on_save_is_repeated_from_where_it_was_or_the_job_fails(run, habit):
    run("writers_die_in_an_on_save_that_counts", habit)


def test_on_save_is_repeated_though_its_writer_restarts(run):
    run("a_writer_restarts_in_on_save")


def test_what_on_save_adds_to_a_checkpoint_outlives_its_writer(run, tmp_path):
    run("a_writer_dies_in_on_save")
    if not (tmp_path / "out/checkpoint-1/extra").exists():
        pytest.fail("the job succeeded, and the callback's file is missing")


def test_a_stalled_writers_save_pretrained_spoils_no_later_model(run, tmp_path):
    run("a_stalled_writer_calls_save_pretrained")
    if (tmp_path / "steps").read_text() != "2":
        pytest.fail("the job succeeded, and an earlier model has replaced the last")


@pytest.mark.parametrize("rank", [0, 2])
def test_a_worker_that_wakes_after_the_end_does_not_say_that_a_saved_model_is_lost(run, rank):
    run("a_worker_wakes_after_the_last_save_and_the_end", rank)


@pytest.mark.parametrize("workers", [2, 3])
@pytest.mark.parametrize("framework", ["accelerate", "trainer"])
def test_a_worker_restarts_in_a_job_that_was_resumed(run, framework, workers):
    run(f"{framework}_restarts_after_a_resume", workers)


UNDER_WAY = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it was cut before")


@pytest.mark.parametrize("when", ["before", "in"])
def test_a_scripts_own_validation_has_the_samples_of_a_worker_that_is_lost(run, tmp_path, when):
    run("accelerate_validates_without_a_worker", when)
    for rank in 0, 2:
        seen, batches = json.loads((tmp_path / f"seen-{rank}").read_text())
        if seen != [*range(23)]:
            pytest.fail(f"it had only {seen}")
        assert batches == (6 if when == "before" else 7)


@pytest.mark.parametrize(
    ("deaths", "habit", "processes"),
    [
        ({1: 2, 3: 4}, "", 1),
        ({1: 5}, "", 0),
        ({3: 5}, "", 0),
        pytest.param({0: 2}, "", 0, marks=UNDER_WAY),
        pytest.param({1: 2}, "len", 0, marks=UNDER_WAY),
        pytest.param({1: 2}, "sum", 0, marks=UNDER_WAY),
        ({1: 0}, "both", 0),
    ],
    ids=["twice", "last", "padding", "first", "len", "sum", "both"],
)
def test_a_validation_goes_on_with_a_lost_workers_samples(run, tmp_path, deaths, habit, processes):
    run("accelerate_loses_workers_in_validations", deaths, habit, processes)
    first, second = json.loads((tmp_path / "results-2").read_text())
    assert second == (48 if habit in ("sum", "both") else [*range(45)])
    if first != second:
        pytest.fail(f"it had {first}")


def test_a_worker_that_has_just_returned_adds_no_repeats_to_a_validations_sum(run):
    run("accelerate_validates_as_a_worker_returns")


def test_rank_0_broadcasts_and_counts_again_after_a_validation_that_it_listened_to(run):
    run("accelerate_goes_on_with_rank_0_after_a_validation")


@pytest.mark.parametrize("habit", ["pairs", "held"])
def test_a_loss_in_a_validation_leaves_other_loaders_and_later_gathers_alone(run, habit):
    run("accelerate_loses_a_worker_with_other_passes_open", habit)


UNSEEN = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing shows it")


def test_a_loss_in_a_validation_ends_no_job_that_then_sums_a_flag_or_its_training_loss(run):
    run("accelerate_sums_after_a_loss_in_a_validation")


@UNSEEN
def test_a_validations_total_that_is_summed_with_gradients_on_has_no_batch_twice(run, tmp_path):
    run("accelerate_sums_after_a_loss_in_a_validation")
    if (total := int((tmp_path / "total-0").read_text())) != 24:
        pytest.fail(f"it counted {total} samples")


@pytest.mark.parametrize(
    ("when", "habit"), [("in", "zip"), ("before", "zip"), pytest.param("in", "index", marks=UNSEEN)]
)
def test_a_validation_without_a_worker_gives_no_batch_anothers_labels(run, tmp_path, when, habit):
    run("accelerate_loses_a_worker_in_a_zipped_validation", when, habit)
    if wrong := int((tmp_path / "wrong-0").read_text()):
        pytest.fail(f"{wrong} turns had the labels of other samples")


def test_a_healthy_job_reads_a_loader_that_it_holds_an_iterator_of(run):
    run("accelerate_reads_a_loader_that_it_holds_an_iterator_of")


OWN_PART = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it cuts itself")


@pytest.mark.parametrize(
    ("framework", "processes"),
    [("accelerate", 0), ("accelerate", 1), pytest.param("fabric", 0, marks=OWN_PART)],
)
def test_a_validation_from_a_stream_has_a_lost_workers_samples(run, tmp_path, framework, processes):
    run(f"{framework}_validates_from_a_stream", processes)
    for rank in 0, 2:
        whole, *later = json.loads((tmp_path / f"seen-{rank}").read_text())
        assert whole == [*range(24)]
        if later != [whole] * 2:
            pytest.fail(f"it had {later}")


@OWN_PART
@pytest.mark.parametrize("habit", ["sum", "gather"])
def test_a_stream_that_looks_up_its_rank_is_read_for_a_lost_worker(run, tmp_path, habit):
    run("fabric_validates_from_a_stream", int(habit == "sum"), habit)
    whole, *later = json.loads((tmp_path / "seen-0").read_text())
    assert whole == [*range(24)] and all(len({*each}) == len(each) for each in later)
    if later != [whole] * 2:
        pytest.fail(f"it had {later}")


@pytest.mark.parametrize("habit", ["after", "shuffled"])
def test_a_stream_that_looks_up_its_rank_outlives_a_loss_with_no_sample_twice(run, tmp_path, habit):
    run("fabric_validates_from_a_stream", 0, habit)
    for seen in json.loads((tmp_path / "seen-0").read_text()):
        assert len({*seen}) == len(seen) >= 16


def test_a_healthy_job_keeps_the_processes_of_its_validation_stream(run):
    run("accelerate_looks_at_a_stream_before_it_validates")


KEPT = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it was cut anew since")


@pytest.mark.parametrize("when", ["before in after", pytest.param("kept", marks=KEPT)])
def test_a_validation_has_as_many_batches_as_its_len_says(run, tmp_path, when):
    run("accelerate_counts_a_validations_batches")
    counts = json.loads((tmp_path / "counts-0").read_text())
    if len({counts[key] for key in ("first", "second", *when.split())}) > 1:
        pytest.fail(f"a mean over batches would be wrong: {counts}")


def test_trainer_divides_by_the_tokens_of_the_workers_whose_gradients_count(run, tmp_path):
    run("a_worker_is_lost_after_the_count_of_tokens")
    if float((tmp_path / "weight").read_text()) != pytest.approx(1):
        pytest.fail("a step's gradient has the wrong scale")


MIXED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no one factor fits")


@pytest.mark.parametrize("loss", ["sum", "mean", pytest.param("both", marks=MIXED)])
def test_a_step_that_loses_a_worker_has_the_gradient_and_loss_of_the_rest(run, tmp_path, loss):
    run("a_worker_is_lost_in_a_step_of_two_batches", loss)
    for rank in 0, 1:
        if (logs := json.loads((tmp_path / f"logs-{rank}").read_text())) != pytest.approx([2] * 4):
            pytest.fail(f"the steps' losses and norms were {logs}")


def test_a_step_with_smoothed_labels_has_the_gradient_and_loss_of_the_workers_left(run):
    run("a_worker_is_lost_in_a_step_with_smoothed_labels")


def test_a_loss_is_known_to_be_divided_by_the_count_only_if_all_its_terms_are():
    total, count = torch.ones(3, requires_grad=True).exp().sum(), torch.tensor(7)
    for loss in total / count, total / 7, 2 * (total / count.clamp(1) + total / count).half() / 4:
        assert is_divided_by(loss, 7)
    with torch.autograd.graph.saved_tensors_hooks(torch.clone, lambda _: pytest.fail("unpacked")):
        offloaded = total / count
    others = (total, total / 6, total.detach(), 7 / total, offloaded, total / count * count)
    for loss in *others, total / count + total, (total / count).sqrt(), total * (total / count):
        assert not is_divided_by(loss, 7)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its steps are fixed")
def test_trainers_last_epoch_has_every_sample_after_a_fault(run, tmp_path):
    run("a_worker_is_lost_after_the_count_of_tokens")
    if len((tmp_path / "samples").read_text()) < 48:
        pytest.fail("the run ended before its data did")


def test_a_restarted_worker_knows_which_folder_is_the_best(run):
    run("trainer_restarts_after_a_best_score_with_no_checkpoint")


def test_an_evaluation_in_a_random_order_has_each_sample_once_after_a_restart(run):
    run("trainer_restarts_and_evaluates_in_a_random_order")


def test_a_restarted_worker_loads_a_state_before_it_has_counted(run):
    run("accelerate_loads_on_a_worker_that_has_yet_to_count")


def test_a_rank_0_that_has_missed_steps_does_not_name_the_checkpoint(run):
    run("accelerate_is_given_an_old_name_by_rank_0")


def test_workers_that_missed_no_step_outvote_any_number_that_did():
    assert most_trusted([(7, "old"), (9, "old"), (0, "new")]) == "new"
    assert most_trusted([(7, "old"), (9, "new"), (8, "new")]) == "new"
    assert most_trusted([(9, "old"), (7, "new")]) == "new"


@pytest.mark.parametrize("pause", ["before", "writing", "renaming"])
def test_a_lone_save_never_replaces_a_later_one(tmp_path, monkeypatch, pause):
    def overtake(stage):
        if stage == pause:
            monkeypatch.undo()
            assert write_into(tmp_path, Turn("run", 2, 0), lambda draft: fill(draft, "new"))

    def fill(draft, text):
        os.makedirs(draft, exist_ok=True)
        Path(draft, "weights").write_text(text)

    def write(draft):
        overtake("writing")
        fill(draft, "old")
        usual = Path.replace
        monkeypatch.setattr(Path, "replace", lambda *paths: (overtake("renaming"), usual(*paths)))

    overtake("before")
    assert not write_into(tmp_path, Turn("run", 1, 0), write)
    assert (tmp_path / "weights").read_text() == "new"
    assert write_into(tmp_path, Turn("next", 1, 0), lambda draft: fill(draft, "next run's"))


@pytest.mark.parametrize("renames", range(7))
def test_a_model_in_shards_is_never_a_mix_of_two_saves(tmp_path, monkeypatch, renames):
    def write(text, draft):
        shards = {name: f"model-{name}.safetensors" for name in "ab"}
        Path(draft, "model.index.json").write_text(json.dumps({"weight_map": shards}))
        for shard in shards.values():
            Path(draft, shard).write_text(text)

    def held():
        shards = json.loads((tmp_path / "model.index.json").read_text())["weight_map"]
        return {(tmp_path / shard).read_text() for shard in shards.values()}

    def replace(*paths, usual=Path.replace, counts=iter(range(9))):  # noqa: B008
        return usual(*paths) if next(counts) < renames else sys.exit()

    write_into(tmp_path, Turn("run", 1, 0), partial(write, "old"))
    with monkeypatch.context() as patch, suppress(SystemExit):
        patch.setattr(Path, "replace", replace)
        write_into(tmp_path, Turn("run", 2, 0), partial(write, "new"))
    assert len(held()) == 1
    write_into(tmp_path, Turn("run", 3, 0), partial(write, "last"))
    assert held() == {"last"} and len(os.listdir(tmp_path)) == 4


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("renames", range(8))
def test_rank_0_and_the_leader_may_write_the_same_shards_at_once(
    tmp_path, monkeypatch, renames, is_killed
):
    """One writes all of them before that rename of the other's, which may die after it."""

    def write(draft):
        shards = {name: f"model-{name}.safetensors" for name in "ab"}
        Path(draft, "model.index.json").write_text(json.dumps({"weight_map": shards}))
        for shard in shards.values():
            Path(draft, shard).touch()

    def rename(source, target):
        if is_time := next(counts) == renames:
            assert write_into(tmp_path, Turn("run", 2, 0), write)
        os.rename(source, target)
        if is_time and is_killed:
            sys.exit()

    write_into(tmp_path, Turn("run", 1, 0), write)
    counts = iter(range(99))
    with monkeypatch.context() as patch, suppress(SystemExit):
        patch.setattr(Path, "replace", rename)
        patch.setattr(Path, "rename", rename)
        assert write_into(tmp_path, Turn("run", 2, 0), write)
        assert len(os.listdir(tmp_path)) == 4
    shards = json.loads((tmp_path / "model.index.json").read_text())["weight_map"]
    assert all((tmp_path / shard).exists() for shard in shards.values())
    assert write_into(tmp_path, Turn("run", 3, 0), write) and len(os.listdir(tmp_path)) == 4


def test_a_folder_is_replaced_in_one_step_unless_it_has_subfolders_of_the_scripts(tmp_path):
    (tmp_path / "adapter").mkdir()
    torch.save({"entries": ["adapter"]}, tmp_path / "ringsum.pt")
    assert not cannot_be_replaced(str(tmp_path))
    (tmp_path / "logs").mkdir()
    assert cannot_be_replaced(str(tmp_path))


def test_rotation_spares_the_best_and_is_not_misled_by_a_folder_that_was_touched(tmp_path):
    for step, time in (900, 1), (10, 100), (20, 200), (30, 300), (40, None):
        (folder := tmp_path / f"checkpoint-{step}").mkdir()
        if time:
            (folder / "trainer_state.json").touch()
            os.utime(folder / "trainer_state.json", (time, time))
    (tmp_path / "checkpoint-10/adapter").touch()
    found = checkpoints_in(str(tmp_path))
    assert [Path(each).name[11:] for each in found] == ["40", "900", "10", "20", "30"]
    new = str(tmp_path / "checkpoint-50")
    assert surplus(found, new, None, 2) == tuple(found[:4])
    assert surplus(found, new, found[2], 3) == (*found[:2], found[3])
    assert surplus(found, new, found[2], 1) == (*found[:2], *found[3:])
    assert surplus(found, found[4], found[4], 2) == tuple(found[:3])
    assert surplus(found, new, None, None) == ()
