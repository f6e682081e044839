//! Each site tells the others in a note how far its counters may have got, so that a dump at any site can pass all values.
//!
//! A note reaches every site and is kept for good. So a reservation tells of a value somewhat ahead, and writes no other
//! note until the counter has passed that. A counter that has got there by other means is told of in the background.

use bytes::Bytes;
use tidemark_base::{Access, Fragment, SiteId, encoding};

use super::aside::{called, furthest_counter};
use crate::catalog::{self, Catalog, Counter, Sequence, Series};
use crate::error::Result;

/// A note is ahead by this part of what the site has drawn from its block, or of what is left there if that is less.
const PARTS_AHEAD: u64 = 8;

/// How far those of the other sites that are `wanted` may have got, also those that have left.
pub(crate) fn furthest_elsewhere(
    sequence: &Sequence,
    wanted: impl Fn(SiteId) -> bool,
    access: &mut dyn Access,
) -> Result<Option<Counter>> {
    let (here, mut counters) = (access.site(), Vec::new());
    let sites = (0..access.placement().spec().ids.next_site().0).map(SiteId).chain([Sequence::FORMER_SITES]);
    for site in sites.filter(|&site| site != here && wanted(site)) {
        let counter = told(sequence, site, access)?.or(sequence.restored_counter(site));
        counters.extend(counter.and_then(|it| sequence.reached_within_bounds(site, it)));
    }
    Ok(sequence.furthest(counters))
}

/// Follows a reservation, in its transaction. So the note is ahead of the rows that get those values, in this site's stream.
pub(super) fn tell_ahead(sequence: &Sequence, access: &mut dyn Access) -> Result {
    let counter = untold(sequence, access)?.map(|counter| ahead(sequence, counter, access.site()));
    counter.map_or(Ok(()), |counter| tell(sequence, counter, access))
}

/// The names of the sequences for which [`tell_counters`] is due.
pub fn untold_counters(access: &mut dyn Access) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for sequence in Catalog::new(access).sequences()? {
        names.extend(untold(&sequence, access)?.map(|_| sequence.name.clone()));
    }
    Ok(names)
}

/// Those of the sequences that are `named`, or else of all.
pub fn tell_counters(named: Option<&[String]>, access: &mut dyn Access) -> Result {
    let mut catalog = Catalog::new(access);
    let sequences = match named {
        Some(names) => names.iter().filter_map(|name| catalog.sequence(name).transpose()).collect::<Result<_>>()?,
        None => catalog.sequences()?,
    };
    for sequence in sequences {
        untold(&sequence, access)?.map_or(Ok(()), |counter| tell(&sequence, counter, access))?;
    }
    Ok(())
}

/// This site's counter, if it has passed its note, or has been set far behind that.
fn untold(sequence: &Sequence, access: &mut dyn Access) -> Result<Option<Counter>> {
    if access.placement().site_count() == 1 {
        return Ok(None);
    }
    let (site, counter) = (access.site(), furthest_counter(sequence, access)?);
    let Some(told) = told(sequence, site, access)? else { return Ok(counter) };
    Ok(counter.filter(|&it| sequence.is_behind(told, it) || sequence.is_behind(ahead(sequence, it, site), told)))
}

/// It never falls as `counter` rises.
fn ahead(sequence: &Sequence, counter: Counter, site: SiteId) -> Counter {
    let Some(&left) = sequence.undrawn(site, Some(counter)).first() else { return counter };
    let whole = sequence.undrawn(site, Some(sequence.floor)).into_iter().find(|block| block.last == left.last);
    let drawn = whole.map_or(0, |whole| sequence.count(whole).saturating_sub(sequence.count(left)));
    match drawn.min(sequence.count(left)) / PARTS_AHEAD {
        0 => counter,
        count => called(Series { first: left.first, increment: sequence.increment, count }.last()),
    }
}

fn tell(sequence: &Sequence, counter: Counter, access: &mut dyn Access) -> Result {
    Ok(access.put(note_key(sequence, access.site()), encoding::encode(&counter).into()).map(drop)?)
}

fn told(sequence: &Sequence, site: SiteId, access: &mut dyn Access) -> Result<Option<Counter>> {
    let note = access.get(&note_key(sequence, site))?;
    Ok(note.map(|note| encoding::decode(&note.value)).transpose().map_err(|_| catalog::unreadable())?)
}

fn note_key(sequence: &Sequence, site: SiteId) -> Bytes {
    Fragment::unawaited_note_key(site, &[&b"counter "[..], &sequence.counters.serial.to_be_bytes()].concat())
}
