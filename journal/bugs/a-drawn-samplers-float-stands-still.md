# A random sampler's cursor stands still unless it is a plain integer

**Open.** Found by a tester of [the fix for a sampler's count](a-drawn-samplers-count-stands-still.md).

**How it shows.** With no fault, under Accelerate on two workers. A sampler shuffles a fixed quarter of the data with the next third of the rest. Its cursor is an attribute:
a float, as a curriculum's share would be, a tensor, an `itertools.cycle`, or an integer in a `SimpleNamespace`. In three epochs the job trains on 48 samples of 96,
and exits 0. By `set_epoch()` it has all 96, and with a plain integer it is refused.

**Cause.** Each pass is drawn in a child. `counts_passes` in `torch/drawing.py` compares only integers and `itertools.count`, and `_held` enters only iterables and datasets.

**Left to try.** Compare floats, and tensors of one element, and enter plain objects. That would not see an iterator.

**Is the fix worse than the old bug?** No. It only refuses more, and these samplers stood still before it too. They have done so since [passes are drawn in a child](random-samplers-overlapped-under-frameworks.md).

**Test.** `test_a_sampler_with_a_cursor_that_is_no_plain_integer_is_refused` is expected to fail.
