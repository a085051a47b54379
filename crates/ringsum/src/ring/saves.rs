//! Fences a run's saves while it cannot reach the store.
//!
//! A launcher's later generation does not wait for the last run's lease, so that run may live on
//! unaware. But it can harm only a folder that both runs share. So the worker that writes a run's
//! saves tells the store where it does, and the next run's writer leaves an empty file there, a
//! *mark*, unless it knows the last to have ended. If the store may have forgotten the last, the
//! mark is for all earlier starts of the job. A requeue may share neither store nor secret with
//! the last start, so it also marks the folder that Slurm gives both. See journal/two-rings.md.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use ringsum_protocol::encoding::{digest, encode};
use ringsum_protocol::{Incarnation, Launch, View};
use serde::{Deserialize, Serialize};

use super::Ring;
use crate::config::Config;
use crate::net::has_ended_on;
use crate::registry::Registry;
use crate::replaced::{LONGEST_WAIT, ask, is_replaced};
use crate::{Error, requeues};

/// As the store holds it. Other releases read it, so it may only grow at its end.
#[derive(Serialize, Deserialize)]
struct Writer {
    run: u64,
    requeues: u64,
    machine: u32,
    incarnation: u64,
    folder: Option<PathBuf>,
}

#[derive(Default)]
pub struct Saves {
    /// That of our latest save.
    folder: Option<PathBuf>,
    /// What the store holds as that.
    told: Option<Option<PathBuf>>,
    /// The runs that ours has replaced, and whose writers may be alive.
    earlier: BTreeSet<u64>,
    marks: BTreeSet<PathBuf>,
    start: Launch,
    /// The launcher has started the job before, and the store may not know of that run.
    follows_a_stranger: bool,
    /// The mark for earlier starts, as we first found it in each folder. That one is a past launch's.
    found: BTreeMap<PathBuf, Option<(Launch, u64)>>,
}

impl Saves {
    pub fn new(first: &View) -> Self {
        let is_later = first.launch.follows(Launch { id: first.launch.id, ..Launch::default() });
        Self {
            start: first.launch,
            follows_a_stranger: first.restored && is_later,
            ..Self::default()
        }
    }

    fn enter(&mut self, folder: &Path, config: &Config, run: u64) {
        let mark = mark_of_earlier_starts(folder, config);
        self.found.entry(mark.clone()).or_insert_with(|| start_in(&mark));
        if self.follows_a_stranger && self.marks.insert(mark.clone()) {
            _ = fs::write(mark, encode(&(self.start, run)));
        }
    }

    /// Only a larger count of requeues fences there, since an allocation may hold several jobs.
    fn enter_submit_folder(&mut self, run: u64) {
        let (id, count) = (self.start.id, requeues::count_of(self.start));
        let Some(folder) = std::env::var_os("SLURM_SUBMIT_DIR").filter(|_| id != 0) else { return };
        let mark = mark_of(Path::new(&folder), digest(&(id, "requeues")));
        self.found.entry(mark.clone()).or_insert_with(|| start_in(&mark));
        if count > 0 {
            let generation = count * requeues::GENERATIONS_A_REQUEUE;
            _ = fs::write(&mark, encode(&(Launch { id, generation, restarts: 0 }, run)));
            self.marks.insert(mark);
        }
    }

    fn is_outdated(&self) -> bool {
        self.found.iter().any(|(mark, &first)| {
            start_in(mark).is_some_and(|start| Some(start) != first && start.0.follows(self.start))
        })
    }

    fn mark(&mut self, folder: &Path, run: u64) {
        // It fails if this machine lacks that folder, and we then share nothing there.
        _ = fs::File::create_new(mark_of(folder, run));
        self.marks.insert(mark_of(folder, run));
    }

    fn is_marked(&self, run: u64) -> bool {
        let folders = self.folder.iter().chain(self.told.iter().flatten());
        folders.into_iter().any(|folder| mark_of(folder, run).exists()) || self.is_outdated()
    }
}

fn mark_of(folder: &Path, run: u64) -> PathBuf {
    folder.join(format!(".ringsum-replaced-{run:016x}"))
}

