//! `--lost-member` holds only until that node is heard again. A file in the data folder then keeps the flag void for as long as
//! it is left on, so that no later restart goes ahead without a node that has saved writes since.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidemark_base::{NodeId, Placement};

/// Those that the flag names, each with the file that says that it has returned.
#[derive(Default)]
pub struct LostMembers {
    named: BTreeMap<NodeId, PathBuf>,
    /// The files of the site's other nodes.
    unnamed: Vec<PathBuf>,
}

impl LostMembers {
    pub fn new(data_dir: &Path, placement: &Placement, own: NodeId, named: &[NodeId]) -> Self {
        let file_of = |node| (node, data_dir.join(format!("returned-{}", placement.node_name(node))));
        let (named, unnamed): (BTreeMap<_, _>, _) =
            placement.nodes(own.site).map(file_of).partition(|(node, _)| named.contains(node));
        Self { named, unnamed: unnamed.into_values().collect() }
    }

    /// The members that this process need not wait for. After a start without the flag, it can be given anew.
    pub fn review(&self) -> Vec<u8> {
        // A file that cannot be removed only keeps a later flag void.
        self.unnamed.iter().for_each(|file| drop(fs::remove_file(file)));
        let (void, lost): (Vec<_>, Vec<_>) = self.named.iter().partition(|(_, file)| file.exists());
        for (_, file) in void {
            tracing::warn!(
                "--lost-member is ignored, since that node has returned. Take the flag off. If the node has been lost again, \
                 delete {} and restart",
                file.display()
            );
        }
        lost.into_iter().map(|(node, _)| node.member).collect()
    }

    /// Must succeed before the core hears anything of `peer`.
    pub fn note_heard(&self, peer: NodeId) -> anyhow::Result<()> {
        let Some(file) = self.named.get(&peer) else { return Ok(()) };
        let record = || -> io::Result<()> {
            File::create(file)?;
            File::open(file.parent().expect("it is in the data folder"))?.sync_all()
        };
        record().with_context(|| format!("cannot write {}; restart without --lost-member", file.display()))
    }
}
