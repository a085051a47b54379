# Handing over a residual

**The problem.** `leave()` asked for a flush. That cost the others five steps, and put all residuals into an update of any size.

## The design

1. **Stepping out.** A leaver relays one round with no gradient, as before, so that the vote counts those that leave together. If enough stay, it
   steps out just after that commit. The next view lists it as an absentee that has `Left`, with its settled version, as it lists an evicted worker.
2. **Parts.** Its residual is dealt into 64 parts, in runs of 64 values, so every part has a little of every tile. Each part's *heir* is a pure function of
   the view: the member with the highest hash of leaver, part and member, in the leaver's rack if that is large enough. A view change moves only the parts of heirs that have gone.
3. **Fetching.** An heir asks the leaver for its parts by version, in its wire's idle time, and holds an eighth of a gradient at most (or 256 MiB).
4. **Taking.** An attempt adds the parts that its member holds to the residual that it reads, and the roll names them. So the commit that swaps in the heir's
   sealed residual is the one that takes those parts from the leaver. An aborted attempt or a refusal takes nothing.
5. **The view.** Every member was ready with every round that its ring committed, so whoever writes the next view knows those rolls. It records the parts that are gone as 64 bits
   beside the leaver's version. A leaver with none left is struck off in silence. A restart gets the rest back, and reads the parts that are gone as zeros until its first sum.
6. **Loads and discards.** An heir takes nothing of an earlier epoch, and zeroes the tensors that were discarded after the leaver's last sum.
7. **Time.** A leaver whose time runs out says so as it closes, and the next view writes the rest off aloud. One that is killed is an absentee like any other.

A leaver still asks for a flush where too few would stay to take a step, since nobody could inherit.

## Where the parts go

A step repays a member's debt in a tile at a fixed rate, once the debt is well above the step. So debts that pile up on one member are repaid ever more slowly.
These are the residuals' energies, in units of one step's sum, in a prototype of the codec on one tile. One worker is replaced every 35 or 6 steps, and steps differ 16-fold in size.
Each cell has one seed, after 1,000, 4,000, 8,000 and 16,000 steps.

| the leaver's tile goes | bytes | 8 workers, every 35 | 32 workers, every 35 | 32 workers, every 6 |
|---|--:|--:|--:|--:|
| nobody leaves | | 70, 70, 76, 66 | 74, 69, 75, 73 | 74, 69, 75, 73 |
| to any one member | 1 | 102, 244, 390, **725** | 117, 181, 310, **491** | 180, 638, 1,410, **2,880** |
| to the lightest member | 1 | 83, 85, 91, 86 | 114, 132, 143, 158 | 137, 177, 215, 232 |
| half of each value to each of two | 2 | 81, 95, 96, 88 | 106, 129, 131, 153 | 147, 143, 150, 143 |
| an equal share of each value to all | N | 86, 83, 86, 81 | 110, 116, 115, 127 | 133, 123, 129, 136 |
| **each row to any one member** | 1 | 93, 111, 122, 122 | 110, 148, 186, 187 | 154, 299, 416, 441 |

The lightest member does well, but one link and one buffer then take the whole residual, and leavers that go together must agree on who is lightest.
We first meant to give each heir a slice of the model. For any one tile that is the second row. Dealing out the rows costs no more, and needs no agreement.

With the real codec, 8 workers and 200 moves, the energy in each quarter of the run was 1.2, 1.2, 1.4 and 1.3 times that with no moves. With one heir to a leaver it was 1.9, 3.2, 3.8 and 3.0.

**Its limit.** Dealing spreads energy and removes none, so it is bounded only while members repay it as fast as leavers bring it. On steady steps, where a worker lasts for 1,100 steps, it gave 15, 36, 39 and 43,
against 27 at the end for equal shares. Where a worker lasts for only 190 steps it gave 612 after 2,700 moves, and **1,750 after 16,000, still growing** as the root of time. Halving gave 217 after 2,700.
No step's error depends on it, and under PyTorch an owed round levels it. If such churn matters, send a second heir half of each value in 8 bits, and the first the rest. That would cost a quarter more bytes, and has not been tried.

## Other options

| option | against |
|---|---|
| one heir, and one commit for the whole residual | The heir needs a gradient's memory, and its link 3.8 s. [That was built once](archive/leaving.md), and cost the others up to a step. |
| many heirs, and one commit | All must hold their parts at once, which needs a round to agree, and a ring of two still needs a gradient's memory. |
| the leaver chooses its heirs | Two could add the same part in one attempt, after the leaver had given up on the first. The view is one more thing that all agree on already. |
| record what is gone in the position | It would grow with the leavers, and is in every report. The writer of a view knows it anyway. |
| step out at once, with no round | Two that could each be spared would both go, and leave the ring short. |

## What it costs

A `Job` of 20 workers with the reference job's ratios: 6e6 values, links of 50 Mbit/s, racks of 16, and 1.5 s of sleep for compute. One worker, in the rack of four, gets SIGTERM.
Three runs of each build in turn, on a shared machine at a load of 70. A step takes 1.65 s.

