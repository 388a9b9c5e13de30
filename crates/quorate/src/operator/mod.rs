//! The operator's commands for looking at data: `status`, `vouch`, `verify` and `index`.

pub mod backup;
pub mod erasures;
pub mod index;
pub mod prepare_move;
pub mod restore_store;
pub mod sizes;
pub mod status;
pub mod top;
pub mod ttl;
pub mod verify;
pub mod vouch;

/// Loads a node's configuration for a command that opens its data folder. If root runs the command, it goes on as the
/// folder's owner. It must be called before any thread is started.
pub fn load_as_owner(path: &std::path::Path) -> anyhow::Result<quorate_node::Config> {
    use rustix::thread::{Gid, Uid, set_thread_gid, set_thread_groups, set_thread_uid};

    let config = quorate_node::Config::load(path)?;
    if let Some((user, group)) = quorate_node::unprivileged_owner(&config.data) {
        set_thread_groups(&[])
            .and_then(|()| set_thread_gid(Gid::from_raw(group)))
            .and_then(|()| set_thread_uid(Uid::from_raw(user)))
            .map_err(|error| {
                anyhow::anyhow!("cannot become user {user}, who owns the data folder: {error}")
            })?;
    }
    Ok(config)
}
