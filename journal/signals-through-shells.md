# Which process is the script

`ringsum run` starts a command, which is often a shell in front of the script. A scheduler's warning must reach the script, and when a scheduler signals every
process, the launcher must not kill a script that is saving because its shell has died.

## What failed

The launcher guessed. It warned every process that had a handler, which includes a bash with an `EXIT` trap, which dies of it, and the script's forks, which saved
a stale state. It waited for processes by their executable and their parent's, read shells' exit codes for signals, and allowed 5 s for its own signal to come.
Four such rules left five known issues, two of which lost a checkpoint.

## The options

| option | why not |
|---|---|
| Signal only the command, and document `exec` | A script behind a shell loses its last save, in silence. |
| Stop the job through the ring | Right for `Job`, but a script's own handler needs its signal. |
| **Be told** | Chosen. |

`join` leaves its process id in the launcher's folder. A warning goes to those processes alone, and a worker lasts as long as its command or one of them. Only
SIGKILL of the command ends them all at once. Before any process has joined there is nothing to save, and a warning goes to all that handle it.

A shell's own trap for SIGUSR1 no longer runs once its script has joined. `tests/launch/test_scripts_behind_shells.py` has seven kinds of front, each with three
ways to be signalled.
