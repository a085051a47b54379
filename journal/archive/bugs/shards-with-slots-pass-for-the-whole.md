# Shards whose rows had `__slots__` passed for the whole dataset

**How it showed.** A tester of the clients gave each worker `manifest[rank::3]`, of `dataclass(slots=True)` rows. 80 of 120
samples were never read.

**Cause.** The search for a dataset's rows looked only into `__dict__`, and knew few kinds of table.

**Fix.** It reads slots too, and `deque`, `array`, and the tables of pandas and Arrow.

**Test.** `test_shards_are_refused_whatever_holds_their_rows`. pandas and Arrow are not dependencies, and were tried by hand.

**Cost.** Whole datasets whose rows of these kinds differ between workers, as by a path, now need `is_whole=True`.

**Attacked** by another, lightly, with real processes. A whole dataset is not refused whose slotted rows hold a hashed `Path`, a `UUID` and a
`Fraction`, beside a short `deque` that differs by rank. pandas and Arrow were not tried.
