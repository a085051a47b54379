"""What a restarted worker's set-up may do to files, while the job that it has yet to join saves."""

import os
import signal
import subprocess
import sys
import zipfile
from contextlib import suppress
from pathlib import Path

import pytest
import ringsum
from ringsum.core.switches import Switch
from test_saving import contents, file_of, folder_of, start, visible
from threaded_job import crash, gradient

IMPORTS = "import os, shutil, sys, tempfile, ringsum; from pathlib import Path\n"
NO_STORE = "ringsum://127.0.0.1:1"


def restart(url, folder, lines, **env):
    env = os.environ | {"RANK": "0", "RINGSUM_COORDINATOR": url} | env
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    command = [sys.executable, "-uc", IMPORTS + lines]
    return subprocess.Popen(command, cwd=folder, env=env, text=True, **pipes)


def errors_of(*args, **env):
    return restart(*args, **env).communicate()[1]


@pytest.fixture
def group(job):
    _, (group,) = start(job, 1)
    group.barrier()
    return group


@pytest.fixture
def out(tmp_path):
    (out := tmp_path / "out").mkdir()
    return out


def test_a_restart_takes_nothing_from_a_draft_that_is_being_written(job, group, out):
    def write(draft):
        folder_of(config="1")(draft)
        Path(draft, "empty").mkdir()
        errors_of(job.coordinator.url, out, "shutil.rmtree('.', ignore_errors=True)")
        os.makedirs(draft, exist_ok=True)
        Path(draft, "weights").write_text("1")

    group.save(write, out / "best")
    assert contents(out) == {"best": {"config": "1", "empty": {}, "weights": "1"}}


def test_in_a_merged_folder_only_what_was_merged_is_kept_from_a_restart(job, group, out):
    (out / "lock").touch()
    group.save(folder_of(config="1", weights="1"), out, merge=True)
    own = "os.remove('lock'); Path('new').write_text('0'); os.replace('new', 'arguments')"
    assert errors_of(job.coordinator.url, out, own) == ""
    assert "joined_late()" in errors_of(job.coordinator.url, out, "open('weights', 'w')")
    assert visible(out) == {"arguments": "0", "config": "1", "weights": "1"}


def test_a_restart_takes_no_new_name_from_a_switch(job, group, out, monkeypatch):
    def restart_and_point(switch, path, to):
        if path.name == "current":
            errors_of(job.coordinator.url, out, "shutil.rmtree('.', ignore_errors=True)")
        point(switch, path, to)

    point = Switch._point
    monkeypatch.setattr(Switch, "_point", restart_and_point)
    group.save(folder_of(config="1", weights="1"), out, merge=True)
    assert contents(out) == {"config": "1", "weights": "1"}


def test_a_restart_may_make_a_temporary_file_in_a_folder_that_holds_a_save(job, group, out):
    group.save(file_of("1"), out / "best")
    assert errors_of(job.coordinator.url, out, "tempfile.NamedTemporaryFile(dir='.').close()") == ""


def test_a_restart_deletes_no_save_that_was_made_since_it_asked_the_job(job, group, out):
    (out / "log").touch()
    lines = "ringsum.core.keeping._FRESH_SECONDS = 1e9; os.remove('log'); input('ready\\n')"
    with restart(job.coordinator.url, out, f"{lines}; os.remove('best')") as process:
        process.stdout.readline()
        group.save(file_of("1"), out / "best")
        process.communicate("\n")
    assert contents(out) == {"best": "1"}


def test_a_restart_deletes_no_checkpoint_while_the_store_is_down(out):
    with zipfile.ZipFile(out / "best", "w") as archive:
        archive.writestr("best/data.pkl", "")
    folder_of(**{"config.json": "1", "model.safetensors": "1"})(out / "last")
    (out / "log").touch()
    lines = """
tempfile.TemporaryFile(dir='last').close()
open('log', 'w').write('begun')
for harm in ("open('best', 'w')", "shutil.rmtree('last')", "os.rename('last', 'old')"):
    try:
        exec(harm)
    except ringsum.JoinError as error:
        print(error, file=sys.stderr)
"""
    errors = errors_of(NO_STORE, out, lines, RINGSUM_JOIN_TIMEOUT="0.01")
    assert zipfile.is_zipfile(out / "best") and len(contents(out / "last")) == 2
    assert (out / "log").read_text() == "begun" and errors.count("Start the coordinator") == 3


def test_a_restart_with_a_loop_of_its_own_ends_its_set_up_at_its_first_step(job, group, out):
    group.save(file_of("1"), out / "old")
    lines = """
place = {"name": "w0", "workers": 1, "job": "another", "state_dir": "../state"}
with ringsum.join({"w": (1,)}, **place) as ring:
    Path("old").unlink(missing_ok=True)
    assert os.path.exists("old")
    ring.allreduce({"w": __import__("numpy").ones(1, "f")})
    os.remove("old")
"""
    assert "Error" not in errors_of(job.coordinator.url, out, lines) and contents(out) == {}


