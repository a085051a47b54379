# A quorum that follows the ring

## The problem

`workers` was three things: how many found a job, the base of its quorum, and a setting that all must share. A job that had grown from 2 to 4 showed "4 of 2 workers" and went on with any two.
One that shrank in good order stopped at half of its first size. A joiner that said `workers=256` to a ring of 240 was refused. When 9 of 16 hosts lost power, nobody could tell the other seven to go on.

## What keeps two sides apart

It is not `min_workers`. A view takes effect once enough of the *last* ring have acknowledged it (`succession.rs`), and that number is a function of the last ring's view alone. So each view may
have a quorum of its own, with no joint phase as in Raft. `min_workers` only says how few may train, and thereby whether a forgetful store or a silent majority is the case that a ring survives.

## The design

- **Size.** The view has the job's size. It grows to the number of members. It falls by one for each worker that leaves, is written off, or is said to be gone. A death, an eviction or a `close()` keeps its place, since a launcher will fill it.
- **Quorum.** By default it is a majority of the size. An explicit `min_workers` stays as given, as before. A view changes the quorum only if its members and its leavers are a quorum of the last. So leavers need not stay, unless `min_workers` is explicit.
- **Founding.** `workers` is compared only between founders. With an explicit `min_workers`, most of them begin the job shortly before `join_timeout` would have failed it.
- **Resize** needs nothing of the ring. The launcher drains hosts or seats more, and the size follows.
- **The operator's word** is written into the store's copy of the view, by compare-and-swap, and names incarnations. So whoever writes the next view has read it, and it cannot touch a restart. Members take the named for proved dead.
  It is refused while the store is doubted: the swap would wipe the doubt, and the dead may have made later rings that the store has lost.

## What cannot be had

A true word is safe whatever the store does. A false one is safe while the store remembers. A false word *and* a store that then loses it, while the cut lasts, lets both sides go on.
The named majority then sees just what it would see had no word been given: a silent minority and an empty store. In that case it is promised to go on.
