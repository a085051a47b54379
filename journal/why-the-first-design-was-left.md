# Why the first design was left

Its last commit is ace43432, tagged `v0.1.0`.

## What it tried

It carried *any* script through one worker's absence. A restarted worker ran its script's set-up inside a live job, and replayed missed steps through the script's own loop. So ringsum had to know
what state the script kept, where it was in its data, which collective a call stood for, and which files it meant to destroy. The script said none of that. ringsum read frames, scanned the heap,
hooked file operations, probed samplers, and patched PyTorch and five frameworks.

## How we knew that it had failed

The core held under millions of simulated schedules. Above it, testers never ran dry. In one campaign they found 32 bugs, and those who attacked the fixes found about 40 more, most of them new. The
known issues went from some 60 to 126 while they were being fixed, and 74 lost data or were silently wrong. The Python reached 29,000 lines, and the README 8,400 words.

| the cause of a known issue (model-labelled) | count |
|---|--:|
| a lone restart runs its set-up again | 20 |
| the place in the data is inferred | 20 |
| the script's loop does the replay | 17 |
| the intent to resume is guessed | 16 |
| state is guessed | 14 |
| fixed ranks over changing members | 12 |
| saves overwrite any path | 8 |
| signals through shells | 5 |
| the protocol, store or codec | 14 |

What a program means cannot be decided from outside, so each fix was one more guess.

## The options

| option | verdict |
|---|---|
| Go on fixing | It was tried for a whole round, and doubled the list. |
| Lockstep only | Simple, and DDP is its oracle. But a death then costs all work since the last checkpoint, which 1,000 preemptible workers cannot afford. |
| An owned loop only | It would break every released script and framework. |
| **Both** | Chosen. A `Job` is told its state, data and work, and survives anything. Any other script gets what DDP gives it. |
| Lockstep, with rank 0 saving at the moment of a loss | It gained two points of goodput in a prototype, but state that a script changes inside a step ran ahead in silence. |

## What it costs

A script that keeps its own loop no longer skips a late worker, and goes back to its checkpoint when one dies. We estimate 97% goodput with a death every 6 hours and a checkpoint every 15 minutes.
