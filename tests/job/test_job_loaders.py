"""A dataset that works under a `DataLoader` works in a job's loader processes."""

import multiprocessing
import os
import signal
import subprocess
import threading
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import psutil
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once
from ringsum.core.errors import LOST
from ringsum.job.data import BatchFailed, BatchId, Catalogue
from ringsum.job.loaders import Loaders
from ringsum.torch import Batches, Stream
from support import until
from test_job_changes import Items

FIRST = BatchId(0, 0, 0)


def loaders_of(item):
    loaders = Loaders(
        Catalogue(
            Batches(Items(item), 1, num_workers=1, ids=range(ITEMS)), 0, "", is_training=False
        )
    )
    loaders.renew("an epoch", keeps_shards=False)
    return closing(loaders)


def test_a_read_that_terminates_its_decoder_or_its_pool_does_not_wait_for_them():
    def decode(_):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply_async(time.sleep, [20]).wait(0.2)
        with subprocess.Popen(["sleep", "20"]) as decoder:
            decoder.terminate()
        return decoder.returncode

    with loaders_of(decode) as loaders:
        assert loaders.get(FIRST).batch() < 0


@pytest.mark.parametrize("handler", ["the job's", "its own", "its own, of USR1"])
@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_no_item_counts_that_sigterm_has_cut_short_in_the_worker(launch, kind, handler):
    sent = signal.SIGUSR1 if "USR1" in handler else signal.SIGTERM

    class Decoding(Script):
        epochs = 1

        def make_model(self):
            return torch.nn.Linear(8, 4)

        def data(self):
            if handler != "the job's":
                signal.signal(sent, lambda *_: self.job.request("pause"))
            if kind == "batches":
                return Batches(
                    range(20), 1, lambda some: self.decode(*some), version=1, ids=range(20)
                )
            return Stream(
                [0], lambda _: map(self.decode, range(20)), key=lambda batch: batch[0], min_items=0
            )

        def decode(self, number):
            fault = f"kill -{sent:d} $PPID $$;" if self.job.step > 2 and self.once("signal") else ""
            command = f"echo {2 * number}; {fault} echo {2 * number + 1}"
            lines = subprocess.run(command, shell=True, capture_output=True).stdout.split()
            return torch.tensor([*map(int, lines)])

    launch(Decoding, 1).ends(LOST)
    check_each_item_once(launch(Decoding, 1).ends(), 1, range(40))


@pytest.mark.parametrize("checks", [False, True])
def test_a_decoder_that_is_killed_alone_gives_what_it_gives_under_a_stock_dataloader(checks):
    """The item is cut short if its reader takes that for the end, and fails if the reader looks."""

    def decode(_):
        command = "echo 1; kill -TERM $$; echo 2"
        lines = subprocess.run(command, shell=True, capture_output=True, check=checks).stdout
        return torch.tensor([*map(int, lines.split())])

    stock = iter(torch.utils.data.DataLoader(Items(decode)))
    data = Batches(Items(decode), 1, ids=range(ITEMS))
    with closing(Loaders(Catalogue(data, 0, "", is_training=False))) as loaders:
        if checks:
            with pytest.raises(subprocess.CalledProcessError):
                next(stock)
            with pytest.raises(BatchFailed, match="CalledProcessError"):
                loaders.get(FIRST)
        else:
            assert loaders.get(FIRST).batch().tolist() == next(stock).tolist() == [[1]]


def test_a_program_that_a_loader_process_starts_is_ended_by_sigterm():
    def decode(_):
        with subprocess.Popen(["sleep", "10"]) as decoder:
            decoder.terminate()
        return decoder.returncode

    with loaders_of(decode) as loaders:
        assert loaders.get(FIRST).batch() == -signal.SIGTERM


@pytest.mark.parametrize("end", ["of an epoch", "of the job"])
def test_a_loader_process_finishes_the_read_that_it_has_begun(end):
    lock, has_begun = multiprocessing.Lock(), multiprocessing.Event()

    def read(index):
        with lock:
            has_begun.set()
            time.sleep(0.5)
        return index

    with loaders_of(read) as loaders:
        loaders.hold([FIRST], [FIRST])
        has_begun.wait()
        if end == "of an epoch":
            loaders.renew("the next", keeps_shards=False)
    assert lock.acquire(block=False)


def test_no_loader_process_is_forked_while_the_log_holds_a_lock(launch):
    class Printing(Script):
        epochs = 4

        def data(self):
            self.lock = threading.Lock()
            return Batches(torch.arange(16.0), 4, self.collate, num_workers=1)

        def collate(self, items):
            if self.lock.locked():
                Path("inherited").touch()
            return torch.stack(items).long()

        def record(self, kind, /, **values):
            if kind == "log":
                with self.lock:
                    time.sleep(0.2)
            super().record(kind, **values)

    assert not (launch(Printing, 1).ends().folder / "inherited").exists()


@pytest.mark.parametrize("processes", [0, 1])
def test_a_shard_does_not_end_where_sigterm_has_killed_its_decoder(launch, processes):
    class Decoding(Script):
        epochs = 1

        def data(self):
            self.worker = os.getpid()
            return Stream([0], self.read, key=list, min_items=0, num_workers=processes)

        def read(self, _):
            heed = partial(signal.signal, signal.SIGTERM, signal.SIG_DFL)
            with subprocess.Popen(["cat"], stdin=subprocess.PIPE, preexec_fn=heed) as decoder:
                for batch in torch.arange(40).split(2):
                    if 10 in batch and self.once("signal"):
                        os.kill(self.worker, signal.SIGTERM)
                        os.killpg(0, signal.SIGTERM)
                        decoder.wait(10)
                        return
                    yield batch

    launch(Decoding, 1).ends(LOST)
    check_each_item_once(launch(Decoding, 1).ends(), 1, range(40))


