# Guesses at a secret can be tested offline

**Open.**

**Found by.** A reading of the code.

**How it showed.** Whoever reaches a listener can test guesses at the secret offline, so it must be random.

**Cause.** Keys come from the secret with no stretching. See [the design](../authenticated-connections.md).

**Fix.** None has been tried. Stretching would change the protocol, and only slow the guesses.

**Test.** None: only the time that a key takes to derive would show it, and that depends on the machine's load.
