"""Fine-tunes pretrained recognizers on recorded speech, in float32 and at 16x."""
