//! The coordinator's table on disk, and whether that is the table which it last wrote.
//!
//! A disk that is restored from a backup looks like any other. So each write also leaves a *seal*
//! in shared memory, which outlives the process, but is in no backup.
//! A disk is also old once its coordinator has served without it, so a start breaks the other seals
//! that were made on its port and with its secret.
//!
//! A table that is damaged is set aside, and the coordinator starts empty, which jobs survive.

use std::collections::HashMap;
use std::fmt;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use redb::{Database, ReadableTable, TableDefinition};
use ringsum_secure::{SIGNATURE_LEN, random};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Entry, INIT_KEY};

const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries-1");
/// The seal's name, and how many writes there have been under it.
const SEAL: TableDefinition<(), (u64, u64)> = TableDefinition::new("seal-1");
/// Of the entries as they were handed in. redb's own checksums are of pages, and it gives a new one
/// to a damaged page that it rewrites.
const DIGEST: TableDefinition<(), u64> = TableDefinition::new("digest-1");
/// A launcher whose store ends with it has the seals kept among the files that it removes.
pub(super) static SEALS: LazyLock<PathBuf> =
    LazyLock::new(|| std::env::var_os("_RINGSUM_SEAL_DIR").unwrap_or("/dev/shm".into()).into());
const SEAL_PREFIX: &str = ".ringsum-seal-";

/// A signature of the port. It is the same for all coordinators that one job could take for its own.
pub(super) type Identity = [u8; SIGNATURE_LEN];
type Opened = (Disk, HashMap<String, Entry>);
type Outcome<T> = Result<T, redb::Error>;

pub(super) struct Disk {
    database: Database,
    /// `None` if shared memory had no room for it. The next start is then doubted.
    seal: Option<File>,
    name: u64,
    writes: u64,
    digests: HashMap<String, u64>,
}

impl Disk {
    /// Without its seal, every entry is given a new serial, which a guarded key takes for a doubt.
    /// `None` at a restart on a disk that is full, since nobody may be there to make room.
    pub fn open(folder: &Path, identity: Identity) -> io::Result<Option<Opened>> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let [table, aside] = ["table.redb", "table.redb.damaged"].map(|name| folder.join(name));
        let is_restart = table.exists();
        // redb panics at a file that has been cut short, and at a page that has been overwritten.
        let opened = match catch_unwind(|| Self::try_open(&table, identity)) {
            Ok(opened) if !opened.as_ref().is_err_and(is_damage) => opened,
            _ => {
                fs::rename(&table, &aside)?;
                warn(format_args!(
                    "the coordinator's table is damaged, and has been moved to {}. It starts \
                     empty, and running jobs fill it again. Check that disk",
                    aside.display()
                ));
                Self::try_open(&table, identity)
            }
        };
        match opened {
            Err(redb::Error::Io(error))
                if is_restart
                    && matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) =>
            {
                warn(format_args!(
                    "{} is full, so the coordinator goes on without its disk. It starts empty, \
                     and running jobs fill it again",
                    folder.display()
                ));
                Ok(None)
            }
            opened => opened.map(Some).map_err(io::Error::other),
        }
    }

    fn try_open(table: &Path, identity: Identity) -> Outcome<Opened> {
        let mut database = Database::create(table)?;
        // After a clean stop redb checks nothing unless it is asked. If its repair goes back to an
        // earlier write, the seal shows that.
        database.check_integrity()?;
        let transaction = database.begin_write()?;
        let last = transaction.open_table(SEAL)?.get(())?.map(|found| found.value());
        let is_latest = last.is_some_and(|(name, writes)| is_sealed(name, writes));
        let (mut entries, mut digests) = (HashMap::new(), HashMap::new());
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (key, bytes) = row?;
            let mut entry: Entry = postcard::from_bytes(bytes.value()).map_err(corrupted)?;
            digests.insert(key.value().to_owned(), digest(key.value(), bytes.value()));
            if !is_latest {
                (entry.version, entry.serial.created) = (crate::new_version(), random());
            }
            entries.insert(key.value().to_owned(), entry);
        }
        if transaction.open_table(DIGEST)?.get(())?.is_some_and(|it| it.value() != sum(&digests)) {
            return Err(corrupted("its entries are not those that were written"));
        }
        if !is_latest && entries.remove(INIT_KEY).is_some() {
            // A run may have begun since this disk was written.
            digests.remove(INIT_KEY);
            transaction.open_table(ENTRIES)?.remove(INIT_KEY)?;
            transaction.open_table(DIGEST)?.insert((), sum(&digests))?;
            transaction.commit()?;
        } else {
            drop(transaction);
        }

        // Each life has a seal of its own, so no copy from an earlier one can pass for the latest.
        let name = random();
        let seal = make_seal(name, identity).inspect_err(|error| {
            _ = fs::remove_file(seal_path(name));
            warn(format_args!(
                "the coordinator cannot write to {}: {error}. It goes on, but will doubt \
                 its own disk at its next start",
                SEALS.display()
            ));
        });
        let mut disk = Self { database, seal: seal.ok(), name, writes: 0, digests };
        disk.commit(entries.iter().map(|(key, entry)| (key.as_str(), entry)))?;
        if let Some((last, _)) = last {
            _ = fs::remove_file(seal_path(last));
        }
        Ok((disk, entries))
    }

    /// After an error the disk is stale, and its next reader will doubt it.
    pub fn put(&mut self, key: &str, entry: &Entry) -> Outcome<()> {
        self.commit([(key, entry)]).inspect_err(|_| _ = fs::remove_file(seal_path(self.name)))
    }

    fn commit<'a>(
        &mut self,
        entries: impl IntoIterator<Item = (&'a str, &'a Entry)>,
    ) -> Outcome<()> {
        self.writes += 1;
        let transaction = self.database.begin_write()?;
        for (key, entry) in entries {
            let bytes = postcard::to_stdvec(entry).map_err(io::Error::other)?;
            transaction.open_table(ENTRIES)?.insert(key, &*bytes)?;
            self.digests.insert(key.to_owned(), digest(key, &bytes));
        }
        transaction.open_table(DIGEST)?.insert((), sum(&self.digests))?;
        transaction.open_table(SEAL)?.insert((), (self.name, self.writes))?;
        transaction.commit()?;
        if let Some(seal) = &self.seal {
            seal.write_all_at(&self.writes.to_le_bytes(), 0)?;
        }
        Ok(())
    }
}

