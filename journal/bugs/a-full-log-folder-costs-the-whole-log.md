# A full disk under TensorBoard's folder cost the whole log

**Fixed.**

**Found by.** The check of promises under full disks (`job_full` 621868747).

**How it showed.** The job finished with 46 steps missing from its log, also for a function beside the folder.

**Cause.** A scribe gave the whole log up at the first sink that failed, and so did each of its successors.

**Fix.** Once every worker has tried and failed, one stays. It writes to the sinks that work, and tries the others every 30 s. The other workers keep the records until every sink has them.

**Cost.** If that scribe dies, its successor gives the working sinks those records again. Each worker's try takes about two rounds, so in a large job the working sinks fall far behind first, and lose those records if all workers die meanwhile.

**Test.** `test_a_function_gets_every_record_though_the_folder_beside_it_is_full`, `test_a_folder_that_has_room_again_gets_what_it_has_missed`.
