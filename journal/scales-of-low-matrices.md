# Column scales for low and very wide matrices

**The problem.** A column's scale took three bits in each tile, so a matrix of under 24 rows had none. Nor had one so wide that a strip of 32 rows would hold much of its model.
LoRA's first factor is of the first kind, and its columns are input features, whose sizes differ.

**It did harm.** Eight simulated members ran 400 steps of Adam on a noisy quadratic, in which each column's gradient has a size of its own and all columns matter equally.
The figures are the final squared distance from the optimum. Float32 reaches 0.0058, and so does every row below if all columns are alike.

| rows, and bits of a column's scale | bits a value | sizes are log-normal | a tenth are 33 times smaller |
|---|--:|--:|--:|
| 4 rows, none: as all under 24 were | 2.06 | 0.038 | 0.048 |
| 8 rows, 1 bit | 2.23 | 0.0104 | 0.0055 |
| 16 rows, 1 bit | 2.14 | 0.0115 | 0.0055 |
| 16 rows, 2 bits, rounded to the nearest | 2.20 | 0.0055 | 0.033 |
| 4 rows, 2 bits, rounded up | 2.69 | 0.0054 | 0.0091 |
| **2 rows, 2 bits, rounded up, with shorter ladders** | 3.31 | 0.0054 | 0.0056 |
| **4 rows, the same** | 2.69 | 0.0053 | 0.0056 |
| **8 rows, the same** | 2.36 | 0.0054 | 0.0056 |
| 24 rows, 3 bits | 2.19 | 0.0052 | 0.0055 |

**The choice.** In a strip of 2 to 23 rows, a column's scale has two bits. A very wide matrix has strips of 16, 8 or 4 rows.

I first kept every shape under 2.25 bits, with one bit from 8 rows up and none below. That left half the harm at 8 rows and all of it at 4, and accuracy comes before 16x.

Two bits are too coarse for Chebyshev's inequality, so the tile checks that its scales add little noise. Dropping them when they failed that check gave the table's 0.033 and 0.0091.
Now the tile first tries the same rungs on two shorter ladders.

**What is left.** A matrix of over 32,768 columns is still taken for a vector if its model has fewer values than 256 such rows. [A fix was undone](bugs/a-very-wide-matrix-has-no-column-scales.md).
