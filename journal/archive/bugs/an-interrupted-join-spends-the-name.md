# An interrupted `join` spent the job's name

**Symptom.** `test_signals_and_forks_at_any_moment_break_no_promise` failed once: a worker's repeated `join` raised `NameSpent`, and the worker ended with code 70.

**Cause.** Dropping a healthy ring [finishes its job](../../a-name-serves-one-job.md), if it "has made a step". That was judged by the job's latest round, which a late joiner knows before its script has seen anything.
Python handles a signal that came in the last moments of the native `join` as that call returns, before the ring has a name. So the ring was dropped, and wrote its mark.

An interrupt at each of the several hundred points that `Interruption` knows did not show it, in 57 s: a profile hook gets no event when a native *constructor* returns. The test now raises there itself.

**The same kind.** The first three were reproduced, and each has a test.

| case | what happened |
|---|---|
| A late joiner closes or drops its ring before its first step, and tries its set-up again. | It was refused, though a founder may do that. |
| `leave` is interrupted or cancelled. | It closed as finished. |
| Ctrl-C ends the script after its close. | Python ends by that signal, so libc's exit handler never withdrew the mark. |
| `join` refuses a half-loaded or dead copy. | It dropped its own ring in the same way. |

**Fix.** One flag, `can_finish`, is set when a call gives the caller a round, and cleared by a `leave` that is cut short. Only such a ring writes a mark. An uncaught exception withdraws the marks from Python's own exit hook.
`NameSpent` now has a type in Rust too, where `join` used to search the message.

Catching the interrupt in `join` would not do: any Python line can be interrupted, the handler's included. A close that is interrupted needs nothing, since the native call is not, and a second close does nothing.
