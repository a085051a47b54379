# Many workers, and several to a machine

## Founding a job

| option | at 1,000 workers |
|---|---|
| each worker adds itself to one key, by compare-and-swap | about half a million swaps, nearly all lost |
| a key for each worker, and all watch the prefix | a million events, and a second kind of store call |
| **the first to arrive hosts a lobby** | a few reads a worker, and one record, which spreads along the new ring's links |

The lobby has its own key. Our first sketch made it "ring 0" in the record's key, which is tidier, but
a newcomer that is merely cut off from a running job would then overwrite that job's record.

A founder that differs from the others is refused, and the job is then one short. Waiting out
`join_timeout` would hide the cause for five minutes, and failing at once would let any stray worker
kill a job. So the rest give up, with the reason, once nobody has arrived for 10 s.

Guests enrolled every 2 s, each time with a handshake. With 1,000 on one machine the host fell behind,
and guests gave up on it and dialled again. The interval and their patience now grow with the job, to
10 s at 1,000. The ring does not wait for that, since its members dial the guests.

On 250 machines, 1,000 workers began their first step 0.4 s after the last one started.

## Workers that share a machine

Sorted by name, `w1`, `w10` and `w100` are neighbours, and a machine's eight workers each cross its
link. So members with one address form the innermost group, and only their sum leaves the machine: by
the routes, under 1.5 times one worker's bytes for eight workers. Machines are ordered by their first
member's name and not by address, so that a rerun elsewhere gives the same bits. Such a tree has other
groups than the one that passed the accuracy gate, and we have not trained with it.

## What we left

Two members that dial each other at the same moment keep both connections. That is most of them, so a
member of a 256-ring may have 50 sockets where half would do. It is far from the limit of 200, and closing one
safely needs a handshake of its own. But 1,000 members in a single process did not get through a step
on 8 cores with 20,000 descriptors, and this is the likely cause. 256 in a process work.

Counted later, those 256 held 4,420 descriptors after their first step, 3,124 of them sockets. Closing the second link
afterwards would not lower that peak. Letting one end wait for the other's dial would, but a dead peer is found by
dialling it, so some recoveries would wait too. We built neither. The real trouble was the message: with the limit
set too low, 64 members blamed one another's silence and addresses. Now warnings and errors say that descriptors are short.

## The cost model

`ringsum plan` counts bytes and hops from the real routes, takes the slowest of links, uplinks and
cores, and adds the last chunk's journey. We first thought of fitting a formula in the number of
workers, but uneven racks and the bits of each hop are already in the plan, so nothing is fitted but the
CPU's costs. Where the wire is the limit it gave 2.91 s for a run of 2.92 s (256 workers, 20 Mbit/s).
[docs/benchmarks.md](../docs/benchmarks.md) has its error elsewhere.

Where cores were the limit, it was first out by -42% to -52%. We suspected its costs for sockets, TLS
and the kernel, and took each cost apart from differences between a worker's CPU times in the lab, on a
Xeon that other work shared. None of these runs is a published row.

| runs, at 16 workers | CPU a step, ms | gives |
|---|---|---|
| 1e6 values, as a speech model and as one tensor | 12.1, 9.3 | 8 us a tensor |
| 12e6 and 48e6 values, in the same 256 chunks | 54.7, 145.8 | 2.53 ns a value with its bytes; the rest is 45 us a message |
| 6e6 values at 32 bits, so without the codec | 94.1 | 1.35 ns a byte |
| the codec's own benchmark | | 1.9 ns a value, which is also what the rows above leave |

The suspicion was wrong: the model had 40 us and 1.5 ns, and lacked only the tensors. Its fault was that
a slower core made only the codec slower, and that we gave it the codec's speed on an idle machine. With
all its cores busy, the EPYC takes 1.8 to 2.2 times the Xeon's time in every run, whether values or
messages are most of the work. So one number, the slowness, now scales all four costs, and `--measure`
takes it with a worker on every core. On loopback the Xeon itself takes 0.79 of the model's time, which
`--measure` allows for. It has not been tried on another machine.

We left out a term for memory, which a busy machine's CPU time already holds, and a smooth maximum of
links and cores, whose shape could only have been fitted to the rows that are meant to test it.

## The first model

With `same_start` one model spreads down a tree of founders. A founder whose parent was slow asked another,
which might already have left `join` and loaded a checkpoint. The asker then took itself for a late joiner.
We first blamed this for a flaky test, wrongly: 188 foundings never showed it, and only a test that holds
the parent up does. Of the cures, a barrier costs every start a round of its own, and ignoring the difference
would apply a scheduler's set-up twice. So each founder keeps the model as it joined with it until the first
commit, and gives other founders only that. The price, not measured, is one more `save_state` on every
founder, and a model's size in memory during the first step.

## Descriptors

Workers in one process share its descriptors: 256 took 4,400, and 1,000 did not fit in 20,000.