HARMS = [
    "os.system('rm -rf out')",
    "os.system('mkdir -p out && cd out; /bin/rm -f -- *.pt 2>/dev/null')",
    "subprocess.run('[ -d $OUT ] && mv $OUT old', shell=True)",
    "subprocess.call(['rm', '-R', Path('.')], cwd='out')",
    "subprocess.Popen(['bash', '-lc', 'true\\nrm \"out/best.pt\"']).wait()",
    "os.popen('mv best.pt out').read()",
]


def test_a_restart_runs_no_command_that_names_a_save_for_removal(job, group, out):
    group.save(file_of("1"), out / "best.pt")
    for each in ("best.pt", "out/log"):
        (out.parent / each).write_text("0")
    lines = f"""
import subprocess
for harm in {HARMS}:
    try:
        exec(harm)
    except (ringsum.Error, FileNotFoundError) as error:
        print("refused", file=sys.stderr)
assert os.system("touch new; mv new out > /dev/null; rm out/log out/new; rm -f out '' || :") == 0
assert os.system("touch new; mv -t out new; rm out/new") == 0
subprocess.run(["bash", "-c", "mkdir scratch && pushd scratch && rm -rf *"], check=True)
assert os.system("echo rm out/best.pt") == 0 != os.system("echo '")
"""
    errors = errors_of(job.coordinator.url, out.parent, lines, OUT="out")
    assert contents(out) == {"best.pt": "1"} and errors.count("refused") == len(HARMS)
    assert "Traceback" not in errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no audit hook hears of it")
def test_a_restart_deletes_no_save_through_a_script_of_another_program(job, group, out):
    group.save(file_of("1"), out / "best.pt")
    (out.parent / "clear.sh").write_text("rm best.pt")
    errors_of(job.coordinator.url, out, "os.system('sh ../clear.sh')")
    assert contents(out) == {"best.pt": "1"}


def test_a_restart_waits_for_the_job_to_refill_a_store_that_is_empty(job, group, out):
    group.save(file_of("1"), out / "best.pt")
    (out.parent / "log").touch()
    lines = "ringsum.core.keeping._REFILL_SECONDS = 1e9; input('ready\\n'); os.remove('../log')"
    with restart(url := job.coordinator.url, out, f"{lines}; os.remove('best.pt')") as process:
        process.stdout.readline()
        job.coordinator.close()
        job.coordinator = ringsum.Coordinator(url.removeprefix("ringsum://"))
        assert "joined_late()" in process.communicate("\n")[1]
    assert contents(out) == {"best.pt": "1"} and not (out.parent / "log").exists()


def test_a_first_start_clears_its_folder_once_the_store_has_stayed_empty(job, out):
    (out / "best.pt").touch()
    lines = "ringsum.core.keeping._REFILL_SECONDS = 0.5; os.remove('best.pt')"
    assert errors_of(job.coordinator.url, out, lines, RINGSUM_JOIN_TIMEOUT="0.01") == ""
    assert contents(out) == {}


def test_a_restart_deletes_no_save_while_the_jobs_members_are_silent(job, out):
    lines = """
ring = ringsum.join({"w": (1,)}, name="w1", workers=1, state_dir="../state")
ringsum.Collectives(ring).save(lambda to: Path(to).write_text("1"), "best.pt")
input("saved\\n")
"""
    url, clear = job.coordinator.url, "os.remove('best.pt')"
    with restart(url, out, lines, RANK="1") as member:
        try:
            assert member.stdout.readline() == "saved\n"
            member.send_signal(signal.SIGSTOP)
            os.waitpid(member.pid, os.WUNTRACED)
            with restart(url, out, clear, RINGSUM_JOIN_TIMEOUT="0.01") as waiting:
                errors = waiting.stderr.readline()
                waiting.kill()
            assert "RINGSUM_REPLACE_AFTER=0" in errors and contents(out) == {"best.pt": "1"}
            for says_it_is_gone in ({"RINGSUM_REPLACE_AFTER": "0"}, {"SLURM_RESTART_COUNT": "1"}):
                (out / "best.pt").touch()
                assert errors_of(url, out, clear, **says_it_is_gone) == "" and not contents(out)
        finally:
            member.kill()
    (out / "best.pt").touch()
    assert errors_of(url, out, clear) == "" and not contents(out)


def test_a_relaunch_over_silent_machines_gets_past_a_deletion_with_nobody_watching(job, out):
    lines = "ring = ringsum.join({'w': (1,)}, workers=1, state_dir='../state'); input('in\\n')"
    url, clear, two = job.coordinator.url, "os.remove('partial.pt')", {"RINGSUM_WORKERS": "2"}
    with restart(url, out, lines) as member:
        try:
            assert member.stdout.readline() == "in\n"
            member.send_signal(signal.SIGSTOP)
            os.waitpid(member.pid, os.WUNTRACED)
            (out / "partial.pt").touch()
            errors_of(url, out, clear, RINGSUM_JOIN_TIMEOUT="0.01", RINGSUM_REPLACE_AFTER="1")
            assert not contents(out)
            (out / "partial.pt").touch()
            with restart(url, out, "ringsum.Collectives()", RANK="1", **two) as other:
                with restart(url, out, clear, **two) as first:
                    with suppress(subprocess.TimeoutExpired):
                        first.wait(120)
                    first.kill()
                other.kill()
            assert not contents(out)
        finally:
            member.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a job's first start")
