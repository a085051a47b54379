# A restarted worker was told to suspect its memory after a rollback

**Fixed.**

**How it showed.** In about one rough simulated schedule in 10,000. A worker restarted between two steps, and was given a
copy just before the others loaded a checkpoint. It was ended for computing other bits.

**Cause.** A new member with such a copy fetches another. But the view took a member for new only if its name was not in
the last sum, and its earlier life was.

**Fix.** Members report that their process has committed nothing, and then count as new.

**Test.** The script `a_restarted_worker_is_not_blamed_for_a_copy_from_before_a_rollback`.

**Cost.** The reports of a view change have one more set of members.

**Attack.** It was read, and `leavers_outvote_a_rollback` still says OK.
