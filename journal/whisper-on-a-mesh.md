# Whisper on a mesh, from the documents alone

Tensor parallelism under `Job` had met only the tests' small transformers. So a real model was ported from README.md and docs/, before any of python/ was read.

## The port

`openai/whisper-small` was tuned on Debian's Italian Asterisk prompts, at 16x. Its positions were cut to 4 s of audio, which leaves 241e6 parameters.
To fit three cores and 25 GB, 85e6 of them were trained. Everything ran on CPUs, with Gloo and PyTorch 2.16, once.

| what | result |
|---|---|
| Two hosts of four processes, with `tp=2` and `fully_shard`, and `start_from` a plain script's file with AdamW, a schedule and an average | It went on from step 2, at that step's rate. |
| SIGKILL to one process, inside an evaluation | Its replica restarted and took a copy. |
| `ringsum pause`, and a resume on two processes a host with `fully_shard` alone | The held-out loss, summed over 103 tokens, was 77.6 at step 12 and 62.0 at step 18. |
| `ringsum fork` at the pause, resumed on one host of four processes, at another rate | It asked for `RINGSUM_ACCEPT`. Its next step had the source's loss, 0.6028835089631783, to the last digit. |
| `ringsum export` of the model and of the average, loaded into a plain model | Their losses were 62.0265 and 80.5399, as the sharded job had logged. The model's six transcripts were the same too. |
| `--dtype bfloat16`, as `model.safetensors` for `from_pretrained` | No key was missing, and the embedding was tied again. Through `load_model`, the average's loss was 80.19. |
| `stacks`, `trace`, `report` | They answered. The report charged the kill to the right host. |

## Stumbles

| stumble | what was done |
|---|---|
| `clip_grad_norm_` fails on parameters of two meshes. The guide said to give every layer a style, but PyTorch has none for a convolution. It cost two launches. | The guide gives two lines that clip such a model. They match plain PyTorch to 2e-8. Its warning against `foreach` optimizers was wrong on 2.16. |
| `generate` goes round the root's forward pass, so the root's weights stay sharded. | The guide names `register_fsdp_forward_method`. |
| A score that decodes and then runs a forward pass is refused, since teams that decode for unequal times come to different layers. The error spoke only of LayerDrop. | The error and the guide say to decode last. Serving two different gathers at once would allow it, and was not built. |
| A pause wrote two checkpoints of one step, which no document said. | The guide says so. |
| No document said which PyTorch a sharded `Job` needs. | By the wheels, 2.13 is the first with `reset_iter_state`, and 2.14 with `register_pre_hook`. The guide and the error say so. |
| `ringsum stacks` showed a replica's first process, which was only waiting for another. | See below. |
| When one of two workers ended with a `JobError`, the other went on waiting for it, as it may for `quorum_timeout`. | Left. It costs only time, and the error is at the top of the output. |

## The stacks of a whole replica

Only the first process is in the ring, so only it can be asked. A process that hung beside it was killed with no word of where it was.

| option | why not |
|---|---|
| Ask over the replica's own links | Python reads them, and a process may hang with the interpreter's lock. |
| Send `faulthandler`'s signal from the first process | It could read frames as they change, which can crash a healthy process. |
| **Each process answers from a Rust thread, on a socket of its own** | Chosen. It reads its stacks as the first does, and answers only its own user. |

One limit is left. While a process is *stopped*, the first often answers nothing at all, probably as it waits for that one's share of the codec. We saw that in four runs of five. The replica ends after `heartbeat_timeout` then.

## The alerts and the dashboard

Prometheus 2.42 scraped a `Job` of three hosts and a spare, through a freeze, a lost host, a rise of the loss, a lost quorum, a pause, and a resume at 8 bits.
It loaded `alerts.yml` as it is, and a copy with times of seconds and a lower count of rings. In the copy none fired while the job was healthy, and eleven of the twelve fired at their fault.
`RingsumSlower` was checked by `promtool test rules`. All 14 queries of the dashboard had data, and `promtool check metrics` found nothing.

Every alert was silent once `ringsum status --serve` itself had died, so `RingsumNotWatched` is new. It fired when that was killed.

Grafana could not be installed. So the dashboard's queries have run, but Grafana has never opened its JSON.
