# A random sampler's cursor stood still unless it was a plain integer

**Fixed**, by a refusal. Found by a tester of [the fix for a sampler's count](a-drawn-samplers-count-stands-still.md).

**How it shows.** With no fault, under Accelerate on two workers. A sampler shuffles a fixed quarter of the data with the next third of the rest. Its cursor is an attribute:
a float, as a curriculum's share would be, a tensor, an `itertools.cycle`, or an integer in a `SimpleNamespace`. In three epochs the job trains on 48 samples of 96,
and exits 0. By `set_epoch()` it has all 96, and with a plain integer it is refused.

**Cause.** [Each pass is drawn in a child](random-samplers-overlapped-under-frameworks.md), and the check for state compared only some integers.

**Fix.** `torch/remembering.py` replaces that check, and asks what the sampler does. In a child it makes the same pass by the same seed up to 64 times. All must give the same
batches, wherever the state is kept. They must also leave the same values in its attributes, helpers, classes, closures and globals, since a count may tell only much later.
Only a shuffle in place may be forgotten: what holds the same values after a pass, in an order that depends on the seed, is put back between the passes. A rotation is no such thing, and a shuffle
that only the next pass would read is refused too.

**Not chosen.** To make all earlier passes again in the child costs more with each epoch, and is wrong if the script resets the sampler. To make them in the worker
puts a restart out of step if the script changes the sampler between epochs.

**Test.** `tests/pytorch/test_remembering.py`, with twelve samplers that must be refused and eleven that must not, and the two former expected failures in `test_own_loaders.py`.
Under Accelerate on two processes, a cycle and a helper's float were refused at `prepare`, and a list that is shuffled in place had no repeat through a restart.

**Cost.** A history that is kept only for a log is refused, as is a list that the first pass both makes and shuffles in place. For a million samples the check took 5 s on a busy machine, and 14 to 19 s with a shuffle in place.

**What it cannot see**, by reading. State that changes no batch within those passes and that cannot be read either, as in a file, an iterator or a generator's frame. A list that one pass both rotates and shuffles in part.
A sampler whose passes share few samples is [not seen to be in step](sampler-counts-its-own-epochs.md), and so is neither checked nor drawn in a child.

**Attacked.** The twelve tests of a refusal fail on the code before. Of 27 samplers in usual styles, 20 passed the check. Three that only shuffle in place, and used to run, were refused under Accelerate:
a list of objects with `__slots__`, a NumPy array of objects, and a record array. The check also refuses an `array.array`, a list made in the first pass, and a list of samplers of which one has its own generator. It raises on a helper whose `__dict__` has a key that is no string.

The three, the `array.array` and the odd key are fixed, and the tester's script is OK: `test_a_shuffle_in_place_is_seen_whatever_holds_the_items`.
The other two are still refused: `test_a_sampler_may_make_its_list_in_its_first_pass` is expected to fail.

That is fixed, and the tester's script is OK: `test_a_shuffle_in_place_is_seen_whatever_holds_the_items`.

**Attacked again.** A list of objects with slots that is shuffled in place is now accepted. A list of `pathlib.Path` is still refused, as it was before.

Paths are fixed: `test_a_sampler_may_shuffle_paths_in_place`.
