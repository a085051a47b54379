# The time of a full check

`.ci/run` took 28 minutes on 32 cores, against a limit of 20: nine of set-up, and 18.5 of pytest in 12 processes. It used 469 core-minutes, so even a full machine would have needed 15.
More processes alone would have crowded the tests that have clocks. So CPU was cut first.

All figures here are from four cores of a loaded machine. **No whole run was timed**, and the forecast of 17 to 19 minutes is arithmetic.

## Where the CPU went

A ninth of the tests, drawn by a hash of their names, used 2,215 core-seconds. A monitor read each process's time twice a second.

| processes | count | core-seconds |
|---|--:|--:|
| pytest's own, of which collecting takes 31 s each | 3 | 284 |
| others that import PyTorch | 65 | 813 |
| forked from one that has imported it | 236 | 259 |
| without PyTorch | 425 | 860, of which 460 are three tests of accuracy |

To import `ringsum.torch` and exit took 11.4 core-seconds, of which ringsum's own modules took 0.17. A third was Python's collector, and most of that came at the exit.

## What each change gains

| change | by itself |
|---|---|
| The tests' processes freeze PyTorch's objects once it is imported. | 11.4 to 7.4 core-seconds a process. A replica's trainee: 11.6 to 7.3. |
| NumPy's BLAS gets one thread. | Each idle thread spun for about 0.1 s at the import. That is 0.3 s on four cores, and by extrapolation 3 s for every launcher and coordinator on 32. |
| OpenMP's idle threads sleep. | Not measured. |
| The release build runs beside pip. | It had followed pip, and took 2 min 39 s. The second build takes 0.3 s. |
| Pip leaves bytecode to `compileall`, on all cores. | Not measured alone. Pip had ended after nearly six minutes. It now took 190 s beside two builds, but without NVIDIA's libraries and Triton. |
| The runtime and the store are not optimised for their tests. | 680 to 120 core-seconds, of the build's 2,250. |
| Nextest runs Rust's tests side by side, and those without clocks give way to the rest. | The programs had taken 345 s in turn, and the longest 55 s. |
| Pytest does not wait for mypy, which uses one core. | Up to a minute. |
| Five of the longest tests start at once. | Two take four or five minutes, and one of those could start last. |
| 16 processes of pytest. | Up to a quarter of its time. The savings above should keep the load near its earlier 20 cores. |

## What failed, or was left out

- **Another build of Python.** Debian's and conda-forge's import PyTorch only 2 to 9% faster than pyenv's.
- **To pause the collector, and freeze nothing.** It saves 1.3 s of the 4.4, and leaves the exit exactly as it was. Instead, the tests of exits, of imports and of the guides' scripts keep a stock start.
- **A plain `gc.freeze()`** leaves a script's globals alive at the exit, so their destructors never run. To track that dict again did not help, probably since frozen frames refer to it. Keeping the module alive does, as Python then clears it.
- **Triton** prints frozen objects as leaks, so it is hidden. On a machine with a GPU nothing is hidden or frozen.
- **Forking every worker from a warm process** would save most of the other 7 s. But these tests are about real launchers, pids and signals.
- **Freezing in the product.** A library should not decide that for a script.

## From 1,218 s

At 16fe9bce a run from a fresh clone took 1,218 s, of which pytest took about 965. The aim was two minutes less, with no test changed.

| where the rest went | s | how it is known |
|---|--:|---|
| Rust's build for its tests | 66 to 74 | two cold builds on 32 cores |
| Rust's tests without clocks | 103 | one run. Its last 30 s have under ten tests |
| pip, beside both | 101 | one run on three busy cores: 65 to download, and 36 to unpack |

| option | gain | verdict |
|---|---|---|
| **Pytest does not wait for Rust's untimed tests**, which run at the lowest priority | up to 90 s, and less where pip then ends last | Chosen. |
| **Two more of the longest tests start first** | a shorter tail, not measured | Chosen. |
| Eight spare processes of pytest, which begin a test only while under 70% of the cores are busy | 170 to 220 s by arithmetic: a sample of 145 tests used about 0.9 cores a process | Built, never run whole, and taken out. More load on the tests with clocks risks flakes that two runs cannot show. |
| Preload more in the warm launchers | about 15 s | Not built. A forked worker spends only 0.1 to 0.5 s on imports, and some tests are about what an import does. |
| Shorter sleeps | none | The 18 fixed sleeps of 3 s or more are each the fault that a test injects, or a wait that it asserts. |
| Another installer than pip | at most 35 s | Not tried. It would not read the user's settings for pip. |

My wrong guess was repeated set-up. The tests of `Job`, replicas and the frameworks already fork from warm processes, so their time is the scripts' own work and the product's timeouts.
