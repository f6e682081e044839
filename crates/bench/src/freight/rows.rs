//! The initial rows, as COPY text, in batches that any loader can make on its own.

use std::fmt::Write;
use std::ops::RangeInclusive;

use super::{Freight, POOL_KINDS, POOL_SIZE, SOLD_EVERY, VOYAGES};

/// Well inside a transaction's limit, and short enough not to hold up the site's other work for long.
const BATCH_SLOTS: i64 = 20_000;

/// The rows of one COPY.
pub enum Batch {
    BerthPlans,
    Sailings,
    Slots(Vec<Stretch>),
    Bookings(Vec<Stretch>),
    Pools(Vec<String>),
    Leases(Vec<String>),
}

/// A voyage and some of its slots.
type Stretch = (i64, RangeInclusive<i64>);

impl Freight {
    /// What is loaded at a site. A group's rows are loaded at its first member.
    pub fn batches(&self, site: &str) -> Vec<Batch> {
        let groups = self.topology.groups_of(site);
        let first_in = groups.iter().filter(|group| self.topology.writers(group)[0] == site).cloned().collect();
        let mut batches = vec![Batch::BerthPlans, Batch::Sailings, Batch::Pools(first_in), Batch::Leases(groups)];
        batches.extend(self.stretches(BATCH_SLOTS).into_iter().map(Batch::Slots));
        batches.extend(self.stretches(BATCH_SLOTS * SOLD_EVERY).into_iter().map(Batch::Bookings));
        batches.retain(|batch| batch.rows() > 0);
        batches
    }

    pub fn copy_text(&self, site: &str, batch: &Batch) -> String {
        let mut text = String::new();
        let mut row = |row: std::fmt::Arguments<'_>| writeln!(text, "{row}").expect("a string takes any text");
        match batch {
            Batch::BerthPlans => {
                (1..=VOYAGES).for_each(|voyage| row(format_args!("{site}\t{voyage}\t{}\tTrue\t0", voyage % 24)));
            }
            Batch::Sailings => (1..=VOYAGES).for_each(|voyage| {
                let capacity = self.capacity(voyage);
                row(format_args!("{site}\t{voyage}\t{capacity}\t{}", capacity - capacity / SOLD_EVERY));
            }),
            Batch::Slots(stretches) => slots(stretches).for_each(|(voyage, slot)| {
                let sold = if slot % SOLD_EVERY == 0 { "True" } else { "False" };
                row(format_args!("{site}\t{voyage}\t{slot}\t{sold}"));
            }),
            Batch::Bookings(stretches) => {
                let route = self.partners(site).into_iter().take(3).collect::<Vec<_>>().join(" ");
                for (voyage, slot) in slots(stretches).filter(|(_, slot)| slot % SOLD_EVERY == 0) {
                    let customer = (voyage * 7919 + slot * 104_729) % 1_000_003;
                    row(format_args!("{site}\t{voyage}\t{slot}\t{customer}\t{route}\t0"));
                }
            }
            Batch::Pools(groups) => {
                kinds(groups).for_each(|(group, kind)| row(format_args!("{group}\t{kind}\t{POOL_SIZE}\t{POOL_SIZE}")));
            }
            Batch::Leases(groups) => {
                kinds(groups).for_each(|(group, kind)| row(format_args!("{site}\t{group}\t{kind}\t0")));
            }
        }
        text
    }

    /// Cuts all of a port's slots into lots of `size`.
    fn stretches(&self, size: i64) -> Vec<Vec<Stretch>> {
        let (mut lots, mut lot, mut room) = (Vec::new(), Vec::new(), size);
        for voyage in 1..=VOYAGES {
            let mut done = 0;
            while done < self.capacity(voyage) {
                let taken = room.min(self.capacity(voyage) - done);
                lot.push((voyage, done + 1..=done + taken));
                (done, room) = (done + taken, room - taken);
                if room == 0 {
                    lots.push(std::mem::take(&mut lot));
                    room = size;
                }
            }
        }
        lots.push(lot);
        lots
    }
}

impl Batch {
    pub fn statement(&self) -> &'static str {
        match self {
            Self::BerthPlans => "COPY berth_plans (port, voyage, berth, open, revision) FROM STDIN",
            Self::Sailings => "COPY sailings (port, voyage, capacity, free) FROM STDIN",
            Self::Slots(_) => "COPY slots (port, voyage, slot, sold) FROM STDIN",
            Self::Bookings(_) => "COPY bookings (port, voyage, slot, customer, route, revisions) FROM STDIN",
            Self::Pools(_) => "COPY pools (grp, kind, capacity, free) FROM STDIN",
            Self::Leases(_) => "COPY leases (port, grp, kind, boxes) FROM STDIN",
        }
    }

    pub fn rows(&self) -> u64 {
        let count = |stretches: &[Stretch], every| -> i64 {
            stretches.iter().map(|(_, slots)| slots.end() / every - (slots.start() - 1) / every).sum()
        };
        let rows = match self {
            Self::BerthPlans | Self::Sailings => VOYAGES,
            Self::Slots(stretches) => count(stretches, 1),
            Self::Bookings(stretches) => count(stretches, SOLD_EVERY),
            Self::Pools(groups) | Self::Leases(groups) => groups.len() as i64 * POOL_KINDS,
        };
        rows as u64
    }
}

fn slots(stretches: &[Stretch]) -> impl Iterator<Item = (i64, i64)> {
    stretches.iter().flat_map(|(voyage, slots)| slots.clone().map(|slot| (*voyage, slot)))
}

fn kinds(groups: &[String]) -> impl Iterator<Item = (&String, i64)> {
    groups.iter().flat_map(|group| (1..=POOL_KINDS).map(move |kind| (group, kind)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn batches_hold_every_row_once_and_about_as_many_as_asked_for() {
        let freight = crate::freight::standard(1_400_000);
        let (mut rows, mut counted) = (BTreeSet::new(), 0);
        for batch in freight.batches("CNSHA") {
            assert!(batch.rows() <= BATCH_SLOTS as u64 + 1);
            counted += batch.rows();
            rows.extend(freight.copy_text("CNSHA", &batch).lines().map(|row| (batch.statement(), row.to_owned())));
        }
        assert_eq!(rows.len() as u64, counted);
        assert!((100_000..106_000).contains(&counted), "{counted}");
        assert!(rows.iter().any(|(_, row)| row == "CNSHA\t1\t4\t426835\tSGSIN CNSZX NLRTM\t0"));
    }
}
