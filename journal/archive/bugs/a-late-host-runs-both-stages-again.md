# A late host runs both stages again

After two unnamed launches have succeeded on two hosts, a late host runs both again alone, and can write over their results. An attempt to break a fix found it.

**To see it.** Let two hosts finish `pretrain && tune` with no `--launch`. Then start that line on a third.

**Cause.** `_least_hosts` wants a majority only if the last outcome has this launch's shape.

**Fix.** The rule looks up the latest outcome of this command, among the last 32. Without `--launch`, a majority of hosts that all come late cannot be told from a rerun.

**Cost.** None.

**Test.** `test_a_late_host_runs_neither_of_two_nameless_stages_again`.
