//! The processor time that this process may use.

/// Returns the number of CPUs that the process can keep busy. Unlike
/// [`std::thread::available_parallelism`], it keeps the fraction of a control group's quota.
pub fn get_cpu_capacity() -> f64 {
    #[cfg(target_os = "linux")]
    if let Ok(membership) = std::fs::read_to_string("/proc/self/cgroup")
        && let Some(quota) = cgroup::find_quota("/sys/fs/cgroup".as_ref(), &membership)
        && let Ok(cpus) = rustix::thread::sched_getaffinity(None)
    {
        return quota.min(cpus.count().into());
    }
    std::thread::available_parallelism().map_or(1, usize::from) as f64
}

#[cfg(target_os = "linux")]
mod cgroup {
    use std::path::Path;

    /// Returns the lowest quota of the groups in `membership` and of their ancestors, in CPUs.
    pub fn find_quota(mount_point: &Path, membership: &str) -> Option<f64> {
        let find_group_quota = |line: &str| {
            let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
            let file_names: &[_] = match controllers {
                "" => &["cpu.max"],
                _ if controllers.split(',').any(|name| name == "cpu") => {
                    &["cpu.cfs_quota_us", "cpu.cfs_period_us"]
                }
                _ => return None,
            };
            // A container without its own namespace has its group at the root of the hierarchy.
            let root = mount_point.join(controllers);
            let groups = Path::new(group.trim_start_matches('/')).ancestors();
            let quotas = groups.filter_map(|group| read_quota(&root.join(group), file_names));
            quotas.reduce(f64::min)
        };
        membership
            .lines()
            .filter_map(find_group_quota)
            .reduce(f64::min)
    }

    /// The files have a quota and a period. A quota of `max` or `-1` is no limit.
    fn read_quota(directory: &Path, file_names: &[&str]) -> Option<f64> {
        let read_file = |name| std::fs::read_to_string(directory.join(name)).ok();
        let text = file_names
            .iter()
            .map(read_file)
            .collect::<Option<String>>()?;
        let mut values = text.split_whitespace().map(|word| word.parse::<u64>().ok());
        Some(values.next()?? as f64 / values.next()?? as f64)
    }

    #[cfg(test)]
    mod tests {
        use super::*;

        #[test]
        fn lowest_quota_of_either_version_keeps_its_fraction() {
            let root = tempfile::tempdir().unwrap();
            for (name, text) in [
                ("pod/cpu.max", "190000 100000\n"),
                ("pod/node/cpu.max", "max 100000\n"),
                ("pod/small/cpu.max", "25000 100000\n"),
                ("cpu,cpuacct/cpu.cfs_quota_us", "25000\n"),
                ("cpu,cpuacct/cpu.cfs_period_us", "50000\n"),
                ("cpu/cpu.cfs_quota_us", "-1\n"),
                ("cpu/cpu.cfs_period_us", "100000\n"),
            ] {
                let path = root.path().join(name);
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, text).unwrap();
            }
            for (membership, expected) in [
                ("0::/pod/node\n", Some(1.9)),
                ("0::/pod/small\n", Some(0.25)),
                (
                    "3:cpuset:/pod\n2:cpu,cpuacct:/host/container\n0::/\n",
                    Some(0.5),
                ),
                ("1:cpu:/\n0::/\n", None),
            ] {
                assert_eq!(
                    find_quota(root.path(), membership),
                    expected,
                    "{membership}"
                );
            }
        }
    }
}
