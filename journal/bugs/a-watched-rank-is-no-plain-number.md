# A rank that notices tests breaks YAML, `torch.load` and `torch.compile`

**Fixed** for those three inside a job. **Open** for a file that another program loads, and for any other library that wants exactly an `int`.

## How it showed

In the attack on [the fix that made it](a-checkpoint-stands-in-for-an-export.md). It needs no fault: only a rank above 0, read after training or after
Accelerate's `save_model()`. `yaml.safe_dump` raised, and `yaml.dump` wrote a Python tag. `torch.load` refused a file that held the rank.
A compiled function that called `dist.get_rank()` failed an assertion of PyTorch's.

## Cause

The rank is a subclass of `int`, and these go by the exact type. Pickle can write a subclass only as a call, which `weights_only` refuses.

## Fix

YAML's dumpers are told of it, a process that imports an integration lets `torch.load` call `int`, and the compiler gets the plain number.

Another program still needs `torch.serialization.add_safe_globals([int])`, as its error says. Nothing is lost. Left to try: have `torch.save` replace the number.

## Test

`tests/pytorch/test_watched_ranks.py`, where `test_any_program_loads_a_file_that_holds_it` is expected to fail. The compiler is in
`test_a_worker_that_the_script_passes_over_at_its_end_cannot_vouch[accelerate]`.

## Cost

A test of the rank inside a compiled function is not seen.
