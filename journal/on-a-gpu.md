# The first runs on a GPU

On 2027-01-06, at 6a7cdcf: one H200, shared by all workers, with PyTorch 2.11 and CUDA 13.0. The suite itself runs on PyTorch 2.16.

| what ran | result |
|---|---|
| Three workers through a kill and a freeze, with the host far ahead of the device: plain, on a side stream, with accumulation, in bfloat16 and compressed | All ended with the same weights. At 32 bits every average was its members' mean, to 8e-8 in float32. |
| The 74 tests that need CUDA | 69 passed as they stood. The other five are below. |
| `ringsum bench` with one worker and 1.2e9 values, in float32 and then bfloat16 | One exposed 93 ms a step. The other was stopped at a limit of 70 s, and its output does not say which it was. |

**The replicas' parity test crashed in its reference**, which is plain HSDP. `DTensor.full_tensor()` of a CUDA tensor on Gloo crashes that PyTorch, in a
script of seven lines without ringsum too. The test now gathers those shards on the CPU, and passed. `model.save` of a sharded state makes the same call, so
give replicas on GPUs NCCL, as their guide says.

**Two forms of `test_an_average_is_not_copied_when_the_script_has_no_view` took the upload itself for a copy.** PyTorch counts that as a write, and does not see
the simulated device's. The test now allows one write for each upload into that memory, and no other. That form has not run on a GPU.

**[Two parity tests miss their tolerance by 1.4%](bugs/a-scalar-misses-parity-on-a-gpu.md).**

No GPU could be had for more. Not run: NCCL, several GPUs, saves and resumes, `Loader` and the frameworks.

Every request since then has got no machine, the last on 2027-01-10. So nothing that has changed since 6a7cdcf has run on a GPU: not `Job`, the codec's kernel, or the study of 100e6 parameters.

**That machine cannot run all of `make gpu`.** A `Job` needs PyTorch 2.13 for `fully_shard` and 2.14 for tensor parallelism, so 2.11 refuses those tests. Replicas of a whole model need neither.
On a CPU with 2.11, the three tests of `Job`'s faults on the simulated device pass.
