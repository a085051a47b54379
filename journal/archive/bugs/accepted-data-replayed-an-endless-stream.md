# Accepted data replayed an endless stream

**Found by.** A model that tried resumes as an operator would.

**How it showed.** After a mix's shares had changed, 191 of the next 200 batches were old ones.

**Cause.** New data starts the epoch again, and an endless stream is one epoch.

**Fix.** Each endless source goes on from the furthest place that any source had reached. The state keeps that place through launches on finite data.

**Cost.** The rest of each seed that was half read is passed over.

**Test.** `test_new_shares_of_a_mix_give_an_endless_stream_no_seed_again`.
