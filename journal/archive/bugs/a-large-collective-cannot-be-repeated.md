# A collective of over 64 MB could not be made again after an interrupt

**How it showed.** A tester of the core interrupted a gather of 105 MB near its end. The repeat raised `TooFarBehind`.

**Cause.** A repeat starts at the first piece, and members kept 64 MB of answers, though a call may have 256 MB.

**Fix.** Answers of the latest round are dropped only beyond 320 MB. The first answer of a later round brings them back to 64 MB.

**Test.** `test_a_large_call_that_is_interrupted_at_its_last_piece_can_be_made_again`.

**Cost.** Up to 256 MB more, only after a step with that much in collectives.

**Attack.** Another tester reran the first case, and read what else sends answers. What goes to a worker that replays is bounded apart from this limit.
