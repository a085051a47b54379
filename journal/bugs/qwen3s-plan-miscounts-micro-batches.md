# Under its `tp_plan`, Qwen3 miscounts micro-batches

**Now.** A limit that plain PyTorch has too, which `tests/integrations/test_stock_limits.py` shows. ringsum does not refuse it.

**How it shows.** Under `Job(replica=mesh)`, with Hugging Face's `tp_plan="auto"` and two batches for a team in a step, the weights differ from one process's. Nothing is said.

**Cause.** Qwen3 norms each head, so each process has only a part of those norms' gradient. The plan adds a hook that sums `.grad` over the processes after every backward pass.
The second pass thus sums the first's gradient again, and on two processes the first batch counts twice.

**Whose it is.** A tiny Qwen3 made four steps of two batches on two processes, at `bits=32`, once in each way.

| largest difference in a weight | |
|---|--:|
| `Job` against one process | 6.7e-3 |
| the same plan in a plain loop, without ringsum, against one process | 6.7e-3 |
| `Job` against that plain loop | 0 |

**Way round.** Give each team one batch in a step.
