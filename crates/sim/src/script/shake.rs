//! Plays a script with chance added: delays vary, and other things happen between its commands.
//!
//! Scripts reach states that random runs seldom do, so this searches around them. What the script
//! prints no longer matters, nor whether what it waits for happens. Only the promises do.

use std::error::Error;
use std::panic;

use fastrand::Rng;
use goldenscript::Context;
use quorate_protocol::{Freshness, Quorum};

use super::{Command, Stage, setup};
use crate::names::{Node, Nodes};
use crate::random::draw::Draw;
use crate::random::plan;
use crate::rows::{Keys, Write};
use crate::world::{Ask, Fault, MILLIS, SECOND};

/// Plays a script with random delays and disturbances.
pub struct Shaken {
    random: Rng,
    /// How often something else happens after a command.
    percent: u32,
    stage: Option<Stage>,
}

impl Shaken {
    /// Returns the promise that is broken, if one is.
    pub fn play(text: &str, seed: u64) -> Option<String> {
        let mut random = Rng::with_seed(Rng::with_seed(seed).u64(..));
        let mut shaken = Shaken { percent: random.one_of(&[0, 10, 30, 60]), random, stage: None };
        let played =
            panic::catch_unwind(panic::AssertUnwindSafe(|| goldenscript::generate(&mut shaken, text)));
        played.err().map(|panic| crate::panic_message(&*panic))
    }
}

impl goldenscript::Runner for Shaken {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let random = &mut self.random;
        if let Command::Cluster(options) = command {
            let mut setup = setup(options, random.bool().then(|| plan::settings(random)))?;
            (setup.pace.outliers, setup.seed) = (Some(random.one_of(&[0, 5])), random.u64(..));
            self.stage = Some(Stage::new(setup, 5 * SECOND, false));
        } else if let Some(stage) = &mut self.stage {
            let _ = stage.run(command);
            while random.percent(self.percent) {
                disturb(stage, random);
            }
        }
        Ok(String::new())
    }
}

fn disturb(stage: &mut Stage, random: &mut Rng) {
    use Fault::{Crash, PowerOff, Reset, Start, Trim, Wipe};
    let awake: Vec<Node> = stage.world.awake().iter().collect();
    let Some(&node) = random.choice(&awake) else { return };
    let (one, keys) = (Nodes::from(node), Keys(1 << random.u8(..2)));
    let faults = match random.u8(..16) {
        0 => vec![Crash(one), Start(one)],
        1 => vec![random.one_of(&[PowerOff(one), Wipe(node)]), Start(one)],
        2 => vec![Reset(one, Nodes::of_regions(random.regions(Quorum::FIVE)))],
        3 => vec![Trim(Nodes::ALL, 0)],
        4..8 => return stage.pass(random.span(MILLIS, 500 * MILLIS)),
        8..11 => {
            stage.next_value += 1;
            return stage.ask(node, Ask::Commit(Write { keys, value: stage.next_value }, 0));
        }
        _ => return awake.into_iter().for_each(|node| stage.ask(node, Ask::Read(keys, Freshness::Current))),
    };
    for fault in faults {
        stage.world.inject(fault);
    }
}
