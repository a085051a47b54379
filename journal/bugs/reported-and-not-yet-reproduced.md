# Reported, and not yet reproduced

**Open.** These come from earlier checks. Nobody has reproduced them, or shown that they are gone, so none has a test. The other reports
that were listed here now have files of their own.

- One run under random faults raised `CallMismatch` in a script that makes the same calls everywhere. Several causes of a false mismatch have
  been fixed since, as in [a save](a-save-raises-a-false-mismatch.md) and [a replay](a-replay-skips-a-save-of-one-other.md), but none is shown to be that one.
- [A joiner once had no state for 120 s](a-joiner-had-no-state.md).
