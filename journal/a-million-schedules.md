# A million schedules on the real core

Once the simulator ran [the real `Worker`](one-core.md), a million schedules at `f2b0ce3` had 17 failures. None was a wrong sum.
Two were stalls, mended in `928c842`, and 15 missed a bound on time. Any change deals the seeds anew, so to pass the same
million again shows little. We therefore swept four million, which costs about 12 core-hours, and found 14 more.

## Numbers

| commit | sweep | passed | of those, with a permitted refusal | failed |
|---|---|--:|--:|--:|
| `f2b0ce3` | seeds 0 to 999,999 | 999,983 | | 17 |
| `1f3f48a` | the first four million | all but 14 | | 0 in the first million, and 14 in the rest |
| `6eefcee` | the first three million | 3,000,006 | 302,212 | 0 |
| `134d38a` | seeds 0 to 999,999 | 1,000,000 | 100,621 | 0 |
| `273357b` | the first two million | 2,000,004 | 201,201 | 0 |
| `6eefcee`, `273357b` | `transfer` | 192,000 | 19,368 | 0 |
| `6eefcee`, `273357b` | `transfer --large` | 4,800 | 668 | 0 |
| `6eefcee`, `273357b` | `rendezvous` | 1,008,000 | 92,756 | 0 |

The million at `134d38a` had 5.0 billion events. The job was restarted 74,417 times because every holder of its last step had died, and 26,204 times because
it could not restore its store. Callers were given `StepAborted` or `OutcomeUnknown` 67,224 times. The slowest healing took 12.4 s, against a bound of 20.
Ten schedules needed the term for stale gradients.

## Defects

A seed means its run only at the commit that it failed on. Each row has a script, or else a unit test, and a planted bug.

| seeds | what happened | fix |
|---|---|---|
| 2094698 | A restarted worker took a copy from just before a rollback. Its last life was in the last sum, so it did not pass for new, and its stale state had a vote. It failed every newcomer. The script shows worse: **two such workers outvoted the one that had loaded the checkpoint**, which died as diverged. | A process that has committed nothing is new. |
| 452383 | A joiner that asked twice went to the end of the line, and took from those that took from it, until a timeout of 5 s. | It keeps its place. |
| 452383 | A newly admitted sponsor had room for a snapshot, and the older members had none. Joiners went back and forth between two snapshots that lacked most slices. | Votes say whether all have room. |
| 2532846 | A joiner gave up a snapshot in silence. Each one behind it waited 5 s, and their leases kept the members full for 10 s more. | It says so. The script's slowest run fell from 16.6 s to 4.4. |
| 511786 | The first of four siblings asked the other three in vain for each shard of each round, and replayed 28 rounds a second behind a ring of 13. | Ask whoever has just supplied the shard. |
| 2307576, 2522191, 3351877 | A ring of one stepped many times in a round trip. A returning worker was always over eight steps behind, and never asked to be admitted. | The allowance is in half seconds, where steps are shorter. Unit test. |
| 2407860, 3451971 | A worker that a stalled ring needed first waited for its ping across a cut. | A stall ends the checks. Unit test. |
| 289249 | The first step after a freeze waited for a straggler that was five rounds behind, and that it could have skipped. | It skips one that is behind. |

My first guess was that the slow healings were bad luck with timers. All were defects, and not rare in the right place: once
scripted, the cycle of relays struck 11 of 200 seeds, of which only a quarter have a state that is sent in slices.

Two of my fixes were wrong at first:

- Having each candidate ask a member that it could reach **stalled 10 schedules in a million**. A member writes a view only from
  the requests that it holds itself, so all must ask the same one. `cargo test`'s 20,000 did not notice.
- A new ring's first step at first skipped any straggler, which broke the promise of at most two skips in a row.

## Where the test or the promise changed

| commit | seeds | |
|---|---|---|
| `054d938` | 963075 | Ten of eleven trainers could hang only once a slow step had committed. The clock now starts there, which is usually sooner than before. |
| `2faf092` | 1110962 and six more | The job was called healed one gradient before a poisoned worker's eviction, and then lost its store for good. |
| `0fe6855` | 386820, and about ten in a million | **The documented bound is weaker.** See below. |

Deaths leave exactly `min_workers`, and one of those was being skipped. It is computing a gradient for a step that has
committed, and then needs a fresh one. If its script does not call `catch_up()`, it computes one for each missed step.

