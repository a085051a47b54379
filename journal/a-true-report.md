# A true `report.error`

**The problem.** A step's error was the sum of the members' error energies, and the true sum's energy was the delivered one less that.
Both leave out how the errors overlap, which evens out only over many values. These are the reported error over the true one, in 300 steps of 8 simulated members:

| gradient | least | 5% | 95% | most |
|---|--:|--:|--:|--:|
| 4,096 Gaussian values | 0.93 | 0.95 | 1.06 | 1.09 |
| 100 values | 0.54 | 0.73 | 1.46 | 2.0 |
| 9 values | 0.16 | 0.57 | 3.6 | 35 |
| one value of 1e4 among 16,384 | 0.05 | 0.53 | 2.4 | 14 |
| one value, and zeros | 0.10 | 0.34 | 215 | 23,000 |

I had guessed that tiny *sizes* were at fault too. Gradients of 1e-44 were reported as well as any.

## The options

- **The exact error** needs the exact sum, which is the traffic that the codec exists to save.
- **Sending small tensors as float32** mends only those, and costs bytes.
- **A count sketch alone.** Sketches are linear, so the votes can add up one of the true sum. With 128 buckets it is off by 12% on dense gradients, where the energies are off by 3%.
- **Both**, which is built. Each member sketches its gradient, and each owner what it delivers. The difference is a sketch of the error.
  The sketch counts if its buckets show that few values hold the error, if the model has few values, or if the energies differ from it twofold.

It costs two vector operations for 16 values, and 1 KB in a vote. I first sent that in every step, which took small models from 15.3x to 14.7x.
Now votes have it only in a flush, or if the result's scales put its noise on under 1,000 values. Every member sees that as it decodes.

On a real ring of 8, with the tree and rotation of that day, over 150 steps, this is the factor by which the report is off:

| gradient | median | 90% | most |
|---|--:|--:|--:|
| 9 values | 1.00 | 1.00 | 1.00 |
| one value of 1e4 among 16,384 | 1.02 | 1.12 | 1.42 |
| one value, and zeros | 1.00 | 1.00 | 1.00 |

With three-level leaves the loud value's noise lies along its column. A sketch in which that column's values met in pairs was then off by 1.4 in a tenth of the steps, so now they never meet.
The worst case is an error that lies in a few hundred values, where either estimate has a deviation of about 12%.
The figures of single tensors in `report.worst` still come from energies alone.
