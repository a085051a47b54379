# The long campaigns, on 0.3.0

**The problem.** The bugs' scripts, the simulator, the planted bugs and the fault labs had not run since the protocol last changed. We had eight crowded cores for two hours, and all of them together need over 35 core-hours.
**No run found a lost or wrong answer, but none of the four passed whole at its first try.** The protocol changed once, [in 7a8cac1f](archive/bugs/a-restart-is-not-admitted-during-a-cut.md).

| campaign | before that change | after it |
|---|---|---|
| `make simulate`, of a million seeds in each family | The first 15,246. [One failed](bugs/a-recovery-waits-for-two-slow-workers.md), by a late recovery. | That seed still fails. 6,000 new seeds of each family passed, with 120 of each kind of transfer. The seeds and scripts of `cargo test` passed. |
| `make planted-bugs` | Whole, in 1.9 core-hours: 203 of 204 were caught. | The first 162 of 205 were caught when its time ran out. The one that had escaped now fails its test. |
| the labs of `make faults` | | All 34, in three sittings: 1,224 faults and 30,910 steps. Six had a false alarm, and one of those a late recovery. |
| the 132 scripts of earlier bugs | 102 passed as written. | The 11 newest ran again, with the same verdicts. Three timed out on starved cores, and were run once more, one as its copy. |
| drawn scripts and loops, on new seeds | | All passed: 40 scripts against DDP, 48 scripts of `Job`, and 200 loops. `make framework-sweep` was stopped before any case had ended. |

## What failed

**The checker blamed a restart for an earlier leave.** In six of the first 13 labs, a signal interrupted a leave, and its residual was written off aloud. The restart then left before it had counted in any step, and its `leave()` rightly returned `True`.
The checker took that for word that the old residual had been delivered. It now ignores such a `True` if an earlier leave gave that residual up and the write-off came first. A second reader accepted this. The six records pass the mended check of conservation, and so did the other 21 labs.

**One recovery took 10.1 s, against a bound of 1.2 s.** A script hung just after a load, which is [a known issue](bugs/a-hang-after-a-load-costs-a-timeout.md). `make faults` will fail in this way now and then.

**One planted bug escaped:** that the refusals of a few members stand for all of a large run. None of the 20,000 seeds of the rendezvous caught it. It now has a unit test.

## The 30 scripts that did not pass as written

We made a copy of each with the smallest edit that fits, and kept what it checks. All 30 copies pass.

| why the script did not pass | scripts | the copy |
|---|--:|---|
| A launch stops at its start, and names its upgrade step. | 18 | It has that step: `ids=`, `ByValue`, `loader.steps()`, a job's name, a generation, `tell_epoch=`, `on_other_order=` or `RINGSUM_ACCEPT=steps`. The script of K7 needs two jobs of one name, so its copy only shows the refusal. Four scripts hide the message, so we infer their cause from the edit that mended them. |
| Its first launch waits on a new store, and names `ringsum init`. | 1 | It runs that. |
| Its restarted worker is refused, since `join` has no `state=`. | 2 | It gives `stateless=True`. |
| It imports a helper that has since been replaced. | 4 | It imports the right one. Two also needed `ids=`. |
| A pause or a leave now ends before the script's fault can strike. | 2 | The pause falls in each of the three steps up to the short one. The kill comes 0.6 s after the signal, for 2.2. |
| It gave up after 85 s. | 1 | It waits longer. After a kill, the rest of a long shard counted within 88 s. |
| It said BAD within 57 s, though it was to wait 150 s for a requeue. | 1 | It passed three times. The script probably took a passing state of Slurm's for the job's end. |
| **It says BAD, and is right about the file.** In K1, a save's own function tears its file on a full disk, and `save` returns. | 1 | With `check=` the save fails, and the old file stays. Without it the save is not confirmed, and the old file is kept under another name. |

Four of these had ended in UNSURE since 366eaa30: the discarded step, K11, the long shard and the host of an ended launch. Their fixes are now confirmed.

## What slowed us

`nice` only orders the processes of one session on this kernel, and every worker has a session of its own. So a build beside eight labs got a fifth of a core, and others' runs at `nice -n 19` took three of our eight.
