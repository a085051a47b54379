//! What it takes to be let into an etcd: certificates, or a user and password.

use std::env;
use std::path::PathBuf;

/// Credentials for etcd. Files are in PEM form.
#[derive(Clone, Default)]
pub struct EtcdAccess {
    /// `RINGSUM_ETCD_CACERT`: the authority behind etcd's certificates, if not one of the system's.
    pub cacert: Option<PathBuf>,
    /// `RINGSUM_ETCD_CERT`: our certificate, if etcd asks for one.
    pub cert: Option<PathBuf>,
    /// `RINGSUM_ETCD_KEY`: its private key.
    pub key: Option<PathBuf>,
    /// `RINGSUM_ETCD_USER`: a user who may read and write the keys under `/ringsum/`.
    pub user: Option<String>,
    /// `RINGSUM_ETCD_PASSWORD`: that user's password.
    pub password: Option<String>,
    /// `RINGSUM_ETCD_METRICS_PORT`: where each member serves `/metrics`, if not at its client port.
    pub metrics_port: Option<String>,
}

impl EtcdAccess {
    /// Reads each field from its environment variable.
    pub fn from_env() -> Self {
        let var = |name| env::var(format!("RINGSUM_ETCD_{name}")).ok().filter(|v| !v.is_empty());
        Self {
            cacert: var("CACERT").map(PathBuf::from),
            cert: var("CERT").map(PathBuf::from),
            key: var("KEY").map(PathBuf::from),
            user: var("USER"),
            password: var("PASSWORD"),
            metrics_port: var("METRICS_PORT"),
        }
    }
}
