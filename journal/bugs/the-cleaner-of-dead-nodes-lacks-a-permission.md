# The cleaner of dead nodes lacks a permission

**Fixed.**

**Found by.** A trial of kubectl 1.32 against a mock server.

**How it showed.** `kubectl patch` first gets `pods/status`, which the example's role forbade. So no pod was ever marked.

**Cause.** The test ran the command as an administrator.

**Fix.** The role has `get`.

**Cost.** None.

**Test.** `test_the_cleaner_of_dead_nodes_may_get_what_it_patches`.
