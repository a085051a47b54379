# Two releases' agents do not meet

**Open.**

**Found by.** A trial of an upgrade that missed a host.

**How it showed.** After an upgrade that misses a host, each release's agents start the command, and only their workers are refused.

**Cause.** The roster's form has changed, and so has its key. No sum is wrong.

**Fix.** None. Under one key, agents of 0.2.0 would crash on the new roster, also after a downgrade. To read the old key, an agent would have to call its roll, since a killed launch leaves the same roster as a live one.

**Cost.** None.

**Test.** `test_an_agent_starts_nothing_beside_the_running_agents_of_an_earlier_release` is expected to fail.
