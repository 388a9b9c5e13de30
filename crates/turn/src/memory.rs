//! How much memory this process may use.

use std::fs::read_to_string;
use std::path::Path;

/// What a machine that does not say is taken to have.
const USUAL_KIB: usize = 4 << 20;

/// The machine's memory in MiB, or the lowest limit of the cgroups around this process.
pub fn available_mib() -> usize {
    available_in(Path::new("/")) >> 20
}

fn available_in(root: &Path) -> usize {
    let number = |text: &str| text.split_whitespace().next()?.parse::<usize>().ok();
    let [machine, groups] =
        ["proc/meminfo", "proc/self/cgroup"].map(|it| read_to_string(root.join(it)).unwrap_or_default());
    let mut bytes = machine.strip_prefix("MemTotal:").and_then(number).unwrap_or(USUAL_KIB) << 10;
    for (marker, folder, file) in [
        (":memory:/", "memory", "memory.limit_in_bytes"),
        ("0::/", "", "memory.max"),
        ("0::/", "", "memory.high"),
    ] {
        let own = groups.lines().find_map(|line| line.split_once(marker));
        for group in own.into_iter().flat_map(|(_, path)| Path::new(path).ancestors()) {
            let limit = read_to_string(root.join("sys/fs/cgroup").join(folder).join(group).join(file));
            bytes = bytes.min(limit.ok().and_then(|it| number(&it)).unwrap_or(bytes));
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_around_the_process_counts() {
        let root = tempfile::tempdir().unwrap();
        let after = |path: &str, text: &str| {
            std::fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            std::fs::write(root.path().join(path), text).unwrap();
            available_in(root.path())
        };
        assert_eq!(available_in(root.path()), USUAL_KIB << 10);
        assert_eq!(after("proc/meminfo", "MemTotal:   8 kB\nMemFree: 1 kB\n"), 8192);
        assert_eq!(after("proc/self/cgroup", "4:memory:/docker/1\n0::/slice/service\n"), 8192);
        assert_eq!(after("sys/fs/cgroup/slice/service/memory.max", "max\n"), 8192);
        assert_eq!(after("sys/fs/cgroup/slice/memory.max", "5000\n"), 5000);
        assert_eq!(after("sys/fs/cgroup/slice/service/memory.high", "4500\n"), 4500);
        assert_eq!(after("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n"), 4000);
    }
}
