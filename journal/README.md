# The journal

Each entry has one problem, the options with their numbers, what failed, and what was chosen. This page lists the decisions that still hold.
An entry is a record of its day: where it differs from [the guides](../README.md#documents), the guides are right. The summaries here are model-written.

- [Known issues](known-issues.md) lists the bugs that are not wholly fixed, and [bugs/](bugs) has their accounts.
- [The fixes after 0.3.0](the-fixes-after-0.3.0.md) has their counts, costs and checks.
- [reviews/](reviews) has what second readers and testers found in changed tests and in fixes.
- [The archive](archive/README.md) has replaced decisions, closed bugs and the figures of earlier builds.

## The codec

- [The survey](01-unbiased-low-bit-schemes.md). Scale each quantized block so that it is unbiased, and feed its error back.
- [Two accounts](two-accounts.md). Each tile carries its own scales, and feedback is limited by the tile's norm. So a step's error is bounded by its own size.
- [The rotation](rotation.md). A block is rotated with random turns before it is quantized, so that sparse blocks are unbiased too.
- [Partial sums](where-partial-sums-add.md). A hop decodes its children's messages and then adds, so that sender and receiver cancel the very same floats.
- [Reaching 16x](reaching-16x.md). The hops that carry one gradient get the fewest bits. No width depends on a tensor's name.
- [Adam's second moment](the-second-moment.md). The error's energy is taken out of it after each update, and such a job holds nothing back.
- [The holdback](the-holdback.md). Under other optimizers, an owner keeps part of each sum back and delivers it slowly, which harms training less.
- [The holdback in two accounts](winning-back-the-holdback.md). What the owner keeps joins its residual, and needs no buffer of its own.
- [The holdback in small steps](a-holdback-in-each-steps-units.md). It is counted in each step's own units, so it also works after a large step.
- [Low matrices](scales-of-low-matrices.md). A matrix of 2 to 23 rows gets column scales of two bits, at the cost of more bytes.
- [Zeros and absent tensors](zeros-absent-tensors-and-outliers.md). A message has a sparse form that masks zeros, and an absent tensor costs no bytes. Its outliers are gone.
- [Muon](bits-for-muon.md). A job that uses Muon gets 4 bits for all tensors.
- [Sparse embeddings](rows-in-a-frame.md). Only the rows in use travel, exactly.
- [The reported error](a-true-report.md). A step's error comes from the members' energies, or from a count sketch where few values hold it.
- [Stale debts](stale-debts.md). A large residual is kept. `stale_above` writes it off, and is off by default.
- [The frozen format](freezing-the-format.md). Tests pin the messages and the rule's bits. Tuning may change neither.
- [The bound on conservation](the-bound-on-conservation.md). The proof that only float32's rounding escapes the residuals.
- [16-bit integers](a-hop-in-shorts.md). A hop rotates and quantizes in 16-bit integers.
- [The roofline](the-codec-against-its-roofline.md). What the kernels gained with the bits frozen, and why the goal for CPU is missed.
- [The codec on a GPU](codec-on-the-gpu.md). A kernel exists and matches in emulation. No worker calls it.

## Schedules and the wire

- [Schedules](balanced-schedules.md). One construction gives all three schedules, balanced for any number of members.
- [Stars and sites](stars-and-sites.md). Sums travel in stars of about 16 whose leaves have three levels, and each hall is a subtree.
- [Flow control](flow-control.md). One window bounds the chunks on their way, and a chunk's result is its credit.
- [Full links](full-links.md). How the links are kept full until the commit, and the best that the wire allows.
- [Threads and lanes](threads-lanes-and-empty-chunks.md). A link that one thread cannot fill opens more connections.
- [Lost packets](lost-packets.md). TCP's least timeout is 5 ms, and an idle link with unacknowledged data is pinged.
- [Averages before the commit](averages-before-the-commit.md). The members' weights travel first, so each chunk is decoded straight into `.grad`.
- [Addresses](addresses.md). A worker starts on loopback, and moves when it meets a peer on another machine.
- [Many workers](machines-and-scale.md). The first worker to arrive hosts a lobby, so the store sees a few reads a worker.
- [Authentication](authenticated-connections.md). Both ends derive one key from the job's secret, and speak TLS 1.3.
- [The secret](openings-take-the-secret.md). The store's values, the status page and PyTorch's store take the secret too.

## Agreement and the store

- [One core](one-core.md). One `Worker` with no socket or clock makes every decision. The runtime and the simulator both drive it.
- [Refusals](refusals-travel-with-the-data.md). A refusal of bad input commits, and is replayed, just as a sum is.
- [View changes](changing-the-ring.md). Members gossip their reports over existing links, and whoever knows enough writes the view. There is no leader.
- [The rendezvous](rendezvous.md). Finding the job is a state machine, so that the simulator runs it.
- [The quorum](a-quorum-that-follows-the-ring.md). The view holds the job's size, and the default quorum is a majority of that.
- [One size](one-size.md). What a job needs to go on, after closes, replacements and refusals.
- [Two rings](two-rings.md). A refused connection is no proof of a death. The coordinator has a disk, and a new run waits out the old one's lease.
- [An old etcd](an-old-etcd.md). A view names etcd's running processes, so a store that was restored is doubted.
- [The store's client](store-client.md). It is generated without `protoc`, and fails over among etcd's members.
- [Two releases](releases.md). Each value in the store begins with an outline that never changes, so any release can name another.
- [Notes](notes.md). A worker's small messages to all others ride in the round, and are voted on and replayed with it.
- [A fault in mid-sum](a-fault-in-mid-sum.md). The new ring repeats the whole sum.

## Residuals

- [Where residuals are kept](residuals-and-history.md). A residual is sealed in a file before its last chunk leaves, and the view says which version counts.
- [Residuals and checkpoints](one-way-out.md). A checkpoint holds no single worker's residual, and a load starts all residuals again.
- [The owed sum](the-owed-sum.md). A round with no gradient sums all residuals, and the checkpoint holds that sum. No flush reaches an optimizer.
- [The roll](flushes-and-absent-gradients.md). A step's result says who added no gradient, and who asks for a flush.
- [Requests](one-book-of-requests.md). Every member keeps each request for a flush or an owed round until it is answered.
- [Leaving](handing-over-a-residual.md). A leaver steps out, and hands its residual to the members in 64 parts while they go on.
- [A leaver that is needed](a-leaver-that-is-needed.md). It stays, with no gradient, while `min_workers` needs it.
- [Discarding a step](discarding-a-step.md). The residuals are written off, aloud, and the next result says so.
- [Leftover files](leftover-residuals.md). A starting worker removes a run's files once all of that run's workers are gone.

## Late, sick and returning workers

- [Failure detection](failure-detector.md). Heartbeats with an adaptive timeout bypass a frozen worker in about a third of a second.
- [Wrong evictions](wrong-evictions.md). A suspect can refute a suspicion, as in SWIM.
- [A cut that heals](a-cut-that-heals.md). A member that has lately lost most of its neighbours steps down, in place of a bystander.
- [The rule of worth](one-rule.md). The ring waits for a member only while its gradient is worth the delay.
- [Skipping](skipping-late-workers.md). A late trainer's worker relays without a gradient, and no view changes.
- [Naming late members](bounded-control-traffic.md). Each edge of the commit tree carries what is known on the sender's side.
- [Hangs in turn](hangs-a-step-apart.md). The wait is capped only in the step after an eviction for idleness.
- [Slow links](slow-links.md). Each flow's busy time points at a link, and a probe of both ends names the worker.
- [A shared slow link](a-shared-slow-link.md). Timeouts stretch by the round trip that TCP has measured.
- [A faulty accelerator](a-faulty-accelerator.md). The votes count gradients that are not finite, which tells one bad device from an overflow.
- [Overload](overload.md). How very large or starved rings avoid a collapse, and how long a worker that keeps dying stays away.
- [Timeouts](timeouts.md). A transfer gives up after a time without progress, and not after a time in all.
- [Catch-up](catch-up-as-a-state-machine.md). Replay is a state machine that checks its bytes, and history is bounded in bytes.
- [Coming back](coming-back.md). Every member keeps a share of the history, and serves one caller at a time.
- [State transfer](state-transfer.md). A flag in the vote makes a snapshot, and a joiner fetches a slice from every member.
- [Agreed copies](agreed-copies.md). A joiner takes a slice only if two members have the same digest of it.
- [Crowds](workers-that-come-and-go.md). What lets hundreds of workers return at once.
- [A return over a full line](a-return-over-a-full-line.md). Holding admissions until a commit does not end that stall, so nothing was changed.

## `Job`

- [Two ways in](why-the-first-design-was-left.md). A `Job` is told its state, data and work, and survives a worker's absence. Any other script gets what DDP gives it.
- [The state](job-state.md). `Job` and the wrapper share one format for a tree of tensors.
- [Loading objects](loading-a-scripts-objects.md). A load has one meaning. An object that replaces its tensors must say `InPlace` or `ByValue`.
- [Bookkeeping](job-bookkeeping.md). Notes are a few bytes a worker, and the loops over workers are in Rust.
- [Dealing](dealing-for-even-steps.md). Each worker gets a queue of batches and a quota, so that all end their step together.
- [Owed draws](owed-draws.md). A mix's draw that was missed is owed, so each stream keeps its share.
- [Two parts](two-parts-in-one-round.md). `two_rounds` sends the early micro-batches' gradient while the later ones are computed.
- [Bad batches](job-bad-batches.md). A batch is dropped only after it fails on a second worker that has just repeated a good one.
- [Comparing data](comparing-data.md). The script declares `ids=` or `min_items=`, and the job does not sample its data.
- [A shard's order](the-order-of-a-shard.md). A stream gives `key(batch)`, and a running checksum refuses a shard that yields another order.
- [Orders](orders.md). `ringsum save` and `pause` keep asking members until the job has obeyed.
- [The drill](drill.md). An uncompressed resume must end with the bits of an unbroken run, which shows undeclared state.

## Checkpoints

- [The folder](checkpoints-as-a-log.md). A folder is one log, with a lease. A save is confirmed by creating the log's next entry.
- [Removal](removal-by-record.md). A file is removed only if the log lists it in a thinned checkpoint.
- [Weeks of saves](a-folder-that-lasts-for-weeks.md). What a folder does about purges, renewed keys and a thousand readers.
- [The survivors' save](the-survivors-save.md). Workers that have lost their quorum save the last committed step, with no round.
- [Slow storage](slow-storage.md). Storage that is slow is given no more requests for that.
- [Confirmed saves](confirming-a-save.md). A script's save is confirmed only if ringsum wrote it, or its `check=` read it back.
- [Removals after an unchecked save](removals-after-an-unchecked-save.md). The newest removed checkpoint stays hidden until the next begins.

## Your own loop, and frameworks

- [Lockstep](lockstep.md). All workers wait, or all start again.
- [Collectives](collectives.md). Small collectives reach one answer by Paxos over the commit tree. Its rules for absent workers are gone.
- [Calls and saves](saving-in-lockstep.md). Calls are matched by their order, so every worker makes each.
- [The wrapper](the-wrapper-in-lockstep.md). It learns of updates from the optimizer's public hooks, and patches nothing.
- [What rides in a step](pytorch-what-rides-in-a-step.md). Weights, buffers and the map of used parameters are small exact tensors of the step.
- [The native hook](pytorch-off-the-path.md). Gradients are taken from autograd in Rust.
- [Summed passes](a-step-ends-at-the-update.md). Passes without `no_sync()` compress only what each has added.
- [Short steps](a-steps-real-batches.md). `Loader.steps()` gives a step's real batches, and pads nothing.
- [Spare batches](silent-errors-above-the-core.md). A loader that may pad needs `spare_batches=True`, and other silent errors are refused.
- [What is inferred](what-is-still-inferred.md). The few things that ringsum still works out for itself, and why.
- [Integrations](integrations-in-lockstep.md). Each framework keeps its own DDP, with ringsum's hook and backend.
- [The place in an epoch](a-place-in-an-epoch.md). Generators are saved when the sampler draws, and digests check the order on a resume.
- [A framework's resume](the-frameworks-resume-is-its-own.md). ringsum calls none of its hooks. The place in the data is exact, or refused.
- [Ctrl-C](interrupts.md). An outcome stays in the native object until Python claims it.
- [Forks](forked-children.md). A forked child closes the worker's sockets and files.
- [`Ring`'s parts](splitting-the-ring.md). The calls, rounds, copies and tensors of `Ring` are separate objects.

## Replicas

- [Replicas](replicas.md). A server's processes are one member of the ring.
- [Shares](shares.md). Each of those processes encodes a share of the chunks, in shared memory.
- [Replicas in lockstep](replicas-in-lockstep.md). The default process group is the job, and the script names its replica.
- [`Job` on replicas](job-on-replicas.md). Every process runs the job's state machine, on the same committed rounds.
- [Meshes](meshes.md). A checkpoint lists each process's block, so it resumes under any layout.

## Launching and watching

- [Agents](agents.md). One agent on each host starts the script, and a roster in the store says which hosts train.
- [Silence is no proof](silence-is-no-proof.md). Agents start a job again only on evidence that its run has ended, or after its lease.
- [Roll calls](when-a-roll-call-ends.md). A call ends once no answer has come for `--lost-after`.
- [Spares](spares-checks-and-sizes.md). A warm spare starts its script early, and waits where it first needs its rank.
- [Stated reasons](stated-reasons.md). Whoever knows why a worker ended says so. Nothing is worked out from exit codes.
- [A stuck ring](a-ring-that-only-a-resume-mends.md). When agents start a job again because its ring cannot recover.
- [Signals](signals-through-shells.md). `join` tells the launcher its process, and a warning goes to that process.
- [Who is in a job](who-is-in-a-job.md). The script's word comes first, then `RINGSUM_` variables, then the innermost launcher.
- [Names](a-name-serves-one-job.md). A name serves one job, and `join` refuses a launch that has finished it.
- [An abort at exit](an-abort-at-exit.md). The secret's tags are computed in Rust, since Python's `hmac` on a thread could crash an exit.
- [Slurm and Kubernetes](slurm-and-kubernetes.md). Slurm signals the step before its limit, and exit code 75 requeues the job.
- [Status](watching-a-job.md). One member answers for the whole ring.
- [The record](the-record.md). Every member keeps the latest rounds, and two on different hosts write them out.
- [Stacks and traces](seeing-a-running-job.md). `ringsum stacks` and `trace` ask the workers, and need no login on their hosts.
- [The forecast](the-forecast.md). Where the constants of `ringsum plan` come from.

## How it is tested

- [The simulator](simulator.md). It drives the real protocol under seeded faults, and a scenario is a script that runs under many seeds.
- [A million schedules](a-million-schedules.md). What they found, and where the bound on recovery starts.
- [The simulator's speed](a-faster-simulator.md). It has its own allocator, and is built from a profile.
- [Rare schedules](rare-schedules-and-escaped-plants.md). Failures of one seed in many thousands, and planted bugs that went unseen.
- [The long campaigns](the-long-campaigns.md). What the simulator, the labs and the scripts of earlier bugs found in 0.3.0.
- [Real faults](fault-testing.md). Tickets and digests let an outside checker judge real processes.
- [The lab](lab-network.md). Its namespaces have no names, so the kernel removes them with the launcher.
- [The differential test](differential-test.md). A generated script is compared with itself on ideal workers.
- [Timing a step](benchmark-method.md). How a benchmark keeps its own work out of the time.
- [The accuracy gate](a-wider-gate.md). It has three optimizers, two batch sizes and up to 256 workers, on a model in NumPy.
- [Flaky tests](flaky-tests.md). A flake is shown by forcing its order, and not by loops.
- [Upgrades](upgrading-from-real-builds.md). Earlier releases are built from the history and stopped in mid-epoch, and today's code resumes them.
- [The time of a full check](time-of-a-full-check.md). What keeps `.ci/run` under 20 minutes.

## Measurements and trials

These decide nothing by themselves. Each figure is of the commit that its entry names.

- **Accuracy:** [The gates, on the frozen bits](gates-on-the-frozen-bits.md); [Accuracy on the frozen bits](studies-on-the-frozen-bits.md); [Pretrained recognizers on recorded speech](pretrained-recognizers.md); [The recognizer's gate, on seeds that were chosen first](the-recognizers-gate.md); [Closing the accuracy gap](closing-the-accuracy-gap.md); [Fewer bits are not free](fewer-bits.md); [Two leads on the gap, measured and not built](leads-on-the-gap.md).
- **A step's time:** [Overlap: where the exposed time went](overlap.md); [What a healthy step costs when cores are scarce](cpu-of-a-healthy-step.md); [Where a healthy PyTorch step waits](pytorch-step.md); [What PyTorch training gains, and how we measured it](pytorch-speed.md); [The tail of a healthy step](the-tail-of-a-healthy-step.md); [The tail of a job's step](the-tail-of-a-jobs-step.md); [Float32, small tensors and memory](slow-paths.md).
- **Whole jobs:** [The goals against the figures](goals-and-figures.md); [The real day](the-real-day.md); [Where the time goes](where-the-time-goes.md); [On separate machines](on-separate-machines.md); [What a fault costs a Job](what-a-fault-costs.md); [The first runs on a GPU](on-a-gpu.md).
- **Use:** [A speech recipe in eight lines](a-speech-recipe.md); [The examples on `Job`](examples-on-job.md); [A new user's trials of `Job` and its commands](a-new-users-trials.md); [Trying 0.2.0 as a new user](trying-it-as-a-user.md); [Whisper on a mesh, from the documents alone](whisper-on-a-mesh.md).
- **The promises:** [What ringsum promises, and whether 0.3.0 keeps it](promises.md); [Checks of the promises](promise-checks.md).
- **The code:** [Where the Python's lines are](where-the-lines-are.md); [Waits in vain, and a restart in the wrong job](waits-in-vain.md).
