//! The one binary: commands, flags and output. Each family of commands has a file of its own.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a closed pipe: see `output`")]

mod allocator;
mod bench;
mod cert;
mod client;
mod cluster;
mod completions;
mod data;
mod demo;
mod fault;
mod gateway;
mod node;
mod operator;
mod output;
mod release;
mod serve;
mod token;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tokio::signal::unix::{SignalKind, signal};

/// A transactional store that keeps working when a whole region goes dark.
///
/// Quorate keeps each entity group in 3, 5 or 7 regions and speaks the Cloud Datastore v1 API.
/// `quorate serve` runs a single node, and `quorate demo` a whole cluster on this machine.
#[derive(Parser)]
#[command(name = "quorate", version = release::described(), max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Serve(serve::Args),
    Demo(demo::Args),
    Fault(fault::Args),
    Bench(Box<bench::Args>),
    Gateway(gateway::Args),
    Node(node::Args),
    Cluster(cluster::Args),
    Cert(cert::Args),
    Get(data::Get),
    Put(data::Put),
    Delete(data::Delete),
    Erase(data::erase::Args),
    Query(data::Query),
    Watch(data::watch::Args),
    Feed(data::feed::Args),
    Groups(data::groups::Args),
    Export(data::export::Args),
    Import(data::import::Args),
    Backup(operator::backup::Args),
    Restore(data::restore::Args),
    Log(data::log::Args),
    Diverged(data::diverged::Args),
    Index(operator::index::Args),
    Ttl(operator::ttl::Args),
    Status(operator::status::Args),
    Top(operator::top::Args),
    Sizes(operator::sizes::Args),
    Verify(operator::verify::Args),
    Vouch(operator::vouch::Args),
    PrepareMove(operator::prepare_move::Args),
    RestoreStore(operator::restore_store::Args),
    Token(token::Args),
    Completions(completions::Args),
}

fn main() -> ExitCode {
    quorate_api::name_release(release::number());
    let (mut code, given) =
        (ExitCode::SUCCESS, Cli::command().mut_subcommand("cluster", cluster::tidy_help).get_matches());
    let result = match Cli::from_arg_matches(&given).unwrap_or_else(|error| error.exit()).command {
        Command::Serve(args) => serve::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Fault(args) => block_on(fault::run(args)),
        Command::Bench(args) => block_on(bench::run(*args)),
        Command::Gateway(args) => gateway::run(args),
        Command::Node(args) => node::run(&args),
        Command::Cluster(args) => cluster::run(args),
        Command::Cert(args) => cert::run(&args),
        Command::Get(args) => data::get(args),
        Command::Put(args) => data::put(args),
        Command::Delete(args) => data::delete(args),
        Command::Erase(args) => data::erase::run(&args),
        Command::Query(args) => data::query(&args),
        Command::Watch(args) => data::watch::run(args),
        Command::Feed(args) => data::feed::run(args),
        Command::Groups(args) => data::groups::run(args),
        Command::Export(args) => data::export::run(args),
        Command::Import(args) => data::import::run(args),
        Command::Backup(args) => operator::backup::run(args),
        Command::Restore(args) => data::restore::run(args),
        Command::Log(args) => data::log::run(args),
        Command::Diverged(args) => data::diverged::run(args),
        Command::Index(args) => operator::index::run(args),
        Command::Ttl(args) => operator::ttl::run(&args),
        Command::Status(args) => operator::status::run(&args).map(|verdict| code = verdict),
        Command::Top(args) => operator::top::run(&args),
        Command::Sizes(args) => operator::sizes::run(&args),
        Command::Verify(args) => operator::verify::run(&args),
        Command::Vouch(args) => operator::vouch::run(args),
        Command::PrepareMove(args) => operator::prepare_move::run(&args),
        Command::RestoreStore(args) => operator::restore_store::run(&args),
        Command::Token(args) => token::run(args),
        Command::Completions(args) => completions::run(&args),
    };
    match result {
        Ok(()) => code,
        Err(error) => {
            output::remark!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Runs a command on a default runtime. One that needs a runtime of its own builds that instead.
fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new().context("cannot start threads")?.block_on(command)
}

/// Ends at Ctrl-C or SIGTERM. From this call on, neither ends the process by itself.
fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    })
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_command_and_flag_has_help() {
        let mut commands = vec![super::Cli::command()];
        while let Some(command) = commands.pop() {
            assert!(command.get_about().is_some(), "{command}");
            for flag in command.get_arguments().filter(|flag| !flag.is_positional()) {
                assert!(flag.get_help().is_some(), "{command} {flag}");
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
