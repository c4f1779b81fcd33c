//! How much memory the node has been given. Each answer is `None` where Linux does not say.

use std::fs::read_to_string;
use std::path::Path;

pub fn memory_bytes() -> Option<u64> {
    let figures = read_to_string("/proc/meminfo").ok()?;
    let total = figures.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(total.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

/// The tightest limit of the process's cgroup and those above it, in either version of cgroups.
pub fn cgroup_memory_bytes() -> Option<u64> {
    let tightest = |line: &str| {
        let (root, file, own) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", own] => ("/sys/fs/cgroup", "memory.max", own),
            [_, "memory", own] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", own),
            _ => return None,
        };
        let limit = |cgroup: &Path| read_to_string(Path::new(root).join(cgroup).join(file)).ok();
        let limits = Path::new(own.trim_start_matches('/')).ancestors().filter_map(limit);
        limits.filter_map(|limit| limit.trim().parse().ok()).min()
    };
    read_to_string("/proc/self/cgroup").ok()?.lines().filter_map(tightest).min()
}
