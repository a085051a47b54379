# Replicas were refused when their inputs agreed by chance

**Fixed** for single samples and labels. **Given up** for whole batches that are picked at random from a few.

**How it showed.** Two replicas with different data were told that they had the same, since their first processes had
drawn the same class label in one step.

**Cause.** The check of [repeated data](replicas-train-on-the-same-data.md) compared only first processes, and took one
agreement for proof.

**Fix.** Replicas of one size compare all their processes. They are refused once they have agreed, with no step between
in which they differed, on 6 different samples that not every process has, or in 12 steps. An ordinary batch is still
refused in the first step.

**Test.** `test_replicas_whose_first_processes_draw_one_sample_by_chance_go_on`, and
`test_inputs_of_few_kinds_are_refused_only_if_they_are_drawn_by_the_local_rank`, which draws 300 jobs with 2 to 10 labels.
Both are in `tests/pytorch/test_replica_habits.py`.

**Cost.** Sixteen floats in each step in place of eight, and 16 steps are hashed in place of 8. Inputs of few kinds are
refused later, and not at all in a job that ends first.

**What is left.** If each process picks one of a few whole batches at random, all may pick what their peers pick. That
step is just what a split by `RANK` gives, which must be refused before it is applied. Such a script gives
`check_batches=False`. `test_replicas_that_draw_the_same_whole_batches_by_chance_go_on` is expected to fail.

**Attack.** Under load, one refused job in about 25 stood until `quorum_timeout`, which was
[a bug of its own](replica-exits-with-a-commit-unsent.md). The rule was read for repeats that it now misses. One sample a
process is refused in the third step. Two kinds pass that did not before: inputs of under 6 kinds, which differ between the
processes in under 12 of the first 16 steps, and data that only the first processes of equal replicas share.
