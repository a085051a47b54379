# A healed link is held to an old rate

**Fixed.**

**Found by.** A trial on shaped links, which went from 100 Mbit/s to 40.

**How it showed.** A worker that was evicted for a slow link stayed out for about ten minutes after it healed, if all links had become much slower meanwhile.

**Cause.** It kept the others' old rate for 600 s, unless a probe came to 60% of that.

**Fix.** It compares again, after 8 s and then ever more rarely, once a probe comes to 40% of that rate, or to four times what it was found slow at. A link that has gained less than both still waits for the ten minutes.

**Cost.** Up to seven comparisons in ten minutes, of about a second each, for a link that stays at such a rate.

**Test.** `a_link_is_cleared_once_it_is_as_fast_as_the_others_have_become`. The trial on shaped links was not repeated.
