# A worker with a bad card had its healthy neighbours evicted in turn

**Fixed.**

**How it showed.** In about one seed in 1,000 of `a_worker_whose_links_keep_breaking_is_evicted`, the ring formed twenty times
and more before the right worker went.

**Cause.** A worker blamed itself once two of its links had each broken four times. The other end of each link could count
four first, and be evicted, so that the count here stayed at three.

**Fix.** A worker also blames itself after five breaks with no commit, if at least two links have each broken twice.

**Test.** `breaks_of_several_links_count_together_and_are_ours`, and that script, which passed 6,000 seeds.

**Cost.** On a network that breaks everybody's links, workers ask to be evicted sooner. None is below `min_workers`.

**Attack.** Two resets of three workers' links, during one long step, were then enough for healthy workers to ask for eviction, in 48 seeds of 200. The breaks
must now also span four rings, as those of one link must. The script `two_resets_of_many_links_evict_nobody` shows it, and the first still passes 6,000 seeds.
