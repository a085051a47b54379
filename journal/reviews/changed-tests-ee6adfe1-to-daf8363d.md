# The tests that changed from ee6adfe1 to daf8363d

A reader that wrote none of these changes went through every edit to an existing test, checker rule and plant since ee6adfe1, up to the commit that adds this file. The judgements are model-labelled.
They come from reading, unless a run is named.

**Three checks had lost coverage, and have it back. One excuse in the simulator was wider than its reason, and is narrowed.** None is known to hide a wrong result.

## Restored

| change | what was lost | now |
|---|---|---|
| The test that two launches give the same bits went through the lab's `Fleet`. | Nothing held `ringsum run -n` to that, just as it got its own code for a job's name and variables. | It runs the command twice, and a `Fleet` on each store. All twelve workers must agree. |
| The test that a launcher removes its coordinator's seal was removed. | The launcher's store has no disk, and so no seal, but no test said so. The lab's store still has one, and its removal had no test. | `test_a_launchers_store_has_no_seal_to_leave_behind`, and `test_a_fleet_removes_the_seal_of_its_coordinator` with the old assertion. |
| The refusal of a model of which only one layer is sharded was removed, since that now works. | Its successor shards the whole model, and leaves some parameters out. No test had a root that is not sharded. | The old script trains, and is compared with plain PyTorch. |

## Laxer

| check | what it no longer demands | verdict |
|---|---|---|
| The simulator's bound on healing (3f41a7aa) | That every member counts within 20 s, if the scenario has a straggler under `auto`. It adds three steps for each member, which can be 120 s. | The reason holds, since the guide lets a slow worker wait for its turn. But the time was given whoever had not counted, so a healthy member could have starved unseen. **Narrowed** in 39c2ab1f to the straggler alone. |
| The simulator's `note_let_go` | That a leaver has its flush within two sums, counted across a view that lets it go. | Stands. A leaver may now come back, and its second stay is held to the same two sums. The plants "asks for no flush" and "a request is forgotten" are still caught, as a run showed. The reset also covers a flush that the leaver had asked for earlier, which no guide promises to one that has left. |
| A fleet's benchmark | That its worker exits with 0 after its last report. Its books are now added by ringsum's exact collectives, and not over a channel of their own. | Stands. A worker that dies before any report is still named. The books check the compressed sums, which take another path. |

## As strict

| change | why |
|---|---|
| The promise scene `launcher_restarts` no longer kills the store, and "a coordinator that dies is started again" is replaced. | With `-n` no such process exists. The new test kills every child of the launcher, and reads the store. `Job`'s checks still draw `restart_coordinator`, and the labs still kill stores. The scene's seeds now draw other kills. |
| `test_secrets`: strangers at a benchmark's listener | The listener is gone. The new test pins the only server to a Unix socket in a folder of mode 700, which matters, since its messages are pickled. Between machines the benchmark is a ring, at which the fault `intruder` aims. |
| The other removed refusals: shards by columns, and `start_from` with shards | Both now work, and `test_job_meshes.py` compares each with plain PyTorch. |
| A replica's own groups wait as long as the script's | Replicas make only one kind of group now, and its assertion stays. |
| A death while a replica starts, and a failure in its first copy | Each is planted in another call of the same stage, and the assertions are unchanged. |
| Exports: `test_job_checkpoints.py` and Whisper's | A `.safetensors` file has each tied weight once, which the changelog says. The first test demands that the twin is absent, and still compares all bits. The second loads with `load_model`, which is strict about keys. |
| `test_saving`: the case "the script's word" | It went with `declare_result`. |
| The status page has all that the alerts use | Three named metrics need a `Job` or agents, and `test_job_watching.py` checks their values. |
| The tests of replicas on CUDA | They moved, and gained NCCL with two processes. |
| The fault `intruder` asks the store for its victim's address. | Faults strike one at a time, on a whole ring. |
| The fault workload's options | Names and defaults are the same. |
| The script `a_new_sponsor_takes_no_snapshot_that_the_others_have_no_room_for` | It has one joiner and not eight, but demands that the first copy is the only one, where it had only a limit of 5 s. Eight at once are in `joiners_that_ask_twice_do_not_wait_for_one_another`, whose model is now sliced on every seed and not on a quarter. |
| The simulator's ledger lets a flush leave an owed sum owed. | The guide and the runtime already did. The checker now pins what each worker holds after every sum. |
| Plants whose text or script changed | Each removes the same rule. No schedule now has a member that is skipped on its way to a rollback, so that plant is caught through one that gives its gradient up. |
| `--version`, `card_of`, `Crew.start`, a stand-in's fields | They follow names in the code. |

## Changed by this reader

These two need another's check.

| test | why |
|---|---|
| `a_member_that_slept_through_the_restore_does_not_vouch_for_it` | It once got "new?" for "old?". A follower that is stopped finds the later write in its socket as it wakes, and may then be elected. Reading twice, 6 s apart, showed "new?" in 2 runs of 5 with a follower asleep, and in none of 5 with the leader. Every answer was rightly doubted. The leader now sleeps, and the assertion is the same. With one witness planted for a majority, the test fails 5 times of 5, where it had failed once of 5. |
| The same bits from `ringsum run` | Its two cases became one, which compares them too. |
