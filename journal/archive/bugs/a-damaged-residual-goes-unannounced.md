# A damaged residual was dropped, and no view said so

**Fixed.**

**How it showed.** In the simulator, once residuals could rot. Only the worker's own log told of the loss, and `write_offs`
never did, if the worker was evicted just after that step, or found the damage in the flush that let it leave.

**Cause.** Word of the damage was a proposal, and a worker outside the ring drops those. A leaver took itself for flushed
before the commit, which tells of the damage, had been carried out.

**Fix.** The proposal waits for the worker's return. A leaver decides only once the commit has been carried out.

**Test.** The scripts `a_loss_is_announced_though_its_worker_is_evicted_first` and `a_leaver_announces_its_loss_first`.

**Cost.** A leaver with such a loss must be admitted again before it goes.

**Attack.** It was read. `flipped_residual_bit` announced its damage in 21 jobs of 22. The other, on busy cores, had right sums and no write-off, and its log was not
kept. [The job had most likely ended before the next view](damage-in-the-last-steps-is-never-listed.md).

## The worker dies first

Word of the damage was only in the process's memory, from the commit that dropped the part until a view announced it. The file was sound again
by then, so a restart had nothing to report.

**Fix.** The seal's page has the number of the ring that dropped the part. It is written before the seal, passed on to each later version, and cleared
once a later view lists a write-off in the worker's name. A restart proposes it again. A new run announces it with what the last one left, as NaN if
that is otherwise zero. A worker that never returns has its whole residual written off anyway.

**Test.** `test_a_damaged_residual_is_announced_though_its_worker_dies_first` and `test_the_next_run_announces_damage_that_a_last_flush_dropped`.
The simulator's files keep the word too.

**Cost.** One word in the seal's page. A death between the view and the clearing may announce a loss twice, if a new run follows.

**Attack.** No checksum covers the new word. One flipped bit there named a ring so far ahead that no view could answer it, and the ring changed every other step for good,
with a false write-off each time. Such a number is now announced once, and cleared (`test_damage_to_the_word_of_a_loss_does_not_end_ring_after_ring`).

## The step was a flush, and the files are lost

The residual is then zero, so nothing was written off, and only the lost files knew. No sum was wrong.

The others must hear of it before the step can commit. The vote cannot tell them, since a view may commit a step for which the dead
worker never voted. Nor can the roll, which may leave before the damaged chunk is checked.

**Fix.** Each chunk's frame names the lowest rank that has dropped anything, and relays pass that on. Every member that commits the step proposes the write-off.

**Test.** `test_damage_that_a_flush_dropped_is_announced_though_its_machine_is_lost`. The others' word now covers for a worker's own in the two scripts above,
so three more damage two workers at once, and planted bugs use the leavers'.

**Cost.** Two bytes in each frame's header, and one for each chunk in a shard. After a loss every member reads the store, where one did.

**Attack.** It held. In rings of 3 to 12, three losses each, some in flushes, were listed once and under the right names, and a hung worker replayed those steps
bit for bit. The rank is in the digest that members vote on, and in no sum. 6,000 fresh schedules with rot passed.

## Two workers in one flush

A frame had room for one rank. If a higher one was hidden in every chunk, and was lost with its files, the step's write-off named only the lower.

**Fix.** The header's two bytes now count the ranks, which follow the payload. So every member knows all of them.

**Test.** `test_damage_to_two_workers_is_announced_for_both_though_one_is_lost`, and `droppers_are_no_part_of_the_values_and_cannot_outnumber_the_bytes`.

**Cost.** Nothing in a healthy step. A frame that names anyone is copied once at each hop, and is two bytes longer for each.

**Attack.** It held. In five jobs of 3 to 12 processes, from half of the workers to all were damaged in one step, with and without a flush, and beside a worker that was late.
All had the same sums, and listed each loss once.
