"""A ring with nobody to spare is cut between two members, while an absent worker needs a copy.

The ring can go on only once that worker has replaced one end, or the cut has healed.
"""

import random
import signal
import threading
import time

import sum as usual
from sum import check, world

ENDINGS = ["arrives", "arrives", "heals", "dies", "freezes", "crawls", "donor dies", "store dies"]
ENDINGS += ["is cut too"]
KNOWN = {"is cut too": "a ring with nobody to spare keeps a member that is cut from two others"}


class World(world.World):
    def burst(self, kinds, dice):
        super().burst(kinds[:1], dice)

    def cut_with_aid(self, node, dice):
        others = [each for each in self.workers if each != self.spared]
        away = dice.sample(others, len(self.workers) - self.job["join"]["min_workers"])
        a, b = dice.sample([each for each in self.workers if each not in away], 2)
        aid, ending, is_new = away[0], dice.choice(ENDINGS), dice.random() < 0.5
        for each in away:
            self.busy[each].acquire()
            self.stop(each) if is_new else self.process[each].send_signal(signal.SIGSTOP)
            time.sleep(dice.uniform(0, 1))
        time.sleep(5)

        def bring_back(each):
            self.start(each) if is_new else self.process[each].send_signal(signal.SIGCONT)
            self.busy[each].release()

        pairs = dice.choice([[(a, b), (b, a)], [(a, b)]])
        pairs += [(a, aid), (aid, a)] * (ending == "is cut too")
        seconds = dice.uniform(3, 7) if ending == "heals" else 16
        (cut := threading.Thread(target=self.drop, args=(pairs, seconds))).start()
        began = time.time()
        time.sleep(dice.uniform(0, 5))
        bring_back(aid)
        back = time.time()
        time.sleep(dice.uniform(0, 1.5) * (ending != "crawls"))
        if ending == "dies":
            self.kill(aid, dice)
        elif ending == "freezes":
            self.freeze(aid, dice)
        elif ending == "crawls":
            self.slow(aid, dice)
        elif ending == "donor dies":
            self.kill(a if a != self.spared else b, dice)
        elif ending == "store dies":
            self.store_pause(aid, dice)
        cut.join()
        healed = time.time()
        time.sleep(check.RECOVERY_SECONDS * (ending == "heals"))
        self.log("aided", ending=ending, began=began, back=back, healed=healed)
        for each in away[1:]:
            bring_back(each)


def draw(seed):
    case, pick = usual.draw(seed), random.Random(f"aid {seed}").choice
    workers = pick([3, 3, 4, 5])
    case["join"] |= dict(workers=workers, min_workers=workers // 2 + 1, history=2)
    case["join"]["write_off_after"] = 600
    scales = (case["scales"] * 2)[:workers]
    ballast = pick([1, 1_200_000, 6_000_000])
    return case | dict(faults=["cut_with_aid"], scales=scales, ballast=ballast, seconds=200)


def run(seed, case, folder, verdict):
    usual.run(seed, case, folder, verdict, World)
    audit = check.Audit(vars(case), check.read(folder))
    times = sorted(each.t for each in audit.rounds.values())
    for each in audit.of["aided"]:
        verdict.counts[each.ending] += 1
        if each.ending in ("arrives", "heals", *KNOWN):
            since = each.healed if each.ending == "heals" else max(each.back, each.began + 0.5)
            wait = next((at for at in times if at > since), time.time()) - since
            text = f"{wait:.1f} s without a step once the aid {each.ending}, at {since:.1f}"
            verdict.hold("P35", wait < check.RECOVERY_SECONDS, text, KNOWN.get(each.ending))