def test_a_restart_deletes_no_save_while_the_store_has_forgotten_the_job(group, out):
    """No member reaches this store."""
    group.save(file_of("1"), out / "best.pt")
    with ringsum.Coordinator() as empty:
        errors_of(empty.url, out, "os.remove('best.pt')")
    assert contents(out) == {"best.pt": "1"}


def test_a_restart_that_the_store_refuses_deletes_no_save(job, group, out):
    group.save(file_of("1"), out / "best.pt")
    env = {"RINGSUM_SECRET": "0123456789abcdef" * 2, "RINGSUM_JOIN_TIMEOUT": "0.01"}
    clear = "shutil.rmtree('.', ignore_errors=True)"
    assert "JoinError" in errors_of(job.coordinator.url, out, clear, **env)
    assert contents(out) == {"best.pt": "1"}


def test_a_restart_spares_a_checkpoint_that_has_replaced_a_file_that_it_made(job, out):
    rings, (group,) = start(job, 1)
    job.step(rings)
    group.barrier()
    stage = "os.mkdir('new'); open('new/last.pt', 'w').close(); print(); input(); "
    with restart(job.coordinator.url, out, f"{stage}shutil.rmtree('new', True)") as late:
        late.stdout.readline()
        with zipfile.ZipFile(out / "new/last.pt", "w") as archive:
            archive.writestr("last/data.pkl", "1")
        late.communicate("\n")
    assert (out / "new/last.pt").exists()


def test_a_restart_deletes_no_save_that_only_some_members_have_heard_of(job, out):
    """The others are late, and have yet to come to the save."""
    rings, groups = start(job, 6, min_workers=1, straggler_wait=0.1)
    for _ in range(2):
        rings[0].allreduce(gradient(rings[0].shapes, 0))
    assert len(rings[0].members) == 6
    groups[0].save(file_of("1"), out / "saved")
    for _ in range(4):
        assert "may not delete" in errors_of(job.coordinator.url, out, "os.remove('saved')")


def test_a_restart_deletes_no_save_that_no_member_who_answers_has_heard_of(job, out):
    """The writer is gone, and the other has yet to come to the save."""
    rings, groups = start(job, 2, min_workers=1, straggler_wait=0.1)
    for _ in range(2):
        rings[0].allreduce(gradient(rings[0].shapes, 0))
    groups[0].save(file_of("1"), out / "saved")
    crash(rings[0])
    errors_of(job.coordinator.url, out, "os.remove('saved')")
    assert (out / "saved").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the set-up's own file")
def test_nor_does_it_overwrite_one(job, out):
    rings, groups = start(job, 2, min_workers=1, straggler_wait=0.1)
    for _ in range(2):
        rings[0].allreduce(gradient(rings[0].shapes, 0))
    groups[0].save(file_of("1"), out / "saved")
    crash(rings[0])
    errors_of(job.coordinator.url, out, "open('saved', 'w')")
    assert contents(out) == {"saved": "1"}


def test_a_restart_may_clear_a_checkpoint_deep_in_its_temporary_folder(job, out):
    rings, (group,) = start(job, 1)
    job.step(rings)
    group.barrier()
    lines = """
import tempfile, zipfile
with tempfile.TemporaryDirectory() as scratch:
    os.mkdir(f"{scratch}/unpacked")
    with zipfile.ZipFile(f"{scratch}/unpacked/last.pt", "w") as archive:
        archive.writestr("last/data.pkl", "1")
assert not os.path.exists(scratch)
"""
    assert "Traceback" not in errors_of(job.coordinator.url, out, lines)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_restart_removes_a_checkpoint_that_it_renamed_only_while_that_is_its_own(
    job, out, is_replaced
):
    rings, (group,) = start(job, 1)
    job.step(rings)
    group.barrier()
    lines = """
import zipfile
os.mkdir("new")
with zipfile.ZipFile("new/part", "w") as archive:
    archive.writestr("last/data.pkl", "0")
os.replace("new/part", "new/last.pt"); print(); input(); shutil.rmtree("new", True)
"""
    with restart(job.coordinator.url, out, lines) as late:
        late.stdout.readline()
        if is_replaced:
            with zipfile.ZipFile(out / "draft", "w") as archive:
                archive.writestr("last/data.pkl", "1")
            job.start((out / "draft").replace, out / "new/last.pt").result()
        late.communicate("\n")
    assert (out / "new/last.pt").exists() == is_replaced


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job may have written there")
def test_a_restart_may_clear_a_checkpoint_that_it_has_unpacked_under_a_fixed_name(job, out):
    rings, (group,) = start(job, 1)
    job.step(rings)
    group.barrier()
    lines = """
import zipfile
os.mkdir("unpacked")
with zipfile.ZipFile("unpacked/last.pt", "w") as archive:
    archive.writestr("last/data.pkl", "1")
shutil.rmtree("unpacked")
"""
    assert "Traceback" not in errors_of(job.coordinator.url, out, lines)
