# Every target does its own set-up, and installs only what is missing.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin:/usr/sbin
export VIRTUAL_ENV := $(CURDIR)/.venv
# Under `make -j`, cargo would look for a job server.
unexport MAKEFLAGS MFLAGS

PYTHON := .venv/bin/python
DEVELOP := .venv/bin/maturin develop --release
NEXTEST := "$$(scripts/install-conda cargo-nextest=0.9.132)/bin/cargo-nextest" nextest run --workspace
TIMED_CRATES := package(=ringsum) | package(=ringsum-secure) | package(=ringsum-store)
LAB_PACKAGES := etcd-server iproute2 nftables openmpi-bin
FLEET_PACKAGES := bubblewrap etcd-client munge openssl slurm-client slurmctld slurmd strace
SPEECH_PACKAGES := $(foreach language,en es fr it ru,asterisk-core-sounds-$(language)-wav)
SPEECH_PACKAGES += $(SPEECH_PACKAGES:-wav=)
# A test starts several processes of its own. On one core this is 0: one test at a time.
TEST_JOBS ?= $(shell echo $$(( $$(nproc) / 2 )))

.PHONY: build demo test lint bench accuracy pretrained bench-codec wheel toolchain everything
.PHONY: rust-lint rust-tests peers simulate planted-bugs fuzz uneven faults recovery transfer returns
.PHONY: replicas rehearsal bench-pytorch gpu speech overload crowd differential oldest-frameworks
.PHONY: recipe recipe-gate whisper stragglers bench-job bench-checkpoints checkpoint-faults
.PHONY: gpu-build job-promises job-accuracy agents slurm sick
.PHONY: python-packages extension rust-test-programs rust-timed-tests rust-untimed-tests python-tests

# A release build, in .venv.
build: toolchain
	$(DEVELOP)

demo: toolchain
	$(DEVELOP) --extras torch
	$(PYTHON) examples/demo.py

test: rust-tests python-tests

# Many of these have clocks, so they wait for the builds. Rust's untimed tests give way to them.
# Thousands of processes import the package, and some may not write bytecode.
python-tests: everything rust-timed-tests $(if $(filter lint,$(MAKECMDGOALS)),rust-lint)
	$(PYTHON) -m compileall -q -j0 python benchmarks tests
	$(PYTHON) -m pytest -n $(TEST_JOBS) --dist worksteal -ra --durations 25

rust-tests: rust-timed-tests rust-untimed-tests
	nice cargo test --workspace --doc

rust-timed-tests: rust-test-programs
	$(NEXTEST) -E '$(TIMED_CRATES)'

rust-untimed-tests: rust-test-programs
	nice -n 19 $(NEXTEST) -E 'not ($(TIMED_CRATES))'

rust-test-programs: toolchain
	scripts/install-debian $(LAB_PACKAGES) $(SPEECH_PACKAGES) $(FLEET_PACKAGES) chromium
	nice cargo test --workspace --no-run

# In a folder of its own, Clippy does not wait for the tests' build.
rust-lint: toolchain
	cargo fmt --all --check
	nice cargo clippy --workspace --all-targets --target-dir target/clippy -- -D warnings

lint: python-packages rust-lint
	.venv/bin/ruff check
	.venv/bin/ruff format --check
	$(PYTHON) -m mypy
	$(PYTHON) scripts/lint-guesses python

# Needs root. `make bench ROWS="wire-16 small-step"` picks rows, and ROWS=--list names them.
bench: everything $(if $(ROWS),,bench-codec)
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks $(ROWS)

# Encode plus decode of 1.2e9 values, against a memcpy of them.
bench-codec: toolchain
	cargo run --release -p ringsum-codec --example speed -- threads=1
	cargo run --release -p ringsum-codec --example speed -- threads=4

# A step of Job against one of DataParallel.
bench-job: everything
	$(PYTHON) -m benchmarks.job

# PyTorch on shaped links: ringsum against Gloo, its float16 hook and PowerSGD. Needs root.
bench-pytorch: everything
	scripts/install-debian $(LAB_PACKAGES) $(SPEECH_PACKAGES)
	$(PYTHON) -m benchmarks.pytorch

# Job against Gloo's float16 hook, PowerSGD and torchft, with and without faults. Needs root.
peers: everything
	scripts/install-debian $(LAB_PACKAGES) $(SPEECH_PACKAGES)
	$(PYTHON) -m pip install -q torchft==0.2.0 'opentelemetry-sdk<1.46'
	RUST_LOG=error $(PYTHON) -m benchmarks.peers $(OPTIONS)

# On S3, `make test` kills at every fifth write of a save. This kills at each, in about 10 minutes.
checkpoint-faults: everything
	S3_STRIDE=1 $(PYTHON) -m pytest tests/checkpoints -k s3

# Plays 560 drawn jobs. Shows that the checker of Job catches planted bugs, and then runs it through
# about 5,000 random faults.
# Needs root, and about 20 minutes on 24 cores. `OPTIONS="--seconds 60"` is shorter.
job-promises: everything
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m pytest -n $(TEST_JOBS) -m long tests/job/test_job_drawn_data.py
	$(PYTHON) tests/promises plants --kinds job job_replicas
	$(PYTHON) tests/promises campaign --kinds job job_replicas --seconds 800 $(OPTIONS)

