//! The backup's key and the store's credentials, which each node has in files or an environment of its own.
//!
//! The map is written to every log and store, and to each copy of a disk, so nothing can be erased from it. From version 14 it has
//! only the backup's URL and the fingerprint of its key. `journal/storage/the-backups-secrets.md` has the other designs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use quorate_backup::{Backup, Error, KeyFingerprint, Location, Result, Settings};
use quorate_cluster::ClusterMap;
use quorate_protocol::version::Feature;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Answer, Backups, MAP_TIMEOUT, MAX_SILENCE, silence_of, text};
use crate::{Config, Membership, Service};

/// The variable that names a node's key file, and the name which that file has otherwise, beside the configuration.
const KEY_FILE: (&str, &str) = ("QUORATE_BACKUP_KEY_FILE", "backup.key");
/// The same for its file of `AWS_` variables.
const CREDENTIALS_FILE: (&str, &str) = ("QUORATE_BACKUP_CREDENTIALS_FILE", "backup.env");
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// What the operator is told before the upgrade that takes the secrets out of the map.
pub const WARNING: &str = "The nodes will use only their own key and credentials for the backup. The ones that the cluster has \
                           stored so far stay in old files on the nodes' disks, so revoke those credentials afterwards.";

/// The configuration has no setting for these files, since the release before would refuse to start with one.
fn own_file(config: &Config, (variable, name): (&str, &str)) -> Option<PathBuf> {
    let named = std::env::var_os(variable).filter(|it| !it.is_empty()).map(PathBuf::from);
    named.or_else(|| Some(config.file.as_ref()?.with_file_name(name)))
}

/// Adds this node's credentials to a location, and its key if the backup `is_encrypted` and the location has none. `is_right` judges
/// that key.
pub fn with_own_secrets(
    config: &Config,
    location: &Location,
    is_encrypted: bool,
    is_right: impl Fn(&Location) -> bool,
) -> Result<Location> {
    let location = Location { credentials_file: own_file(config, CREDENTIALS_FILE), ..location.clone() };
    if !is_encrypted || location.key.is_some() {
        return Ok(location);
    }
    let Some(path) = config.backup_key_file.clone().or_else(|| own_file(config, KEY_FILE)) else {
        let why = "the node has no key for the backup. Restart `quorate serve` with --key-file and the backup's key file";
        return Err(Error::Refused(why.into()));
    };
    let with_key_in = |path: &PathBuf| -> Answer<Location> {
        let file = std::fs::read(path).map_err(text)?;
        let own = Location {
            key: Location::new(&location.url, Some(&file)).map_err(text)?.key,
            ..location.clone()
        };
        is_right(&own).then_some(own).ok_or("it has another key".into())
    };
    // While the key is being changed, a node needs both.
    with_key_in(&path).or_else(|why| with_key_in(&path.with_added_extension("new")).map_err(|_| why)).map_err(|why| {
        Error::Refused(format!(
            "the backup's key is not in {0}: {why}. Copy the backup's key file there, or to {0}.new for a change of the key, and \
             let the node's user read it",
            path.display()
        ))
    })
}

/// The location of a running backup, with the secrets that this node uses for it.
pub fn locate(config: &Config, location: &Location, fingerprint: Option<KeyFingerprint>) -> Result<Location> {
    with_own_secrets(config, location, fingerprint.is_some(), |own| own.fingerprint() == fingerprint)
}

/// The running backup's settings, if they have secrets.
pub fn stored_secrets(map: &ClusterMap) -> Option<Settings> {
    Settings::find(&map.sections).ok()?.filter(|it| it.location.has_secrets())
}

