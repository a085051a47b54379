# An etcd that comes back old

## The problem

The simulator restores its store from backups. In 205 of a million schedules two rings then went on, and
it excused those runs. A minority that has missed a change of ring reads the store, finds its own ring
there, and writes a second successor. The journal said of this "neither can be cured": to that minority an
old store is the same as a current one.

That was our wrong guess. The *data* is the same. But a store can come back old only by coming back, and
a restart can be seen.

## Options

None but the last was built: each of the others has a case that rules it out.

| option | what goes wrong |
|---|---|
| every change of ring needs a live majority | a low `min_workers` means nothing, and no job outlives a dead majority, even on a sound etcd |
| members remember etcd's revision, and refuse a lower one | a backup taken after their last look passes, and that is the very case |
| doubt etcd when its raft term or its leases are renewed | an election looks the same, and etcd's leader must be able to die with a rack. A restored cluster also counts its terms from the start again |
| doubt it if it is younger than our last commit | rests on clocks, and its age is known only to a second or two, so a young job is doubted for nothing |
| hold a connection to each member | 3,000 idle connections, which any cut would break |
| **the record names the processes of etcd that were running when it was written** | needs `/metrics`, the only place where etcd says when it started |

## Witnesses

While a majority of etcd's members are still those processes, the cluster has not been restored. When a reader
finds that they are not, it marks the record as doubtful and gives it a new version. To the protocol a doubtful record
is a lost one, for which it already had rules: a healthy ring writes it back, and a stopped one needs a
quorum of backers. So the protocol gained one flag, and lost a special case that had guessed at an old
store from the residuals of restarted workers.

Three things were not obvious.

- **A swap proves nothing by succeeding.** It may be delayed until after a restore, and find its version
  there again. So the writer reads the store afterwards like anyone else, and the witnesses that it wrote
  are those of the value that it replaced.
- **A missing key needs a version.** etcd calls every missing key 0, so a write that was delayed past two
  wipes went through, and left another run's record under a live job. That was the one seed in the million
  that failed. The first reader now fills the key with an empty value.
- **No answer is not an answer.** At first an etcd that served no metrics was trusted, as before. That is
  silently unsafe, so it is now doubted.

etcd also counts the writes of each key. The value holds the count that it should have, which catches one
that was put back by hand with no restart.

## What a review found

The first version (`4d2cfde`) passed a million schedules and its own real tests. Someone who had not written
it then made two rings commit in three ways, all in etcd itself, which the simulator models as one value.

| attack | why it worked | now |
|---|---|---|
| one member is cut off while the other two are restored, and then rejoins them | one witness was enough | a majority must be witnesses |
| the key is deleted, a reader fills it, and an old value is put back | the count of writes came round to the same number | the revision that created the key counts too |
| one member is restored as a cluster of its own | the read went to it, and the roll call to another | the cluster's id counts too |

With no metrics a healthy ring also rewrote its record every other step, and one that was below `min_workers`
wrote 962 short rings in 22 s. An unchanged value is now not written, and only a *lost* record gets a short ring.

## The price

A read with its roll call costs etcd 12 ms of CPU and not 1.8, and a change of ring takes 11 ms longer. So
workers that only look for the job make no roll call. The reviewer modelled 1,000 workers that were cut
into groups of 16, each reading at the protocol's pace, and 57% of their reads failed or were doubtful. Such
groups now read up to 16 times less often.

We had counted only CPU. The metrics are 130 kB, a change of ring fetches them four times, and the scaled job's
links carry 10 Mbit/s: recovery from a silent rack went from a median of 3.85 s to 4.6, and once missed its 5 s.
Fetched with gzip, it took 3.80 s (six trials).

If all of etcd restarts with *good* disks, and `min_workers` of the ring die before the next steps have written
the record back, the job now refuses to go on. Before, it went on, and was right if the disks were good.
