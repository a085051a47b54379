//! A value that says so if the store may have come back with an old copy of it.
//!
//! A process cannot tell an old disk from a current one. So the value lists the ids of the
//! processes of etcd that were running before it was written. While a majority of its members
//! are on that list, etcd has not been restored from a backup. Once they are not, the value is
//! *possibly rolled back* until it is next swapped. Each of that majority must itself hold the
//! value, since one member with an old disk can make etcd lose a write.
//! The embedded coordinator needs no such list, since it knows when its disk may be old.
//!
//! The value can also be *challenged*, by one who would replace it if its owners are gone.

use std::time::Duration;

use ringsum_secure::random;
use serde::{Deserialize, Serialize};

use crate::etcd::{self, Process};
use crate::{Client, Entry, Found, Serial, Store, StoreError};

/// A read may have to write, and others may be doing the same.
const READ_TRIES: usize = 8;

/// One key of a [`Store`]. It must be read and written only through this.
#[derive(Clone, Copy)]
pub struct Guarded<'a> {
    pub(crate) store: &'a Store,
    pub(crate) key: &'a str,
    /// The version of an unverified value that is taken for missing.
    pub(crate) void: Option<u64>,
}

/// What a [`Guarded`] key holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    /// For [`Guarded::swap`].
    pub version: u64,
    /// `None` if nothing has been swapped in, or the store has lost it.
    pub value: Option<Vec<u8>>,
    /// The store may have held a later value, and lost it.
    pub may_be_rolled_back: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Envelope {
    process_ids: Vec<Process>,
    /// What [`Entry::serial`] must be. It is not, if someone has put this value back by hand.
    serial: Serial,
    may_be_rolled_back: bool,
    #[serde(with = "serde_bytes")]
    value: Option<Vec<u8>>,
    challenge: Option<u64>,
}

