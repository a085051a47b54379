# A random sampler's own count stood still under the frameworks

**Partly fixed.** A tester of [the fix for random samplers](random-samplers-overlapped-under-frameworks.md) found it.

**How it showed.** With no fault, under Accelerate and Lightning. A sampler shuffled all of one class with the next third of another. In four epochs
it trained on 64 samples of 96, and nothing was said.

**Cause.** Each pass is drawn in a child, so every pass was the sampler's first. The seed changed its order, so it passed the check.

**Fix.** It is refused if a whole number in its attributes, or in a dict among them, differs between the ends of two passes with one seed.

**Test.** `test_a_sampler_that_goes_by_a_count_and_a_generator_is_refused`, in `tests/pytorch/test_own_loaders.py`.

**Cost.** Two more passes as the loader is made. A sampler that counts its passes only for a log is refused too.

**Open.** State in a list or a global is not seen (`test_a_sampler_with_a_cursor_in_a_list_is_refused`). A list also changes when it is shuffled in place,
or caches the last pass as Lightning's does, and those are sound. Drawing all earlier passes in the child would be exact, at a cost that grows with the epoch. That was not tried.

**Attacked.** Samplers that shuffle lists in place, or count within a pass, were rightly accepted. [A cursor that is no plain integer](a-drawn-samplers-float-stands-still.md) still stands still.
