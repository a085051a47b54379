# Trainer did not refuse `fsdp=` on a CPU

**Fixed.** A tester reported it, against P88.

**How it showed.** `TrainingArguments(use_cpu=True, fsdp="full_shard")` was accepted, so a trial on a CPU did not show the refusal.

**Cause.** The check asked Accelerate, which drops FSDP on a CPU.

**Fix.** The argument itself is checked.

**Test.** `test_trainer_refuses_fsdp_on_a_cpu_too`.

**Cost.** None, but for such a script.

**Attacked**, by reading and by its test. The default of the argument is not refused. Nothing was found.
