# Ctrl-C at any point of any call

## The problem

An outside test sent SIGINT 20 ms into a 50 ms call, and then called again as the docs said. In 10 of 10
trials the step was lost and the gradient counted twice. The native call looked for signals every
100 ms. One that came after the last look was raised by the interpreter as the call returned, and the
returned step was dropped. Our own test had interrupted only a call that could never commit.

Python runs handlers at the start of every function, after every native call and at every backward jump.
So looking more often cannot help: some code always runs between taking the step and returning it.

## Options

| option | why not |
|---|---|
| Block signals during the call | Python's handlers still run, from the flag that the C handler set. |
| Swap the script's handlers for ours, and call them later | They then raise in our last line. It also works only on the main thread. |
| Count a step as delivered when the caller first reads it | A caller that ignores a result would be given it for ever. |
| The caller passes the step's number, as an idempotency key | Exact, but every script must change. |
| **Keep the outcome in the native object until Python claims it** | |

The claim is an assignment, and only a `return` or `raise` follows it. Neither runs handlers. Refusals and
`StaleGradient` are kept in the same way: a lost refusal would put one worker a batch behind the rest. If the interrupt
comes after a copy and before its `StaleGradient`, the worker itself remembers that it owes one.

What remains is a signal in the caller's own frame, between our return and its assignment. Python 3.11 runs no
handler there after a plain call. It does after `f(*args)` or `next(...)`, and 3.10 does after any call.
`next_step` and `last_outcome` tell the truth in that case, and the docs say so.

## PyTorch

`backward()` returns through autograd and three frames of PyTorch, after our last callback. On a GPU the main
thread sleeps in the engine, so *every* Ctrl-C comes out there, with `.grad` already filled.

| when does a step count as delivered? | why not |
|---|---|
| at the end of our callback | The case above loses it. |
| at `optimizer.step()` | A scaler skips that call, and so may a script. |
| when our own wrapper round `Tensor.backward` returns | It patches PyTorch for the whole process. |
| when the frame of `backward()` ended on a return instruction | It was exact, and was our first choice. But it read the caller's bytecode, and every use of `model.step` could undo a step. |
| **at the end of our callback, with signals held from there** | |

Until the callback's end, an interrupted step is the next "missed" one, and the path that replays steps delivers it again. So a wait of
minutes needs no holding, and the first Ctrl-C ends it. After that we hold only what a handler *raises*, since one that sets a flag should not be a step late.
It is raised at the next forward pass, which is inside the `try` of a script that repeats its step, and after its scheduler's step.

We gave up one thing. An exception that is not a signal's, from a callback that runs after ours, leaves the step counted. A script that
then drops the gradients and repeats the pass gets `Diverged`, unless all workers did the same.

## Taking the gradient back

The caller may overwrite its gradient once a call has raised, so the call must take it back. That used to stop the ring. Fault runs
showed the price: with two signals a second, the job stood still for as long as the store was down.

| option | why not |
|---|---|
| Restart the attempt, counted as a stall part way | Built and dropped. Stalls may restart a round three times, and only where the ring skips. The same run stalled again. |
| Always restart | Once all of a gradient has left, others may be ready, and a view may commit it. A restart would stage another residual over the one that counts. |
| Copy the gradient at the interrupt | 4.8 GB more memory, just when a script is told to stop. |
| **Restart if some has yet to leave. Otherwise let it stand** | |

A gradient that stands needs nothing more of its caller: the member decodes and votes as usual, and the next call returns the step. A view
change could already commit such a gradient, so callers see nothing new. The restart count grew from 2 bits to 16, and every chunk by 2 bytes.
Stalls count in its high bits, so that members agree on the greater of two restarts that are set off at once.

Restarts alone still let frequent signals starve a long step, such as a flush: three interrupts made four attempts. So an interrupted call
only *pauses* its attempt, and leaves a digest of its gradient. A call with the same digest goes on from there, and any other restarts.
Trusting the arrays' identity would cost nothing, but a script may compute another gradient into them, and the sum would then hold half of each.
The digest is one pass over the values at the interrupt and one at the next call, which does not overlap its sum with its backward pass.

## How it is tested, and what that found

Real signals hit such windows by luck. So the tests raise from a profile function at point 0, 1, 2, ... of a
call, where the points are those at which Python runs handlers, until one passes untouched. The fault workload
takes real signals as well. Each of these was a wrong guess of ours:

- "Assignments to `self` run no code." On an `nn.Module` they do, and point 639 of `backward()` counted a step
  that was then delivered again. The count now lives in a plain object.
- "Making an array in Rust runs no Python." The first one does, to find NumPy, and a signal there was a panic.
  Real signals found it in two of three campaigns. We now make one at import.
- "`join` and `leave` can simply be called again." The traceback kept the half-made worker alive under its name,
  and a second `leave` said that the ring was closed.
- The small collectives moved on to their next index before they had decoded the answer. A retry then joined the
  *next* collective.

Afterwards, three PyTorch processes trained for 400 steps with a real signal aimed at each `backward()`. They took
1,135 interrupts between them, and ended with the same weights, bit for bit, as a run that took none.

## What cannot be done twice

In lockstep nothing holds signals, so the delivery of a step is simply made again by the repeated pass. `training` 786424797 found a part that cannot be: after a refusal, or when a large buffer
differs, delivery makes a collective, and an exception in one ends the run. A test of every point then had a second: the step was counted before the `Loader` moved on.

| option | why not |
|---|---|
| Make a collective one that can be repeated. | It has several rounds, and the native side would have to keep each answer until it is claimed. |
| Run it on a thread, and let the repeat wait for it again. | Meanwhile the script may make other calls on the same ring. |
| **Run the collective, the count and the loader's move on a thread, and wait for it in native code.** | |

So Ctrl-C waits for that collective, as it does for any of Gloo's. Every worker has just committed the step, so the wait is long only under a fault. A step with no such collective and no `Loader` starts no thread.

## A `join` that is repeated on half a copy

In `sum` 786424818 an interrupted `join` had written into the state, the job was bootstrapped anew, and the next `join` refused. Holding that with a test found two faults beside it, both under `same_start`.

- **As rank 0, that worker gave its half-written state to all the others before it refused**, and they trained on it in silence. It now refuses when it is first asked to describe it.
- As any other rank, it was given rank 0's whole state, and refused all the same. It now joins. That run had `same_start` and six workers, so this is probably what it met.

Rank 0 must still refuse, since nobody has the state that it had. The checker's rule was wrong to call that a broken P36. It now allows this one error, if the state differs from what the worker had before its first `join`, and the job had made no round. Under `same_start` it allows it only of rank 0.
