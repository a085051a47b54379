# A load parts a list that the state has under two keys

**Found by.** A reading of the rule for shared tensors, which watched neither lists nor arrays.

**How it showed.** A task does `best["scores"] = last["scores"] = []`, and later appends through one key. On an unbroken worker both keys show the value. After a resume only one did, with no error.

**Cause.** The header describes a tree of values. Only a tensor that one container had twice was saved as a tie.

| option | verdict |
|---|---|
| Refuse any part that is under two keys. | `best["totals"] = totals` beside `history.append(totals)` is common and harmless. |
| Refuse it once it is written to, as for tensors. | It leaves a hole: a job that shares, saves, resumes and only then writes has no worker left that shares. |
| Save the ties of all parts, as pickle does. | An object's `load_state_dict` may copy each key. A worker that had loaded would then save another header than the rest, and be taken for faulty. |
| **Save the ties among dicts and lists, and refuse a write where an object takes part.** | Kept. The job loads dicts and lists itself, so it gives their ties back exactly. |

**Fix.** The header lists the keys of each list, dict, set, array or tensor that dicts and lists have more than once. A load gives those keys one home, which is the script's own part if it has one.
Views of arrays are now watched as views of tensors are. So is a list that an object shares. If the object shares it from the start, the trial load must keep it shared.

**Left.** For views, and for what an object gains later, the hole of the second row stays: the first write is refused on every worker that has not loaded since the sharing began.

**Tests.** `test_a_load_keeps_a_part_that_containers_have_under_two_keys`, and the three tests around it in `tests/job/test_job_ties.py`.
