"""Faults that a check must catch: the kind of run, its seed, the promise, and its settings."""

SAVES = "script=pytorch layout=file rotates=false clears=false deaths=0 steps=60"
TRAINING = "data=plain samples=202 sizes=[4,4] accumulation=1 fault_every=0.3"
TALK = 'seconds=15 faults=["kill"] store=ringsum join={"workers":3,"patience":6}'
PLANTS = [
    ("talk", 0, "P53", f"{TALK} plant=wrong_part"),
    ("talk", 0, "P8", f"{TALK} plant=starts_over"),
    ("talk", 0, "P4", f"{TALK} plant=wrong_exit"),
    ("sum", 3, "forged", "seconds=40 rollbacks=0.04 forges=true"),
    ("training", 0, "P62", f'{TRAINING} settings={{"bits":32}} data=lengths plant=weights_ignored'),
    ("training", 0, "P74", f"{TRAINING} plant=resume_loses_place"),
    ("saves", 0, "P8", f"{SAVES} plant=torn"),
    ("saves", 0, "P8", f"{SAVES} plant=stale"),
    ("saves", 0, "P8", f"{SAVES} plant=deleted"),
    ("saves", 0, "P8", f"{SAVES} plant=misnamed"),
    ("saves", 0, "P59", f"{SAVES} plant=no_result"),
    ("saves", 0, "P59", f"{SAVES} plant=old_result"),
    ("saves", 0, "P86", "script=trainer validates=true deaths=0 steps=30 plant=unread"),
    ("saves", 0, "P84", "script=fabric counts_samples=true deaths=0 steps=60 plant=repeated"),
]
PLANTS += [
    ("scenes", 0, promise, f"scene={scene} form={form} plant=true")
    for scene, form, promise in [
        ("silent_ring", 0, "P13"),
        ("whole_restart", 1, "P32"),
        ("restart_without_a_load", 0, "P71"),
        ("growth", 0, "P46"),
        ("slow_worker", 0, "P21"),
        ("odd_caller", 0, "P54"),
        ("odd_caller", 1, "P54"),
        ("odd_caller", 2, "P55"),
        ("odd_caller", 3, "P55"),
        ("odd_caller", 4, "P56"),
        ("garbage", 0, "P102"),
        ("wrong_secret", 0, "P99"),
        ("weak_secret", 0, "P100"),
        ("other_settings", 0, "P95"),
        ("status", 0, "P96"),
        ("forger", 0, "P101"),
        ("launcher_restarts", 0, "P93"),
        ("launcher_verdict", 1, "P93"),
        ("launcher_restarts_all", 0, "P93"),
        ("stray_replica", 0, "P64"),
        ("unsupported", 0, "P69"),
        ("lost_worker", 0, "P55"),
        ("forked_child", 0, "P73"),
        ("drill", 1, "P97"),
        ("forged_record", 0, "P97"),
        ("parity", 1, "P82"),
        ("refusal", 2, "P88"),
        ("pickles", 0, "P103"),
    ]
]
JOB = 'seconds=12 sizes=[3] storage=disk gan=false batch_norm=true adds=true evaluates={"steps":7}'
JOB += ' script=batches items=150 discards=false settings={"bits":32,"heartbeat_timeout":3}'
PLANTS += [
    ("job", 0, promise, f'{JOB} faults=["{fault}"] plant={plant}')
    for promise, fault, plant in [
        ("J1", "stall", "disagrees"),
        ("J2", "calm_pause", "loses_scheduler"),
        ("J3", "stall", "seeds_by_worker"),
        ("J4", "stall", "miscounts_buffers"),
        ("J4", "stall", "miscounts_sums"),
        ("J5", "kill", "loses_batches sizes=[7] seconds=30"),
        ("J5", "calm_pause", "repeats_batches"),
        ("J5", "calm_order", "skips_a_turn gan=true"),
        ("J5", "stall", "bends_the_shares script=mix seconds=30"),
        ("J5", "stall", "drops_a_sound_batch"),
        ("J5", "stall", "ends_no_epoch script=mix items=60 batch=5 shards=3 seconds=150"),
        ("J29", "stall", "shortens_steps script=mix micro_batches=[3] seconds=30"),
        ("J6", "stall", "loses_a_score"),
        ("J6", "stall", "skips_a_task"),
        ("J7", "stall", "loses_the_best"),
        ("J8", "stall", "removes_a_checkpoint"),
        ("J8", "stall", "keeps_too_few"),
        ("J9", "stall", "saves_another_rate"),
        ("J10", "calm_pause", "resumes_an_older_one"),
        ("J11", "kill", "hangs_after_a_copy sizes=[7] seconds=30"),
        ("J12", "stall", "ends_with_other_weights"),
        ("J13", "calm_pause", "pauses_without_a_save"),
        ("J14", "second_launch", "ignores_the_lease"),
        ("J15", "kill", "fails_on_a_restart"),
        ("J16", "stall", "loses_log_records"),
        ("J17", "calm_order", "answers_with_an_old_save seconds=45"),
        ("J17", "calm_order", "ignores_orders"),
        ("J18", "stall", "forks_once loaders=2"),
        ("J19", "stall", "misnumbers_the_record"),
        ("J2", "kill_all", "loads_into_new_parts seconds=25"),
        ("P3", "stall", 'loses_residuals settings={"compression":16,"heartbeat_timeout":3}'),
    ]
]
PLANTS += [
    ("job_replicas", 0, promise, f'{JOB} processes=[2] faults=["{fault}"] plant={plant}')
    for promise, fault, plant in [
        ("J3", "stall", "loses_a_process sharded=[false]"),
        ("J3", "stall", "counts_a_borrowed_batch sharded=[true] items=37"),
        ("J2", "calm_pause", "loads_another_shard sharded=[true]"),
    ]
]
FRAMEWORK = 'faults=["kill"] settings={"bits":32} epochs=2'
OWING = f'{JOB} settings={{"compression":16,"heartbeat_timeout":3}} seconds=25'
PLANTS += [
    ("frameworks", 1, "P8", f"{FRAMEWORK} plant=loses_a_save"),
    ("job", 0, "P3", f'{OWING} faults=["calm_pause"] plant=forgets_what_is_owed'),
    ("job", 0, "J28", f'{OWING} sizes=[4] faults=["shrink"] plant=hands_nothing_over'),
    ("job", 0, "J5", f'{JOB} seconds=30 forks=true faults=["stall"] plant=forks_lose_their_place'),
]
SICK = f"{JOB} processes=[] sharded=[] micro_batches=[4]"
PLANTS += [
    ("wide", 0, "P11", "seconds=1 plant=true"),
    ("job_sick", 0, "J3", f'{SICK} faults=["stall"] two_rounds=true plant=drops_a_half'),
    ("job_sick", 0, "J5", f'{SICK} faults=["slow_worker"] seconds=30 plant=counts_the_undrawn'),
]
SICK += ' two_rounds=false spikes=1e5 width=200 settings={"compression":16,"heartbeat_timeout":3}'
PLANTS += [("job_sick", 0, "J24", f'{SICK} faults=["stall"] seconds=40 plant=keeps_a_spike')]
