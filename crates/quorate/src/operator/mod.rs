//! The operator's commands for looking at data: `status`, `vouch`, `verify` and `index`.

pub mod index;
pub mod prepare_move;
pub mod restore_store;
pub mod status;
pub mod verify;
pub mod vouch;
