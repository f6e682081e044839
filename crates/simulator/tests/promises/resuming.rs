//! A fill, a reseed and a check end, and leave the right rows, although leaders change more often than they take.

use tidemark_base::{Placement, PlacementSpec, Plan, SiteId, Stage};
use tidemark_core::{CheckRequest, MismatchKind, Outcome};
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Return, RowChange, Simulation, Terms, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, mix, plan, start_with};

/// Each job takes several times as long.
const TERM_MS: u64 = 2500;
const TERMS_MAX: usize = 40;

/// Replaces the leaders of `sites` until the job `is_done`, by turns with a handover and with a kill. `each_beat` is called meanwhile.
fn outlast_leaders(
    cluster: &mut Simulation,
    sites: &[SiteId],
    mut each_beat: impl FnMut(&mut Simulation) -> Script,
    is_done: impl Fn(&Simulation) -> bool,
) -> Script {
    for term in 0..TERMS_MAX {
        for _ in 0..(TERM_MS + 37 * term as u64 % 300) / 100 {
            each_beat(cluster)?;
            if cluster.run_until(millis(100), &is_done)? {
                assert!(term >= 2, "the job was too short to show anything under {sites:?}");
                return Ok(());
            }
        }
        for leader in Vec::from_iter(sites.iter().filter_map(|&site| cluster.leader(site))) {
            cluster.inject(Fault::HandOver(leader))?;
            if term % 2 == 0 {
                cluster.run_for(millis(100))?;
            }
            [Fault::Kill(leader), Fault::Start(leader, Return::Intact)]
                .into_iter()
                .try_for_each(|it| cluster.inject(it))?;
        }
    }
    panic!("it has not ended under {TERMS_MAX} leaders of {sites:?}")
}

/// Every fifth row is too long for one piece.
fn put(place: Place, key: u8) -> Op {
    Op::Put { place, key, padding: if key.is_multiple_of(5) { 1600 } else { 100 } }
}

fn load(cluster: &mut Simulation, place: Place) -> Script {
    for key in 0..250 {
        assert!(matches!(cluster.write(members(TOP)[0], vec![put(place, key)])?, Outcome::Finished(_)));
    }
    Ok(())
}

/// Changes rows on both sides of any scan, with small updates, deletions and large updates.
fn keep_writing(place: Place) -> impl FnMut(&mut Simulation) -> Script {
    let mut count = 0_u8;
    move |cluster| {
        count = count.wrapping_add(1);
        let key = count.wrapping_mul(37);
        let ops = match count % 16 {
            0 => vec![put(place, key / 5 * 5), put(place, key ^ 0x80)],
            4 => vec![Op::Delete(place, key)],
            8 => vec![Op::put(place, key)],
            _ => return Ok(()),
        };
        cluster.leader(TOP).map_or(Ok(()), |it| cluster.submit_with(it, ops, Terms::within(millis(1000))).map(drop))
    }
}

fn assert_copied(mut cluster: Simulation, place: Place, holder: SiteId) -> Script {
    cluster.heal()?;
    cluster.settle()?;
    cluster.run_for(millis(3000))?;
    let [original, copy] = [TOP, holder].map(|site| keys(&cluster.scan(members(site)[0], place)));
    assert!(original.len() > 100 && original == copy, "{original:?}, {copy:?}");
    let report = cluster.check_copies(holder, false)?;
    assert!(report.mismatches.is_empty() && report.not_compared.is_empty(), "{report:?}");
    cluster.finish().map(drop)
}

fn with_small_steps(mut mix: Mix) -> Mix {
    let sizes = &mut mix.tuning.sizes;
    (sizes.packet_bytes, sizes.piece_bytes, sizes.in_flight_bytes_max, sizes.step_versions_max) = (500, 500, 2000, 16);
    mix
}

