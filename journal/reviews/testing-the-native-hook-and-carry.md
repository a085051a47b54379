# Testing the native hook, carry and older checkpoints

A tester who wrote none of the code had 15 minutes on a loaded machine. No run showed a wrong gradient of ringsum's. Three regressions were found.

| tried | runs | result |
|---|--:|---|
| Checkpoints of 0.1.0 and 33371fbe with stacked experts, between the wrapper and the hook | 16 | **10 were refused**, and among them all of 0.1.0's wrapper. The fitting of riding tensors knew only the length of the new scales. Fixed. |
| A `Job` folder of 33371fbe | 2 | **Refused**, since every digest had changed with the data's. It now resumes with `RINGSUM_ACCEPT=data`, which starts its epoch again. |
| The data check, on odd values | 36 | No error. |
| The same, on 20,000 items that each refer to one vocabulary, document or tensor | 3 | **Each took over 25 s**, and text was made 10,000 items at a time. Its memory is now bounded, and text counts towards the 8 GiB. It is still slow: give `version=`. |
| Random scripts under `DataParallel` at 32 bits, from 37 habits, against plain PyTorch | about 50 | Three failed, in the two ways below. Both are the same at 33371fbe. |
| Random `Job`s, most with carry: streams, scores, loss scale, discards, saves, pauses, a slow worker, kills, odd buffers, the emulated GPU | 24 | All match their replay. Seven were run again with an integer buffer, since the replay cannot subtract a boolean one. |
| 600 steps at 16x on four workers: loss scale, rare experts, a changed or periodic loss weight, memorizing, a GAN | 9 | At most four write-offs, each logged. The worst tensor lost 0.35 of the root of its steps' summed squares. With no write-off, 6e-8. |

- If two parameters are viewed and added, autograd gives both one memory for `.grad`. Plain PyTorch then accumulates 3 where 2 is right, so it is no oracle there.
- A script keeps the exception of a pass that failed among reentrant checkpoints, and goes on without calling the wrapper. Its next pass raises "got two gradients".
  Since fixed: a hook on the checkpoint's node held the pass's callback, and now lets go when it fires. An error inside that very node, after its own pass has ended, can still cause it.

By reading, and not run: carry takes the mean out only where the carried batch has a dense gradient. So a rare expert's or a sparse table's gradient is up to a third too large
at four micro-batches, and half at three. Adam should not notice, and SGD would. It has since been [reproduced and fixed](../archive/hiding-the-sum.md#rare-experts-and-sparse-tables).
