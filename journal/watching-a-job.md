# Watching a job: ask one member, from outside

Watching must not slow a step, nor cost more at 1,000 workers than at 2.

| option | cost of a look | against |
|---|---|---|
| every worker writes its figures to the store | a write for each worker | load on the store, which a healthy step otherwise never touches |
| every worker serves metrics | a scrape and a port for each worker | a thousand series that mostly say the same; the culprit is found by eye |
| **one member answers for all** | one read and one call | only what adds up a tree: sums, and the one worst |

Only the last was built. The vote already carries sums up a tree and the commit carries them down, so
every member holds the whole ring's figures. It keeps the last 32 steps, and looks up names only when
asked. The page and the metrics are served by the command and not by a worker, so no trainer opens
an HTTP port, and they still work when the job does not. The price is that nobody can ask how long
one healthy worker took, and that the plots start when the server does.

The plots are 20 lines of SVG. A library would have had to be copied into the package, since the
page may fetch nothing from outside.

## What looking at the real thing showed

- **A paused worker was not named** until `patience` ran out, since it cannot answer the roll call
  that finds a hung trainer. Its neighbours now enter it on the roll after 2 s of silence.
- **A wrong advertised address hid itself.** Links work both ways, so the worker stalled the ring for
  one `patience`, was left out, dialled everyone itself, and came back. The status then showed a
  healthy ring, which any change could stall again. A worker now has a member dial it before it asks
  for a seat. If that fails it stays out, and both its log and the status show the address.
- **The error read 6e-7 at 2 bits**, because a few large values that were summed exactly outweighed
  the gradient. Exact tensors no longer count in the status, and it reads 0.28.
