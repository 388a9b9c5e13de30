//! What a Datastore request means, apart from who answers it. A node and a gateway check a request, and word its errors,
//! with this same code.
//!
//! [`request`] and [`envelope`] tell what a request is, and [`prepare`] decodes and checks it. [`library`] knows how
//! Google's clients behave, and [`errors`] and [`effect`] say what a failure has done. [`order`] and [`wire`] are
//! what gateways and nodes send each other, and [`relay`] is a gateway's view of it all.

pub mod cause;
pub mod effect;
pub mod envelope;
pub mod errors;
pub mod fields;
pub mod ids;
pub mod in_progress;
pub mod indexes;
pub mod library;
pub mod manner;
pub mod message;
pub mod options;
pub mod order;
pub mod ordering;
pub mod parts;
pub mod plain;
pub mod prepare;
pub mod relay;
pub mod request;
pub mod results;
pub mod retry;
pub mod scan;
pub mod subject;
pub mod token;
pub mod watch;
pub mod wire;
pub mod writes;

pub use envelope::{MAX_INLINE_WEIGHT, Part, next_field, project_of};
pub use errors::{failed_harmlessly, invalid};
pub use library::{Conduct, Library, Resends, implied_database};
pub use message::Message;
pub use order::{Answer, Naming, Order, Sight};
pub use request::Method;
pub use token::{Access, Grant, Hash};
pub use watch::{Changes, interrupted};
