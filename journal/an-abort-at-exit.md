# An abort at an agent's exit

**The problem.** Once in a full test run, an agent printed "the job has succeeded", and then died of `double free or corruption (fasttop)`. A scheduler would have called the job failed.

**The cause.** The delegate's thread named the rosters' keys with Python's `hmac`, which leaves state of OpenSSL in that thread. The thread ends about 0.2 s after the job, which is when the process exits.
OpenSSL 3.0's exit handler and the thread's own destructor then free the same state. My first guess, a thread that Python ends inside Rust, was wrong. A script with no ringsum, and 40 threads that end around its exit, shows it:

| each thread first calls | exits | crashes |
|---|--:|--:|
| `hmac.digest` | 1,500 | 40, with the same message or a segfault |
| `hashlib.sha256` | 1,000 | 0 |
| nothing | 1,500 | 0 |

**The choice.** Naming the keys on the main thread would mend this one caller, and joining the delegate would let a hung store delay an exit. So the tag is computed in Rust, with the same bits, on any thread.
`test_secret_tags.py` makes 100 such exits. With `hmac`, 8 of 300 crashed, so the test failed in two runs of three. Now none of 500 does.