/// `eprintln!` would panic if the log lies on the disk that has filled up.
pub(super) fn warn(line: fmt::Arguments) {
    _ = writeln!(io::stderr(), "ringsum: {line}");
}

fn make_seal(name: u64, identity: Identity) -> io::Result<File> {
    let seal = File::options().write(true).create_new(true).mode(0o600).open(seal_path(name))?;
    seal.write_all_at(&[&0u64.to_le_bytes()[..], &identity].concat(), 0)?;
    Ok(seal)
}

fn digest(key: &str, entry: &[u8]) -> u64 {
    xxh3_64_with_seed(entry, xxh3_64(key.as_bytes()))
}

fn sum(digests: &HashMap<String, u64>) -> u64 {
    digests.values().fold(0, |sum, digest| sum ^ digest)
}

fn corrupted(why: impl ToString) -> redb::Error {
    redb::Error::Corrupted(why.to_string())
}

/// A table that another coordinator has open, or that the system will not let us use, may be whole.
fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(it) => {
            matches!(it.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        _ => !matches!(error, redb::Error::DatabaseAlreadyOpen),
    }
}

/// Casts doubt on every disk that this coordinator has had, but for the one that it has now.
pub(super) fn break_other_seals(identity: Identity, own: Option<&Disk>) {
    let own = own.map(|disk| seal_path(disk.name));
    for file in fs::read_dir(&*SEALS).into_iter().flatten().flatten() {
        let path = file.path();
        if file.file_name().to_string_lossy().starts_with(SEAL_PREFIX)
            && Some(&path) != own.as_ref()
            && read_seal(&path).is_some_and(|(_, maker)| maker == identity)
        {
            _ = fs::remove_file(path);
        }
    }
}

/// The table may be one write ahead, which nobody was told of.
fn is_sealed(name: u64, writes: u64) -> bool {
    read_seal(&seal_path(name)).is_some_and(|(sealed, _)| sealed <= writes)
}

fn read_seal(path: &Path) -> Option<(u64, Identity)> {
    let user = rustix::process::geteuid().as_raw();
    fs::symlink_metadata(path).ok().filter(|it| it.is_file() && it.uid() == user)?;
    let bytes = fs::read(path).ok()?;
    let (writes, identity) = bytes.split_first_chunk()?;
    Some((u64::from_le_bytes(*writes), identity.try_into().ok()?))
}

fn seal_path(name: u64) -> PathBuf {
    SEALS.join(format!("{SEAL_PREFIX}{name:016x}"))
}
