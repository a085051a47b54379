# A random sampler's own count stood still under the frameworks

**Fixed**, and [that fix has since been replaced](a-drawn-samplers-float-stands-still.md). A tester of [the fix for random samplers](random-samplers-overlapped-under-frameworks.md) found it.

**How it showed.** With no fault, under Accelerate and Lightning. A sampler shuffled all of one class with the next third of another. In four epochs
it trained on 64 samples of 96, and nothing was said.

**Cause.** Each pass is drawn in a child, so every pass was the sampler's first. The seed changed its order, so it passed the check.

**Fix.** It is refused if a whole number in its attributes, or in a dict among them, differs between the ends of two passes with one seed.

**Test.** `test_a_sampler_that_goes_by_a_count_and_a_generator_is_refused`, in `tests/pytorch/test_own_loaders.py`.

**Cost.** Two more passes as the loader is made. A sampler that counts its passes only for a log is refused too.

**Attacked.** Samplers that shuffle lists in place, or count within a pass, were rightly accepted. State in a list or a global, or that was no plain integer, still stood still.
