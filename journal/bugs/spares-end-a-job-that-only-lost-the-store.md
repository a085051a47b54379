# Spares end a job that has only lost the store

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** A `Job`'s hosts lost the store for 45 s. With one spare, four healthy workers were killed at the healing, and 700 steps were lost. With two, the launch failed with 70.

**Cause.** The spares took the silence for the ring's end. They emptied the seats, or started a generation that met the folder's live lease.

**Fix.** [Silence is no proof](../silence-is-no-proof.md): silent hosts keep their seats.

**Cost.** As in that entry.

**Test.** `test_a_ring_that_has_only_lost_the_store_trains_on_alone`.