| | the others lose | their longest step | the leaver has exited after |
|---|--:|--:|--:|
| 366eaa30 | 8.3, 7.5, 7.8 s: **4.6 to 5.0 steps** | 9.2 to 10.0 s | 16.8, 15.9, 16.3 s |
| the hand-over | -0.3, -0.2, -0.1 s: **nothing measurable** | 1.64 to 1.69 s | 14.5, 14.7, 16.7 s |

The loss is negative since a ring of 19 is 0.02 s a step faster. The wire is idle for most of that job's step. Where it never is, the heirs' links must still carry the residual between them.

When 8 of 24 got SIGTERM at once, the others lost nothing, with a longest step of 1.78 s, and the last leaver had exited after 20 s. At 366eaa30 they lost 5.3 steps, and it took 17 s. That is one run each.

## What went wrong on the way

- **The last leavers stranded one that had left a step before.** They flushed and closed before they had fetched anything. Their flush now waits for the parts, and the heirs tell the leaver themselves, since no further view may come.
- **The flush of a ring that all leave came a round late**, after the round that counted them. The simulator found it. A roll with no stayer now asks for it.
- **A damaged residual was lost whole.** The leaver's last step left some chunks unread, so the damage showed only in the hand-over. That step now reads them all.
- **A refusal counts leavers too.** The checker had assumed that a leaver always relays a step.
- **A leaver [took a turnover for the job's end](archive/bugs/a-leaver-misses-a-turnover.md).** It now asks the store.
- **"Two steps" is no longer exact.** Two tests stopped stepping after the second, and their leavers waited in vain.

## A leaver that cannot replay

A view can let such a leaver go from outside, since heirs need only its settled version. But only a member that has caught up can announce damage, flush, or make up a quorum.
So the leaver gave up at once if it knew of damage, if too few would stay, or if its script had discarded its model. While we wrote tests for those, a fourth case showed:
any leaver gave up after 6 s if a death left its heirs too few to step. And with no `state`, a worker that was too far behind failed before its script could call `leave()`. It now fails only once its caller is back.

| option | against |
|---|---|
| send word of the damage with the request to go | It mends one case of four. |
| step out anyway, and wait for a newcomer | The residual is lost if none comes, though the leaver could have flushed. |
| fetch only the codec's state | An owed sum travels with the model, and a member must take its share. |
| always fetch a copy, and remove the way from outside | A warned worker would fetch 14 GB before it began to hand over. |
| **go from outside where that will do, and otherwise come back as any worker does** | In those cases the leaver fetches a model only to drop it. |

A leave now has no way to give up but its timeout, a failed checksum, or the job's end. One that has been let go comes back whenever its ring is blocked, with the parts that it has left, as its restart would.

| script | seeds of 200 that lost the residual before | of 1,000 now |
|---|--:|--:|
| `a_leaver_that_cannot_replay_hands_over_though_it_knows_of_damage` | 140 | 0 |
| `..._flushes_if_too_few_would_stay`, `..._makes_up_the_quorum`, `..._needs_no_model_to_flush` | 200 each | 0 |
| `a_leaver_that_is_admitted_and_cannot_replay_flushes_if_too_few_would_stay` | 51 | 0 |
| `a_leaver_that_has_discarded_its_model_hands_over` | 200 | 0 |
| `a_leaver_comes_back_if_a_death_leaves_too_few_heirs` | 200 | 0 |
| `leavers_come_back_in_mid_hand_over_to_make_up_the_quorum` | 188 | 0 |

The simulator allows a leaver two sums before its flush or its hand-over. Four of 120,000 schedules passed that, by a leaver that came back, so the count now begins again when a view lets it go.

## What is left

- An heir that cannot reach a leaver keeps its parts, so they are written off when the leaver's time runs out.
- A pause waits for a hand-over, since heirs say in their notes that one is under way. A periodic save does not, and is then not exact.
- The simulator has no discards. `tests/core/test_handing_over.py` covers those on real workers.

## The rules in 0.3.0

The members *inherit* the residual of a worker that calls `leave()`. Up to 64 of them, near the leaver if possible, each add a part to their own. It travels while the wire is idle, and at full speed after half of the leaver's `timeout`.
An heir holds at most an eighth of a gradient, or 256 MiB. Each part is the leaver's until a step commits in which its heir has added it, which adds one rounding to the bound.

| if | the parts that are left |
|---|---|
| an heir dies | go to other members |
| the leaver dies | go to its restart, or are written off after `write_off_after` |
| the leaver is cut off | are offered until its `timeout`, or `write_off_after` if that is sooner |
| too few members are left | come back into the ring with the leaver, which stays as one that is needed |
| time runs out, or the job ends | are written off, with an estimated norm |

No checkpoint is exact until the hand-over has ended. A `Job`'s pause waits up to a minute for that.
