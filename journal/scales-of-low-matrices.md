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
| **16 rows, 2 bits, rounded up** | 2.20 | 0.0053 | 0.0056 |
| 24 rows, 3 bits | 2.19 | 0.0052 | 0.0055 |

**The choice.** A column's scale has a bit for each 8 rows, up to three, so it never costs over an eighth of a bit a value. A very wide matrix has strips of 16 or 8 rows.

- With one bit, the columns part midway between the extremes, and the ladder fits the two groups' mean energies. Chebyshev's inequality then holds for the groups.
- With two bits it does not, so the tile checks that its scales add little noise, and otherwise drops them. Rounding to the nearest rung tripped that check, which is the table's 0.033.

**What is left.** A matrix of under 8 rows still has no column scales: at 4 rows they would take a value to 2.44 bits, or 16x to under 14x.
Like a vector, it needs `tensor_bits` if its columns differ manyfold in size. So does a matrix of over 16,384 columns in a model of under 512 rows of that length.
