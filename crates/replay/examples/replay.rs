//! Runs the replay test by hand, for as long as you like and on any build. docs/replay.md has examples.

use clap::Parser;

fn main() -> anyhow::Result<()> {
    tidemark_replay::run(&tidemark_replay::Options::parse())
}
