//! The entity crate through its public interface, over rows in memory.

mod agreement;
mod bad_memory;
mod budgets;
mod build;
mod changed_since;
mod collisions;
mod cost;
mod differential;
mod encodings;
mod generate;
mod histories;
mod indexes;
mod intents;
mod limits;
mod memory;
mod mutations;
mod naive;
mod once;
mod queries;
mod read_budgets;
mod released_log;
mod replica;
mod replies;
mod scramble;
mod transactions;
mod validate;
