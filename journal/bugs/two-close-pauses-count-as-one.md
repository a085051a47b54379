# Two close pauses count as one

**No fix is possible** for a worker that sends nothing between them. The job ends aloud, and resumes.

**Found by.** The check of the promises on training, seed 499860850: two pauses of 8 s, under 0.1 s apart, with a patience of 15 s.

**Measured.** One of three workers was stopped twice for 6 s, with a patience of 8 s, in one run for each gap. With 3, 10, 30, 60, 120 or 300 ms between, the job went on. With no gap it ended.

**Proof.** The others learn of a worker only from its packets. If it gets no processor between two pauses, they receive exactly what one long pause would give them, and for that they must end the job.

The first case was on a loaded machine, and its logs do not show whether that worker had run.
