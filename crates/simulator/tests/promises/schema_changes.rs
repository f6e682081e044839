//! What a cut costs when it lands in the middle of a change to the schema.

use tidemark_base::SiteId;
use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Op, Place, Simulation, Violation};

use crate::cluster::*;

const SITES: [SiteId; 3] = [TOP, MIDDLE, LOW];
const CHANGED: u8 = 9;

#[test]
fn a_cut_during_ddl_blocks_only_its_table_and_only_at_sites_parted_from_the_one_that_ran_it() -> Script {
    for (author, lost) in SITES.into_iter().flat_map(|author| SITES.map(|lost| (author, lost))) {
        let mut blocked_count = 0;
        for delay in (0..500).step_by(25) {
            let mut cluster = start()?;
            let create = Op::CreateOrDrop { name: CHANGED, layout: cluster.placement().layout("notes") };
            cluster.submit(members(author)[0], vec![create])?;
            cluster.run_for(millis(delay))?;
            cluster.separate(members(lost), everyone_but(lost))?;
            cluster.run_for(millis(1500))?;
            for site in SITES {
                let case = format!("{author:?} ran it, {lost:?} was cut off {delay} ms later, and {site:?} is blocked");
                assert!(!is_blocked(&mut cluster, site, CHANGED + 1, author)?, "{case} on another table");
                if is_blocked(&mut cluster, site, CHANGED, author)? {
                    assert!((site == lost) != (author == lost), "{case}");
                    blocked_count += 1;
                }
            }
            cluster.heal()?;
            cluster.settle()?;
            for site in SITES {
                assert!(!is_blocked(&mut cluster, site, CHANGED, author)?);
            }
            cluster.finish()?;
        }
        assert!(blocked_count > 0, "no cut of {lost:?} landed inside {author:?}'s change");
    }
    Ok(())
}

/// Whether `site` refuses a write to its own rows of a table, for want of word from `author`.
fn is_blocked(cluster: &mut Simulation, site: SiteId, name: u8, author: SiteId) -> Result<bool, Violation> {
    let place = Place::Named { name, owner: cluster.placement().owner_of(site) };
    Ok(match cluster.write(members(site)[0], vec![Op::put(place, 0)])? {
        Outcome::Finished(_) => false,
        Outcome::Refused(Refusal::Behind { owner: None, site, .. }) if site == author => true,
        other => panic!("a write at {site:?} ended with {other:?}"),
    })
}
