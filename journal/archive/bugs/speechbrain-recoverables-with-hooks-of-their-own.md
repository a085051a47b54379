# A restarted SpeechBrain worker lacked three kinds of recoverable

**Fixed.** Found by a tester of the clients.

**How it showed.** A count that was saved by `@mark_as_saver` began again at 0 on a restart, whose gradients counted, and which saved it. It was kept in one of the Brain's modules,
in the Brain itself, or in a subclass of a scheduler.

**Cause.** Those were taken to reach a joiner anyway, by `state_dict()` or by a few known fields, whatever their savers saved.

**Fix.** A recoverable whose class has a saver of its own is copied by that saver.

**Test.** `test_a_restart_has_each_recoverable_that_speechbrain_would_save`.

**Cost.** Such a saver now runs whenever a worker is given a copy, and its file travels as text.

**Left.** One of those three kinds whose saver is given only in `custom_save_hooks`. That is often the whole model's, which would then be sent twice.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
