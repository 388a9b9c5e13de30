//! `quorate diverged`.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use prost::Message;
use quorate_api::admin::{KeptCopy, LostGroup};
use quorate_entity::pb;

use super::Common;
use super::progress::count;
use crate::output::say;

/// A stored entity has about a megabyte at most.
const MAX_ENTITY_BYTES: usize = quorate_entity::MAX_ENCODED_ENTITY_BYTES + 1024;

/// Deal with a group whose replicas have come to differ, or are all damaged.
///
/// Replicas compare digests all the time, and one that differs from a majority repairs itself. If no
/// majority agrees, the group stops and `quorate status` names it. A replica always saves its own copy in
/// the folder `diverged` of its data folder before it takes another.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the entities of a copy that a node has saved, to see whether it holds a write that is now missing.
    Show {
        /// A file in the folder `diverged` of a node's data folder
        file: PathBuf,
        #[command(flatten)]
        common: Common,
    },
    /// Make one region's copy of a group the copy of all, and serve the group again.
    ///
    /// The other regions save their own copies first. A write that only those hold is no longer served.
    Keep {
        /// Any key of the group, such as User/ada, or the group's id of 32 hex digits
        group: String,
        /// The region whose copy to keep
        #[arg(long)]
        region: String,
        #[command(flatten)]
        common: Common,
    },
    /// Empty a group of which no region has a whole copy, and serve it again.
    ///
    /// Every region first saves the entities that it can still read. Without --accept-data-loss, that is all.
    GiveUp {
        /// Any key of the group, such as User/ada, or the group's id of 32 hex digits
        group: String,
        /// Give up the group's entities for good
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        common: Common,
    },
}

pub fn run(Args { command }: Args) -> Result<()> {
    match command {
        Command::Show { file, common } => {
            show(&file, &common).with_context(|| format!("cannot read {}", file.display()))
        }
        Command::Keep { group, region, common } => {
            let path = format!("/admin/diverged/{}/keep", common.group_id(&group)?);
            let KeptCopy { node, told } = common.target.connect()?.post(&path, &region)?;
            say!("{node} serves the group from its own copy.")?;
            say!(
                "These regions have confirmed that they will save theirs and take that one: {}.",
                told.join(", ")
            )?;
            Ok(say!("If a region is missing from that list, run this again when it is back.")?)
        }
        Command::GiveUp { group, accept_data_loss, common } => give_up(&group, accept_data_loss, &common),
    }
}

fn give_up(group: &str, accept_data_loss: bool, common: &Common) -> Result<()> {
    let path = format!("/admin/diverged/{}/give-up", common.group_id(group)?);
    let LostGroup(copies) = common.target.connect()?.post(&path, &accept_data_loss)?;
    for (node, remains) in copies {
        match remains.file {
            Some(file) => say!("{node} could read {}, saved in {}", count(remains.entities), file.display())?,
            None => say!("{node} could read no entity.")?,
        }
    }
    if !accept_data_loss {
        return say!("Nothing was given up. To empty the group and serve it again, add --accept-data-loss.");
    }
    say!(
        "The group is empty now, and is served again. Its part of every transaction over several groups is gone, and so \
         are the queued messages that could not be read. `quorate restore --time` brings back what a backup has."
    )
}

fn show(path: &PathBuf, common: &Common) -> Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    while !file.fill_buf()?.is_empty() {
        let mut length = [0; 4];
        file.read_exact(&mut length)?;
        let length = u32::from_be_bytes(length) as usize;
        ensure!(length <= MAX_ENTITY_BYTES, "it is not a saved copy of a group");
        let mut entity = vec![0; length];
        file.read_exact(&mut entity)?;
        common.print(pb::EntityResult::decode(&entity[..])?)?;
    }
    Ok(())
}
