# Both sides of a firewall that refuses go on if the store forgets

**Given up at first, and since fixed in two ways: see [two rings](../../two-rings.md).**

**How it showed.** By reading, and now in a test. A firewall refuses between two of five workers and the other three. The two write a view without
the three, for a collective or with restarted workers. The coordinator comes back empty, and the three restore it without the two.

**Cause.** A refusal is taken for death, and only the store says which side was first.

**Why no fix is possible.** The two see exactly what they would if the three had been killed, and must then go on: any number of killed workers can
be restarted, and a barrier goes on without the dead. The three see exactly what they would if the two and the coordinator had been killed, and must
then go on too. A firewall's reset is the same packet as a kernel's. Whichever side is made to wait, it waits for ever after plain kills, since the
dead never speak. To ask the refused through the store does not help, as they may lack it just then. The same holds of newcomers that are refused
by a ring which lacks the store: they see a job that was killed, which must resume in seconds, and the ring stops only when its lease does.

**Fix.** Of what followed. Each ring took the other's view for one that the store had brought back, and put its own back, for ever and in silence.
A view that is put back now says so, and a ring that reads such a rival of its own number ends.

**Test.** `one_side_of_a_cut_that_refuses_goes_on_though_the_store_forgets` passes since no collective goes on without the dead. It does not cover restarted workers, for which this still holds. Its twin with silence passes, as does
`of_two_rivals_that_have_both_taken_effect_one_ends`.

**Cost.** The view has one more field.

**Attack.** Only read. The reason to give up is sound. Rivals end only if their numbers are equal: a ring that is behind follows the other's view.