def test_a_loader_process_may_ask_the_job_to_stop(launch):
    class Asking(Script):
        steps, epochs = 200, None

        def data(self):
            return Stream.endless(self.read, num_workers=1)

        def read(self, _):
            self.job.request("stop")
            return torch.arange(40).split(2)

    assert launch(Asking, 1).ends().result()["step"] == 1


def test_a_launch_opens_no_file_that_loader_processes_would_share(launch):
    class Lazy(Script):
        steps, opener = 2, None

        def item(self, index):
            self.opener = self.opener or os.getpid()
            assert self.opener == os.getpid()
            return index

        def data(self):
            return Batches(Items(self.item), 4, num_workers=2, ids=range(ITEMS))

        def add_tasks(self):
            self.job.evaluate(
                "valid",
                lambda _: {"n": 1},
                Batches(Items(self.item), 50, ids=range(ITEMS)),
                steps=2,
            )

    crew = launch(Lazy, 1)
    crew.wait_for(lambda: "has failed" in crew.output() or crew.events("update"))
    assert "has failed" not in crew.output() and crew.ends()


def test_an_evaluation_without_loaders_keeps_its_open_file_to_itself(launch, tmp_path):
    class Keeping(Script):
        steps = 2

        def data(self):
            return Batches(Items(), 4, num_workers=1, ids=range(ITEMS))

        def is_right(self, index):
            self.records.seek(1 + 256 * index)
            return self.records.read(256) == bytes([index]) * 256

        def add_tasks(self):
            self.records = Path("records").open("rb", buffering=4096)  # noqa: SIM115
            assert self.records.read(1) == b"#"
            valid = Batches(Items(self.is_right), 50, ids=range(ITEMS))
            self.job.evaluate("valid", lambda right: {"right": right.sum()}, valid, steps=2)

    (tmp_path / "records").write_bytes(b"#" + b"".join(bytes([at]) * 256 for at in range(ITEMS)))
    records = launch(Keeping, 1).ends().events("log")
    assert [each["valid"]["right"] for each in records if "valid" in each] == [ITEMS]


def signal_all_of(worker):
    """As Slurm and systemd do. The caller comes last."""
    processes = [psutil.Process(worker), *psutil.Process(worker).children(recursive=True)]
    for each in sorted(processes, key=lambda each: each.pid == os.getpid()):
        each.terminate()


def test_a_signal_to_all_processes_costs_no_item_that_a_loaders_pool_was_reading(launch):
    class Pooling(Script):
        epochs = 1

        def data(self):
            return Stream([0], self.read, key=list, min_items=0, num_workers=1)

        def read(self, _):
            for batch in torch.arange(40).split(2):
                if 10 in batch and self.once("signal"):
                    with closing(multiprocessing.get_context("fork").Pool(1)) as pool:
                        pool.apply_async(signal_all_of, [os.getppid()]).get(20)
                yield batch

    launch(Pooling, 1).ends(LOST)
    check_each_item_once(launch(Pooling, 1).ends(), 1, range(40))


def test_a_signal_to_a_loader_and_its_decoder_cuts_no_item_short(tmp_path):
    def read(_):
        once = "mkdir signalled && kill $PPID $$"
        subprocess.run(f"echo 1 > item; {once}; echo 2 >> item", shell=True, cwd=tmp_path)
        yield (tmp_path / "item").read_text().split()

    data = Stream([0], read, key=list, min_items=0, num_workers=1)
    with closing(Loaders(Catalogue(data, 0, "", is_training=False))) as loaders:
        loaders.renew("an epoch", keeps_shards=False)
        assert loaders.get(FIRST).batch() == ["1", "2"]


def test_killing_a_workers_group_ends_its_loader_and_a_hung_decoder(launch):
    class Hanging(Script):
        def data(self):
            return Stream([0], self.read, key=list, min_items=0, num_workers=1)

        def read(self, _):
            yield from torch.arange(20).split(2)
            with subprocess.Popen(["sleep", "600"]):
                Path("hung").touch()

    def runs(process):
        with suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE

    crew = launch(Hanging, 1)
    crew.wait_for((crew.folder / "hung").exists)
    processes = psutil.Process(crew.processes["w0"].pid).children(recursive=True)
    try:
        assert len(processes) >= 2
        crew.signal("w0", signal.SIGKILL)
        until(lambda: not any(map(runs, processes)))
    finally:
        for each in filter(runs, processes):
            each.kill()


def test_no_item_counts_whose_decoder_has_heeded_a_loaders_signal(tmp_path):
    def decode(_):
        heed = partial(signal.signal, signal.SIGTERM, signal.SIG_DFL)
        command = "echo 1; mkdir signalled && kill $PPID $$; echo 2"
        ended = subprocess.run(
            command, shell=True, cwd=tmp_path, capture_output=True, preexec_fn=heed
        )
        return len(ended.stdout.split())

    with loaders_of(decode) as loaders:
        assert loaders.get(FIRST).batch() == 2
