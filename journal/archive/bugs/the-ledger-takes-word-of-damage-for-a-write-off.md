# The simulator's ledger took word of damage for the write-off of a whole residual

**Fixed.** The checker was wrong, and the protocol was not. The simulator's sweep found it, in one of 540,000 schedules.

**How it showed.** Seed 8771065668: "conservation: w2 brought in Crumb(156), which is not owed".

**Cause.** These are w2's contributions, and the views between them:

| ring, round | | residual before | after |
|---|---|---|---|
| 1, 0 | commits | none | none |
| 1, 1 | w2 finds damage, seals that word, and dies. The attempt aborts. | none | none |
| 3 | w2 is struck off. Its norm was 0, so nothing is announced. | | |
| 7, 16 | w2 is back, and starts from zero. It keeps the word, since it cannot know that no step dropped the part. | none | Crumb(156) |
| 8 | The view announces that damage. w2 stays a member. | | |
| 8, 17 | | Crumb(156) | none |

So Crumb(156), of a gradient of round 16, was rounded off once and brought in once. But `write_offs` has entries of two kinds, for a whole residual
and for a damaged part. The ledger took this one for the first, since it knew only of damage in steps that committed, and struck out the debt.

**Fix.** A whole residual is written off only as its worker is struck off or admitted. If a worker that has found damage stays a member, or stays
among the absent, the ledger keeps all its debts. That is stricter: after a committed drop, it used to let such a worker lose its new residual in silence.
Every other write-off is judged as before.

**Test.** `a_worker_brings_in_no_residual_that_is_not_owed`. A change to the protocol's messages may shift its seed.

**Cost.** None. A worker may announce damage, with a norm of NaN, to a residual that held nothing.

**Attack.** The seed's replay bears this out: w2 has the same life and residual in rings 7 and 8, and the write-off's norm is NaN. The ledger now demands that NaN too.
