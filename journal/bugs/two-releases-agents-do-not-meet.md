# Two releases' agents do not meet

**Partly fixed.**

**Found by.** A trial of an upgrade that missed a host.

**How it showed.** After an upgrade that misses a host, each release's agents start the command, and only their workers are refused.

**Cause.** The roster's form has changed, and so has its key. No sum is wrong.

**Fix.** A new agent first reads the old key. If that roster is running it calls the roll there, and is refused once an old agent answers. **It stays open** for agents of 0.2.0 that start with or after the new ones, and are enough to run. Only a false roster under their key could stop them, and that would also bar a downgrade.

**Cost.** After a launch of 0.2.0 that was killed, agents under that job's name start `--lost-after` later.

**Test.** `test_an_agent_starts_nothing_beside_the_running_agents_of_an_earlier_release`. What is left has none, since it is what 0.2.0's own code does.
