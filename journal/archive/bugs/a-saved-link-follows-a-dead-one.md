# A saved link is put where the last one's target was

**Fixed.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A script saves `steps/n` and removes `steps/n-1`, and then saves a link to it as `out/last`. `steps/n-1` comes back as a link to `steps/n`, and so on. After 40 saves, all confirmed, `out/last` cannot be opened (P8). That checkpoint is whole.
The developer found that an old target which is still there, and which no save has marked, is lost: the new link replaces it.

**Cause.** `led_to` follows a link out of its folder unless that leads to another name's save, and a link that leads nowhere shows none.

**Fix.** If a save has followed a link, and its function has made only a link, the writer gives that draft up, with the folders that it made for it, and makes the link again in a draft beside the script's own name.

**Test.** `test_a_saved_link_is_replaced_though_its_target_has_been_removed`, `test_a_saved_link_leaves_the_last_ones_target_as_it_is`.

**Attacked.** A tester of the saves ran three workers through 26 such rotations. Writers were paused as they made either link, gave up the first draft or renamed, and one was killed. The link led to the latest save at each look.
One pause left the folder of a removed step, which it had made again for its draft. That was gone two saves later. A replica was not tested with a link, since its function is given a folder. Its saves through a link to a volume were right.
