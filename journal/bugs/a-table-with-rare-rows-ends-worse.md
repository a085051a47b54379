# A table with rare rows ended worse

**Fixed.**

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** A matrix factorization whose ids follow Zipf's law ended 3.0% above float32's loss, under AdamW and under SGD.

**Cause.** A tile that was over an eighth live fell from 8 bits to 2, though its zeros left room for more. And a holdback returns only when its row next appears.

**Fix.** A tile with zeros takes the finest grid that fits a full tile's bytes. Nothing is held back in a tile that is over an eighth zeros.

**Cost.** The format changed. Sparse steps give up their surplus: this job gets 22x, where it had 38x.

**Test.** `a_tile_spends_what_its_idle_rows_save_on_a_finer_grid`, `nothing_is_held_back_from_rows_that_may_be_rare`, and `test_a_plain_recipe_ends_near_float32[rare-rows]`
