# Checks of the codec after widening and even blocks

These ran once each, on seeds that had not been used, with the codec as it now is.

**Drawn tensors.** `SEEDS=5000..7000 cargo test --release -p ringsum-codec changing -- --nocapture` draws 2,000, some on 256 workers. All pass. The worst error over 20 steps was 0.93 times the sums' energy.

**Saved states.** Those of ace43432 and a7a2fd91 load, and give the bits that their jobs went on with.

**Not done.** [The recognizer's gate](the-recognizers-gate.md), and a timing against a7a2fd91.