/// What the operator must do before this node can go on with the backup without the secrets that the map has.
pub async fn obstacle_to_upgrade(membership: &Membership, config: Arc<Config>) -> Option<String> {
    let settings = match membership.current_map(Instant::now() + MAP_TIMEOUT).await {
        Ok(map) => stored_secrets(&map)?,
        Err(why) => {
            return Some(format!("This node cannot read the cluster's map: {why}. Repeat the upgrade"));
        }
    };
    let (Settings { location, fingerprint, id, .. }, url) =
        (settings.clone().without_secrets(), settings.location.url);
    let check = spawn_blocking(move || {
        let backup = Backup::open(&locate(&config, &location, fingerprint)?)?;
        backup.check_id(id).and_then(|()| backup.check_writable())
    });
    let why = match timeout(MAX_SILENCE, check).await {
        Ok(checked) => checked.map_err(text).and_then(|it| it.map_err(text)).err()?,
        Err(_) => silence_of(&url),
    };
    Some(format!(
        "The upgrade takes the backup's key and credentials out of the cluster, and this node cannot write to {url} with its own: \
         {why}. Mend that, or run `quorate backup stop`, and repeat the upgrade"
    ))
}

/// Takes the secrets out of a map, if they are the `checked` ones, without which every node can do.
pub fn drop_secrets(map: &mut ClusterMap, checked: Option<&Settings>) -> Answer<()> {
    match stored_secrets(map) {
        Some(settings) if Some(&settings) != checked => return Err("a backup has just been started".into()),
        Some(settings) => {
            _ = map.sections.insert(Settings::SECTION.into(), settings.without_secrets().encode())
        }
        None => {}
    }
    Ok(())
}

impl Backups {
    /// Has the running backup go on with the key that has this fingerprint. It may be repeated.
    pub async fn change_key(&self, new: KeyFingerprint) -> Answer<()> {
        let map = self.current_map().await?;
        if !map.allows(Feature::BackupKeyChanges) {
            return Err("that needs a cluster at version 14. Run `quorate cluster upgrade` first".into());
        }
        let running = Settings::find(&map.sections).map_err(text)?.ok_or("no backup is running")?;
        if running.fingerprint == Some(new) {
            return Ok(());
        }
        self.check_all_have_secrets(&running.location, Some(new)).await?;
        let (node, location) = (self.node.clone(), running.location.clone());
        self.with_backup(&running, move |backup, _| {
            backup.add_key(&locate(node.config(), &location, Some(new))?)
        })
        .await?;
        let changed = Settings { fingerprint: Some(new), ..running.clone() };
        self.change_map(|map| match Settings::find(&map.sections).map_err(text)? {
            Some(found) if found == running || found == changed => {
                map.sections.insert(Settings::SECTION.into(), changed.encode());
                Ok(())
            }
            _ => Err("the backup's settings have just been changed".into()),
        })
        .await
        .map_err(|why| format!("{why}. Repeat the command, and keep both keys until it has succeeded"))
    }

    /// Fails if some node lacks the secrets for these settings. One that is silent must not keep a backup from starting. It says in
    /// `quorate status` what it lacks, once it is back.
    pub(super) async fn check_all_have_secrets(
        &self,
        location: &Location,
        fingerprint: Option<KeyFingerprint>,
    ) -> Answer<()> {
        let question =
            Bytes::from(postcard::to_stdvec(&(location, fingerprint)).expect("a question is plain data"));
        let (map, deadline) = (self.node.map(), Instant::now() + ANSWER_WITHIN);
        let ask = async |id| {
            let answer = self.node.call(id, Service::BackupSecrets, question.clone(), deadline).await.ok()?;
            Some((
                self.node.membership().name_of(id),
                postcard::from_bytes::<Answer<()>>(&answer).ok()?.err()?,
            ))
        };
        let answers =
            join_all(map.members().map(|it| it.id).filter(|&id| !map.is_retired(id)).map(ask)).await;
        let (names, reasons): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
        let Some((first, why)) = names.first().zip(reasons.first()) else { return Ok(()) };
        Err(format!(
            "each node needs the backup's secrets itself, and these lack some: {}. On {first}, {why}. Then repeat this command",
            names.join(", ")
        ))
    }

    pub(super) async fn answer_secrets(self: Arc<Self>, question: Bytes) -> Bytes {
        let answer = async {
            let ((location, fingerprint), node) =
                (postcard::from_bytes(&question).map_err(text)?, self.node.clone());
            self.blocking(move || Backup::check_credentials(&locate(node.config(), &location, fingerprint)?))
                .await
        };
        postcard::to_stdvec(&answer.await).expect("an answer is plain data").into()
    }
}
