# Status shows another ring

**Fixed.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** `status --job` shows a script's second ring in place of the one that was named.

**Cause.** The latest ring's name replaced any other.

**Fix.** All names are kept, and the latest stands in only for one that no ring has had.

**Cost.** None.

**Test.** `test_another_ring_stands_in_for_the_launchers_name_only_if_none_has_that`.
