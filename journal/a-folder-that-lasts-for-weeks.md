# A folder that lasts for weeks

A reading of the storage code against a job of several weeks on 1,000 workers found four faults. Each was shown by a script before it was mended.

| fault | what was chosen | what was not, and why |
|---|---|---|
| A purge of old files took the log's first entries, and the resume was refused. | The bisection starts at the highest entry that a listing shows. | Starting at the lowest was tried first, to refuse a restored backup with a hole. It [failed after a purge by last use](bugs/a-purge-by-last-use-locks-the-folder.md). |
| With steps over 2 s, each healthy worker looked for the job's end: 5,700 requests a second at 1,000 workers. | Only a worker outside a live ring looks. A live ring says itself that the job has ended. | A threshold from recent steps is a guess, and a long evaluation would pass it. Having a few workers look at random would keep a lone returning worker waiting. |
| Keys that the script had renewed were never used. | After a refusal, the request is tried once with the credentials that the environment now has. | Following the whole environment would send checkpoints to another endpoint as soon as the script set one for its own data. |
| A mounted bucket has no hard links, and the job used up its restarts without naming that. | The probe refuses it for good, by name. | `O_EXCL` would let a reader see half a file. |

The lease [takes a new key every hour](bugs/a-lease-throttles-a-versioned-bucket.md). A key that changes with the log's last entry would race with each save, and could have a live run taken for dead.
