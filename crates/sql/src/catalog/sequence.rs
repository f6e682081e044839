//! A sequence's definition, and which of its values each site may draw. It is stored as it is, so its fields are a disk format.
//!
//! No site may wait for another, so the values are divided in advance into **blocks**, which never change hands. The site
//! that makes the sequence gets the first half, and so counts 1, 2, 3... as PostgreSQL does. The other sites share three
//! eighths, and the last eighth is a **reserve** for sites that join later, each of which finds its block there by its id.
//! A `setval` can pass all of a site's blocks. Then every site gets another from the far half of the reserve, which nobody has drawn from.
//!
//! The values up to 2^31 - 1 and those from there to 2^53 - 1 are divided separately. So ids stay small for as long as
//! possible, and widening a column to `bigint` only adds blocks.

use minicbor::{Decode, Encode};
use tidemark_base::{Placement, SiteId, TableId};
use tidemark_value::Type;

/// The highest integer that JavaScript can tell from the next.
const SAFE_INTEGER_MAX: i128 = (1 << 53) - 1;
/// A range with fewer values has no reserve.
const RESERVING_VALUES_MIN: i128 = 4096;
/// So many later sites share half of what is left of a reserve.
const SITES_PER_TIER: u16 = 16;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Sequence {
    #[n(0)]
    pub name: String,
    /// From the same counter as tables' serials.
    #[n(1)]
    pub serial: u32,
    /// Where each site keeps its [`Counter`]. A restart takes a new one.
    #[n(2)]
    pub counters: TableId,
    #[n(3)]
    pub of: Type,
    #[n(4)]
    pub start: i64,
    #[n(5)]
    pub increment: i64,
    #[n(6)]
    pub min: i64,
    #[n(7)]
    pub max: i64,
    /// Only to be shown.
    #[n(8)]
    pub cache: i64,
    /// The table and the column that it goes with, when either is dropped.
    #[n(9)]
    pub owned_by: Option<(String, usize)>,
    /// Every site counts as if it had got at least this far.
    #[n(10)]
    pub floor: Counter,
    /// In the order of their values, as are the reserves.
    #[n(11)]
    pub blocks: Vec<(SiteId, Block)>,
    /// Each with the lowest id that has a slot in it. At first that is the lowest that no site had.
    #[n(12)]
    pub reserves: Vec<(SiteId, Block)>,
    /// The last value that has been divided.
    #[n(13)]
    pub divided_through: i64,
    #[n(14)]
    pub comment: Option<String>,
    /// Where sites' counters stood in the backup that it was restored from. Each counts until its site has one of its own.
    #[cbor(n(30), default)]
    pub restored_counters: Vec<(SiteId, Counter)>,
    /// The seed of the statement that made it. It tells it from one that had its serial and was rolled back.
    #[n(31)]
    pub made_by: Option<u64>,
    #[cbor(n(32), default)]
    pub grants: super::Grants,
}

/// The values from `first` to `last`, in the sequence's direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Block {
    #[n(0)]
    pub first: i64,
    #[n(1)]
    pub last: i64,
}

/// How far a site has got, in the terms of `setval`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Counter {
    #[n(0)]
    pub value: i64,
    /// Whether `value` has been drawn. If not, it comes next.
    #[n(1)]
    pub is_called: bool,
}

/// Values that have been drawn: `first`, `first + increment` and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Series {
    #[n(0)]
    pub first: i64,
    #[n(1)]
    pub increment: i64,
    #[n(2)]
    pub count: u64,
}

/// A range of values times the sign of the increment, so that it rises.
type Rising = (i128, i128);

impl Sequence {
    /// Among the [`Self::restored_counters`], it stands for all the sites that the restored cluster lacks.
    pub const FORMER_SITES: SiteId = SiteId(u16::MAX);

    /// Divides all its values anew, from `self.floor` on, with `site` first.
    pub fn divide_anew(&mut self, site: SiteId, placement: &Placement) {
        let (lowest, floor) = (self.bounds().0, self.after(self.floor));
        self.blocks = Vec::from_iter((lowest < floor).then(|| (site, self.block((lowest, floor - 1)))));
        self.reserves.clear();
        self.restored_counters.clear();
        self.divide_from(floor, site, placement);
    }

