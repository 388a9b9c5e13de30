//! The name of the volume that a folder is on. An image has its original's inodes, but is restored to a volume of another name.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

/// Names another place for `/sys`, so that tests need no block devices.
const SYSFS_VARIABLE: &str = "QUORATE_SYSFS";
/// The kinds of name that belong to a volume, and not to the place where it is attached. The last is Amazon's, whose serial
/// number is the volume's id. Other serial numbers are often a slot's.
const KINDS: [&str; 4] = ["naa.", "eui.", "uuid.", "nvme.1d0f-"];

/// A volume's world-wide name, as the kernel shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Volume(String);

impl Volume {
    /// The name of the volume under a folder, if there is exactly one and it has a name.
    pub fn under(folder: &Metadata) -> Option<Volume> {
        let sysfs = PathBuf::from(std::env::var_os(SYSFS_VARIABLE).unwrap_or("/sys".into()));
        Volume::of(&sysfs.join(format!("dev/block/{}:{}", major(folder.dev()), minor(folder.dev()))))
    }

    /// A device of several disks has no name, since one of them may be replaced.
    fn of(device: &Path) -> Option<Volume> {
        if device.join("partition").exists() {
            return Volume::of(&device.join(".."));
        }
        match &Vec::from_iter(fs::read_dir(device.join("slaves")).into_iter().flatten().flatten())[..] {
            [] => Some(Volume(
                fs::read_to_string(device.join("wwid"))
                    .or_else(|_| fs::read_to_string(device.join("device/wwid")))
                    .ok()?,
            ))
            .filter(|volume| volume.kind().is_some()),
            [only] => Volume::of(&only.path()),
            _ => None,
        }
    }

    /// Another kernel or controller may show another of a volume's names, so only those of one kind and length are compared.
    pub fn is_other_than(&self, other: &Volume) -> bool {
        self.kind() == other.kind() && self.0.len() == other.0.len() && self != other
    }

    fn kind(&self) -> Option<&str> {
        KINDS.into_iter().find(|kind| self.0.starts_with(kind))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_name_is_found_under_a_partition_and_a_mapping_but_not_under_several_disks() {
        let sysfs = tempfile::tempdir().unwrap();
        let at = |path: &str| sysfs.path().join(path);
        for folder in ["sda/device", "sda/sda1", "sdb/device", "dm-0/slaves"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        fs::write(at("sda/device/wwid"), "naa.1").unwrap();
        fs::write(at("sda/sda1/partition"), "1").unwrap();
        fs::write(at("sdb/device/wwid"), "t10.QEMU drive-scsi1").unwrap();
        symlink(at("sda/sda1"), at("dm-0/slaves/sda1")).unwrap();
        assert_eq!([Volume::of(&at("dm-0")), Volume::of(&at("sdb"))], [Some(Volume("naa.1".into())), None]);
        symlink(at("sdb"), at("dm-0/slaves/sdb")).unwrap();
        assert_eq!(Volume::of(&at("dm-0")), None);
    }
}
