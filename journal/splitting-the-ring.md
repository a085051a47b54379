# Splitting `Ring`

`core/ring.py` had 825 lines, and one object for the process, the tensors, the copies and the rounds.

| file | job |
|---|---|
| `ring.py` | the public calls |
| `rounds.py` | each outcome reaches the caller once, through interrupts |
| `pending.py` | a streamed step |
| `outcomes.py` | a `Step` from a native result, and its warnings |
| `copies.py` | when a script's own writes call for a copy |
| `tensors.py` | names, places and bad input |
| `handle.py` | one call at a time, exit and fork |

A step of one worker and 8 values takes 24 µs, against 17 to 18 at ace43432. That also has the notes and the absent tensors in it.

**Removed, as a guess.** A script that changed its state above `allreduce` in every turn was given a second copy, and sat one step out. That assumed that
the donors had made the same change before they copied. It now gets the error that it got if it also called `catch_up()`.

**Kept.** Without these, a documented script would train on other weights in silence.

- A new copy's digest is compared before its first gradient. It is now also compared between two calls of `catch_up()`, where a change used to go unseen.
- A worker that misses the step after its script has set its state takes a copy. That is right whatever the script did.
- A restart's first load is ignored.

`Access.is_interrupt` still looks in an exception's traceback for a signal's handler. A `describe` that fails must only be logged, and a handler's exception must
end the call. We found nothing else that tells the two apart.
