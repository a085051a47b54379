# Attacks on the core's fixes

A model that wrote none of these fixes tried to break each with other inputs of the same kind. Its verdicts are model-labelled. It ran on four cores of a
busy machine. Nobody else has yet attacked the fixes that it made in turn.

## What was tried

| fix | inputs | outcome |
|---|---|---|
| who is in a job | `mp.spawn`, plain `RANK`, torchruns with one id, default torchruns on two machines, `Job` beside a process group | **Broken, and fixed.** The first four gave two experiments one name. `Job` believed Slurm over the script. |
| URLs | a resolved `Path`, other schemes and cases, every other call that writes | **Broken, and fixed.** `ringsum_state.save`, `export` and `--data-dir` made a folder named `s3:`, and so did some spellings in `model.save` and `Job`. |
| two rings | a disk that is kept, wiped, restored, or left out for one start; cuts that drop or refuse | **Broken, and fixed.** See below. |
| the coordinator's folder | a read-only, full or missing home; junk; a short file; port 0 twice | The short file panicked, and the second coordinator was refused. Both are fixed. The others stop with the remedy. |
| flushes, absent tensors, discards | 11 random jobs of up to 9 workers, in several widths and dtypes, with skipped workers that replay | Held: agreement, conservation and zeros. |
| zeros | masks on rows, columns, taps and single weights, for 115 steps with spikes, through `DataParallel`, the hook and `Job` | Held. No masked weight moved in five jobs. |
| flips and spikes | about 40 patterns of size, extent and time | One flip, or a large spike of up to four steps, spoils later steps by 2.5 times their sum at most. See what is open. |
| out of memory | limits on data and address space, in a spike and a flush | Held. The worker finished or aborted, and the others went on. |
| leaked residuals | live, frozen, half dead and killed jobs side by side | Held. Only the killed job's files went. |
| addresses | isolated cards, `docker0`, IPv6, wildcards, closed inbound ports, late joiners | **Broken, and fixed.** Three cases named no wrong address, a fixed port could not leave loopback, and the doctor passed an address that was keeping the job from forming. |
| MTU | 1,400 under 1,500 and 1,500 under 9,000, on one port or all | Held, if the fault is there from the start. |
| `leave()` | up to five at once, in six sizes of ring | Held. It returned True exactly when the job could go on. |
| NFS renames | every other rename | **Broken, and fixed** for the lease. `export` and `ringsum_state.save` had the same fault. |
| etcd | the tests of a hidden member list and a drifting start time | They pass. conda-forge's newest etcd is 3.4.16, so 3.5.28 was not run. |

## Two rings from a disk that was away

The coordinator starts once on another folder, as when its volume is missing. A cut then lets two of five workers go on, with `min_workers=2`. The coordinator
returns to its first disk, whose seal still lay in shared memory, and vouches for the old view. The other three went on too: **106 steps had two results.**

A start now breaks every other seal of its port and secret. The same scenario then has one result for each step.

## The audit of the sum

| faults | jobs | ended aloud |
|---|--:|--:|
| all kinds, for 100 s | 10 | 0 |
| mostly kills and store restarts, with the coordinator's disk kept | 4 | 0 |
| the same, with disks that may be old or empty | 6 | 2 |
| the same on etcd, whose members all restart together | 2 | 2 |

No sum was wrong. One ended job was run again to learn why: its disk was empty, and two of its three workers were killed. The audit made three other complaints:

- Rank 0 is skipped, which is now meant.
- A late joiner's first `load_state_dict` reads its state and lists no write-off. It is given the job's state again, as documented, and its model was right.
- Five joiners waited 30 s for a copy from a ring of two, and then all processes stood still for 58 s, past the audit's patience. A copy needs both members, and each
  refuses for 10 s after its `describe` has raised, which that audit makes it do. We read that from the logs and the code, and 35 further copies did not stall.

## The earlier reproducers

Of 51 on the ring, the launcher and security, 13 no longer end in OK as they are written.

| scripts | why |
|---|---|
| five with collectives | They pass in lockstep. One of them ends after the patience of 60 s, and not at its barrier's timeout of 10 s. |
| a silent worker in a collective, a hung replica, two of the old drill | Their mechanisms are gone. |
| a firewall that refuses for 2 s | In lockstep all exit with 75, as `docs/lockstep.md` says. |
| a script with no resume overwrites its own `torch.save` | It gets what it asks for. |
| a stale gradient that has counted | [The script is wrong](../archive/bugs/a-stale-gradient-had-counted.md), and says BAD on the last release too. |
| 256 workers after a heal | It took 29 s against a limit of 13 s, but needs six idle cores. It is not settled. |

## What is open

- A dense spike in a tensor's first step, or one that lasts five steps or more, spoils up to two later steps in proportion to its size. After 1e6 in the first step,
  their errors were 4.6e4 and 6.5e5 times their sums. Sending each tensor's first gradient as float32 would mend the first case, and changes every job's bits.
- Two launches by MPICH's `mpiexec` in one allocation share a name, unless their scripts make process groups.
- An MTU that shrinks under an open connection is not named.
- A plain `doctor` cannot tell whether peers reach an address on a second card. It says so, and `--rehearse` is the check.
- `ringsum run` does not remove the residuals that other launchers' jobs have left.
- ringsum does not compact etcd. The fleet's guide gives etcd's own flag.
