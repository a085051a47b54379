# A recovery came later than its bound

**Fixed.** Twelve of 1.4 million simulated schedules had no step within the bound. None had a wrong sum. The seeds are those of 6a7cdcf.

| seeds | cause | fix |
|---|---|---|
| 120281246, 4415228356, 8660078784, 8710182832, 8710184965 | A member that could send but not hear accused each member that it called. A suspect that has reported looks like a partition that is healing, so each accusation could hold the ring up for another `heartbeat_timeout`. | A ring with enough members waits a second time only after its first eight writers have had their turns. |
| 8659970607 | Ranks 0 and 1 of 337 were among the paused, which broke the tree. News then went four neighbours at a time, and a writer that had heard from too few tried again only after 0.5 s. | Gossip goes round the silent members of the tree, and writers take their turns afresh once enough have reported. |
| 4415070888 | Three calls of one collective were out during a cut of 0.3 s. They timed out together, counted as three in a row, and stopped a healthy ring just as the store went down. | A call counts only if it was sent after the last one failed. |
| 8660217859, 8660291997, 8710001115, 8710080799, 8710157374 | **The simulator's check was wrong.** Several trainers hung. One that had been skipped twice held up the step under way for a second, as [documented](../../../docs/failures.md). Rank 0 was waiting for that step, so it hung only afterwards, and was evicted in time. | The bound counts that wait, if a hung trainer was seen to insist. |

A change to the messages shifts a seed's story. So each seed was run again with the changes to the view change switched on only from its lasting fault. All twelve pass.

**Test.** The script `deaf_members_do_not_pass_for_a_partition_that_heals`, `a_deaf_member_that_accuses_one_after_another_holds_the_ring_up_only_once`,
`news_goes_round_the_silent_members_of_the_tree_at_once` and `calls_that_were_out_together_count_as_one_when_they_time_out`. The last three have planted bugs.

**Cost.** If links come back over more than `heartbeat_timeout`, the ring goes on without the last of them, which then return as after any cut.
A member that stands in for silent ones tells up to 32 more of each piece of news. A ring of 97 that is split three ways sends about 30% more bytes of gossip.

**Attack.** Rings of 300 with ranks 0 and 1 paused, heals with the first two or nine writers cut from the store, and deaf members all recovered in time.
The cost is real: when five members of seven came back over 1.1 times `heartbeat_timeout`, with the first two writers cut from the store, an early one
was evicted in 7 of 300 schedules, and in none before. Over 17 drawn scripts of staggered heals, such evictions fell, from 87 to 76 of 510.
