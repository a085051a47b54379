//! The secret of a user who has set none: random, and in a file that only that user can read.
//!
//! It is never removed or replaced, since a running job's restarted worker needs the same one.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::secret::{RANDOM_SECRET_LEN, random, random_text};

/// This user's secret, which is made on first use. It is in the home folder if that can hold it.
pub fn own_secret() -> io::Result<String> {
    let user = rustix::process::geteuid().as_raw();
    let is_ours = |home: &PathBuf| fs::metadata(home).is_ok_and(|m| m.uid() == user);
    let at_home = std::env::home_dir().filter(is_ours).map(|home| home.join(".ringsum-secret"));
    let path = at_home
        .filter(|path| create(path).is_ok())
        .unwrap_or_else(|| format!("/tmp/.ringsum-secret-{user}").into());
    create(&path).and_then(|()| read(&path)).map_err(|error| {
        io::Error::other(format!(
            "RINGSUM_SECRET is not set, and {} cannot stand in for it: {error}. Remove that file, \
             or set RINGSUM_SECRET=$(openssl rand -hex 32) for the whole job",
            path.display()
        ))
    })
}

/// Unless it exists. It appears whole, and of several processes that race, one wins.
fn create(path: &Path) -> io::Result<()> {
    if fs::symlink_metadata(path).is_ok() {
        return Ok(());
    }
    let draft = path.with_extension(format!("{:016x}", random()));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let made = check_private(&file)
        .and_then(|()| file.write_all(random_text().as_bytes()))
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::hard_link(&draft, path));
    _ = fs::remove_file(&draft);
    made.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
}

fn read(path: &Path) -> io::Result<String> {
    // Opening a pipe that someone has left there would wait for ever.
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let mut file = File::options().read(true).custom_flags(flags).open(path)?;
    check_private(&file)?;
    let mut text = String::new();
    file.read_to_string(&mut text)?;
    if text.len() != RANDOM_SECRET_LEN || !text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(io::Error::other("it does not hold a secret that ringsum made"));
    }
    Ok(text)
}

fn check_private(file: &File) -> io::Result<()> {
    let found = file.metadata()?;
    if !found.is_file() || found.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other("it is not a file of this user's"));
    }
    if found.mode() & 0o077 != 0 {
        return Err(io::Error::other("other users may read or write it"));
    }
    Ok(())
}
