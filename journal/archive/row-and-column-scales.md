# Row and column scales that are the same everywhere

Every member derives these scales from past sums, and decoding depends on them. One differing bit
would split the ring. Yet threads decode chunks in any order, and float addition depends on order.

| option | for and against |
|---|---|
| a second pass over the sums at commit | simple; reads the whole model again, on the critical path |
| atomic integer adds | one for each column of each chunk, and each waits for the streaming stores before it |
| **integers, on a sheet for each thread** | any order gives the same total; commit adds up only the sheets that were used |

Integers need a unit, and gradients span 80 decades.

- **Columns** count each value's share of its own block's energy. That needs no unit, and a spike
  counts for no more than any other step. Tall matrices tally a sample of their blocks, picked by the
  block's key.
- **Rows** count in 2⁻³² of the last step's largest block, since a maximum does not depend on order.
  If that moves by more than 2¹⁸, the step is left out. When rows are a multiple of 256 long no block
  spans two, and there are no row scales at all.

The running means are of shares of a step's total, so a change of loss scale changes nothing.

We considered updating each scale by a factor, from the sums after they had been divided by it. That
needs no unit for rows either. But it would follow a row's typical size and not its mean square, so a
rarely touched embedding row would sink to the floor, and flood its neighbours with noise when
touched. We did not build it.

The simulation done before the code put a floor under the product of the two scales. We put one
under each, so that a block within one row takes its weights straight from the columns' array.