# Agents with frameworks and under faults at random, and then what 1,000 cost their store. Needs root.
agents: everything
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m pytest -n 4 -m long tests/launch
	$(PYTHON) -m benchmarks.agents --store coordinator
	$(PYTHON) -m benchmarks.agents --store etcd

# Needs 16 idle cores and 80 GiB. `OPTIONS="--workers 2 --trained 0.05"` needs 4 and 12.
bench-checkpoints: everything
	$(PYTHON) -m benchmarks.checkpoints $(OPTIONS)

# All that scripts/try-gpu needs compiled, which can be copied to a machine without Rust.
gpu-build: toolchain
	rm -rf build/gpu
	.venv/bin/maturin build --release --strip --out build/gpu

# The tests that need a CUDA device. Under five minutes, once built.
gpu: everything
	scripts/try-gpu

speech: everything
	scripts/install-debian $(SPEECH_PACKAGES)
	.venv/bin/ringsum run -n 8 --restarts 1 -- $(PYTHON) examples/speech/train.py

build/recipe/data/valid.jsonl: | everything
	scripts/install-debian $(SPEECH_PACKAGES)
	$(PYTHON) examples/recipe/prepare.py $(@D)

recipe: build/recipe/data/valid.jsonl
	.venv/bin/ringsum run -n 8 --restarts 3 -- $(PYTHON) examples/recipe/train.py
	$(PYTHON) examples/recipe/decode.py build/recipe/exp

# Downloads openai/whisper-tiny. It trains at 16x and in float32, each through a kill, a drain and a pause.
whisper: everything
	scripts/install-debian $(SPEECH_PACKAGES)
	$(PYTHON) -m benchmarks.accuracy.whisper build/whisper-faults $(OPTIONS)

# About 3 core-hours, and resumes if stopped. `OPTIONS="--forms default,no-holdback,16x"` adds rows.
recipe-gate: build/recipe/data/valid.jsonl
	$(PYTHON) -m benchmarks.recipe build/recipe/gate-$$(git describe --always --dirty) $(OPTIONS)

# Takes hours, and resumes if stopped. benchmarks/accuracy/studies.py has the values of STUDY.
# BLAS gets one thread because the benchmark has its own.
accuracy: STUDY ?= gate
accuracy: everything
	scripts/install-debian $(SPEECH_PACKAGES) espeak-ng
	OPENBLAS_NUM_THREADS=1 $(PYTHON) -m benchmarks.accuracy $(STUDY) \
		build/accuracy/$$(git describe --always --dirty)/results.jsonl $(if $(SEEDS),--seeds $(SEEDS)) $(OPTIONS)

# About 4 core-hours, and resumes if stopped. It adds this build's runs to the committed results.
job-accuracy: everything
	scripts/install-debian $(SPEECH_PACKAGES)
	OPENBLAS_NUM_THREADS=1 $(PYTHON) -m benchmarks.accuracy.jobs $$(git describe --always --exclude '*') $(OPTIONS)

# Downloads a recognizer, and adds the runs that the committed results lack. It uses a GPU if there
# is one. Its runs.py lists the values of STUDY. `OPTIONS="--minutes 0"` only prints the table.
pretrained: STUDY ?= whisper-buckets
pretrained: everything
	scripts/install-debian $(SPEECH_PACKAGES) fillets-ng-data fillets-ng-data-cs fillets-ng-data-nl
	$(PYTHON) -m pytest -q -m long tests/accuracy
	$(PYTHON) -m benchmarks.accuracy.pretrained $(STUDY) $(OPTIONS)

# A failure names its seed: `cargo run --release -p ringsum-sim replay SEED` tells its story.
simulate: toolchain
	scripts/simulate all $(or $(SCHEDULES),1000000) $(or $(TRANSFERS),20000) $(OPTIONS)

# Shows that the simulator can fail: it must catch each bug that is planted in the protocol.
planted-bugs: toolchain
	scripts/plant-bugs

# `make fuzz TARGETS=member DURATION=600` picks targets, and the seconds for each.
fuzz: toolchain
	scripts/fuzz $(or $(DURATION),60) $(TARGETS)

# 2,000 draws of step sizes, shapes and faults under `join`, 10 of them on 256 workers, and 400 under
# Job. It takes about three core-hours. `TIMES=20` runs a tenth, and `FIRST=5000` other draws.
.PHONY: drawn-steps
drawn-steps: everything
	FIRST_DRAW=$(or $(FIRST),1000) TIMES_THE_DRAWS=$(or $(TIMES),200) $(PYTHON) -m pytest -q -n $(TEST_JOBS) \
		--dist worksteal tests/core/test_drawn_steps.py tests/job/test_job_drawn_steps.py

# Generated training scripts, through kills and pauses, against DDP under torchrun.
differential: everything
	DIFFERENTIAL_SCRIPTS=$(or $(SCRIPTS),200) $(PYTHON) -m pytest -n $(TEST_JOBS) tests/differential

