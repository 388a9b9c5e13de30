//! The one binary: commands, flags and output.

fn main() {}
