# Newcomers made a slow save upload itself again

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** A job grew from two workers to four during a save of 36 s. The save was given up twice, and was unconfirmed after 105 s.

**Cause.** Workers with no share called the writers late after one plain deadline, and the uploads of an abandoned save went on.

**Fix.** Only writers judge writers, and a save that is over begins no further file. See [slow storage](../slow-storage.md).

**Cost.** If the only writer left hangs, newcomers take over after 180 s and not 20.

**Test.** `test_newcomers_do_not_have_a_slow_save_written_again`, `test_a_save_that_was_given_up_uploads_no_further`, `test_a_newcomer_saves_in_place_of_a_lone_writer_that_hangs`.