# Needs root, and about three core-hours. Run one lab to a core: `make faults FAULTS="--labs 8"`.
faults: everything
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.planted
	$(PYTHON) -m benchmarks.faults $(FAULTS)

# Replicas of several processes: 4 of 4 against DDP and HSDP, 200 faults, accuracy and cost.
# Needs an idle machine with 32 cores, and about an hour.
replicas: everything
	scripts/install-debian $(SPEECH_PACKAGES)
	REPLICA_SIZES=4,4,4,4 REPLICA_LAYOUTS="whole zero sharded compiled compiled-sharded" \
		$(PYTHON) -m pytest --timeout 3600 tests/replicas/test_replica_parity.py
	$(PYTHON) -m benchmarks.replicas.faults
	$(PYTHON) -m benchmarks.replicas.accuracy
	$(PYTHON) -m benchmarks.replicas.cost

# Needs root, and an idle machine. `make transfer ROWS="256 pytorch"` picks rows.
transfer: everything
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.transfer $(ROWS)

# Needs root, and an idle machine. `make recovery ROWS="kill split"` picks rows.
recovery: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.recovery $(ROWS)

# Needs root, 32 idle cores and 128 GiB. `make returns ROWS=shared-link` needs far less.
returns: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.returns $(ROWS)

# Needs root, 32 idle cores and 128 GiB. `make stragglers ROWS="freeze --trials 3"` needs far less.
stragglers: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.stragglers $(ROWS)

# Needs root, and about 12 minutes on 32 idle cores. `make sick ROWS="lossy-link --seeds 1"` takes three minutes.
sick: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.sick $(ROWS)

# Needs root, and 32 cores for its 600 workers.
uneven: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.uneven $(ROWS)

# SIGTERM and SIGKILL at every step of the frameworks' scripts, against unbroken runs on DDP.
.PHONY: framework-sweep
framework-sweep: everything
	FRAMEWORK_SWEEP=1 $(PYTHON) -m pytest -n $(TEST_JOBS) tests/integrations/test_signal_sweep.py

# Builds the earlier releases, and runs their programs and checkpoints on this one. It needs the
# repository's history, and about an hour of one core. What they stored stays in build/releases.
.PHONY: upgrades
upgrades: everything
	scripts/install-debian $(SPEECH_PACKAGES)
	$(PYTHON) -m pytest -n $(TEST_JOBS) --dist worksteal --timeout 1800 -m long tests/upgrades

# The integrations' tests, on the oldest release of each framework. `TESTS=lightning` picks some.
# SpeechBrain 1.0 cannot be imported beside torchaudio 2.9 or later, so its check of that is cut out.
oldest-frameworks: everything
	$(PYTHON) -m pip install -q --upgrade --no-deps --target build/oldest accelerate==1.3.0 \
		lightning==2.4.0 pytorch_lightning==2.4.0 speechbrain==1.0.3 transformers==4.57.1 \
		'tokenizers>=0.22,<=0.23.0' 'huggingface_hub<1' requests urllib3 charset_normalizer
	sed -i 's/torchaudio.list_audio_backends()/["soundfile"]/' \
		build/oldest/speechbrain/utils/torch_audio_backend.py
	PYTHONPATH=$(CURDIR)/build/oldest $(PYTHON) -m pytest -n $(TEST_JOBS) -p no:huggingface_hub \
		tests/integrations -k "$(TESTS)"

overload: build
	$(PYTHON) -m benchmarks.overload

crowd: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.crowd $(OPTIONS)

# Needs root, 32 idle cores and 30 minutes. OPTIONS="even --workers 16 --minutes 5" needs less.
rehearsal: everything
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.rehearsal $(OPTIONS)

# The guide to a fleet: its wheel, and faults on Slurm and Kubernetes. Needs root, and 10 minutes.
slurm: everything
	scripts/install-debian $(LAB_PACKAGES) $(FLEET_PACKAGES)
	$(PYTHON) -m pytest -n $(TEST_JOBS) -m "" -k "$(TESTS)" tests/fleet

# One wheel for every supported Python, in dist/. Zig links it against an old glibc.
# With Zig's own unwinder in place of libgcc_s, Python crashes when it ends a thread that is in Rust.
wheel: toolchain
	$(PYTHON) -m pip install --quiet ziglang==0.15.2
	rm -f dist/ringsum-*.whl
	.venv/bin/maturin build --release --zig --compatibility manylinux_2_28 --out dist \
		-- -C link-arg=$$(cc -print-file-name=libgcc_s.so.1)

everything: python-packages extension
	$(DEVELOP)

python-packages: toolchain
	scripts/install-python

# Pip has one core and takes longest, so under `make -j` cargo gives way to it.
extension: toolchain
	nice $(DEVELOP) --skip-install

toolchain:
	@scripts/install-toolchain

# Needs root, and eight idle cores. `make churn ROWS="third --workers 96"` needs fewer.
.PHONY: churn
churn: build
	scripts/install-debian $(LAB_PACKAGES)
	$(PYTHON) -m benchmarks.churn $(or $(ROWS),kills warnings third stampede)