    /// Divides the values that a higher bound or floor has brought within reach.
    pub fn divide_rest(&mut self, site: SiteId, placement: &Placement) {
        let first = self.blocks.first().map_or(site, |&(first, _)| first);
        let first = if placement.has_site(first) { first } else { site };
        self.divide_from(self.rising(self.divided_through) + 1, first, placement);
    }

    /// The sites that have no block beyond the floor. The lowest `integer` is left over as a block of its own, which does not count.
    pub fn passed_sites(&self, placement: &Placement) -> Vec<SiteId> {
        let is_left_over = |block: &Block| [block.first, block.last] == [i64::from(i32::MIN); 2];
        let passed = |&site: &SiteId| self.undrawn(site, Some(self.floor)).iter().all(is_left_over);
        placement.sites().filter(passed).collect()
    }

    /// Gives every site a block beyond the floor, if one lacks that and a reserve has room for all.
    pub fn renew(&mut self, placement: &Placement) {
        if self.passed_sites(placement).is_empty() {
            return;
        }
        for at in 0..self.reserves.len() {
            let mut renewed = self.clone();
            while renewed.reopen_reserve(at, placement) {
                if renewed.passed_sites(placement).is_empty() {
                    return *self = renewed;
                }
            }
        }
    }

    pub fn may_be_renewed(&self) -> bool {
        self.reserves.iter().any(|&(first_site, _)| first_site == SiteId(0))
    }

    /// Whether a value follows the floor, at any site or none.
    pub fn has_values(&self) -> bool {
        self.after(self.floor) <= self.bounds().1
    }

    /// Makes blocks of a reserve's claimed slots, and opens its untouched tiers to all ids. Returns false if that is too little.
    fn reopen_reserve(&mut self, at: usize, placement: &Placement) -> bool {
        let (first_site, reserve) = (self.reserves[at].0, self.range(self.reserves[at].1));
        let taken = next_site_id(placement).0.saturating_sub(first_site.0);
        let rest = (slot(reserve, taken.max(1).next_multiple_of(SITES_PER_TIER)).0, reserve.1);
        if slot(rest, 0).1 < rest.0 {
            return false;
        }
        for index in 0..taken {
            self.blocks.push((SiteId(first_site.0 + index), self.block(slot(reserve, index))));
        }
        let sign = self.rising(1);
        self.blocks.sort_by_key(|(_, block)| sign * i128::from(block.first));
        self.reserves[at] = (SiteId(0), self.block(rest));
        true
    }

    /// Replaces its blocks by those of a backup. What belongs to no site goes to the sites that have nothing.
    ///
    /// An older backup has neither the floor nor the counters. Its sites' blocks each start with a value that the site would have
    /// drawn, and those give the steps to keep to. The caller sets the floor and the counters if it has them.
    pub fn restore(&mut self, undrawn: &[(Option<SiteId>, Block)], divided_through: i64, placement: &Placement) {
        self.blocks = undrawn.iter().filter_map(|&(site, block)| Some((site?, block))).collect();
        let lacking: Vec<_> = placement.sites().filter(|&site| self.blocks.iter().all(|it| it.0 != site)).collect();
        self.reserves.clear();
        for &(_, block) in undrawn.iter().filter(|(site, _)| site.is_none()) {
            match lacking.is_empty() {
                true => self.reserves.push((next_site_id(placement), block)),
                false => self.divide(self.range(block), &lacking, placement),
            }
        }
        let sign = self.rising(1);
        self.blocks.sort_by_key(|(_, block)| sign * i128::from(block.first));
        let owned = || undrawn.iter().filter_map(|&(site, block)| Some((site?, block.first)));
        let on_step = owned().map(|(_, first)| self.rising(first)).max().unwrap_or(self.rising(self.start));
        let (lowest, highest) = self.bounds();
        let floor = lowest + (on_step - lowest).rem_euclid(i128::from(self.increment).abs());
        self.floor = Counter { value: self.real(floor.min(highest)), is_called: false };
        self.restored_counters.clear();
        self.divided_through = divided_through;
    }

    /// For `sites` that may have drawn any of their values unseen. They give up all, and share what nobody has a claim to.
    pub(super) fn replace_blocks_of(&mut self, sites: &[SiteId], placement: &Placement) {
        let (unclaimed, others) = (self.unclaimed(placement), (0..next_site_id(placement).0).map(SiteId));
        let with_site = |site| self.blocks_of(site).into_iter().map(move |block| (site, block));
        self.blocks = others.filter(|it| !sites.contains(it)).flat_map(with_site).collect();
        self.reserves.clear();
        for block in unclaimed {
            self.divide(self.range(block), sites, placement);
        }
        let sign = self.rising(1);
        self.blocks.sort_by_key(|(_, block)| sign * i128::from(block.first));
    }

