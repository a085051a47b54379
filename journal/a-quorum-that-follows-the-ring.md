# A quorum that follows the ring

## The problem

`workers` was three things: how many found a job, the base of its quorum, and a setting that all must share. A job that had grown from 2 to 4 showed "4 of 2 workers" and went on with any two.
One that shrank in good order stopped at half of its first size. A joiner that said `workers=256` to a ring of 240 was refused. When 9 of 16 hosts lost power, nobody could tell the other seven to go on.

## What keeps two sides apart

It is not `min_workers`. A view takes effect once enough of the *last* ring have acknowledged it (`succession.rs`), and that number is a function of the last ring's view alone. So each view may
have a quorum of its own, with no joint phase as in Raft. `min_workers` only says how few may train, and thereby whether a forgetful store or a silent majority is the case that a ring survives.

## The design

- **Size.** The view has the job's size. It grows to the number of members. When a worker leaves, is written off, or is said to be gone, it falls to the places that are still held. A death, an eviction or a `close()` keeps its place, since a launcher will fill it.
- **Quorum.** By default it is a majority of the size. An explicit `min_workers` stays as given, as before. A view changes the quorum only if its members and its leavers are a quorum of the last. So leavers need not stay, unless `min_workers` is explicit.
- **Founding.** `workers` is compared only between founders. With an explicit `min_workers`, most of them begin the job shortly before `join_timeout` would have failed it.
- **Resize** needs nothing of the ring. The launcher drains hosts or seats more, and the size follows.
- **The operator's word** is written into the store's copy of the view, by compare-and-swap, and names incarnations. So whoever writes the next view has read it, and it cannot touch a restart. Members take the named for proved dead.
  It is refused while the store is doubted: the swap would wipe the doubt, and the dead may have made later rings that the store has lost.

## What cannot be had

A true word is safe whatever the store does. A false one is safe while the store remembers. A false word *and* a store that then loses it, while the cut lasts, lets both sides go on.
The named majority then sees just what it would see had no word been given: a silent minority and an empty store. In that case it is promised to go on.

It could be closed by a lease: a stopped ring that has missed the store for a minute would never restore it, and the word would wait out that minute. But a coordinator that dies with one worker, and is replaced five minutes later,
would then end the job. That is far commoner than a false word, a lost store and a lasting cut together. So `ringsum hosts --gone` calls each named worker first, and the guarantees state the limit.
`one_side_goes_on_though_the_word_on_the_dead_is_false_and_the_store_then_loses_it` shows it, and is expected to fail.

## Options that were dropped

| option | why not |
|---|---|
| A majority of the last ring, whatever made it smaller, as in dynamic voting | Deaths one by one would take 256 workers down to 2 within seconds, and scripts that wait for their restarts would train on alone. Now a death lowers the size only after `write_off_after`. |
| `close()` gives up a place | Whether the rest go on would depend on whether a view came between two closes. A script that raises inside `with` closes too, and is restarted. |
| An explicit `min_workers` as a floor under a majority | `min_workers=5` of 16 goes on with seven today, and must still. |
| The size falls by one for each departure | If newcomers had filled the places of the dead, their write-offs would count twice. A reader of the design found that. The size now falls to the places still held. |
| The word in a key of its own | It would need its own doubt, a second read in each view change, and a rule for a writer that had missed it. |
| The word writes the residuals off | It says that processes are dead, and not that their disks are. |
| Most founders begin after a short wait, or by default | One that comes later needs a copy of the model, so a script with no `state` that works today would fail. |

## What testing found

- **Thirteen existing tests failed**, in two ways that would have stopped users' scripts. A job of one worker had a second come and crash, and then needed both. So a lone worker's quorum now holds for two.
  And a newcomer that left out `min_workers` was refused by a job that had given its default. So a newcomer may leave it out.
- **Words added up in the store**, and after a false one the true one named everybody. A word now replaces the last, and the command keeps only the earlier names that still do not answer.
- **A member that had closed** was not taken off the size when it was named.
- **A false word stayed in the store** if it named both members that watch it. A named member now wipes it by a view change.
- **Each read marked a named member as gone again**, though it had denied that, so a short ring could not be filled: 2 seeds in 25,000.
- **A ring that a lost store had made short** could lack places with [nobody left to name](bugs/a-short-ring-has-nobody-to-name.md). Four seeds in 30,000 showed that.
  [Two other seeds](archive/bugs/two-seeds-of-fleets-fail.md) of those failed, and are fixed.

The family of fleets begins at seed 5 × 2^32. In 4,000 schedules it has about 1,800 each of mass leaves, lost halls, true and false words, 1,800 words that the store takes, and 1,700 restorations of the store.
A fifth end in a permitted refusal, as when all members have died. Twelve planted bugs cover the rules of the size and the word, and two the short start.

Under agents, a `Job` went from 6 hosts to 2 and to 5 in one generation. Three of those were then frozen, and the other two went on about 3 s after `ringsum hosts --gone` was started, of which 2 s are its calls to the named.
That was one run on a busy machine. No step was lost or made twice.

## Forming a ring

Each worker must learn the whole view, so forming is linear for each by nature. The profile was said to be led by the view's serialization. At 1,024 workers on four busy cores, in one run, that was about 4% of the CPU time.
The kernel had 51%, and a fifth of that was in file lookups, probably each worker's scan of the one machine's folder of residuals. So the serialization was left alone. Nothing was measured at 4,096.
