//! Three real etcd processes on loopback. Needs `etcd`, `etcdctl` and, for TLS, `openssl`.

use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::common::FOREVER;

const FIRST_CLIENT_PORT: usize = 23790;
const FIRST_PEER_PORT: usize = 23800;
/// With TLS, the first member serves plain HTTP there, as kubeadm has it.
pub const METRICS_PORT: u16 = 23810;

pub struct Cluster {
    folder: TempDir,
    tls: bool,
    ip: Ipv4Addr,
    members: Vec<Child>,
}

impl Cluster {
    pub fn plain() -> Self {
        Self::start(false)
    }

    /// Asks clients for a certificate. Makes `ca`, `server` and `client`, and `stranger`, which
    /// signed itself: a `.crt` and a `.key` for each.
    pub fn with_tls() -> Self {
        Self::start(true)
    }

    pub fn url(&self) -> String {
        self.url_of(&[0, 1, 2])
    }

    pub fn url_of(&self, members: &[usize]) -> String {
        let endpoints = members.iter().map(|&m| format!("{}:{}", self.ip, FIRST_CLIENT_PORT + m));
        let scheme = if self.tls { "etcds" } else { "etcd" };
        format!("{scheme}://{}", endpoints.collect::<Vec<_>>().join(","))
    }

    pub fn file(&self, name: &str) -> Option<PathBuf> {
        Some(self.folder.path().join(name))
    }

    pub fn etcdctl(&self, arguments: &str) -> Vec<u8> {
        let output = self.try_etcdctl(0, arguments);
        assert!(output.status.success(), "etcdctl {arguments}: {output:?}");
        output.stdout
    }

    /// Writes any bytes to a key, as an operator might.
    pub fn put_by_hand(&self, key: &str, value: &[u8]) {
        let file = self.folder.path().join("value");
        fs::write(&file, value).unwrap();
        let mut put =
            self.command(&format!("etcdctl --endpoints {} put {key}", self.client_url(0)));
        assert!(put.stdin(fs::File::open(file).unwrap()).output().unwrap().status.success());
    }

    /// Waits until there is a leader.
    pub fn leader(&self) -> usize {
        let leads = |&member: &usize| {
            let status = self.try_etcdctl(member, "endpoint status").stdout;
            String::from_utf8_lossy(&status).split(", ").nth(4) == Some("true")
        };
        let mut leader = None;
        wait_until(|| {
            leader = (0..3).find(leads);
            leader.is_some()
        });
        leader.unwrap()
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.members[member]), signal).unwrap();
    }

    pub fn kill(&mut self, member: usize) {
        self.members[member].kill().unwrap();
        self.members[member].wait().unwrap();
    }

    pub fn restart(&mut self, member: usize) {
        self.members[member] = self.spawn(member);
    }

    pub fn restart_with_empty_disks(&mut self) {
        (0..3).for_each(|member| self.destroy(member));
        self.start_members();
    }

    /// Starts these members again from what `etcdctl snapshot save` wrote, as the same cluster.
    pub fn restart_from(&mut self, snapshot: &str, members: &[usize]) {
        members.iter().for_each(|&member| self.destroy(member));
        for &member in members {
            self.etcdctl(&format!("snapshot restore {snapshot} {}", self.membership(member)));
            self.restart(member);
        }
        self.wait_for(members);
    }

    pub fn wait_for(&self, members: &[usize]) {
        wait_until(|| {
            members.iter().all(|&m| self.try_etcdctl(m, "endpoint health").status.success())
        });
    }

    fn destroy(&mut self, member: usize) {
        self.kill(member);
        fs::remove_dir_all(self.folder.path().join(format!("m{member}.etcd"))).unwrap();
    }

    fn start(tls: bool) -> Self {
        // A port that was free a moment ago may not be when etcd starts or restarts. So each
        // cluster has a loopback address to itself, and ports below those that the kernel hands
        // out.
        static NEXT: AtomicU8 = AtomicU8::new(2);
        let [.., high, low] = std::process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, high, low, NEXT.fetch_add(1, Ordering::Relaxed));
        let mut cluster = Self { folder: TempDir::new().unwrap(), tls, ip, members: Vec::new() };
        if tls {
            cluster.make_certificates();
        }
        cluster.start_members();
        cluster
    }

    fn start_members(&mut self) {
        self.members = (0..3).map(|member| self.spawn(member)).collect();
        self.wait_for(&[0, 1, 2]);
    }

    fn peer_url(&self, member: usize) -> String {
        format!("http://{}:{}", self.ip, FIRST_PEER_PORT + member)
    }

    fn membership(&self, member: usize) -> String {
        let all = [0, 1, 2].map(|m| format!("m{m}={}", self.peer_url(m))).join(",");
        let own = self.peer_url(member);
        format!("--name m{member} --initial-cluster {all} --initial-advertise-peer-urls {own}")
    }

    fn spawn(&self, member: usize) -> Child {
        let (peer, client) = (self.peer_url(member), self.client_url(member));
        let mut line = format!(
            "etcd --logger zap {} --listen-peer-urls {peer} \
             --listen-client-urls {client} --advertise-client-urls {client}",
            self.membership(member),
        );
        if self.tls {
            line += " --cert-file server.crt --key-file server.key";
            line += " --client-cert-auth --trusted-ca-file ca.crt";
        }
        if self.tls && member == 0 {
            line += &format!(" --listen-metrics-urls http://{}:{METRICS_PORT}", self.ip);
        }
        let mut etcd = self.command(&line);
        etcd.stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("install etcd-server")
    }

    fn try_etcdctl(&self, member: usize, arguments: &str) -> Output {
        let tls = if self.tls { "--cacert ca.crt --cert client.crt --key client.key" } else { "" };
        let line = format!("etcdctl --endpoints {} {tls} {arguments}", self.client_url(member));
        self.command(&line).output().expect("install etcd-client")
    }

    fn client_url(&self, member: usize) -> String {
        let scheme = if self.tls { "https" } else { "http" };
        format!("{scheme}://{}:{}", self.ip, FIRST_CLIENT_PORT + member)
    }

    fn make_certificates(&self) {
        let signed = &*format!(
            "-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{}",
            self.ip
        );
        for (name, how) in [("ca", ""), ("server", signed), ("client", signed), ("stranger", "")] {
            let line = format!(
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
                 -subj /CN={name} -keyout {name}.key -out {name}.crt {how}"
            );
            let output = self.command(&line).output().expect("install openssl");
            assert!(output.status.success(), "{output:?}");
        }
    }

    fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.folder.path());
        command
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.members.len()).for_each(|member| self.kill(member));
    }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < FOREVER, "etcd never became ready");
        std::thread::sleep(Duration::from_millis(50));
    }
}