    pub fn restore_counter(&mut self, site: SiteId, counter: Counter) {
        self.restored_counters.retain(|(other, _)| *other != site);
        self.restored_counters.push((site, counter));
    }

    /// An older backup lacks the values that had been drawn. Those before the first block go to its site, whose counter is past
    /// them, so that `setval` can go back to them.
    pub fn restore_drawn_values(&mut self) {
        let Some(&(site, block)) = self.blocks.first() else { return };
        let is_first = self.reserves.iter().all(|(_, reserve)| self.is_past(reserve.first, block.first));
        if is_first && self.restored_counter(site).is_some() && self.is_past(block.first, self.floor.value) {
            self.blocks[0].1.first = self.real(self.bounds().0);
        }
    }

    pub fn restored_counter(&self, site: SiteId) -> Option<Counter> {
        self.restored_counters.iter().find(|(other, _)| *other == site).map(|&(_, counter)| counter)
    }

    /// All of a site's blocks, drawn or not.
    pub fn blocks_of(&self, site: SiteId) -> Vec<Block> {
        self.ranges_of(site).into_iter().map(|range| self.block(range)).collect()
    }

    /// Draws up to `wanted` of a site's values. It gives fewer only if there are no more.
    pub fn draw(&self, site: SiteId, counter: &mut Option<Counter>, mut wanted: u64) -> Vec<Series> {
        let mut drawn = Vec::new();
        for block in self.undrawn(site, *counter) {
            if wanted == 0 {
                break;
            }
            let count = wanted.min(self.count(block));
            let series = Series { first: block.first, increment: self.increment, count };
            *counter = Some(Counter { value: series.last(), is_called: true });
            wanted -= count;
            drawn.push(series);
        }
        drawn
    }

    /// What is left of a site's blocks. Each starts with a value that it would draw.
    pub fn undrawn(&self, site: SiteId, counter: Option<Counter>) -> Vec<Block> {
        let (step, (lowest, highest)) = (i128::from(self.increment).abs(), self.bounds());
        let counter = counter.or(self.restored_counter(site));
        let next = counter.map_or(i128::MIN, |counter| self.after(counter)).max(self.after(self.floor)).max(lowest);
        let left = |(first, last): Rising| {
            let first = if first > next { first + (next - first).rem_euclid(step) } else { next };
            (first <= last.min(highest)).then(|| self.block((first, last.min(highest))))
        };
        self.ranges_of(site).into_iter().filter_map(left).collect()
    }

    /// The parts of the reserves that no site has a claim to yet.
    pub fn unclaimed(&self, placement: &Placement) -> Vec<Block> {
        let left = |&(first_site, block): &(SiteId, Block)| {
            let (range, taken) = (self.range(block), next_site_id(placement).0.saturating_sub(first_site.0));
            let first = slot(range, taken).0.max(self.after(self.floor));
            (first <= range.1).then(|| self.block((first, range.1)))
        };
        self.reserves.iter().filter_map(left).collect()
    }

    /// How many values a block has.
    pub fn count(&self, block: Block) -> u64 {
        let (first, last) = self.range(block);
        u64::try_from((last - first) / i128::from(self.increment).abs() + 1).unwrap_or(u64::MAX)
    }

    /// Whether the value that would follow `counter` is one of a site's.
    pub fn belongs_to(&self, site: SiteId, counter: Counter) -> bool {
        self.ranges_of(site).iter().any(|&(first, last)| (first..=last + 1).contains(&self.after(counter)))
    }

    /// Whether `setval` need tell no other site of `counter`: it lies in this site's first run of values, and not below the floor.
    pub fn is_local_to(&self, site: SiteId, counter: Counter) -> bool {
        let (ranges, next) = (self.ranges_of(site), self.after(counter));
        let Some(&(first, mut last)) = ranges.first() else { return false };
        for range in &ranges {
            last = if range.0 == last + 1 { range.1 } else { last };
        }
        next >= self.after(self.floor).max(first) && self.rising(counter.value) <= last
    }

