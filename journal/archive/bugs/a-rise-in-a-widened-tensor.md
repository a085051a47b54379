# Under `join`, a middling rise in a widened tensor spoils a later step

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes.

**How it showed.** Steps alternated 5-fold, and three were 50 times larger. In one phase the worst error was 40 to 48 times a step's energy, where 0.2.0 had 0.4 to 2.5. In the other it was 28 to 33, for 390 to 450.

**Cause.** A widened tensor is flushed only at 100 times the usual residual. Below that, `join` let a step feed back up to 64 times its own energy.

**Fix.** A widened tensor feeds back at most about a step's own norm, as it already did under PyTorch. That costs no bytes.

A larger rise that is still too small for outliers is flushed, in one noisy step, [as any mild spike is](../../bugs/a-spikes-error-returns-under-join.md). That is 6 of [60 drawn patterns](../steps-of-unequal-size.md), where 0.2.0 had 50.

**Test.** `widening::a_middling_rise_among_uneven_steps_spoils_no_later_step`.
