# Warm spares, health checks and resizing

## The problems

A spare took 37 s to count in a tiny job, and 123 s at full size. A sick host was found only by giving it a place. A drain of a host that
hung took 227 s. The fleet's size was fixed by the agents' options, and `ringsum hosts` listed a host that had failed for good as a spare.

## Warm spares

A spare cannot know which rank it will get, and a script may read its rank in its first line.

| option | verdict |
|---|---|
| Give it a rank above the job's, and keep that | No. Rank 0's export would never run, and data would be cut by a rank that does not exist. |
| Leave `RANK` unset | No. `os.environ.get("RANK", 0)` would make each spare rank 0, in silence. |
| A fork server that has only done the imports | It saves the imports, but not the model, the device's context or the data's index. |
| **Set `RANK` to a word, and wait where ringsum first needs the place** | Chosen. A script that converts it fails at once, and that spare starts cold. |

The wait is in `launchers.place()`, which every way in calls before it joins. The agent then writes the seat's variables to a file, and
takes the process for that worker's first run. So nothing after that point differs from a cold start.

These are three runs of `python -m benchmarks.hosts cold-spare warm-spare`. Four hosts train a model of 1e6 values with steps of 1.5 s, on loopback and four busy cores.

| from the seat to its first counted step | seconds | steps without it |
|---|--:|--:|
| cold | 10.8, 12.5, 12.1 | 7, 8, 7 |
| warm | 7.4, 7.7, 7.3 | 4, 4, 4 |
| ... and a small ring may hurry its copy for one joiner | 7.0, 7.9, 7.3 | 4, 4, 4 |
| ... and a `Job` calls its ring when a copy is due | 6.0, 5.3, 4.9 | 3, 3, 3 |

The four steps were one to vote for a copy, one at whose end the slices were copied, one to be admitted, and one to be dealt batches. A ring hurried only for eight joiners, and now does for one in 32 members, if the state is small.
That alone gained nothing, since a `Job` that was level made no call before its last backward pass. The three steps that are left are each an agreement. That script starts in a few seconds, and a real one also gains its whole start-up.
Before either, a host that was killed keeps its seat for 11 s, which is `--lost-after`. `drain --now` of a host whose worker is frozen took 1.3 to 1.6 s.

**Not built: following the steps.** A warm spare still copies the state, which takes 12 s, or eight steps, in the reference job. To count within
three steps there, it must copy and replay before it has a name, and then join under one with its state kept. That is a change to the protocol.
And such a spare would receive every result and apply every update, so it would be a worker whose accelerator idles. With `batches_per_step`, one more worker covers a loss in no steps at all.

## Health checks

The first plan ran the check when a seat was given. But then a sick host fails a generation, and kills all other workers, before a spare replaces it.
So the result is part of an agent's report, and the rules give no seat to a host that is not well. A spare's result is up to a minute old.

The check that matters most follows a failure. The next generation is chosen as soon as all agents say that their workers have ended,
so an agent holds that word back until its check is over.

## Resizing

The order is one number in the roster. Seats are numbered, so shrinking removes the last ones, and ranks stay dense. A `Job` pauses when
half its workers are signalled together, since that looks like the end of an allocation. So under half leave in each wave: 8 go to 2 by 3, 2 and 1. One of two is half, so that last change is a pause and a restart.

`WORLD_SIZE` stays as the generation began. A script whose settings depend on it would otherwise be refused when it joined.

## One driver for `-n` and `--hosts`

This was meant to pay for the above, and was not done. Both already restart workers through `Crew`. What is doubled is about 100 lines:
`Fleet.wait`, and the exit code in `run.py`. `Fleet.wait` also serves the lab, whose workers each have a namespace, so it would stay.
An agent also ends a signalled job with 75 where `-n` gives 143, and waits 3 s for a signal to spread.
