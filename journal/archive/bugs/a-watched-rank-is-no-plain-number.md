# A rank that notices tests breaks YAML, `torch.load` and `torch.compile`

**Fixed** for those three, also where another program loads the file. **Given up** for any other library that wants exactly an `int`.

## How it showed

In the attack on [the fix that made it](a-checkpoint-stands-in-for-an-export.md). It needs no fault: only a rank above 0, read after training or after
Accelerate's `save_model()`. `yaml.safe_dump` raised, and `yaml.dump` wrote a Python tag. `torch.load` refused a file that held the rank.
A compiled function that called `dist.get_rank()` failed an assertion of PyTorch's.

## Cause

The rank is a subclass of `int`, and these go by the exact type. Pickle can write a subclass only as a call, which `weights_only` refuses.

## Fix

YAML's dumpers are told of it, a process that imports an integration lets `torch.load` call `int`, and the compiler gets the plain number.

When `torch.save` meets such a rank it starts again with Python's own pickler, which can be told to write a plain number. Other files are written as before.
So is one in the format of before PyTorch 1.6, or with a `pickle_module` of the script's, which another program loads after `add_safe_globals([int])`.

A plain `int` cannot notice a test, so no number does for both. A library that checks the exact type raises, and `int(rank)` cures that. Without the subclass a job would exit 0 with its export missing.

## Test

`tests/pytorch/test_watched_ranks.py`, where `test_a_library_that_wants_exactly_an_int_takes_it` is expected to fail. The compiler is in
`test_a_worker_that_the_script_passes_over_at_its_end_cannot_vouch[accelerate]`.

## Cost

A test of the rank inside a compiled function is not seen. A file that holds the rank is pickled twice, though its tensors are written once.

## Attack

`torch.save` of a whole model, sparse tensors, NumPy arrays, modules 40 deep and an object that pickles or saves the rank as it is pickled all worked. A small file has the same bytes as with a plain rank.
