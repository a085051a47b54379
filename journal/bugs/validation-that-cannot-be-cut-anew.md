# Open: some validations still lack a dead worker's samples

**How it showed.** **Open.** Inside Lightning's `fit()`, a validation from a stream or from a sampler that has fixed its part lacks
the samples of a rank that is gone. So does a Fabric script's own loop over `setup_dataloaders`. Each logs a
warning, and the partial score may pass for the best.

**Cause.** A stream chooses its part by means that ringsum cannot see. Under Fabric the script owns the loop, and ringsum
does not know where an evaluation begins or ends.

**Fix.** None yet. Cutting anew, which fixed plain loaders, has no sampler to act on in a stream. Raising would end a
long job at every restart. Ignoring partial scores would freeze "best" once a rank is gone for good. Under
Fabric, cutting anew at each `iter()` would change `len(loader)` under a script that divides by it. Such a script should use `EvalLoader`.

**Test.** `tests/pytorch/test_lightning_faults.py`, two cases that are expected to fail.

**Cost.** None.
