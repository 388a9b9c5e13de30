//! Reading and changing groups.

pub mod apply;
pub mod batch;
pub mod load;
pub mod lock;
pub mod record;
pub mod scan;
pub mod seal;
pub mod undo;
pub mod view;
