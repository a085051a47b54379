//! etcd's v3 messages, which `build.rs` generates, and the paths of the calls that we make.

#[allow(dead_code, clippy::enum_variant_names, reason = "we use few of them, and name none")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/etcd.rs"));
}

pub use generated::etcdserverpb::*;

pub const RANGE: &str = "/etcdserverpb.KV/Range";
pub const TXN: &str = "/etcdserverpb.KV/Txn";
pub const COMPACT: &str = "/etcdserverpb.KV/Compact";
pub const MEMBER_LIST: &str = "/etcdserverpb.Cluster/MemberList";
pub const AUTHENTICATE: &str = "/etcdserverpb.Auth/Authenticate";
