//! What Linux reports of the memory that this process may use, and uses.

use std::path::Path;

/// For a system that does not report its memory.
const ASSUMED_MEMORY_BYTES: usize = 8 << 30;

/// The memory of the machine, or the lowest limit of the process's control groups if that is lower.
pub fn read_memory_bytes() -> usize {
    let machine_bytes = read_kib_field("/proc/meminfo", "MemTotal:").map_or(ASSUMED_MEMORY_BYTES, |size| size as usize);
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    read_group_limit(Path::new("/sys/fs/cgroup"), &groups).map_or(machine_bytes, |limit| limit.min(machine_bytes))
}

pub(super) fn read_resident_bytes() -> Option<u64> {
    read_kib_field("/proc/self/status", "VmRSS:")
}

fn read_kib_field(path: &str, name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(path).ok()?;
    let size_kib: u64 = text.split_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()?;
    Some(size_kib.saturating_mul(1024))
}

/// `groups` has the format of `/proc/self/cgroup`. The limit of each ancestor applies too, and a container may see its
/// own group as `root`.
fn read_group_limit(root: &Path, groups: &str) -> Option<usize> {
    let read_limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (mount, file_name) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let paths = Path::new(group.trim_start_matches('/')).ancestors().map(|group| mount.join(group).join(file_name));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_group_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("system.slice/memory.max", "3000\n"),
            ("system.slice/slotdb.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "5000\n"),
        ];
        for (path, text) in files.map(|(path, text)| (root.path().join(path), text)) {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let groups = ["0::/system.slice/slotdb.service\n", "5:cpu:/\n4:memory:/docker/id\n0::/\n", "0::/user.slice\n"];
        assert_eq!(groups.map(|groups| read_group_limit(root.path(), groups)), [Some(3000), Some(5000), None]);
    }
}
