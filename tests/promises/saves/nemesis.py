"""Runs one job to its end, restarting all after a loss, and decides each call at the gate."""

import errno
import gc
import json
import select
import shutil
import signal
import socket
import struct
import time
from contextlib import suppress
from pathlib import Path

from crew import Crew, record

from . import judge
from .folder import Folder, read

PATIENCE = 100  # Seconds without a new step that make a hang.
NEEDS_ROOM = ("mkdir", "open", "fsync", "symlink", "link", "rename")


class Nemesis:
    def __init__(self, case, folder, dice, verdict):
        self.case, self.dice, self.verdict, self.crew = case, dice, verdict, Crew(folder)
        self.script = Path(__file__).parent / "scripts" / f"with_{case.script}.py"
        self.promise = judge.PROMISE_OF_SAVES.get(case.script, "P87")
        has_keep = case.script not in ("lightning", "speechbrain") and "full" not in case.faults
        self.folder = Folder(folder / "out", case.keep if has_keep else 1)
        self.gate = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.gate.bind("\0gate")
        self.gate.listen(64)
        self.launch, self.ports = -1, iter(range(20000, 30000))
        self.next_stray_fault, self.requeues, self.sleepers = 0, 0, []
        self.workers, self.deaths, self.full_disks, self.kills = {}, case.deaths, 4, 6

    def run(self):
        gc.freeze()  # Or each forked worker's first collection takes seconds.
        self.crew.start_store()
        self.relaunch()
        while self.workers:
            if select.select([self.gate], [], [], 0.005)[0]:
                with self.gate.accept()[0] as line:
                    self.answer(line)
            self.read_records()
            self.supervise()
            if time.time() > self.moved + PATIENCE:
                record("hung", alive=sorted(self.workers), step=self.step)
                break
        self.read_records()
        self.look()
        self.plant("result")
        self.verdict.counts["checkpoints read"] = self.folder.reads
        judge.judge(self.case, self.crew.records, self.result(), self.verdict)

    def result(self):
        """The marks in the job's result, or None."""
        paths = [*self.folder.path.glob("CKPT*" if self.case.script == "speechbrain" else "final*")]
        try:
            return [mark for path in paths for mark in read(path)]
        except Exception:
            return None

    def relaunch(self, is_requeue=False):
        """All die at once, or in a requeue only go silent. The job starts again among its files."""
        everyone = [process for processes in self.workers.values() for process in processes]
        for process in everyone:
            process.send(signal.SIGSTOP if is_requeue else signal.SIGKILL)
        if is_requeue:
            self.requeues += 1
            self.sleepers += [(self.step + self.dice.randint(1, 12), everyone)]
        else:
            for process in everyone:
                process.kill()
        self.read_records()
        self.look()
        if self.launch >= 0 and not self.requeues and self.dice.random() < 0.6:
            self.crew.start_store()
        self.launch += 1
        record("launched", launch=self.launch, step=self.folder.newest())
        self.workers, self.thaws, self.codes, self.stepping = {}, {}, [], set()
        self.step, self.moved, self.next_fault = self.folder.newest(), time.time(), 0
        self.calls_to_fault = self.dice.randrange(20)
        port = next(self.ports)
        for rank in range(self.case.workers):
            self.start(rank, next(self.ports) if self.case.script == "replicas" else port)

    def start(self, rank, port):
        case = self.case
        settings = dict(
            CHECK_CASE=json.dumps(vars(case)),
            CHECK_WATCHED=self.folder.path,
            CHECK_GATE="gate",
            RINGSUM_HEARTBEAT_TIMEOUT=1.5,
            RINGSUM_JOIN_TIMEOUT=30,
            RINGSUM_THREADS=1,
            RINGSUM_GENERATION=self.launch,
        )
        if case.requeues:
            settings |= dict(SLURM_JOB_ID=7, SLURM_RESTART_COUNT=self.requeues)
        settings |= dict(RINGSUM_BITS=32) if case.counts_samples else {}
        size, ranks = case.workers, [rank]
        if case.script == "replicas":
            settings |= dict(RINGSUM_REPLICA=rank, RINGSUM_WORKERS=size)
            size, ranks = 2, [0, 1]
        settings |= dict(WORLD_SIZE=size, LOCAL_WORLD_SIZE=size)
        settings |= dict(MASTER_ADDR="127.0.0.1", MASTER_PORT=port)
        who = dict(launch=self.launch, name=f"w{rank}")
        self.workers[rank] = [
            self.crew.start(self.script, who | {"part": part}, RANK=r, LOCAL_RANK=r, **settings)
            for part, r in enumerate(ranks)
        ]

    def supervise(self):
        now = time.time()
        for rank in [rank for rank, at in self.thaws.items() if at <= now]:
            del self.thaws[rank]
            for process in self.workers.get(rank, ()):
                process.send(signal.SIGCONT)
        if self.sleepers and self.step >= self.sleepers[0][0]:
            for process in self.sleepers.pop(0)[1]:
                process.send(signal.SIGCONT)
        for rank, processes in list(self.workers.items()):
            codes = [process.poll() for process in processes]
            if None not in codes:
                return self.ended(rank, next(filter(None, codes), 0))
        if self.step and now > self.next_stray_fault and self.workers:  # Outside any save.
            self.next_stray_fault = now + self.dice.uniform(0, 20)
            rank = self.dice.choice([min(self.workers), *self.workers])
            if (fault := self.dice.choice(self.case.faults)) != "full":
                self.strike(rank, self.dice.choice(self.workers[rank]), fault, "no call")

    def ended(self, rank, code):
        del self.workers[rank]
        record("exit", launch=self.launch, who=f"w{rank}", code=code)
        self.codes.append(code)
        if not self.workers and any(self.codes) and self.launch < 16 and self.stepping:
            self.relaunch()

    def read_records(self):
        for r in self.crew.read():
            if r.kind != "stepped":
                continue
            for mark in r.marks:
                self.folder.steps_of[mark].add(r.step)
            if r.launch == self.launch:
                self.stepping.add(r.name)
                if r.step > self.step:
                    self.step, self.moved = r.step, time.time()
                    self.verdict.counts["steps"] += 1

    def look(self):
        present, wrongs = self.folder.look()
        if wrongs:  # A call that was let through may have been under way.
            time.sleep(0.3)
            self.read_records()
            present, wrongs = self.folder.look()
        if wrongs and not self.verdict.broken:
            record("wrong", wrongs=wrongs)
            shutil.copytree(self.folder.path, self.crew.folder / "when-wrong", symlinks=True)
        self.verdict.hold(self.promise, not wrongs, "; ".join(wrongs))
        if present != self.folder.present:
            record("folder", steps={name: sorted(steps) for name, steps in present.items()})
        self.folder.accept(present)

    def answer(self, line):
        pid = struct.unpack("3i", line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        call, _, path = line.recv(9000).decode().partition(" ")
        self.read_records()
        self.look()
        self.plant(call)
        callers = [
            (r, p) for r, processes in self.workers.items() for p in processes if p.pid == pid
        ]
        refusal = errno.EINVAL if call == "renameat2" and not self.case.can_exchange else 0
        if callers and self.is_healthy():
            # Most calls only fill a draft. Those that change a name matter more.
            is_telling = call.startswith("rename") or "final" in path
            if time.time() > self.next_fault or (is_telling and self.dice.random() < 0.05):
                self.calls_to_fault -= 1 + 2 * is_telling
            if self.calls_to_fault < 0 or ("final" in path and self.dice.random() < 0.15):
                refusal = self.strike_in(*callers[0], call, path) or refusal
        with suppress(OSError):  # It has just been killed.
            line.send(bytes([refusal]))

    def strike_in(self, rank, process, call, path):
        where = f"{call} {Path(path).relative_to(self.folder.path)}"
        fault = self.dice.choice(self.case.faults)
        if self.deaths and self.dice.random() < (0.3 if self.launch % 2 else 0.15):
            self.deaths -= 1
            self.note("requeue" if self.case.requeues else "death of all", rank, where)
            self.relaunch(self.case.requeues)
        elif fault != "full":
            self.strike(rank, process, fault, where)
        elif call in NEEDS_ROOM and self.full_disks:
            self.full_disks -= 1
            self.note(fault, rank, where)
            return errno.ENOSPC
        return 0

    def is_healthy(self):
        return len(self.stepping) == self.case.workers and not self.codes

    def strike(self, rank, process, fault, where):
        """All wait for a frozen worker, and restart after a kill, so both must be spaced out."""
        is_due = self.step >= self.case.steps * (1 - self.kills / 6) and self.kills
        if (
            not self.is_healthy()
            or self.thaws
            or (fault == "kill" and not (is_due or "final" in where))
        ):
            return
        self.note(fault, rank, where)
        if fault == "kill":
            self.kills -= bool(is_due)
            process.kill()
            return
        for each in self.dice.choice([[process], self.workers[rank]]):
            each.send(signal.SIGSTOP)
        self.thaws[rank] = time.time() + self.dice.choice([0.5, 2, 2.5, 3, 5])
        self.next_fault = self.thaws[rank] + 2

    def note(self, fault, rank, where):
        record(
            "fault", launch=self.launch, fault=fault, who=f"w{rank}", where=where, step=self.step
        )
        self.verdict.counts.update(["faults", f"saves: {fault}"])
        self.verdict.counts["faults at a call on the disk"] += where != "no call"
        self.next_fault, self.calls_to_fault = time.time() + 0.3, self.dice.randrange(25)

    def plant(self, moment):
        """Does what a faulty library might, to show that it would be seen."""
        kind, out = self.case.plant, self.folder.path
        latest, old = out / "latest.pt", self.crew.folder / "old.pt"
        if moment == "result" and kind == "no_result":
            (out / "final.pt").unlink()
        elif moment == "result" and kind == "old_result":
            shutil.copy(old, out / "final.pt")
        elif kind and latest.exists() and not old.exists():
            shutil.copy(latest, old)
        elif self.step > 30 and moment == "mkdir" and not self.verdict.broken:
            if kind == "torn":
                latest.write_bytes(latest.read_bytes()[:500])
            elif kind == "stale":
                shutil.copy(old, latest)
            elif kind == "deleted":
                latest.unlink()
            elif kind == "misnamed":
                shutil.copy(old, out / "step-0030.pt")
            self.look()
