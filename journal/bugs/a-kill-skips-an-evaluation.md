
**Leads.** An attempt to break this fix saw three differences that 712eff72 has too, and nobody has followed them. A Lightning resume at `max_steps` skips its last validation. After an error in `on_validation_end`, a second fit of the same trainer trains nothing. Trainer with persistent loader processes resumes with the same batches, but other weights.
