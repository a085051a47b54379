# A late host runs both stages again

After two unnamed launches have succeeded on two hosts, a late host runs both again alone, and can write over their results. An attempt to break a fix found it. It is open, and has no test.

**To see it.** Let two hosts finish `pretrain && tune` with no `--launch`. Then start that line on a third.

**Cause.** `_least_hosts` wants a majority only if the last outcome has this launch's shape.
