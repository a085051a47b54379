# A fault parts a GAN's turns

**Open.**

**Found by.** The checks of `Job`, in four runs. Their rule and the guide were then [changed to fit](../promise-checks.md).

**How it showed.** A step's turns had different batches, or a step had only one turn. Each batch still counted once in each turn, and in order.

**Cause.** Each turn is a round. A worker that is lost between them has its batches dealt again later.

**Fix.** None was tried. The ring would have to hold the second turn until another worker had computed those batches.

**Test.** The checks [list it again](../restored-fault-tests.md), as a known issue. `make test` has none.
