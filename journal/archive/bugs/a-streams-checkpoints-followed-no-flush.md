# A stream's checkpoints followed no flush

**Fixed.** A comparison of a killed run with an unbroken one found it.

**How it showed.** Under Lightning, a resume from an epoch's end wrote the residuals off.

**Cause.** A flush is agreed one step ahead, and a stream's end was not known then. Nor was `max_steps` looked at.

**Fix.** With compression and checkpoints by epochs, the stream is read one step ahead. The last epoch's length would not serve in the first, and is used only [if the script saves state of its own](a-stream-that-is-not-read-ahead-ends-unflushed.md).

**Cost.** One step's batches more in memory.

**Test.** `test_lightning_flushes_before_the_end_of_a_stream`.