impl Envelope {
    fn into_reading(self, entry: &Entry, check: Check) -> Reading {
        let may_be_rolled_back = self.may_be_rolled_back || check == Check::Unanswered;
        Reading { version: entry.version, value: self.value, may_be_rolled_back }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Check {
    Unchanged,
    /// The envelope must be written back.
    Amended,
    /// Too few processes of etcd say when they started. The doubt lasts only as long as that does.
    Unanswered,
}

impl Guarded<'_> {
    /// The version and the value, if our secret does not verify them. Anyone may have written them.
    pub async fn unverified(&self) -> Result<Option<(u64, Option<Vec<u8>>)>, StoreError> {
        let Found::Unverified(entry) = self.store.find(self.key).await? else { return Ok(None) };
        let envelope = entry.value.and_then(|bytes| postcard::from_bytes::<Envelope>(&bytes).ok());
        Ok(Some((entry.version, envelope.and_then(|envelope| envelope.value))))
    }

    /// Takes the unverified value of this version for deleted. Any other is still an error.
    pub fn without(self, version: u64) -> Self {
        Self { void: Some(version), ..self }
    }

    /// The value, rolled back or not. This is cheap, and writes nothing.
    pub async fn peek(&self) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.open().await?.1.value)
    }

    /// The value, and whether it can be relied on. This writes nothing, so its version is no ground
    /// for a swap.
    pub async fn inspect(&self) -> Result<Reading, StoreError> {
        let (entry, envelope, check) = self.open_and_check().await?;
        Ok(envelope.into_reading(&entry, check))
    }

    /// The value, whether it can be relied on, and a version to swap.
    pub async fn read(&self) -> Result<Reading, StoreError> {
        Ok(self.read_with(|envelope| envelope.challenge).await?.0)
    }

    /// As [`read`](Self::read), but first leaves a challenge, unless one stands. Returns its number
    /// too. If two calls return the same, no owner has read or swapped the value between them.
    pub async fn challenge(&self) -> Result<(Reading, u64), StoreError> {
        let fresh = random();
        let (reading, standing) = self.read_with(|it| it.challenge.or(Some(fresh))).await?;
        Ok((reading, standing.unwrap_or(fresh)))
    }

    /// As [`read`](Self::read), but first takes any challenge away, if the value `is_ours`.
    pub async fn read_as_owner(
        &self,
        is_ours: impl Fn(Option<&[u8]>) -> bool,
    ) -> Result<Reading, StoreError> {
        let left = |it: &Envelope| it.challenge.filter(|_| !is_ours(it.value.as_deref()));
        Ok(self.read_with(left).await?.0)
    }

    async fn read_with(
        &self,
        challenge: impl Fn(&Envelope) -> Option<u64>,
    ) -> Result<(Reading, Option<u64>), StoreError> {
        for _ in 0..READ_TRIES {
            let (entry, envelope, check) = self.open_and_check().await?;
            let challenge = challenge(&envelope);
            if check != Check::Amended && challenge == envelope.challenge {
                return Ok((envelope.into_reading(&entry, check), challenge));
            }
            self.write(&entry, Envelope { challenge, ..envelope }).await?;
        }
        Err(self.keeps_changing())
    }

    async fn open_and_check(&self) -> Result<(Entry, Envelope, Check), StoreError> {
        for _ in 0..READ_TRIES {
            let (entry, mut envelope) = self.open().await?;
            let check = self.check(&entry, &mut envelope).await?;
            // Nobody bears witness to a value that has just been replaced, and that is no doubt.
            if check == Check::Unchanged || self.store.is_at(self.key, entry.version).await? {
                return Ok((entry, envelope, check));
            }
        }
        Err(self.keeps_changing())
    }

    fn keeps_changing(&self) -> StoreError {
        StoreError::Unreachable(format!("{} keeps changing in {}", self.key, self.store.url))
    }

    /// For how long nothing has been swapped in, if `reading` is empty and the store can tell.
    pub async fn empty_for(&self, reading: &Reading) -> Option<Duration> {
        match reading.value {
            None => self.store.age_at(self.key, reading.version).await,
            Some(_) => None,
        }
    }

    /// Like [`Store::swap_in_clear`]. The store may have been restored since `version` was read, so only a
    /// later [`read`](Self::read) shows that the value that this replaced was the latest.
    pub async fn swap(&self, version: u64, value: &[u8]) -> Result<bool, StoreError> {
        let (entry, envelope) = self.open().await?;
        if entry.version != version || entry.serial != envelope.serial {
            return Ok(false);
        }
        let value = Some(value.to_vec());
        // A doubt that no write can end would otherwise fill etcd with copies.
        if value == envelope.value && !envelope.may_be_rolled_back && envelope.challenge.is_none() {
            return Ok(true);
        }
        self.write(
            &entry,
            Envelope { value, may_be_rolled_back: false, challenge: None, ..envelope },
        )
        .await
    }

    /// Brings the witnesses and the doubt up to date.
    async fn check(&self, entry: &Entry, envelope: &mut Envelope) -> Result<Check, StoreError> {
        let Client::Etcd(etcd) = &self.store.client else {
            let is_doubted = entry.serial != envelope.serial;
            envelope.may_be_rolled_back |= is_doubted;
            return Ok(if is_doubted { Check::Amended } else { Check::Unchanged });
        };
        let known = &envelope.process_ids;
        let holders = || etcd.processes(self.key, entry.version, known);
        let live = holders().await?;
        let has_process_ids = live.has_a_majority_of(known);
        // A missing key is given a version of its own, or a write that was delayed could find it
        // missing once more.
        let is_missing = entry.version == etcd::MISSING_VERSION;
        let has_restarted = live.is_a_majority() && !has_process_ids;
        if has_restarted || is_missing || entry.serial != envelope.serial {
            // Otherwise `live` stopped at a bare majority, which the next restart would break.
            if !has_process_ids {
                envelope.process_ids = live.present;
            }
            envelope.may_be_rolled_back = true;
            return Ok(Check::Amended);
        }
        if !has_process_ids {
            return Ok(Check::Unanswered);
        }

        let met = live.present.into_iter().chain(live.late);
        let new = Vec::from_iter(met.filter(|p| !known.contains(p)));
        // They are of the same cluster only if the witnesses have outlived their start.
        if new.is_empty() || !holders().await?.has_a_majority_of(known) {
            return Ok(Check::Unchanged);
        }
        envelope.process_ids.retain(|old| new.iter().all(|new| !new.is_same_member(old)));
        envelope.process_ids.extend(new);
        Ok(Check::Amended)
    }

    async fn open(&self) -> Result<(Entry, Envelope), StoreError> {
        let mut entry = match self.store.find(self.key).await? {
            Found::Unverified(entry) if Some(entry.version) != self.void => {
                return Err(etcd::unverified(self.key));
            }
            found => found.or_missing(),
        };
        let envelope = entry.value.take().map(|bytes| postcard::from_bytes(&bytes)).transpose();
        Ok((entry, envelope.map_err(|_| StoreError::foreign(self.key))?.unwrap_or_default()))
    }

    async fn write(&self, over: &Entry, envelope: Envelope) -> Result<bool, StoreError> {
        let envelope = Envelope { serial: over.serial.next(), ..envelope };
        let bytes = postcard::to_stdvec(&envelope).expect("an envelope serializes");
        self.store.swap_in_clear(self.key, over.version, &bytes).await
    }
}
