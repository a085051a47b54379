# One size

## The problem

Three counts said who belongs to a job: its size, the view's absentees, and a sum of both in `succession.rs`. A closed worker was in the size
and not in the list, so no timer freed its place. A replaced one was in the list and not in the size, and still raised the acknowledgements that
an empty store needs. Each difference later stopped a healthy job.

## The rule

The size never exceeds the members and the absentees that hold a place. Each absentee has a timer, and can be said to be gone.

- A closed worker stays listed. Its residual is written off at once, and its entry then has a version that is zero, so checkpoints can be exact.
  The status does not show it.
- Every view that a quorum backs fits the size to those places, and takes one off for each member that leaves. One that lacks a quorum cannot, and so strikes no holder off.
- Succession goes by the size alone. Its floor is still a majority of the members, on which safety rests.
- A newcomer that cannot be given the model gives up before it asks for admission.

The simulator holds every view to this rule. Before the change, 103 of 1,500 schedules of fleets broke it.

## Options that were dropped

| option | why |
|---|---|
| `close()` gives its place up at once. | [As before](a-quorum-that-follows-the-ring.md): whether the rest go on would depend on whether a view came between two closes. |
| The operator's word may name nobody. | It would free places only by hand. |
| A newcomer counts only after its first round. | The size changes only with a view, so that takes a second view change for each admission. |

## What it costs

A replaced worker that returns can no longer help a minority past a silent majority. A job that began with fewer than its `workers` shows a
smaller size after its next view change. Its `min_workers` is fixed, so nothing else follows from that.

Stateless newcomers that die just after their admission still raise the quorum, as any member's death keeps its place.