    /// Whether the value that would follow `counter` comes before the one that would follow `other`.
    pub fn is_behind(&self, counter: Counter, other: Counter) -> bool {
        self.after(counter) < self.after(other)
    }

    pub fn furthest(&self, counters: impl IntoIterator<Item = Counter>) -> Option<Counter> {
        counters.into_iter().reduce(|last, next| if self.is_behind(last, next) { next } else { last })
    }

    /// How far a site with this `counter` has got among the values that are left since a bound was narrowed. None if it has none.
    pub fn reached_within_bounds(&self, site: SiteId, counter: Counter) -> Option<Counter> {
        let highest = self.bounds().1;
        if self.rising(counter.value) <= highest {
            return Some(counter);
        }
        let last = if site == Self::FORMER_SITES {
            // What they have drawn is in no block.
            let mut ranges = self.blocks.iter().chain(&self.reserves).map(|&(_, block)| self.range(block));
            ranges.all(|(first, last)| !(first..=last).contains(&highest)).then(|| self.real(highest))
        } else {
            // It may have drawn by other steps than today's.
            let from = self.rising(self.floor.value) + i128::from(self.floor.is_called);
            let ranges = self.ranges_of(site).into_iter().map(|(first, last)| (first.max(from), last.min(highest)));
            ranges.rev().find(|(first, last)| first <= last).map(|(_, last)| self.real(last))
        };
        last.map(|value| Counter { value, is_called: true })
    }

    /// The nearest that `setval` takes.
    pub fn held_to_bounds(&self, counter: Counter) -> Counter {
        let value = counter.value.clamp(self.min, self.max);
        if value == counter.value { counter } else { Counter { value, is_called: self.is_past(counter.value, value) } }
    }

    /// Whether the value that would follow `counter` has never been divided, since a bound has been moved to admit it.
    pub fn is_before_all_blocks(&self, counter: Counter) -> bool {
        let firsts = self.blocks.iter().map(|(_, block)| block.first).chain([self.start]);
        firsts.map(|first| self.rising(first)).all(|first| self.after(counter) < first)
    }

    /// Whether `value` is among those that are divided only once the floor has gone there.
    pub fn is_far(&self, value: i64) -> bool {
        self.rising(value) > SAFE_INTEGER_MAX
    }

    /// Whether `value` comes after `other`.
    pub fn is_past(&self, value: i64, other: i64) -> bool {
        self.rising(value) > self.rising(other)
    }

    fn ranges_of(&self, site: SiteId) -> Vec<Rising> {
        let own = self.blocks.iter().filter(|(holder, _)| *holder == site).map(|&(_, block)| self.range(block));
        let claimed = |&(first, block): &(SiteId, Block)| Some(slot(self.range(block), site.0.checked_sub(first.0)?));
        let mut ranges: Vec<_> = own.chain(self.reserves.iter().filter_map(claimed)).collect();
        ranges.retain(|(first, last)| first <= last);
        ranges.sort_unstable();
        ranges
    }

    fn divide_from(&mut self, mut from: i128, first: SiteId, placement: &Placement) {
        let mut sites: Vec<_> = placement.sites().collect();
        sites.sort_by_key(|&site| (site != first, site));
        // Values that JavaScript would round are used only by a sequence that has been told to start among them.
        let is_safe = self.after(self.floor) <= SAFE_INTEGER_MAX;
        let end = if is_safe { self.bounds().1.min(SAFE_INTEGER_MAX) } else { self.bounds().1 };
        for last in [i32::MAX.into(), SAFE_INTEGER_MAX, end].map(|cut: i128| cut.min(end)) {
            if from <= last {
                self.divide((from, last), &sites, placement);
                (self.divided_through, from) = (self.real(last), last + 1);
            }
        }
    }

    fn divide(&mut self, (first, last): Rising, sites: &[SiteId], placement: &Placement) {
        let (values, others) = (last - first + 1, sites.len() as i128 - 1);
        let reserved = if values < RESERVING_VALUES_MIN { 0 } else { values / 8 };
        let share = values * 3 / 8 / others.max(1);
        let mut from = first;
        for (&site, index) in sites.iter().zip(0..) {
            let size = if index == 0 { values - reserved - others * share } else { share };
            if size > 0 {
                self.blocks.push((site, self.block((from, from + size - 1))));
            }
            from += size;
        }
        if reserved > 0 {
            // A name whose joining was undone keeps its id, which is too low for a claim to the reserve. It may yet come back.
            let absent = absent_sites(placement);
            let size = reserved / 2 / (absent.len() as i128).max(SITES_PER_TIER.into());
            for site in absent.into_iter().filter(|_| size > 0) {
                self.blocks.push((site, self.block((from, from + size - 1))));
                from += size;
            }
            self.reserves.push((next_site_id(placement), self.block((from, last))));
        }
    }

