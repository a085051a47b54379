//! Which hosts can hear which, and what becomes of a message.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crate::rng::Rng;

/// The store's index among the hosts.
pub const STORE: usize = usize::MAX;

/// Nothing gets from the hosts in `from` to those in `to`.
#[derive(Clone, Debug)]
pub struct Partitioned {
    pub from: Side,
    pub to: Side,
    pub during: Range<Duration>,
}

#[derive(Clone, Debug)]
pub enum Side {
    Only(BTreeSet<usize>),
    AllBut(BTreeSet<usize>),
}

impl Side {
    fn contains(&self, host: usize) -> bool {
        match self {
            Self::Only(hosts) => hosts.contains(&host),
            Self::AllBut(hosts) => !hosts.contains(&host),
        }
    }
}

/// For a while, each message has this chance in 100 of each mishap.
#[derive(Debug, Default)]
pub struct Storm {
    pub until: Duration,
    pub loss: usize,
    pub delay: usize,
    pub duplication: usize,
}

pub enum Fate {
    Arrives(Duration),
    ArrivesTwice(Duration, Duration),
    Lost,
}

pub struct Network {
    latency: Duration,
    /// A connection survives a partition for this long, and then delivers what it was holding.
    persistence: Duration,
    partitions: Vec<Partitioned>,
    pub storm: Storm,
}

impl Network {
    pub const LONGEST_DELAY: Duration = Duration::from_millis(1_500);

    pub fn new(latency: Duration, persistence: Duration) -> Self {
        Self { latency, persistence, partitions: Vec::new(), storm: Storm::default() }
    }

    pub fn cut(&mut self, cut: Partitioned, one_way: bool) {
        if !one_way {
            self.partitions.push(Partitioned {
                from: cut.to.clone(),
                to: cut.from.clone(),
                ..cut.clone()
            });
        }
        self.partitions.push(cut);
    }

    /// Puts the store on the other side of every split, as when it restarts in another rack.
    pub fn move_store(&mut self) {
        for cut in &mut self.partitions {
            if let (Side::Only(a), Side::AllBut(b)) | (Side::AllBut(a), Side::Only(b)) =
                (&mut cut.from, &mut cut.to)
            {
                for hosts in [a, b] {
                    if !hosts.remove(&STORE) {
                        hosts.insert(STORE);
                    }
                }
            }
        }
    }

    pub fn heal(&mut self) {
        self.partitions.clear();
    }

    pub fn forget_healed_partitions(&mut self, now: Duration) {
        self.partitions.retain(|cut| cut.during.end > now);
    }

    /// When the present outage of this direction of a link began, and when it will end.
    pub fn outage(&self, from: usize, to: usize, now: Duration) -> Option<Range<Duration>> {
        let severs = |cut: &&Partitioned| {
            cut.during.contains(&now) && cut.from.contains(from) && cut.to.contains(to)
        };
        let outages = self.partitions.iter().filter(severs).map(|cut| cut.during.clone());
        outages.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    pub fn connects(&self, a: usize, b: usize, now: Duration) -> bool {
        self.outage(a, b, now).is_none() && self.outage(b, a, now).is_none()
    }

    /// Every message draws its own latency, so any two may be reordered.
    pub fn carry(&self, from: usize, to: usize, now: Duration, rng: &mut Rng) -> Fate {
        let leaves = self.outage(from, to, now).map_or(now, |outage| outage.end);
        let arrives = leaves + rng.up_to(self.latency);
        let late = |rng: &mut Rng| arrives + rng.any_scale_up_to(Self::LONGEST_DELAY);
        if leaves > now + self.persistence {
            Fate::Lost
        } else if now >= self.storm.until {
            Fate::Arrives(arrives)
        } else if rng.percent(self.storm.loss) {
            Fate::Lost
        } else if rng.percent(self.storm.delay) {
            Fate::Arrives(late(rng))
        } else if rng.percent(self.storm.duplication) {
            Fate::ArrivesTwice(arrives, late(rng))
        } else {
            Fate::Arrives(arrives)
        }
    }
}
