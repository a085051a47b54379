//! Shows newcomers that a worker of their job runs on this machine, though it may be frozen and the
//! store may have forgotten it. One such worker holds abstract Unix sockets that are named for the job.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use ringsum_protocol::Launch;
use ringsum_protocol::encoding::digest;
use ringsum_secure::{between_forks, close_on_fork};

use crate::config::Config;

/// The machine's other workers take over from one that has ended.
const TRY_EVERY: Duration = Duration::from_secs(2);

/// For a worker that has found its run. It lasts until it is dropped.
pub fn hold(config: &Config) -> impl Future<Output = ()> + use<> {
    hold_names([None, Some(config.launch)].map(|start| name_of(config, start)))
}

/// The first try is made at once: an overloaded worker may step, and freeze, before the future runs.
fn hold_names(names: [String; 2]) -> impl Future<Output = ()> {
    let mut held = names.each_ref().map(|name| bind(name).ok());
    async move {
        while held.iter().any(Option::is_none) {
            tokio::time::sleep(TRY_EVERY).await;
            for (name, socket) in names.iter().zip(&mut held).filter(|(_, it)| it.is_none()) {
                *socket = bind(name).ok();
            }
        }
        std::future::pending().await
    }
}

/// A launcher that starts the job again has given up on its earlier starts, so those do not count.
pub fn is_held(config: &Config) -> bool {
    let is_first = (config.launch.generation, config.launch.restarts) == (0, 0);
    let name = name_of(config, (!is_first).then_some(config.launch));
    let knock = || UnixDatagram::unbound()?.connect_addr(&SocketAddr::from_abstract_name(&name)?);
    knock().is_ok()
}

fn bind(name: &str) -> io::Result<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(name)?;
    between_forks(|| UnixDatagram::bind_addr(&name).inspect(close_on_fork))
}

fn name_of(config: &Config, start: Option<Launch>) -> String {
    let job = (&config.coordinator, &config.job, &config.secret.sign(b"occupancy")[..]);
    format!("ringsum-job-{:016x}", digest(&(job, start)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_occupied_before_the_runtime_has_had_a_turn() {
        let names = [0, 1].map(|at| format!("ringsum-test-{}-{at}", std::process::id()));
        let _unpolled = hold_names(names.clone());
        assert!(names.iter().all(|name| bind(name).is_err()));
    }
}