/// MIDDLE is to get a copy of TOP's notes.
fn begin_fill() -> Result<(Simulation, Place), Violation> {
    let mut spec = PlacementSpec { number: 1, ..plan().placement.spec().clone() };
    spec.copies.insert("notes".into(), [("TOP".into(), ["MIDDLE".into()].into())].into());
    let mut old = plan().placement.spec().clone();
    old.copies.insert("notes".into(), Default::default());
    let mut mix = with_small_steps(Mix::quiet(Plan { placement: Placement::new(old), ..plan() }));
    mix.tuning.upkeep.fill_rows_per_second = 40;
    let mut cluster = start_with(mix)?;
    let notes = cluster.place("notes", "TOP");
    load(&mut cluster, notes)?;
    cluster.change_plan(LOW, &Plan { placement: Placement::new(spec), ..plan() });
    Ok((cluster, notes))
}

#[test]
fn a_fill_and_its_feed_outlast_the_leaders_of_either_site() -> Script {
    for sites in [&[TOP][..], &[MIDDLE], &[TOP, MIDDLE]] {
        let (mut cluster, notes) = begin_fill()?;
        outlast_leaders(&mut cluster, sites, keep_writing(notes), |it| it.stage_at(LOW) > Some((1, Stage::Fill)))?;
        assert!(cluster.run_until(millis(30_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Settled)))?);
        cluster.run_for(millis(3000))?;
        let feed = vec![Op::Changes { place: notes, after_seq: 0, limit: 250 }];
        let feed = cluster.read(members(MIDDLE)[0], feed, Default::default()).expect("reads go on");
        assert!(matches!(&feed.transcript[..], [Observation::Fed { changes, .. }] if changes.len() == 250));
        assert_copied(cluster, notes, MIDDLE)?;
    }
    Ok(())
}

/// LOW has fallen off the stream of TOP's berths.
fn begin_reseed() -> Result<(Simulation, Place), Violation> {
    let mut mix = with_small_steps(mix());
    mix.tuning.sizes.stream_bytes_max = 40_000;
    let mut cluster = start_with(mix)?;
    let berths = cluster.place("berths", "TOP");
    cluster.separate(members(LOW), everyone_but(LOW))?;
    load(&mut cluster, berths)?;
    cluster.run_for(millis(15_000))?;
    cluster.heal()?;
    cluster.inject(Fault::LongLine(LOW, millis(120)))?;
    Ok((cluster, berths))
}

#[test]
fn a_reseed_outlasts_the_leaders_of_either_site() -> Script {
    for sites in [&[TOP][..], &[LOW], &[TOP, LOW]] {
        let (mut cluster, berths) = begin_reseed()?;
        outlast_leaders(&mut cluster, sites, keep_writing(berths), |cluster| {
            let streams = cluster.leader(TOP).and_then(|it| cluster.status(it)).map(|it| it.leading.streams);
            streams.iter().flatten().any(|it| it.holder == "LOW" && it.reachable && it.unconfirmed < 3)
                && cluster.count_versions(members(LOW)[0], berths) > 200
        })?;
        assert_copied(cluster, berths, LOW)?;
    }
    Ok(())
}

#[test]
fn a_check_outlasts_its_leaders_and_keeps_what_they_have_found() -> Script {
    let mut mix = mix();
    (mix.tuning.upkeep.compare_step_rows, mix.tuning.timeouts.wait_max) = (4, millis(400));
    let mut cluster = start_with(mix)?;
    let berths @ Place::Fixed(fragment) = cluster.place("berths", "TOP") else { unreachable!() };
    load(&mut cluster, berths)?;
    cluster.run_for(millis(2500))?;
    members(LOW)
        .into_iter()
        .try_for_each(|node| cluster.inject(Fault::ChangeRow(node, fragment, RowChange::Altered)))?;
    let whole = cluster.check_copies(LOW, false)?;
    let request = CheckRequest { id: 7, releases: true };
    let report = |it: &Simulation| it.status(it.leader(LOW)?)?.comparison.last_check.filter(|it| it.id == request.id);
    outlast_leaders(&mut cluster, &[LOW], |it| it.start_check(LOW, request), |it| report(it).is_some())?;
    let report = report(&cluster).unwrap();
    assert!(matches!(Vec::from_iter(&report.mismatches)[..], [it] if matches!(it.kind, MismatchKind::Differs { .. })));
    assert!(report.rows == whole.rows && report.released.is_empty(), "{report:?}, {whole:?}");
    Ok(())
}
