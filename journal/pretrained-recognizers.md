# Pretrained recognizers on recorded speech

Our evidence on error rates came from synthetic voices, and a first try with whisper-tiny had 249 test words. `make pretrained` is the study that is to replace it.
`make pretrained OPTIONS="--minutes 0"` prints what it has found so far.
The results below are of an earlier codec. [Those of the frozen bits](studies-on-the-frozen-bits.md#a-pretrained-recognizer) have duration buckets.

## The data

Debian's telephone prompts are too few, so the study adds the spoken lines of the game Fish Fillets, which have transcripts.

| | Czech | Dutch | Spanish, French, Italian, Russian |
|---|--:|--:|--:|
| hours | 1.5 | 1.5 | 0.95 |
| words | 10,705 | 12,904 | 7,252 |

A seed holds out a fifth of the texts, about 6,200 words, and five seeds test every word once. Test voices are also heard in training, and tuning seeds share their
folds with test seeds. Both hold for every arm alike. `festvox-ru` has more speech, and was not tried.

## What a run costs, and what was traded

Each of 32 workers has a model, Adam's state, two residuals, a gradient and a sum, and passes over them all in every step. So the cost follows the *trained* values.
We estimate 90 GB and 4 core-hours for one run of all of wav2vec2. We had five cores of a busy Xeon.

| choice | saves | costs |
|---|---|---|
| The `-top` studies train two layers of each stack. The frozen front's output is computed once. | a factor of 3 to 6 | **Only 15e6 of Whisper's 74e6 values go through the codec.** No augmentation. |
| A float32 arm is one worker, which takes the step's 32 utterances in a few passes. | about two thirds | Its rounding differs. Each step checks that it has the same batches. |
| Whisper hears an utterance without its padding to 30 s. | nine tenths of the encoder | Before tuning it then repeats itself in a third of the utterances. |
| Whisper trains for 300 steps, or 2.4 passes. | | The holdback acts in only 200 of them. |
| Products are in bfloat16, and there is no dropout. | dropout was half of wav2vec2's time | It needs AMX or a GPU to be fast. One of two utterances that we checked had 16% of error in wav2vec2's cached frames. |

The workers at 16x are real processes that each run `Job`. Threads around one model would save Adam's passes, but could not measure a change to `Job` itself.
The filtered arm has the holdback's usual rule at 2 bits, which a test compares with the codec. It lacks the faster release, and the weaker filter of 3-bit tensors.

A GPU would take only the products, and leave 32 codecs on the host. The study uses one if it is there, which has not been tried. `--minutes` ends a call in time,
but a run is never resumed halfway, since that would lose its residuals. With `--work` filled, a call needs no network.

Measured for `whisper-top`: a float32 run takes 19 core-minutes and 4 GB. A run at 16x takes 11 core-seconds a step, so about an hour in all, and 29 GB. The 15 runs are about 8.5 core-hours.
In float32 the word error rate ends at 42.4%, and the letter error rate at 18.1%. The training loss is by then a seventh of the test's, so the model overfits, and noise may even help it.

## The first result

At 16x the five seeds' word error rates were 43.5, 41.2, 42.5, 41.8 and 42.7%, against float32's 42.7, 42.0, 43.3, 41.5 and 42.5%. The guide has the gaps.
The error rate's interval is four times too wide to see 0.5%. The loss is measurably worse, and by more than the gate allows its small models.
Two of the runs at 16x were frozen whole for about 20 minutes on the way.

The filter, which helps the small models, *costs* float32 0.33% of test loss here (0.10 to 0.56). So half of the gap at 16x is the holdback's, and the rest is within its interval.
Our guess is that it acts as a higher rate on a model that already overfits. 16x without the holdback has not run, nor has wav2vec2, which would take about 15 core-hours.

After [stale residuals](archive/after-a-fall.md#writing-it-off) came in, the codec's digest was the same, and we repeated seed 101 at 16x as a check. It wrote nothing off, and gave 43.48% and a loss of 0.9463,
for 43.54% and 0.9466. The bits differed, as they did between two launches of the same code: `Job` opened in 6 or 7 rounds, and their number then seeded the rotations.

## Resuming

A result is keyed by the run's settings, a digest of the transcripts, and a digest of the sums that a real ring gives for fixed gradients with spikes.
So a change to the codec's bits repeats the runs at 16x, and only those. The digest cannot see a change in the worker or in `Job`'s update: raise `Run.revision` for that.

## Rates

Whisper, in float32, with 96 steps of 12 utterances, on 145 held-out utterances:

| rate | untuned | 1e-4 | 2e-4 | 4e-4 | 8e-4 |
|---|--:|--:|--:|--:|--:|
| loss | 1.68 | 1.12 | 1.12 | 1.23 | 1.52 |
| word error rate | 125% | 52% | 53% | 57% | 56% |

We took 2e-4 for the larger batch. That is weaker tuning than the gate's.

**wav2vec2 first learned nothing.** At four rates from 5e-4 to 4e-3 it put out only blanks after 200 steps. Its last layer has attention scores of 18,000. In 160 steps of 8 utterances,
a rate of 1e-4 for those layers reached a letter error rate of 62%, and starting the last two afresh at 4e-4 reached 58%. The study now starts them afresh. With so many wrong letters
nearly every word is wrong, so Whisper comes first. **The rates of the other three studies are guesses**, to be tuned on seeds below 100 with `--rate`.
