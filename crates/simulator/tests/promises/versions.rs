//! A new row starts above the highest version that was deleted before it, even if its run was made earlier.

use tidemark_core::Outcome;
use tidemark_simulator::{Observation, Op, Place, Simulation, Terms, Violation};

use crate::cluster::*;

fn lowest_version(cluster: &mut Simulation, node: tidemark_base::NodeId, place: Place) -> u64 {
    let read = cluster.scan(node, place);
    let [Observation::Scanned { rows, .. }] = &read.transcript[..] else { panic!("not a scan: {read:?}") };
    rows.iter().map(|(_, row)| row.version).min().expect("there is a row")
}

/// The version of a row whose long transaction overlaps `rounds` of inserting and deleting another. Each round takes two numbers.
fn version_beside_deletions(rounds: u64) -> Result<(u64, u64), Violation> {
    let mut cluster = start()?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    let ops = vec![Op::Compute(50_000), Op::Stall(millis(1500)), Op::put(notes, 0)];
    let (long, mut deleted) = (cluster.submit_with(leader, ops, Terms::default())?, 0);
    for _ in 0..rounds {
        cluster.run_for(millis(200))?;
        cluster.commit(leader, notes, 1)?;
        cluster.write(leader, vec![Op::Delete(notes, 1)])?;
        deleted += if cluster.outcome(long).is_none() { 2 } else { 0 };
    }
    assert!(matches!(cluster.await_outcome(long)?, Outcome::Finished(_)));
    let version = lowest_version(&mut cluster, leader, notes);
    cluster.finish().map(|_| (version, deleted))
}

#[test]
fn a_long_insert_commits_above_the_deletions_that_overlap_it_however_long_they_go_on() -> Script {
    for rounds in [1, 30] {
        let (version, deleted) = version_beside_deletions(rounds)?;
        assert!(version > deleted && (2..60).contains(&deleted), "version {version} after {deleted}");
    }
    #[cfg(debug_assertions)]
    assert_eq!(tidemark_core::Mistake::OverlookDeletions.plant(|| version_beside_deletions(1))?, (1, 2));
    Ok(())
}