| option | |
|---|---|
| count the stale gradient, or step without that member | Breaks promise 2. |
| never skip a member that a death could make necessary | That is every member. |
| interrupt the script | The library is not running then. |
| **start the bound's last step once `min_workers` trainers are free** | Chosen. A sweep counts the schedules that need it. |

All the time until the last such gradient ends is excused, so a slow view change can hide behind it in those few schedules.

## Four more, once the seeds were dealt anew

Changing how history is fetched moved every schedule. None of these defects was in that change.

| seed | what happened | fix |
|---|---|---|
| 2345973, at `1f3f48a` | Two groups of survivors missed each other for over a second. We had put that down to chance. But all probed at the same distances, and in a ring of 26 the golden ratio's first 13 are all even. | Each member starts from a distance of its own. The script failed 14 of 600 seeds, and now none. The term for probing is still likely, and not certain. |
| 1128517 | **A ring stalled for good.** It needed a member that needed a small model. The donor held two slices, had no room for a copy, and only a commit makes room. | It offers the state in place. Unit test. |
| 62888 | A member had been paused just before its only peer went deaf. It left the writing to that peer for two timeouts from the suspicion, which is beyond the bound. | The two timeouts run from when it woke. Unit test. |
| 1 in 3,000 of a script | A ring needed an absentee to replace one end of a cut. A member that had not been asked wrote a view without it. | The one that was asked gets a second more. **The documented bound gains that second**, in place of a ring that fails. None of 10,000 fails. |

Seed 19,763, of [two leavers](one-way-out.md), needs nothing more: `a_leaver_passes_on_the_view_that_only_it_knows_of` is its script, and catches the fix being undone.

## Left open

- `a_leaver_tells_its_neighbours_that_the_view_has_taken_effect` fails about 1 seed in 1,000, as it did before these changes, and none of the suite's 200. The store is wiped, and
  the leaver's last words reach nobody, so the rest refuse aloud. Every other script passes 2,400 seeds.
- With every schedule given a straggler, and the lasting fault put off at random, 1 of 20,000 missed the bound on a store's outage. The
  ring was waiting for a script that did not call `catch_up()`, as it would with the store up.

## Planted bugs

At `273357b` all 104 are caught. So were the 100 at `134d38a`: 42 by random schedules, 36 by a script, 15 by the simulations of the collectives and of the rendezvous, and 7 by a
unit test. Ten are named for catch-up, seven for the rendezvous and two for failure detection.

Eight older ones were caught only by unit tests. One already had a script too, and three have one now: corrupt history, rivals for one
version of the store, and time for an absent worker to replace one end of a cut. The other four stay:

| bug | why |
|---|---|
| a new run takes over the last one's residuals | A version names its ring, which is drawn anew for each run. So the only version that two runs share is that of zeros. |
| a stale member asks only once | It escaped 20,000 schedules, I think because a lost message breaks its link, which stops the member anyway. |
| workers of one machine each fetch for themselves | It costs only traffic, which no promise bounds. |
| an evicted worker answers a collective alone | Not tried. The collectives are a world of their own. |

One script, of a blocked donor, never reached the state that it was named for. Only its planted bug showed that.

At 027e0ad, 756,000 fresh schedules had two failures. Both were [the checker's](archive/bugs/the-checker-counts-a-member-that-missed-the-retry.md), and pass now.
On the protocol of fae8953, **1,020,000 fresh schedules had no failure**: 340,000 of each of the three kinds, from 1,506,000,000 past its first seed.
Then 20,000 fresh transfers passed, and a sweep of the rendezvous [found a bug](archive/bugs/a-restart-leaves-a-conflict-on-the-roster.md). With its fix, the protocol's only later change, that million passed, from seed 1,707,000,000.

After that fix 150 of the 153 planted bugs were caught as they stood, once one that the code had outgrown was planted anew. The other three are caught now:

| bug | what was wrong |
|---|---|
| rivals are named for the version of the store | It no longer compiled. |
| a worker that a flush delivered is written off | It escaped, since a second guard had been added, on the norm. It now takes both away. |
| a restarted worker cannot take its own name back | It escaped, since it now costs only the 10 s until the first process is dropped. It has a unit test. |
