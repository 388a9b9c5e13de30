//! `quorate completions`.

use anyhow::Result;
use clap::CommandFactory;

/// Print a shell's completion script
///
/// For example: `source <(quorate completions bash)`.
#[derive(clap::Args)]
pub struct Args {
    /// The shell to write it for
    shell: clap_complete::Shell,
}

pub fn run(args: &Args) -> Result<()> {
    // Buffered, because the generator panics on a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "quorate", &mut script);
    crate::output::print(String::from_utf8(script)?)
}
