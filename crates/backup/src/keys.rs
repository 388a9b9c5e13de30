//! Changing a backup's key.
//!
//! New files are sealed with the newest key, so a former one opens none of them. The file `keys/` and the new key's check holds
//! all former keys, sealed with the new one, so that the operator need keep only that.

use object_store::PutMode;

use crate::backup::{key_check, read};
use crate::bucket::Bucket;
use crate::seal::Seal;
use crate::{Backup, Error, Location, Result};

/// Every key that a backup has had, oldest first. There is none if it is not encrypted.
pub type Keys = Vec<[u8; 32]>;

fn file_of(backup: u64, key: &[u8; 32]) -> (String, Seal) {
    let check = key_check(backup, Some(key)).expect("there is a key");
    let name = format!("keys/{}", &blake3::Hash::from(check).to_hex()[..32]);
    let seal = Seal::new(backup, &[*key], &name);
    (name, seal)
}

/// The keys up to this one, if the backup's key has ever been changed to it.
pub fn ending_with(bucket: &Bucket, backup: u64, key: &[u8; 32]) -> Result<Option<Keys>> {
    let (name, seal) = file_of(backup, key);
    Ok(read::<Keys>(bucket, &name, &seal)?.map(|former| [&former[..], &[*key]].concat()))
}

impl Backup {
    /// Lets the key of this location open the backup. Whoever opens it so then writes with that key.
    pub fn add_key(&self, location: &Location) -> Result<()> {
        let refuse = |why: &str| Err(Error::Refused(why.into()));
        let Some(key) = location.key.filter(|_| !self.keys.is_empty()) else {
            return refuse("only an encrypted backup can get a new key. Start one with a key at a new URL");
        };
        if self.keys.contains(&key) {
            return refuse("the backup has had that key before. Make a new one");
        }
        let (name, seal) = file_of(self.label().id, &key);
        self.bucket.put(&name, vec![seal.begin(&self.keys).into()], PutMode::Overwrite)
    }
}