    fn bounds(&self) -> Rising {
        let (one, other) = (self.rising(self.min), self.rising(self.max));
        (one.min(other), one.max(other))
    }

    fn after(&self, counter: Counter) -> i128 {
        self.rising(counter.value) + if counter.is_called { i128::from(self.increment).abs() } else { 0 }
    }

    fn rising(&self, value: i64) -> i128 {
        i128::from(value) * i128::from(self.increment.signum())
    }

    fn real(&self, rising: i128) -> i64 {
        i64::try_from(rising * i128::from(self.increment.signum())).expect("it lies between two values")
    }

    fn range(&self, block: Block) -> Rising {
        (self.rising(block.first), self.rising(block.last))
    }

    fn block(&self, (first, last): Rising) -> Block {
        Block { first: self.real(first), last: self.real(last) }
    }
}

impl Block {
    /// In SQL, as is `number`.
    pub fn as_condition_on(self, number: &str) -> String {
        format!("{number} BETWEEN {} AND {}", self.first.min(self.last), self.first.max(self.last))
    }
}

impl Series {
    pub fn last(self) -> i64 {
        self.nth(self.count - 1)
    }

    /// Takes up to `count` values off its front.
    pub fn split_off_front(&mut self, count: u64) -> Self {
        let front = Self { count: count.min(self.count), ..*self };
        (self.first, self.count) = (self.nth(front.count), self.count - front.count);
        front
    }

    /// It wraps only beyond the last value.
    fn nth(self, index: u64) -> i64 {
        self.first.wrapping_add(self.increment.wrapping_mul(index.cast_signed()))
    }
}

/// The part of a reserve for the site whose id is `index` above the first that it is for. It may be empty.
fn slot((mut first, last): Rising, index: u16) -> Rising {
    let size = |first: i128| (last - first + 1) / 2 / i128::from(SITES_PER_TIER);
    for _ in 0..index / SITES_PER_TIER {
        first += size(first) * i128::from(SITES_PER_TIER);
    }
    let start = first + size(first) * i128::from(index % SITES_PER_TIER);
    (start, start + size(first) - 1)
}

/// Ids are given out in rising order, and never twice.
fn next_site_id(placement: &Placement) -> SiteId {
    placement.spec().ids.next_site()
}

/// The ids that have been given out, and that no site or group has now or has had for good.
fn absent_sites(placement: &Placement) -> Vec<SiteId> {
    let (given, next) = (placement.spec().ids.owners.iter(), next_site_id(placement));
    let absent = given.filter(|(name, _)| placement.owner_named(name).is_none()).map(|(_, &id)| SiteId(id));
    absent.filter(|&site| site < next && !placement.has_site(site)).collect()
}

#[cfg(test)]
mod tests {
    use tidemark_base::{LayoutId, PlacementSpec};

    use super::*;

    fn placement(sites: u16) -> Placement {
        let sites = (0..sites).map(|number| (format!("S{number:03}"), 1)).collect();
        Placement::new(PlacementSpec { sites, ..PlacementSpec::default() })
    }

    #[test]
    fn a_site_whose_blocks_are_replaced_gets_none_that_any_site_had() {
        let placement = placement(20);
        // The first made the sequence, and the last has only a claim to the reserve.
        for (site, increment) in [(2, 1), (5, -3), (19, 1)].map(|(site, increment)| (SiteId(site), increment)) {
            let before = sequence(increment, -1 << 40, 1 << 40);
            let mut after = before.clone();
            after.replace_blocks_of(&[site], &placement);
            let new = after.ranges_of(site);
            assert!(!new.is_empty());
            for other in placement.sites() {
                let old = before.ranges_of(other);
                assert!(other == site || after.ranges_of(other) == old);
                assert!(old.iter().all(|old| new.iter().all(|new| new.1 < old.0 || old.1 < new.0)));
            }
        }
    }

