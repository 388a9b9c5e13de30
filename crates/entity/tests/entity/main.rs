//! The entity crate through its public interface, over rows in memory.

mod budgets;
mod build;
mod cost;
mod differential;
mod generate;
mod histories;
mod indexes;
mod limits;
mod mutations;
mod naive;
mod once;
mod queries;
mod read_budgets;
mod replica;
mod transactions;
mod vet;
