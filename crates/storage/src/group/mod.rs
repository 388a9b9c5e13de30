//! Reading and changing groups.

pub mod apply;
pub mod batch;
pub mod execution;
pub mod forecast;
pub mod load;
pub mod lock;
pub mod packed;
pub mod reading;
pub mod record;
pub mod scan;
pub mod seal;
pub mod undo;
pub mod view;
pub mod write;
