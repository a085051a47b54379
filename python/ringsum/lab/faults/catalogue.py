"""Every fault that the lab can inject. None mends what it broke: the nemesis does that."""

import math
import random
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from enum import Enum
from functools import partial
from pathlib import Path

from ringsum.lab.faults import bounds, launch
from ringsum.lab.faults.scene import RecordedJob, Scene
from ringsum.lab.faults.workload import Order
from ringsum.lab.stores import EtcdStore, StoreKind
from ringsum.launch.process import Process, kill_together

STAGES = ("staged", "sent", "ready", "voted", "decided", "committed", "reported", "swapped")
_STAGES_OF_A_CHANGE = ("reported", "swapped")
_STAGES_OF_A_STEP = [stage for stage in STAGES if stage not in _STAGES_OF_A_CHANGE]
# How far ahead a failpoint may be.
_FAILPOINT_STEPS, _FAILPOINT_SECONDS = 40, 20.0
# The early bypass starts 3 s after a worker's first step.
_BYPASS_STARTS_S = 3.5
_CONNECTIONS = 300
_TLS_HANDSHAKE = b"\x16\x03\x01"


class Promise(str, Enum):
    """What the job must do while a fault lasts. Once it is mended, the job must always be whole."""

    GOES_ON = "goes on"
    REMOVES_NOBODY = "removes nobody"
    MAY_STALL = "may stall"


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Scene], object]
    promise: Promise = Promise.GOES_ON
    bound: bounds.Bound = bounds.death
    """Holds if the job must go on."""
    lasts: bool = False
    """It strikes more than once, so the bound counts from its end."""
    needs_lab: bool = False
    needs_etcd: bool = False
    skips: bool | None = None
    """If set, it suits only rings that may skip workers, or only those that wait."""
    needs_workers: int = 0

    def suits(self, job: RecordedJob) -> bool:
        return (
            (job.store is StoreKind.ETCD or not self.needs_etcd)
            and (job.topology is not None or not self.needs_lab)
            and self.skips in (None, job.skips)
            and job.workers >= self.needs_workers
        )


def kill(scene: Scene) -> None:
    scene.pick_worker().kill()


def kill_several(scene: Scene) -> None:
    for _ in range(scene.random.randint(1, scene.spare)):
        kill(scene)
        scene.linger(0.03)


