# A healed link is held to an old rate

**Open.**

**Found by.** A trial on shaped links, which went from 100 Mbit/s to 40.

**How it showed.** A worker that was evicted for a slow link stays out for about ten minutes after it heals, if all links have become much slower meanwhile.

**Cause.** `SlowLink::tick` keeps the others' old rate for 600 s, unless a probe comes to 60% of it. By then `write_off_after` may have taken the residual.

**Fix.** None has been tried. It could compare again once its own rate has risen far above the slow one.

**Test.** `a_link_is_cleared_once_it_is_as_fast_as_the_others_have_become` is expected to fail.
