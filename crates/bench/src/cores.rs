//! Lists of processor cores, and confining threads and processes to them.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// Core numbers in ascending order, written as `taskset -c` takes them: `0-7,16`.
#[derive(Clone, Debug, PartialEq)]
pub struct Cores(Vec<usize>);

impl Cores {
    /// The cores on which the calling thread may run.
    pub fn allowed() -> Result<Cores> {
        let set = sched_getaffinity(None)?;
        Ok(Cores((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    /// How many cores the list names.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// These cores, except for those in `taken`.
    pub fn without(&self, taken: &Cores) -> Cores {
        Cores(self.0.iter().copied().filter(|core| !taken.0.contains(core)).collect())
    }

    /// These cores together with `more`.
    pub fn and(&self, more: &Cores) -> Cores {
        let mut cores = [&self.0[..], &more.without(self).0].concat();
        cores.sort_unstable();
        Cores(cores)
    }

    /// The highest `count` of these cores, or all of them if there are fewer.
    pub fn last(&self, count: usize) -> Cores {
        Cores(self.0[self.count().saturating_sub(count)..].to_vec())
    }

    /// Confines the calling thread. Threads and processes that it starts afterwards inherit its cores.
    pub fn confine_this_thread(&self) -> Result<()> {
        sched_setaffinity(None, &self.set()).with_context(|| format!("cannot run on the cores {self}"))
    }

    /// Confines every thread of a running process.
    pub fn confine_process(&self, pid: u32) -> Result<()> {
        for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match sched_setaffinity(thread, &self.set()) {
                // The thread has ended since it was listed.
                Ok(()) | Err(Errno::SRCH) => {}
                Err(error) => Err(error).with_context(|| format!("cannot run on the cores {self}"))?,
            }
        }
        Ok(())
    }

    fn set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        set
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Cores> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let number = |text: &str| text.parse::<usize>().context("expected cores such as 0-7,16");
            let (first, last) = (number(first)?, number(last)?);
            ensure!(first <= last && last < CpuSet::MAX_CPU, "`{range}` is not a range of cores");
            cores.extend(first..=last);
        }
        cores.sort_unstable();
        cores.dedup();
        Ok(Cores(cores))
    }
}

impl Display for Cores {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let range = |run: &[usize]| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        };
        f.write_str(&self.0.chunk_by(|a, b| a + 1 == *b).map(range).collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_are_read_and_written_as_taskset_has_them() {
        let cores: Cores = "16,0-3,2".parse().unwrap();
        assert_eq!((cores.count(), cores.to_string()), (5, "0-3,16".into()));
        assert_eq!(cores.without(&"1".parse().unwrap()).last(3).to_string(), "2-3,16");
        for wrong in ["", "3-1", "0-99999999", "a"] {
            assert!(wrong.parse::<Cores>().is_err(), "{wrong}");
        }
    }
}
