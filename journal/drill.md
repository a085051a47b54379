# The drill: a resume must end with the bits of an unbroken run

`Job` declares its state and seeds each batch. So, without compression and on the same workers, a resume has no right to differ from an unbroken run, and any difference is state that was
not declared. That is the option which the first drill, below, had to reject.

| option | result |
|---|---|
| scan the heap for what changes | The prototype of `Job` did. It refused tqdm, `weight_norm`, rotary caches, torchmetrics and `torch.compile`, and missed `itertools.count`. |
| two runs from the start, one of them broken | Not built. The script would have to seed its first weights. |
| **one unbroken run that saves half way, a rollback, and a resume** | Two launches, and a third only after a difference. About 250 lines, where the first drill had 1,650. |

- **The log is compared too.** An undeclared average changes no declared state, and shows only in a score.
- **There is no tolerance.** A third run says whether two resumes agree. If they do not, the drill says so and fails, where a threshold would have to guess.
- **The kernel still guards the user's files**, since [a drill once damaged some](archive/bugs/drill-damages-real-files.md). One call to bubblewrap replaces 260 lines of our own mounts and Landlock.
  Its overlays let the script run in its own folder, so `--link` is gone. The cost: a container that allows Landlock and no mount namespace now needs `--unconfined`.
- It no longer looks for files that a restart overwrites, or for sums divided by the world size. `Job` owns the log and the mean, and a lockstep script gets what DDP gives it.

A drill of the tests' script took 35 to 43 s for three launches, with three drills at once on four busy cores. The faults that it has found were planted by its author.

## The first drill: hold a new process against those that stayed

ringsum cannot see a script's own counters, or what it does to files. Most such faults raise nothing: a restarted rank 0 writes
`step-5.pt` a second time, or trains with the dropout rate of step 0. The drill has to find them, although any fault changes who counts in a step, and so every later weight and loss.

| option | against |
|---|---|
| compare a faulty run's weights and files with an undisturbed run's | They differ by right, and a `Loader` makes more steps. Any tolerance either hides a lost average or cries wolf. |
| replace the gradients with a function of the step, so that two runs are equal | The script would no longer train, and its best loss, plateaus and early stopping would not behave as they do. |
| only look at exit codes and `Diverged` | It finds what production would have said aloud, and nothing else. |
| **read the script's variables, and compare within one run** | It needs rules for what is state and what is a temporary. |

Only the last was built. Replicas are equal bit for bit, so whatever is alike on all workers of the undisturbed run must be alike after a restart, with no
tolerance. What only rank 0 keeps must be what its last process had. A resume is matched to the step with the same weights in the run that was preempted.

### Choices

- **Faults come from inside the worker**, just before it hands in a gradient. So they land on a known step, even in a script whose whole loop takes half a second. A kill
  after the commit would cost the leader that step's save, and blame the script for it.
- **The others slow down while a worker is away.** They cannot stop, since a copy of the model is given out inside a step.
- **The library has one hook**: `import ringsum` installs the probe if `RINGSUM_DRILL` is set. The probe wraps a few methods, and hears of files through an audit hook.
- **Files are judged by the line that writes them**, since their names may hold a loss or a step that differs by right.
- **Each run starts in an empty folder.** A mirror of links would let `torch.save` write through to a real checkpoint.
- **A variable that only reaches `print` is a note.** Nearly every script has a running mean for its log, and a drill that fails all of them would not be read.

### Wrong guesses

- An average on rank 0 that a restart reloads from the last checkpoint was first let pass. It has lost every update since, and a test showed the miss.
- Whether a second model is in `eval()` mode counted as state, and failed a sound script. Now only the trained model's mode does.
- Lightning raises from its own handler when SIGTERM comes to workers a step apart. A preemption's errors now count only if the script has a handler itself.

### Results

All seven training examples pass, in 37 to 141 s each on a busy machine. It named the faults of eleven variants of `tests/drill/script.py`, but those were
written with it, and so are no measure of what it finds in a stranger's script. It came to 1,270 lines, against an aim of 700.

Someone who had not seen it then wrote ten plain loops with a fault each, from one template. At `6ab5a2c` **it named nine**, two of them without
the line. It missed a leader that sleeps in place of a barrier. It also failed the one sound control: a function that saved both `checkpoint.pt` and
`best.pt` made them one series, and the resume seemed to take an old one. Names must now be alike but for their digits.

After the rule for a job's end changed, the same nine were named again, and the control passed. The untracked average is now named by `DataParallel`'s own error. On a crowded machine Lightning's example made only 50 steps,
and its CSV log was taken for a checkpoint that the resume ignored. Logs no longer count as one.

### How long it takes

At `844b14b` every example passed, four at a time on 32 cores, at a load of about 10. The aim is under 180 s, and three miss it. We have not tried to shorten it.

| JAX | speech | SpeechBrain | Accelerate | Trainer | Lightning | Fabric | the recipe |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 70 s | 129 | 152 | 164 | 170 | **180** | **188** | **252** |
