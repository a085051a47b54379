//! How much more memory this process can take. Linux grants more than it has, and then kills
//! whoever touches it, so a failed allocation is no warning to rely on.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::Arc;

use rustix::mm::{Advice, madvise};
use rustix::process::{Resource, getrlimit};

/// The least that the machine, our control groups and our own limits leave. `None` if none says.
pub fn free_bytes() -> Option<u64> {
    let machine = field("/proc/meminfo", "MemAvailable:").map(|kib| kib << 10);
    let own = [(Resource::Data, "VmData:"), (Resource::As, "VmSize:")].map(|(resource, used)| {
        Some(getrlimit(resource).current?.saturating_sub(field("/proc/self/status", used)? << 10))
    });
    own.into_iter().chain([machine, free_in_control_groups()]).flatten().min()
}

/// Frees a buffer, and returns its pages to the system. The allocator would keep those of a flush,
/// which are as many as a gradient's, for good.
pub fn give_back(mut buffer: Arc<[u8]>) {
    let Some(bytes) = Arc::get_mut(&mut buffer) else { return };
    let page = rustix::param::page_size();
    let Some(bytes) = bytes.get_mut(bytes.as_ptr().align_offset(page)..) else { return };
    // SAFETY: these whole pages are ours alone, and the advice only makes them zeros.
    _ = unsafe {
        madvise(bytes.as_mut_ptr().cast(), bytes.len() / page * page, Advice::LinuxDontNeed)
    };
}

fn free_in_control_groups() -> Option<u64> {
    let groups = read_to_string("/proc/self/cgroup").ok()?;
    let free = groups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (root, [limit, used, cache]) = match controllers {
            "" => ("/sys/fs/cgroup", ["memory.max", "memory.current", "inactive_file"]),
            "memory" => (
                "/sys/fs/cgroup/memory",
                ["memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"],
            ),
            _ => return None,
        };
        let free = Path::new(path).ancestors().filter_map(|group| {
            let group = Path::new(root).join(group);
            let reclaimable = field(group.join("memory.stat"), cache).unwrap_or(0);
            let used = field(group.join(used), "")?.saturating_sub(reclaimable);
            Some(field(group.join(limit), "")?.saturating_sub(used))
        });
        free.min()
    });
    free.min()
}

/// The number that follows `name` at the start of a line.
fn field(file: impl AsRef<Path>, name: &str) -> Option<u64> {
    let text = read_to_string(file).ok()?;
    let rest = text.lines().find_map(|line| line.strip_prefix(name))?;
    rest.split_whitespace().next()?.parse().ok()
}
