//! How much memory the node has been given. Each answer is `None` where Linux does not say.

use std::fs::read_to_string;
use std::path::Path;

pub fn memory_bytes() -> Option<u64> {
    let figures = read_to_string("/proc/meminfo").ok()?;
    let total = figures.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(total.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

/// The tightest limit of the process's cgroup and those above it, in either version of cgroups.
/// `memory.high` counts too: beyond it the kernel stalls a process that has no cache to give back.
pub fn cgroup_memory_bytes() -> Option<u64> {
    tightest_limit(Path::new("/sys/fs/cgroup"), &read_to_string("/proc/self/cgroup").ok()?)
}

fn tightest_limit(root: &Path, memberships: &str) -> Option<u64> {
    let tightest = |line: &str| {
        let (root, files, own) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", own] => (root.to_path_buf(), &["memory.max", "memory.high"][..], own),
            [_, "memory", own] => (root.join("memory"), &["memory.limit_in_bytes"][..], own),
            _ => return None,
        };
        let cgroups = Path::new(own.trim_start_matches('/')).ancestors().map(|it| root.join(it));
        let files = cgroups.flat_map(|cgroup| files.iter().map(move |file| cgroup.join(file)));
        files.filter_map(|file| read_to_string(file).ok()?.trim().parse().ok()).min()
    };
    memberships.lines().filter_map(tightest).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_of_a_cgroups_limits_counts_whether_it_kills_or_throttles() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("slice/service")).unwrap();
        let after_setting = |file: &str, limit: &str| {
            std::fs::write(root.path().join(file), format!("{limit}\n")).unwrap();
            tightest_limit(root.path(), "0::/slice/service\n")
        };
        assert_eq!(after_setting("slice/service/memory.high", "max"), None);
        assert_eq!(after_setting("slice/service/memory.max", "3000"), Some(3000));
        assert_eq!(after_setting("slice/service/memory.high", "2000"), Some(2000));
        assert_eq!(after_setting("slice/memory.high", "1000"), Some(1000));
    }
}
