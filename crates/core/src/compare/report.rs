//! What comparing copies tells an operator. Everything is by name.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_base::Fragment;
use tidemark_wire::event::KeptCopy;

use super::NodeState;
use crate::context::Context;

/// Asks a site's leader to compare all that the site holds now, as fast as it can.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckRequest {
    /// Chosen by the caller, to know the report by.
    pub id: u64,
    /// Whether to release each kept copy that turns out to agree with its owner again.
    pub releases: bool,
}

/// What one pass over a site's rows has found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckReport {
    /// That of the request, or 0 for a pass in the background.
    pub id: u64,
    pub rows: u64,
    /// How many stretches of rows and of change feeds it has been through.
    #[serde(default)]
    pub ranges: u64,
    pub mismatches: BTreeSet<Mismatch>,
    /// The members, and the other sites, with which some range could not be compared.
    pub not_compared: BTreeSet<String>,
    /// Those whose kept copies the leader has proposed to release.
    pub released: BTreeSet<Mismatch>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ComparisonStatus {
    /// The site's kept copies and, at its leader, the disputes among its members.
    pub mismatches: BTreeSet<Mismatch>,
    /// This and the next two are since the node started.
    pub rows_read: u64,
    pub times_outvoted: u64,
    pub last_outvoted: Option<Mismatch>,
    /// From here on, known only to the leader. The time since a pass ended that left nothing out, under this leader or
    /// an earlier one, or else since this node started. `None` if it does not compare in the background.
    pub compared_age_seconds: Option<u64>,
    pub running_check: Option<CheckReport>,
    pub last_check: Option<CheckReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mismatch {
    pub table: String,
    pub owner: String,
    #[serde(flatten)]
    pub kind: MismatchKind,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum MismatchKind {
    /// A majority of its site agrees against this member.
    Outvoted { node: String },
    /// The members of this site differ, and no majority agrees.
    Disputed { site: String },
    /// The rows at `site` differ from those at `writer`, and can be read with `SET tidemark.at` to `kept_at`.
    Differs { site: String, writer: String, kept_at: String },
}

impl Mismatch {
    pub(super) fn new(node: NodeState, fragment: Fragment, kind: MismatchKind) -> Self {
        Self { table: table_name(node, fragment), owner: owner_name(node.context(), fragment), kind }
    }

    pub(super) fn of_dispute(node: NodeState, fragment: Fragment) -> Self {
        Self::new(node, fragment, MismatchKind::Disputed { site: node.context().name(node.id.site).to_owned() })
    }

    pub(super) fn of_kept_copy(context: &Context, fragment: Fragment, kept: &KeptCopy) -> Self {
        let [site, writer] = [context.site, kept.writer].map(|site| context.name(site).to_owned());
        let kind = MismatchKind::Differs { site, writer, kept_at: kept.position.to_string() };
        Self { table: kept.table.clone(), owner: owner_name(context, fragment), kind }
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table {}, owner {}: ", self.table, self.owner)?;
        match &self.kind {
            MismatchKind::Outvoted { node } => write!(formatter, "a majority of its site agrees against {node}"),
            MismatchKind::Disputed { site } => write!(formatter, "the nodes of {site} differ, and no majority agrees"),
            MismatchKind::Differs { site, writer, kept_at } => {
                write!(formatter, "the copy at {site} differs from {writer}'s, and is kept as of position {kept_at}")
            }
        }
    }
}

/// Only the executor knows the schema.
pub(super) fn table_name(node: NodeState, fragment: Fragment) -> String {
    let name = node.view.look_at_schema(node.now, |access| node.context().executor.table_name(fragment, access));
    name.unwrap_or_else(|| format!("#{}", fragment.table.serial))
}

fn owner_name(context: &Context, fragment: Fragment) -> String {
    if fragment.is_schema() { "all sites" } else { context.placement().owner_name(fragment.owner) }.to_owned()
}
