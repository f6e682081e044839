//! A leader whose own links to other sites fail hands over, and no other fault of the links moves leadership.

use tidemark_base::{NodeId, SiteId};
use tidemark_simulator::{Fault, Op, Simulation, Violation};

use crate::cluster::*;

/// A write at LOW that needs both other sites: it reads their rows, and TOP is its eager peer.
#[track_caller]
fn book(cluster: &mut Simulation) -> Script {
    let reads = ["TOP", "MIDDLE"].map(|owner| Op::Get(cluster.place("berths", owner), 0));
    let ops = reads.into_iter().chain([Op::put(cluster.place("slots", "LOW"), 0)]).collect();
    let outcome = cluster.write(cluster.roles(LOW)[1], ops)?;
    assert!(matches!(outcome, tidemark_core::Outcome::Finished(_)), "{outcome:?}");
    Ok(())
}

/// How many elections each site holds from `fault` on, in half a minute.
fn elections(cluster: &mut Simulation, fault: impl FnOnce(&mut Simulation) -> Script) -> Result<[u64; 3], Violation> {
    let terms = |cluster: &Simulation| [TOP, MIDDLE, LOW].map(|site| cluster.hard_state(cluster.roles(site)[0]).term.0);
    let before = terms(cluster);
    fault(cluster)?;
    cluster.run_for(millis(30_000))?;
    let after = terms(cluster);
    Ok([0, 1, 2].map(|site| after[site] - before[site]))
}

#[track_caller]
fn expect_hand_over(cluster: &mut Simulation, leader: NodeId) -> Script {
    let has_moved = |cluster: &Simulation| cluster.leader(leader.site).is_some_and(|it| it != leader);
    assert!(cluster.run_until(millis(2500), has_moved)?, "{leader:?} still leads");
    Ok(())
}

#[test]
fn a_leader_that_loses_its_links_in_either_direction_hands_over_within_three_seconds() -> Script {
    for (site, lost) in [(TOP, everyone_but(TOP)), (LOW, everyone_but(LOW)), (LOW, members(TOP)), (TOP, members(LOW))] {
        for (outward, inward) in [(true, true), (true, false), (false, true)] {
            let mut cluster = start()?;
            let leader = cluster.roles(site)[0];
            let counts = elections(&mut cluster, |cluster| {
                let cuts = [
                    (outward, Fault::Cut(vec![leader], lost.clone())),
                    (inward, Fault::Cut(lost.clone(), vec![leader])),
                ];
                cuts.into_iter().filter(|(is_cut, _)| *is_cut).try_for_each(|(_, cut)| cluster.inject(cut))?;
                expect_hand_over(cluster, leader)?;
                cluster.run_for(millis(1500))?;
                book(cluster)
            })?;
            assert_eq!(counts, [TOP, MIDDLE, LOW].map(|other| u64::from(other == site)));
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_leader_that_is_far_slower_than_its_followers_hands_over_within_three_seconds() -> Script {
    for delay in [150, 400, 3000] {
        let mut cluster = start()?;
        let leader = cluster.roles(TOP)[0];
        let counts = elections(&mut cluster, |cluster| {
            cluster.inject(Fault::SlowUplink(leader, millis(delay)))?;
            expect_hand_over(cluster, leader)
        })?;
        assert_eq!(counts, [1, 0, 0], "{delay} ms");
        book(&mut cluster)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn only_one_site_hands_over_when_each_node_is_cut_off_from_its_counterpart() -> Script {
    let mut cluster = start()?;
    let pairs = cluster.roles(TOP).into_iter().zip(cluster.roles(LOW));
    let counts = elections(&mut cluster, |cluster| {
        pairs.into_iter().try_for_each(|(top, low)| cluster.separate(vec![top], vec![low]))
    })?;
    assert_eq!(counts, [1, 0, 0]);
    book(&mut cluster)?;
    cluster.finish().map(drop)
}

#[test]
fn leadership_goes_to_the_one_member_that_reaches_every_site() -> Script {
    let mut cluster = start()?;
    let [leader, other, sound] = cluster.roles(LOW);
    let counts = elections(&mut cluster, |cluster| {
        cluster.separate(vec![leader], members(TOP))?;
        cluster.separate(vec![other], members(MIDDLE))
    })?;
    assert_eq!((counts, cluster.roles(LOW)[0]), ([0, 0, 1], sound));
    cluster.finish().map(drop)
}

fn elections_when_no_member_is_better() -> Result<u64, Violation> {
    let faults: [fn(&mut Simulation, SiteId) -> Script; 6] = [
        |cluster, site| cluster.separate(members(site), everyone_but(site)),
        |cluster, site| cluster.inject(Fault::Cut(members(site), everyone_but(site))),
        |cluster, site| cluster.inject(Fault::SlowSite(site, millis(200))),
        |cluster, site| cluster.inject(Fault::SlowSite(site, millis(1500))),
        |cluster, site| {
            (0..10).try_for_each(|round| {
                cluster.separate(members(site), everyone_but(site))?;
                cluster.run_for(millis(600 + 130 * round))?;
                cluster.heal()?;
                cluster.run_for(millis(70 * round))
            })
        },
        // Each member lacks one site.
        |cluster, site| {
            let [leader, followers @ ..] = cluster.roles(site);
            cluster.separate(vec![leader], members(TOP))?;
            cluster.separate(followers.into(), members(LOW))
        },
    ];
    let mut count = 0;
    for fault in faults {
        let mut cluster = start()?;
        count += elections(&mut cluster, |cluster| fault(cluster, MIDDLE))?.iter().sum::<u64>();
        cluster.finish()?;
    }
    Ok(count)
}

#[test]
fn leadership_stays_when_no_member_has_better_links() -> Script {
    assert_eq!(elections_when_no_member_is_better()?, 0);
    #[cfg(debug_assertions)]
    assert!(tidemark_core::Mistake::HandOverWhenCutOff.plant(elections_when_no_member_is_better)? > 0);
    Ok(())
}