/// It holds the start and the run that left it. A requeue may rename the job, and move its store.
fn mark_of_earlier_starts(folder: &Path, config: &Config) -> PathBuf {
    let job = (config.launch.id == 0).then_some((&config.coordinator, &config.job));
    mark_of(folder, digest(&(config.launch.id, job)))
}

fn start_in(mark: &Path) -> Option<(Launch, u64)> {
    postcard::from_bytes(&fs::read(mark).ok()?).ok()
}

impl Ring {
    /// Whether another run has taken this one's place, if the store or a mark tells within a moment.
    pub fn is_replaced(&self) -> Option<bool> {
        let (config, run) = (&self.node.config, self.run());
        if self.saves.lock().is_marked(run) {
            return Some(true);
        }
        ask(config, LONGEST_WAIT, async |registry| is_replaced(config, registry, run).await)
    }

    /// For the worker that writes this run's saves: once at the start, and before each `is_replaced`
    /// of a save into `folder`. Returns whether it may do without the store: it holds the lease,
    /// and has told the store of a folder, in which a later run would leave its mark.
    pub fn announce_save(&self, folder: Option<PathBuf>) -> bool {
        self.node.update(|state, _| state.worker.hold_the_lease());
        let mut saves = self.saves.lock();
        if folder.is_none() {
            saves.enter_submit_folder(self.run());
        }
        if saves.told.as_ref() != Some(&folder) {
            let mut earlier = Vec::new();
            let telling = async |registry: &_| self.tell(registry, &folder, &mut earlier).await;
            if ask(&self.node.config, LONGEST_WAIT, telling).is_some() {
                saves.told = Some(folder.clone());
            }
            for Writer { run, folder, .. } in earlier {
                saves.earlier.insert(run);
                folder.inspect(|folder| saves.mark(folder, run));
            }
        }
        if self.node.now() > self.node.state.lock().worker.consensus().replace_after() {
            // Their leases are over.
            saves.earlier.clear();
            saves.follows_a_stranger = false;
            std::mem::take(&mut saves.marks).iter().for_each(|mark| _ = fs::remove_file(mark));
        }
        for run in saves.earlier.clone() {
            folder.as_ref().inspect(|folder| saves.mark(folder, run));
        }
        folder.as_ref().inspect(|folder| saves.enter(folder, &self.node.config, self.run()));
        saves.folder = folder;
        let worker = &self.node.state.lock().worker;
        worker.failure().is_none_or(|failure| matches!(failure, Error::Closed))
            && worker.consensus().holds_the_lease(self.node.now())
            && matches!(saves.told, Some(Some(_)))
    }

    /// Adds the writers that we take over from to `earlier`, unless they are known to have ended.
    async fn tell(
        &self,
        registry: &Registry,
        folder: &Option<PathBuf>,
        earlier: &mut Vec<Writer>,
    ) -> Option<()> {
        let (config, me) = (&self.node.config, self.node.me());
        let ours = Writer {
            run: self.run(),
            requeues: requeues::count_of(config.launch),
            machine: me.machine,
            incarnation: me.incarnation.0,
            folder: folder.clone().filter(|folder| folder.to_str().is_some()),
        };
        let of_job = format!("ringsum/{}/writer", config.job);
        // A requeue may rename the job.
        let of_allocation = format!("ringsum/{}/allocations-writer", config.launch.id);
        for key in [&of_job].into_iter().chain((config.launch.id != 0).then_some(&of_allocation)) {
            let entry = registry.store.find(key).await.ok()?.or_missing();
            let last = entry.value.and_then(|value| postcard::from_bytes::<Writer>(&value).ok());
            match last {
                Some(last) if last.run == ours.run => {}
                // Only if ours is still the job's run is the one that we have just read earlier.
                Some(_) if is_replaced(config, registry, ours.run).await? => return None,
                Some(last) if *key == of_job || last.requeues < ours.requeues => {
                    let writer = Incarnation(last.incarnation);
                    if !has_ended_on(ours.machine, last.machine, writer)
                        && !registry.note().await.ok()?.closed.contains(&writer)
                    {
                        earlier.push(last);
                    }
                }
                // Another ring of this allocation, which may be the one that saves.
                Some(_) if ours.folder.is_none() => continue,
                _ => {}
            }
            registry.store.swap(key, entry.version, &encode(&ours)).await.ok()?.then_some(())?;
        }
        Some(())
    }
}
