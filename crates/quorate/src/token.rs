//! `quorate token`.

use anyhow::Result;
use quorate_api::admin::{ChangedToken, ListedToken, NewToken, SILENT_NODES};
use quorate_call::{Access, Grant, Hash};
use serde_json::json;

use crate::client::Target;
use crate::output::{print_table, remark, say, show_name};

/// Make, list and revoke the tokens that clients show.
///
/// A change is in force when the command returns. Making a token needs a majority of the regions;
/// without one, a revocation is provisional. Nodes store only hashes.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token, and print it. It cannot be shown again
    #[command(alias = "make")]
    Create {
        /// What it is for
        #[arg(default_value = "")]
        name: String,
        /// What it may do. /metrics needs `read`, and the console and these commands `admin`, on all projects
        #[arg(long)]
        access: Level,
        /// A project that it is good for. May be repeated
        #[arg(long = "project", value_name = "PROJECT", required_unless_present = "all_projects")]
        projects: Vec<String>,
        /// Make it good for every project
        #[arg(long, conflicts_with = "projects")]
        all_projects: bool,
        /// Let it make snapshot reads at a node that reaches no majority. Such a node cannot hear of its revocation
        // It keeps snapshot reads going in a region that is cut off for over five seconds. It is off because the token then
        // reads there even if it has been revoked. Turn it on for a program that needs those reads more than a sure
        // revocation. See journal/bugs/bug-1202-a-revoked-token-reads-at-a-node-that-is-cut-off.md.
        #[arg(long)]
        reads_without_majority: bool,
        /// Make the reads of its read-write transactions provisional: faster, but meaningless until the commit succeeds
        // As at a gateway, it takes the p99 of `mail`'s writes from 238 ms to 165. It is off because a program may act on
        // what it has read before it commits. Turn it on for one that never does. See
        // journal/transactions/provisional-reads.md.
        #[arg(long)]
        provisional_reads: bool,
    },
    /// List the tokens, revoked ones too
    List,
    /// Revoke a token for good
    Revoke {
        /// Its id, or the token itself
        id: String,
    },
    /// Make a cluster's first token, and the line for its nodes' configuration. Needs no running node
    Root,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    Read,
    Write,
    Admin,
}

pub fn run(Args { action, json, target }: Args) -> Result<()> {
    let changed: ChangedToken = match action {
        Action::Root => return root(json),
        Action::List => return list(&target, json),
        Action::Create {
            name,
            access,
            projects,
            all_projects,
            reads_without_majority,
            provisional_reads,
        } => {
            let access = [Access::Read, Access::Write, Access::Admin][access as usize];
            anyhow::ensure!(
                !provisional_reads || access != Access::Read,
                "--provisional-reads needs --access write or admin, since a reader's transactions are read-only"
            );
            let grant = Grant {
                access,
                projects: (!all_projects).then_some(projects),
                reads_without_majority,
                provisional_reads,
            };
            target.connect()?.post("/admin/tokens", &NewToken { name, grant })?
        }
        Action::Revoke { id } => {
            let id = quorate_node::clean_token(&id).to_owned();
            let id = if id.starts_with(Hash::SECRET_PREFIX) { Hash::of(id.as_bytes()).to_hex() } else { id };
            target.connect()?.post("/admin/tokens/revoke", &id)?
        }
    };
    if json {
        return say!("{}", json!(changed));
    }
    let done = changed.token.map(|secret| say!("{secret}")).transpose()?.map_or("Revoked", |()| "Made");
    remark!("{done} token {} at {} nodes.", changed.id, changed.spread.stored_at);
    if !changed.spread.unconfirmed.is_empty() {
        remark!(
            "These did not answer: {}. Until they are in reach again, their list of tokens is out of date.",
            changed.spread.unconfirmed.join(", ")
        );
    }
    if changed.provisional {
        remark!(
            "No majority answered, so the revocation is provisional. Run this again when one is in reach."
        );
    }
    if done == "Revoked" && !changed.spread.retired.is_empty() {
        let retired = changed.spread.retired.join(", ");
        remark!("These are retired, and are never told: {retired}. Make sure that they are switched off.");
    }
    Ok(())
}

fn root(json: bool) -> Result<()> {
    let (secret, hash) = Hash::draw();
    if json {
        say!("{}", json!({ "token": secret, "root_token_hash": hash.to_hex() }))?;
    } else {
        say!("{secret}")?;
        remark!("Keep that token safe, and put this in every node's [clients] table:");
        remark!("root_token_hash = \"{}\"", hash.to_hex());
    }
    Ok(())
}

fn list(target: &Target, json: bool) -> Result<()> {
    let (tokens, silent): (Vec<ListedToken>, _) =
        target.connect()?.get_with_header("/admin/tokens", SILENT_NODES)?;
    if !silent.is_empty() {
        remark!(
            "The list may be incomplete, because these did not answer: {silent}. Look again when they are back. If \
             a key was stolen, empty their data folders before they return."
        );
    }
    if json {
        return say!("{}", json!(tokens));
    }
    let line = |ListedToken { id, name, grant, made_by, revoked }| {
        let right = if grant.reads_without_majority { ",reads-without-majority" } else { "" };
        let mode = if grant.provisional_reads { ",provisional-reads" } else { "" };
        let access = if revoked { "revoked".into() } else { format!("{}{right}{mode}", grant.access) };
        let projects = grant.projects.map_or("all".into(), |projects| projects.join(","));
        let made_by = made_by.unwrap_or("-".into());
        format!("{id}\t{access}\t{}\t{made_by}\t{}", show_name(&projects), show_name(&name))
    };
    print_table(
        ["ID\tACCESS\tPROJECTS\tMADE BY\tNAME".into()].into_iter().chain(tokens.into_iter().map(line)),
    )
}
