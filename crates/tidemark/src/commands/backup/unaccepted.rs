//! Closes to writers the restored rows that may have part of a transaction, and opens them on the operator's word.
//!
//! The owners are named in the placement, so the rule that guards a lost site's unaccepted rows guards these too.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use tidemark_base::{Format, Placement, PlacementSpec};
use tidemark_harness::Writer;
use tidemark_plan::Cluster;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;

use super::unsaved_values;
use crate::commands::apply::standing::Standing;
use crate::commands::apply::{nodes, progress};
use crate::commands::retire::{indexes, moved_rows};
use crate::local::Folder;
use crate::output::say;

pub async fn accept(folder: &Folder) -> anyhow::Result<()> {
    let standing = Standing::ask(folder, &folder.roster()?).await?;
    let owners = Vec::from_iter(standing.in_force.placement.restored_unaccepted());
    ensure!(!owners.is_empty(), "this cluster has no restored rows that wait to be accepted; nothing has been changed");
    let (endpoints, topology) = (folder.endpoints()?, folder.topology()?);
    indexes::require_none(&indexes::mend(&endpoints, &topology).await?)?;
    moved_rows::require_none_of(&endpoints, &topology, |_| owners.clone()).await?;
    // Nothing says which release has restored it, but it cannot be upgraded before it is accepted.
    if standing.format < Format::THIRTEEN {
        for site in topology.sites.iter().filter(|site| owners.contains(&site.as_str())) {
            let skipped = unsaved_values::skip(Writer::new(endpoints.direct(site)?, 0)).await;
            skipped.with_context(|| format!("cannot move the sequences on at {site}"))?;
        }
    }
    close_only(folder, &[]).await?;
    say!("The restored rows of {} are open to writers.", owners.join(", "));
    Ok(())
}

pub fn advice(owners: &[String], command: &str) -> String {
    format!(
        "\nThe rows of {} may have part of a transaction, so that a sold slot could look free. Once restored they refuse writes, \
         and reads by writers. Look at them, mend them after `SET {USE_UNACCEPTED_ROWS} = on`, and then run `{command}`.",
        owners.join(", ")
    )
}

/// Returns once every site keeps writers from the rows of just these `owners`. It may be cut short, and done again.
pub async fn close_only(folder: &Folder, owners: &[String]) -> anyhow::Result<()> {
    let roster = folder.roster()?;
    let standing = Standing::ask(folder, &roster).await?;
    let (in_force, spec) = (&standing.in_force, standing.in_force.placement.spec());
    let id_of = |name: &String| in_force.placement.owner_named(name).with_context(|| format!("{name} is no owner"));
    let ids = owners.iter().map(id_of).collect::<anyhow::Result<BTreeSet<_>>>()?;
    let wanted = PlacementSpec { restored_unaccepted: Some(ids).filter(|it| !it.is_empty()), ..spec.clone() };
    ensure!(spec.loss.is_none(), "a retirement is unfinished; run `tidemark retire` again first");
    let number = match &standing.unfinished {
        Some(change) => {
            let is_ours = standing.aim.placement.spec().renewed_as(&wanted) == wanted;
            ensure!(is_ours, "a change of placement is unfinished; see `tidemark status`");
            change.number
        }
        None if *spec == wanted => return Ok(()),
        None => {
            let number = standing.highest_number.max(roster.cluster.placement_number) + 1;
            let plan = in_force.with_placement(Placement::new(PlacementSpec { number, ..wanted }), in_force);
            progress::begin_plan(&roster, &standing, &plan).await?;
            number
        }
    };
    // A folder that has missed a change must not pass for a current one.
    if roster.cluster.placement_number == spec.number {
        let cluster = Cluster { placement_number: number, ids: spec.ids.clone(), ..roster.cluster.clone() };
        nodes::adopt_cluster(folder, &standing, &cluster)?;
    }
    progress::follow(&roster, number, &mut []).await
}
