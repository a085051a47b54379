# After a copy from a later epoch, a save ends the worker and blames the script

**How it showed.** Twice in the second check of the promises, under Accelerate (seed 1541340) and Fabric (1541344), both with `history=0`.
Every worker saves `step-{model.step}` at each epoch's end. One was frozen, was given a copy from a later epoch, and raised `Unsupported`:
"w1 saves step-73, and the others do not. Save on every worker ... at steps that depend on model.step". The script does just that.
The others went on, and no checkpoint was harmed.

**Cause.** The worker ends its old epoch alone, and so saves where the others do not. `agree_on_path` excuses that `CallMismatch` only
if the path exists already, and a name made from the copy's step does not. This is from the records and the code, and was not reproduced at will.

**Fix.** **Open.** None has been tried. A restart brings the worker back.

**Test.** None yet.

**Cost.** None.
