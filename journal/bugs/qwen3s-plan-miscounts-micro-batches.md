# Under its `tp_plan`, Qwen3 miscounts micro-batches

**Fixed** under `Job`. A plain loop still has it, which `tests/integrations/test_stock_limits.py` shows.

**Found by.** A trial of a real model on a mesh.

**How it shows.** Under `Job(replica=mesh)`, with Hugging Face's `tp_plan="auto"` and two batches for a team in a step, the weights differ from one process's. Nothing is said.

**Cause.** Qwen3 norms each head, so each process has only a part of those norms' gradient. The plan adds a hook that sums `.grad` over the processes after every backward pass.
The second pass thus sums the first's gradient again, and on two processes the first batch counts twice.

**Whose it is.** A tiny Qwen3 made four steps of two batches on two processes, at `bits=32`, once in each way.

| largest difference in a weight | |
|---|--:|
| `Job` against one process | 6.7e-3 |
| the same plan in a plain loop, without ringsum, against one process | 6.7e-3 |
| `Job` against that plain loop | 0 |

**Fix.** In a team, a replicated plain parameter's earlier `.grad` is set aside while a pass accumulates, and added back after the script's hooks. A tiny Qwen3 then equals one process to the bit in that norm.

**Cost.** Two Python hooks for each such parameter in each pass. Not timed.

**Test.** `test_a_hook_that_sums_over_a_team_counts_each_micro_batch_once`