def kill_at_once(scene: Scene) -> None:
    """A twentieth of the workers, wherever they are."""
    victims = [scene.fleet.workers[name] for name in scene.pick(scene.job.workers // 20)]
    scene.struck = time.time()
    spread = kill_together(victims)
    scene.log("lab", f"killed {len(victims)} workers within {spread:.4f} s")


def kill_majority(scene: Scene) -> None:
    for _ in range(scene.random.randint(scene.spare + 1, scene.job.workers - 1)):
        kill(scene)
    scene.linger(2 * scene.job.heartbeat_timeout)


def kill_at(stage: str, scene: Scene, within_steps: int = _FAILPOINT_STEPS) -> None:
    # The first member of the ring is the one that writes the next record.
    (name,) = scene.pick(among=["w0"] if stage == "swapped" else [])
    worker = scene.fleet.workers[name]
    step = scene.step - launch.Launch.read(scene.folder).first_step
    worker.restart({"RINGSUM_FAILPOINT": f"{stage}@{step + scene.random.randrange(within_steps)}"})
    while stage in _STAGES_OF_A_CHANGE and worker.running:
        scene.until_whole(unless=lambda: not worker.running)
        scene.victims += [scene.random.choice(scene.others([name]))]
        scene.fleet.workers[scene.victims[-1]].restart()
    scene.until_ended([worker], f"{name} to reach the stage '{stage}'")
    scene.struck = time.time()


def kill_in_a_step(scene: Scene) -> None:
    """Flushes of a large gradient take so long that the failpoint must be nearer."""
    began = time.monotonic()
    scene.until_steps(2)
    steps = math.ceil(2 * _FAILPOINT_SECONDS / (time.monotonic() - began))
    kill_at(scene.random.choice(_STAGES_OF_A_STEP), scene, min(steps, _FAILPOINT_STEPS))


def kill_and_spoil(spoil: Callable[[Path, bytes], object], scene: Scene) -> None:
    """`spoil` is given each of the victim's files, and what it held a few steps earlier."""
    worker = scene.pick_worker()
    state = Path(scene.fleet.env["RINGSUM_STATE_DIR"])
    earlier = {path: path.read_bytes() for path in state.glob(f"*.{worker.name}.*[01]")}
    assert earlier, f"{worker.name} keeps no residual in {state}"
    scene.until_steps()
    scene.struck = time.time()
    worker.kill()
    for path, old in earlier.items():
        spoil(path, old)


def _tear(path: Path, old: bytes) -> None:
    middle = len(old) // 2
    path.write_bytes(path.read_bytes()[:middle] + old[middle:])


def pause(scene: Scene) -> None:
    scene.pick_worker().pause()


def once_warm(blow: Callable[[Scene], object], scene: Scene) -> None:
    time.sleep(_BYPASS_STARTS_S)
    _steps_and_then(blow, scene)


def _steps_and_then(blow: Callable[[Scene], object], scene: Scene) -> None:
    scene.until_steps()
    scene.struck = time.time()
    blow(scene)


def pause_briefly(scene: Scene) -> None:
    worker = scene.pick_worker()
    worker.pause()
    time.sleep(scene.job.heartbeat_timeout * 2 / 3)
    worker.resume()


def pause_with_store(scene: Scene) -> None:
    """They share a machine. The worker wakes first, and its rank would win it any tie."""
    (name,) = scene.pick(among=["w0"])
    frozen = [scene.fleet.workers[name], *scene.fleet.store.members.values()]
    for process in frozen:
        process.pause()
    time.sleep(scene.job.heartbeat_timeout * 7 / 3)
    frozen[0].resume()
    scene.linger(0.5)


def hang(scene: Scene) -> None:
    scene.order(Order.HANG, scene.pick()[0])


def compute_slowly(scene: Scene) -> None:
    hang(scene)
    time.sleep(scene.job.step_timeout / 2)


def stall(scene: Scene, order: Order = Order.STALL) -> str:
    """Until the ring has gone on without the trainer for a few steps."""
    (name,) = scene.pick()
    scene.until_obeyed(order, name)
    scene.struck = time.time()
    scene.until_steps()
    return name


def stall_several(scene: Scene) -> None:
    for _ in range(scene.random.randint(1, min(3, scene.spare))):
        scene.order(scene.random.choice([Order.STALL, Order.STALL_PART_WAY]), scene.pick()[0])
        scene.linger(0.5)


def stall_again_and_again(scene: Scene) -> None:
    (name,) = scene.pick()
    for _ in range(8):
        order = scene.random.choice([Order.STALL, Order.STALL_PART_WAY])
        scene.until_obeyed(order, name)
        scene.linger(1.0)
        scene.mend()
        time.sleep(0.05)


def kill_while_skipping(scene: Scene) -> None:
    """Of the worker that is being skipped, or of another."""
    late = stall(scene, scene.random.choice([Order.STALL, Order.STALL_PART_WAY]))
    scene.linger(0.1)
    scene.struck = time.time()
    scene.fleet.workers[late if scene.random.random() < 0.5 else scene.pick()[0]].kill()


def leave(scene: Scene, order: Order = Order.LEAVE) -> None:
    leavers = [scene.pick_worker() for _ in range(scene.random.randint(1, min(3, scene.spare)))]
    for worker in leavers:
        scene.order(order, worker.name)
    scene.until_ended(leavers, "workers to leave")


def leave_in_waves(scene: Scene) -> None:
    """All that can be spared leave or die, and each wave goes while the last is still returning."""
    names = scene.pick(scene.spare)
    for _ in range(3):
        size = scene.random.randint(1, len(names))
        wave = [scene.fleet.workers[name] for name in scene.random.sample(names, size)]
        for worker in wave:
            if scene.random.random() < 0.2:
                worker.kill()
            else:
                scene.order(Order.LEAVE, worker.name)
        scene.until_ended(wave, "a wave of workers to leave")
        scene.mend()
        scene.linger(2.0)


def leave_from_behind(scene: Scene) -> None:
    """A worker that has been evicted must get back in to leave."""
    worker = scene.pick_worker()
    worker.pause()
    scene.until_steps()
    scene.order(Order.LEAVE, worker.name)
    worker.resume()
    scene.until_ended([worker], f"{worker.name} to leave")


def kill_in_leave(scene: Scene) -> None:
    """Of the leaver or of another, in the leaver's last step or while the others inherit."""
    leaver = scene.pick_worker()
    victim = leaver if scene.random.random() < 0.5 else scene.pick_worker()
    # A failpoint is set at the start, so first see how many steps a restart takes.
    before = scene.step
    victim.restart()
    scene.until_whole()
    step = scene.step + 2 * (scene.step - before)
    scene.order(Order.LEAVE, leaver.name, step)
    victim.restart(_failpoint(scene, step + scene.random.randrange(2)))
    scene.until_ended([leaver, victim], f"{leaver.name} to leave")
    scene.struck = time.time()


def _failpoint(scene: Scene, step: int) -> dict[str, str]:
    stage = scene.random.choice(_STAGES_OF_A_STEP)
    return {"RINGSUM_FAILPOINT": f"{stage}@{step - launch.first_step_of(step)}"}


def _until_rolled_back(scene: Scene) -> None:
    """A rollback just after a flush has no residual to drop, so it does not count."""
    scene.until_steps(15)
    scene.until(lambda: ("w0", Order.ROLL_BACK) in scene.obeyed, "a rollback")


def among(order: Order, blow: Callable[[Scene], object], scene: Scene) -> None:
    """Some worker keeps asking for flushes, or for rollbacks."""
    scene.order(order, scene.random.choice(list(scene.fleet.workers)))
    _steps_and_then(blow, scene)


def _briefly_stall(scene: Scene) -> None:
    """The step after a load skips nobody, so the ring may wait."""
    scene.order(scene.random.choice([Order.STALL, Order.STALL_PART_WAY]), scene.pick()[0])
    time.sleep(scene.random.uniform(0.5, 2))


def replace(scene: Scene) -> None:
    """A second worker takes the name of one that is frozen, and which wakes when it is too late."""
    old = scene.pick_worker()
    old.pause()
    scene.twins.append(old)
    new = scene.fleet.site.process(old.name, old.command, old.env, scene.hear)
    scene.fleet.workers[old.name] = new
    new.start()
    scene.until_whole()


def silence_host(scene: Scene) -> None:
    scene.fleet.network.isolate(scene.pick())


def silence_rack(scene: Scene) -> None:
    rack = scene.random.choice(list(scene.fleet.network.racks.values()))
    scene.fleet.network.isolate(scene.pick(min(len(rack), scene.spare), among=rack))


def cut_one_way(scene: Scene) -> None:
    """One host can only speak, or only listen."""
    victims = scene.pick()
    sides = [victims, [name for name in scene.fleet.network.hosts if name not in victims]]
    scene.random.shuffle(sides)
    scene.fleet.network.cut(*sides, one_way=True)


def cut_pair(scene: Scene) -> None:
    # Workers that are next to each other in a rack are the likeliest to have a link.
    racks = [sorted(rack) for rack in scene.fleet.network.racks.values() if len(rack) > 1]
    rack = scene.random.choice(racks)
    first = scene.random.randrange(len(rack) - 1)
    scene.victims += rack[first : first + 2]
    scene.fleet.network.cut([rack[first]], [rack[first + 1]], one_way=scene.random.random() < 0.5)


def flap(scene: Scene) -> None:
    victims = scene.pick()
    for _ in range(3):
        scene.fleet.network.isolate(victims)
        scene.linger(1.5 * scene.job.heartbeat_timeout)
        scene.fleet.network.heal()
        scene.linger(1.0)


def split(scene: Scene) -> None:
    """Both sides still reach the store."""
    minority = scene.pick(scene.random.randint(1, scene.spare))
    scene.fleet.network.cut(minority, scene.others(minority))


def split_three_ways(scene: Scene) -> None:
    """No side is large enough. It lasts until callers have been refused, or nearly."""
    for _ in range(2):
        side = scene.pick(scene.job.workers // 3)
        scene.fleet.network.cut(side, scene.others(side))
    time.sleep(scene.random.uniform(1, 6) * scene.job.heartbeat_timeout)


def split_from_store(scene: Scene) -> None:
    """Only the smaller side reaches the store."""
    scene.fleet.network.isolate(scene.others(scene.pick(scene.spare)))
    time.sleep(scene.random.uniform(1, 3) * scene.job.heartbeat_timeout)


def kill_store(scene: Scene) -> None:
    for member in scene.fleet.store.members.values():
        member.kill()


def store_outage(scene: Scene) -> None:
    kill_store(scene)
    time.sleep(scene.job.outage)
    scene.until_steps()


def kill_in_outage(scene: Scene) -> None:
    """The embedded coordinator comes back empty, to a ring that has already stopped."""
    kill_store(scene)
    scene.linger(0.5)
    kill(scene)
    scene.linger(scene.job.outage)


def _etcd(scene: Scene) -> EtcdStore:
    assert isinstance(scene.fleet.store, EtcdStore)
    return scene.fleet.store


def restore_old_store(scene: Scene) -> None:
    """etcd comes back with the ring before this one, and then a worker dies."""
    _etcd(scene).back_up()
    scene.pick_worker().restart()
    scene.until_whole()
    _etcd(scene).restore()
    scene.linger(1.0)
    scene.struck = time.time()
    kill(scene)


def mislead_minority(scene: Scene) -> None:
    """A minority misses a view change, and etcd comes back to tell it that there was none."""
    _etcd(scene).back_up()
    minority = scene.pick(scene.spare)
    stale = [scene.fleet.workers[name] for name in minority]
    rest = [scene.fleet.workers[name] for name in scene.others(minority)]
    for worker in stale:
        worker.pause()
    scene.fleet.network.cut(minority, scene.others(minority))
    scene.until_steps()
    # They would put the right record back.
    for worker in rest:
        worker.pause()
    _etcd(scene).restore()
    for worker in stale:
        worker.resume()
    time.sleep(3 * scene.job.heartbeat_timeout)


def kill_with_leader(scene: Scene) -> None:
    store = _etcd(scene)
    while (leader := store.leader()) is None:
        scene.until_steps()
    scene.struck = time.time()
    leader.kill()
    kill(scene)


def _relaunch(
    scene: Scene, names: Sequence[str], checkpoint: str | None = None, doomed: str | None = None
) -> None:
    """Every worker is killed, and these are started under the same job name."""
    kill_together(list(scene.fleet.workers.values()))
    scene.withdraw_orders()
    scene.step = launch.Launch.announce_next(scene.folder, checkpoint).first_step
    for name in names:
        failpoint = _failpoint(scene, scene.step) if name == doomed else {}
        env = {"RINGSUM_WORKERS": str(len(names))}
        scene.fleet.workers[name].start(env | failpoint)
    scene.until_steps()


def rerun(scene: Scene) -> None:
    """From a new model, over the files that the last launch left."""
    _relaunch(scene, list(scene.fleet.workers))


def resume(scene: Scene) -> None:
    """From a checkpoint some steps old, on fewer workers. Then from theirs, on all."""
    everyone = list(scene.fleet.workers)
    fewest = scene.job.min_workers or len(everyone) // 2 + 1
    count = scene.random.randint(fewest, max(fewest, len(everyone) - 1))
    some = scene.random.sample(everyone, count)
    orders = scene.random.sample([Order.SAVE, Order.SAVE_FLUSHED], 2)
    for order, saving, resuming in [(orders[0], everyone, some), (orders[1], some, everyone)]:
        checkpoint = _take_checkpoint(scene, order, scene.random.choice(saving))
        scene.until_steps()
        _relaunch(scene, resuming, checkpoint)


def resume_despite(blow: Callable[[Scene], object], scene: Scene) -> None:
    """From a checkpoint after a flush for which some worker was evicted, or skipped."""
    blow(scene)
    scene.until_steps()
    saver = scene.random.choice(scene.others(scene.victims))
    _relaunch(scene, list(scene.fleet.workers), _take_checkpoint(scene, Order.SAVE_FLUSHED, saver))


def resume_from_behind(scene: Scene) -> None:
    """From what an evicted worker saves of the first flush that it replays."""
    worker = scene.pick_worker()
    worker.pause()
    scene.until_steps()
    scene.order(Order.FLUSH, scene.random.choice(scene.others(scene.victims)))
    scene.until_steps(4)
    checkpoint = _take_checkpoint(scene, Order.SAVE_FLUSHED, worker.name)
    _relaunch(scene, list(scene.fleet.workers), checkpoint)


def kill_in_resume(scene: Scene) -> None:
    """At some stage of the first step."""
    everyone = list(scene.fleet.workers)
    order = scene.random.choice([Order.SAVE, Order.SAVE_FLUSHED])
    checkpoint = _take_checkpoint(scene, order, scene.random.choice(everyone))
    victim = scene.pick_worker()
    _relaunch(scene, everyone, checkpoint, doomed=victim.name)
    scene.until_ended([victim], f"{victim.name} to reach its failpoint")


def _take_checkpoint(scene: Scene, order: Order, name: str) -> str:
    old = launch.checkpoints(scene.folder)
    scene.order(order, name)
    scene.fleet.workers[name].resume()
    scene.until(lambda: launch.checkpoints(scene.folder) - old, "a checkpoint")
    return min(launch.checkpoints(scene.folder) - old)


def intrude(scene: Scene) -> None:
    worker, members = scene.pick_worker(), (scene.fleet.look() or {})["ring"]["members"]
    (address,) = (each["address"] for each in members if each["name"] == worker.name)
    with pester(worker, address, scene.random):
        scene.until_steps(10)


@contextmanager
def pester(worker: Process, address: str, chance: random.Random) -> Iterator[None]:
    """A stranger at a worker's port, who sends garbage and holds connections open."""
    host, _, port = address.rpartition(":")
    with ExitStack() as held:
        for _ in range(_CONNECTIONS):
            with worker.on_its_host():
                line = held.enter_context(socket.socket())
            line.settimeout(1.0)
            opening = chance.choice([b"", b"", b"\xff" * 8, _TLS_HANDSHAKE + b"\x3f\xff"])
            with suppress(OSError):
                line.connect((host, int(port)))
                line.sendall(opening + chance.randbytes(chance.choice([0, 0, 100, 100_000])))
        yield


def storm(scene: Scene) -> None:
    """Further faults, and early returns, while the job is recovering from the first."""
    blows = [kill, kill, pause, hang]
    if scene.job.topology:
        blows += [silence_host, cut_one_way]
    for _ in range(min(4, scene.spare)):
        scene.random.choice(blows)(scene)
        scene.linger(scene.random.choice([0.05, 0.5, 1.5 * scene.job.heartbeat_timeout]))
        if scene.random.random() < 0.3:
            scene.mend()
            scene.linger(1.0)


def _kill_at_fault(stage: str) -> Fault:
    twice = bounds.in_turn(bounds.death, bounds.several_deaths)
    bound = twice if stage in _STAGES_OF_A_CHANGE else bounds.death
    return Fault(partial(kill_at, stage), bound=bound)


def _skipping_fault(inject: Callable[[Scene], object]) -> Fault:
    return Fault(inject, Promise.REMOVES_NOBODY, skips=True)


FAULTS = {
    "kill": Fault(kill),
    "kill-several": Fault(kill_several, bound=bounds.several_deaths, lasts=True),
    "kill-at-once": Fault(kill_at_once, bound=bounds.several_deaths, needs_workers=40),
    "kill-majority": Fault(kill_majority, Promise.MAY_STALL),
    **{f"kill-at-{stage}": _kill_at_fault(stage) for stage in STAGES},
    "old-state": Fault(partial(kill_and_spoil, Path.write_bytes)),
    "torn-state": Fault(partial(kill_and_spoil, _tear)),
    "lost-state": Fault(partial(kill_and_spoil, lambda path, _: path.unlink())),
    "pause": Fault(pause, bound=bounds.silence),
    "bypass": Fault(partial(once_warm, pause), bound=bounds.bypass, skips=True),
    "bypass-host": Fault(
        partial(once_warm, silence_host), bound=bounds.bypass, needs_lab=True, skips=True
    ),
    "pause-with-store": Fault(pause_with_store, Promise.MAY_STALL),
    "brief-pause": Fault(pause_briefly, Promise.REMOVES_NOBODY, skips=False),
    "slow-compute": Fault(compute_slowly, Promise.REMOVES_NOBODY),
    "hang": Fault(hang, bound=bounds.hung_trainer),
    "stall": _skipping_fault(stall),
    "stall-part-way": _skipping_fault(partial(stall, order=Order.STALL_PART_WAY)),
    "stall-several": _skipping_fault(stall_several),
    "stall-again": _skipping_fault(stall_again_and_again),
    "kill-while-skipping": Fault(kill_while_skipping, skips=True),
    "leave": Fault(leave, lasts=True),
    "waves": Fault(leave_in_waves, bound=bounds.several_deaths, lasts=True),
    "leave-from-behind": Fault(leave_from_behind, bound=bounds.silence),
    "leave-in-haste": Fault(partial(leave, order=Order.LEAVE_IN_HASTE), lasts=True),
    "close": Fault(partial(leave, order=Order.CLOSE), lasts=True),
    "kill-in-leave": Fault(kill_in_leave, bound=bounds.several_deaths, needs_workers=5),
    "flush": Fault(partial(among, Order.FLUSH, Scene.until_steps), Promise.REMOVES_NOBODY),
    "kill-in-flush": Fault(partial(among, Order.FLUSH, kill_in_a_step)),
    "pause-in-flush": Fault(partial(among, Order.FLUSH, pause), bound=bounds.silence),
    "stall-in-flush": _skipping_fault(partial(among, Order.FLUSH, stall_several)),
    "rollback": Fault(partial(among, Order.ROLL_BACK, _until_rolled_back), Promise.REMOVES_NOBODY),
    "kill-in-rollback": Fault(partial(among, Order.ROLL_BACK, kill_in_a_step)),
    "pause-in-rollback": Fault(partial(among, Order.ROLL_BACK, pause), bound=bounds.silence),
    "stall-in-rollback": _skipping_fault(partial(among, Order.ROLL_BACK, _briefly_stall)),
    "replace": Fault(replace, bound=bounds.silence),
    "silent-host": Fault(silence_host, bound=bounds.silence, needs_lab=True),
    "silent-rack": Fault(silence_rack, bound=bounds.silence, needs_lab=True),
    "one-way-cut": Fault(cut_one_way, bound=bounds.silence, needs_lab=True),
    "pair-cut": Fault(cut_pair, bound=bounds.silence, needs_lab=True),
    "flap": Fault(flap, bound=bounds.silence, lasts=True, needs_lab=True),
    "split": Fault(split, bound=bounds.silence, needs_lab=True),
    "three-way-split": Fault(split_three_ways, Promise.MAY_STALL, needs_lab=True),
    "split-from-store": Fault(split_from_store, Promise.MAY_STALL, needs_lab=True),
    "store-outage": Fault(store_outage, Promise.REMOVES_NOBODY),
    "kill-in-outage": Fault(kill_in_outage, Promise.MAY_STALL),
    "kill-with-leader": Fault(kill_with_leader, bound=bounds.death_and_election, needs_etcd=True),
    "old-store": Fault(restore_old_store, bound=bounds.death_and_election, needs_etcd=True),
    "misled-minority": Fault(mislead_minority, Promise.MAY_STALL, needs_lab=True, needs_etcd=True),
    "rerun": Fault(rerun, Promise.MAY_STALL),
    "resume": Fault(resume, Promise.MAY_STALL),
    "resume-while-evicted": Fault(partial(resume_despite, pause), Promise.MAY_STALL),
    "resume-while-skipped": Fault(partial(resume_despite, stall), Promise.MAY_STALL, skips=True),
    "resume-from-behind": Fault(resume_from_behind, Promise.MAY_STALL),
    "kill-in-resume": Fault(kill_in_resume, Promise.MAY_STALL),
    "intruder": Fault(intrude, Promise.REMOVES_NOBODY),
    "storm": Fault(storm, bound=bounds.in_turn(bounds.hung_trainer, bounds.silence), lasts=True),
}
