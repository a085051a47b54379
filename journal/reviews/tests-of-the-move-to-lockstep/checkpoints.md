# Tests of the drill

| before | now | why |
|---|---|---|
| `test_a_sound_script_passes_though_it_prints_counters_of_its_own` | `test_a_sound_script_passes_though_it_is_shorter_than_the_drill` | The script uses `Job`. |
| `test_faults_that_raise_nothing_are_named` | the two `test_an_undeclared_...` | A lost scheduler and average are still found, by their effect and not by name. `Job` has no rank 0, and owns the log. |
| `test_a_restart_that_cannot_return_and_a_resume_that_starts_over_are_named`, `test_a_later_file_of_another_kind_is_not_taken_for_a_newer_checkpoint` | removed | A script no longer resumes by itself, and the drill reads none of its files. |
| the tests of `test_real_files.py` on Python, other programs, caches, settings and the namespace | `test_no_program_can_change_a_file_in_the_project_a_cache_shared_memory_or_elsewhere`, and the fixture of every test | One guard replaces three. |
| `test_landlock_guards_every_file_without_a_namespace` | removed | Landlock is no longer used. |
| `test_a_drill_does_not_begin_where_nothing_guards_the_files` | the same, `..._unless_it_is_told_to` | It goes through the command. |
| the scene `drill` of `tests/promises` | uses `Job`, and looks for "PROBLEM" and "Read-only" in place of "turns" and "real" | Three habits went, which `Job` rules out: overwriting its log, dividing by the world size, and never resuming. |
