# When a roll call ends

**A call now ends once no answer has come for `--lost-after`, and one of an agent's looks.** It used to last `--lost-after`, and a second for each 50 hosts.

## The problem

At 1,000 hosts with a preemption every 10 s, [330 spares were idle for 64 s](where-the-time-goes.md). A seat falls free only once its agent has missed a call. Some dead host made nearly every call last its whole 30 s,
and the next began only then. So hosts that died just after they had answered were found a minute later, though all that lived answered each call within about 4 s.

The 20 s were a guess at a slow store's queue of writes. A store slower than that guess lost healthy hosts.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Call again while the last call is open. | The worst wait falls only from 60 to 45 s. The new answers would also compete with the late ones in a slow store. |
| Give a warned host's seat away as soon as its workers have stepped out. | They are still handing their residuals over, and a new worker of that name would end that. |
| Call only the hosts whose workers do not step. | It saves writes, but needs a second kind of call, and would seat spares that have died. |
| **Wait while answers come.** | The roster counts those that have yet to answer, and each agent times the call from the last change of that count. It is written at most once in two of an agent's looks, since all read each new roster. Nothing is guessed about the store's speed. |

Calls are spaced as before, by 15 s at 1,000 hosts, so the store takes no more answers. A dead host is found about when the next call is due, and so hardly delays it.

It costs a few more writes of the roster in each call. And if the store takes no write at all for 12 s, though its reads succeed and no call fails, hosts that have yet to answer are lost, where they had 30 s.
They keep their seats while their workers step, and are back with their next answer. Small fleets always had that limit.

## What it gains

The real agents ran on the tests' staged clock and store, with 40 hosts, 30 spares, and the timing of 1,000. One host died every 10 s, and then twelve at once. Answers take no time there, which flatters the second row by about 4 s.

| seconds until the twelve seats were given away, over ten seeds | least | median | most |
|---|--:|--:|--:|
| before | 35 | 47 | 60 |
| with every change of the count written | 15 | 19.5 | 31 |
| now | 22 | 28 | 35 |

`python -m benchmarks.agents` ran 1,100 agents on three cores of a machine with a load of 150 to 210, once for each column. All agents parse each roster on those cores, so these show little more than a trend.

| seconds | before | every change written | now | now, beside other tests |
|---|--:|--:|--:|--:|
| all start at once | 42 | 140 | 20 | 50 |
| a worker dies, until the next generation | 9.5 | 22 | 5.4 | 30 |
| 100 hosts die, until the next generation | 33 | 19 | 50 | 79 |

The second column is why the count is written less often. In no run was a live host lost.
**The last row shows no gain for the present code.** In both of its runs some of the 100 answered one more call as they died, so it took two calls, where the other columns needed one.
On these starved cores answers also come slowly, and a call lasts 12 s beyond the last of them. So a call whose answers take over 20 s is now longer than it was. [On idle cores](goals-and-figures.md#faults) the last row fell from 35 to 22 s.

It has not run again on 1,000 machines. `tests/launch/test_roll_calls.py` has a test of that scene, and one of a store that takes an answer every 10 s. Both failed before.