    fn sequence(increment: i64, min: i64, max: i64) -> Sequence {
        let start = if increment > 0 { min } else { max };
        let mut sequence = Sequence {
            name: String::new(),
            serial: 1,
            counters: TableId { layout: LayoutId::PRIVATE, serial: 1 },
            of: Type::Int8,
            start,
            increment,
            min,
            max,
            cache: 1,
            owned_by: None,
            floor: Counter { value: start, is_called: false },
            blocks: vec![],
            reserves: vec![],
            divided_through: start,
            comment: None,
            restored_counters: vec![],
            made_by: None,
            grants: Default::default(),
        };
        sequence.divide_anew(SiteId(2), &placement(14));
        sequence
    }

    /// The blocks of the first `sites`, each from its lower end to its higher one. They must not overlap.
    fn disjoint_blocks(sequence: &Sequence, sites: u16) -> Vec<(i64, i64)> {
        let blocks = (0..sites).flat_map(|site| sequence.undrawn(SiteId(site), None));
        let mut ranges: Vec<_> = blocks.map(|it| (it.first.min(it.last), it.first.max(it.last))).collect();
        ranges.sort_unstable();
        assert!(ranges.windows(2).all(|pair| pair[0].1 < pair[1].0), "{ranges:?}");
        ranges
    }

    #[test]
    fn no_two_sites_share_a_value_though_sites_join_and_the_sequence_is_widened() {
        for (increment, min, max) in [(1, 1, 9), (1, 1, 32_767), (7, -5, i32::MAX.into()), (-3, i64::MIN, -1)] {
            let mut sequence = sequence(increment, min, max);
            assert_eq!(sequence.draw(SiteId(2), &mut None, 1)[0].first, sequence.start);
            assert!(disjoint_blocks(&sequence, 200).iter().all(|&(low, high)| min <= low && high <= max));
            (sequence.min, sequence.max) = if increment > 0 { (min, i64::MAX) } else { (i64::MIN, max) };
            sequence.divide_rest(SiteId(20), &placement(40));
            let is_safe = |value: i64| i128::from(value).abs() <= SAFE_INTEGER_MAX;
            assert!(disjoint_blocks(&sequence, 200).iter().all(|&(low, high)| is_safe(low) && is_safe(high)));
            assert!((0..200).all(|site| !sequence.undrawn(SiteId(site), None).is_empty()));
        }
    }

    #[test]
    fn a_floor_at_the_highest_value_leaves_every_site_values_and_moves_none_to_another() {
        for (increment, min, max) in [(1, 1, i32::MAX.into()), (7, -5, i32::MAX.into()), (-3, i64::MIN, -1)] {
            let mut sequence = sequence(increment, min, max);
            for sites in [14, 14, 15, 17, 17, 40, 40] {
                let (before, ids) = (sequence.clone(), || (0..sites).map(SiteId));
                let drawn = ids().map(|site| sequence.draw(site, &mut None, 1)[0].first);
                let value = drawn.max_by_key(|&value| sequence.rising(value)).expect("there are sites");
                sequence.floor = Counter { value, is_called: true };
                sequence.renew(&placement(sites));
                assert!(sequence.passed_sites(&placement(sites)).is_empty());
                disjoint_blocks(&sequence, 200);
                assert!(
                    ids().all(|site| before.ranges_of(site).iter().all(|it| sequence.ranges_of(site).contains(it)))
                );
            }
        }
    }

    #[test]
    fn a_restored_sequence_gives_only_what_was_undrawn_also_to_new_sites() {
        let mut sequence = sequence(1, 1, i32::MAX.into());
        let (mut undrawn, mut drawn) = (Vec::new(), Vec::new());
        // Two sites have joined since it was made.
        for site in (0..16).map(SiteId) {
            let mut counter = None;
            drawn.extend(sequence.draw(site, &mut counter, 1000));
            undrawn.extend(sequence.undrawn(site, counter).into_iter().map(|block| (Some(site), block)));
        }
        undrawn.extend(sequence.unclaimed(&placement(16)).into_iter().map(|block| (None, block)));
        sequence.restore(&undrawn, sequence.divided_through, &placement(18));
        let blocks = disjoint_blocks(&sequence, 30);
        assert_eq!(blocks.len(), 30);
        assert!(drawn.iter().all(|it| blocks.iter().all(|&(low, high)| it.last() < low || high < it.first)));
    }
}
