//! From a scan's probes to the keys and ranges that it must read: in order, and with no overlap.

use bytes::Bytes;
use std::cmp::Ordering;

use smallvec::SmallVec;
use tidemark_base::{Direction, Fragment, OwnerId, Span};
use tidemark_value::{Timestamp, Type, Value, Zone, key};

use super::scan::Reading;
use super::{ALL, Held, Machine};
use crate::error::{Error, Result};
use crate::plan::{Bound, Choice, Comparison, Expr, Probe, Scan};
use crate::stack;

pub type Key = SmallVec<[u8; 32]>;

/// One key, or the keys from `start` up to but not including `end`.
pub struct Piece {
    pub start: Key,
    pub end: Option<Key>,
}

pub type Pieces = SmallVec<[Piece; 4]>;
type Prefixes = SmallVec<[Key; 4]>;

impl Piece {
    pub fn span(&self) -> Span {
        let end = self.end.as_ref().map_or_else(|| Span::after(&self.start), |end| Bytes::copy_from_slice(end));
        Span { start: Bytes::copy_from_slice(&self.start), end }
    }
}

impl Machine<'_> {
    /// The key of a scan that can match only one, given in full. None if that cannot be a key.
    #[inline]
    pub fn only_key(&mut self, scan: &Scan, owner: &Expr, columns: &[Choice]) -> Result<Option<Key>> {
        let owner = match self.in_place(owner) {
            Some(name) => self.owner_named(name),
            None => self.value(owner).map(|name| self.owner_named(&name))?,
        };
        let Some(owner) = owner.filter(|&owner| self.may_read(scan, owner)) else { return Ok(None) };
        let mut key = fragment_key(scan, owner);
        for column in columns {
            let (Choice::One(expr) | Choice::AnyOf(expr)) = column;
            let value = self.value(expr)?;
            if value.is_null() {
                return Ok(None);
            }
            key.extend_from_slice(self.encoded(&value));
        }
        Ok(Some(key))
    }

    pub fn pieces(&mut self, scan: &Scan, pieces: &mut Pieces, held: &mut Held) -> Result {
        let probes =
            if !scan.arms.is_empty() && self.keys_by_arms(scan, pieces, held)? { &[][..] } else { &scan.probes };
        for probe in probes {
            match self.probe(scan, probe, pieces, held) {
                // An arm of an OR may have terms that keep every row from reaching the expression that failed. So the
                // rows are read, and the condition, which is then still whole, fails if one does reach it.
                Err(Error::Sql(_)) if scan.is_retested => {
                    let owner = match probe.owner.as_ref().map(|owner| self.choice(owner)) {
                        Some(Err(Error::Stop(stop))) => return Err(stop.into()),
                        Some(Ok(_)) => probe.owner.clone(),
                        Some(Err(Error::Sql(_))) | None => None,
                    };
                    self.probe(scan, &Probe::whole(owner), pieces, held)?;
                }
                outcome => outcome?,
            }
        }
        self.spend(pieces.len() * 4)?;
        pieces.sort_unstable_by(|left, right| left.start.cmp(&right.start));
        pieces.dedup_by(|next, kept| absorb(kept, next));
        // A key has its owner's id, and ids do not sort as names do. This sort keeps each owner's pieces in order.
        let placement = self.access.placement();
        pieces.sort_by_key(|piece| placement.owner_name(Fragment::of(&piece.start).owner));
        Ok(())
    }

    /// Adds the key of each row that an arm finds. False if one fails: the condition then shows whether any row gets that far.
    fn keys_by_arms(&mut self, scan: &Scan, pieces: &mut Pieces, held: &mut Held) -> Result<bool> {
        for arm in &scan.arms {
            let reading = Reading { scan: arm, filter: None, direction: Direction::Forward, writing: false };
            let found = stack::with_stack(|| {
                self.scan(&reading, ALL, &mut |_, key| {
                    held.add(size_of::<Piece>() + key.len())?;
                    pieces.push(Piece { start: Key::from_slice(key), end: None });
                    Ok(1)
                })
            });
            if Error::apart(found)?.is_err() {
                pieces.clear();
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn probe(&mut self, scan: &Scan, probe: &Probe, pieces: &mut Pieces, held: &mut Held) -> Result {
        if !self.passes(probe.guard.as_ref())? {
            return Ok(());
        }
        let prefixes = self.prefixes(scan, probe, held)?;
        if scan.index.is_none() && probe.columns.len() + 1 == scan.table.key.len() {
            pieces.extend(prefixes.into_iter().map(|start| Piece { start, end: None }));
            return Ok(());
        }
        self.ranges(scan, probe, prefixes, pieces, held)
    }

    /// Each combination of the probe's owners and known columns.
    fn prefixes(&mut self, scan: &Scan, probe: &Probe, held: &mut Held) -> Result<Prefixes> {
        let mut prefixes = Prefixes::new();
        if let Some(choice) = &probe.owner {
            let names = self.choice(choice)?;
            let owners = choices(choice, &names).iter().filter_map(|name| self.owner_named(name));
            prefixes.extend(owners.filter(|&owner| self.may_read(scan, owner)).map(|owner| fragment_key(scan, owner)));
        } else {
            for owner in self.access.placement().owners() {
                if self.may_read(scan, owner) && self.may_own(scan, owner)? {
                    prefixes.push(fragment_key(scan, owner));
                }
            }
        }
        self.spend(prefixes.len() * 4)?;
        held.add(prefixes.len() * size_of::<Piece>())?;
        for (at, choice) in probe.columns.iter().enumerate() {
            let chosen = self.choice(choice)?;
            let shorter = std::mem::take(&mut prefixes);
            for value in choices(choice, &chosen).iter().filter(|value| !value.is_null() || probe.takes_null(at)) {
                self.spend(1 + shorter.len() * 4)?;
                let encoded = self.encoded(value);
                for prefix in &shorter {
                    held.add(size_of::<Piece>() + prefix.len() + encoded.len())?;
                    prefixes.push(extended(prefix, encoded));
                }
            }
        }
        Ok(prefixes)
    }

    fn ranges(
        &mut self,
        scan: &Scan,
        probe: &Probe,
        prefixes: Prefixes,
        pieces: &mut Pieces,
        held: &mut Held,
    ) -> Result {
        let mut ranges: SmallVec<[(Key, Key); 4]> =
            prefixes.iter().map(|start| (start.clone(), after(start))).collect();
        for bound in &probe.bounds {
            let value = self.value(bound.expr())?;
            if value.is_null() {
                return Ok(());
            }
            self.spend(prefixes.len() * 4)?;
            self.scratch.clear();
            let comparison = match bound {
                Bound::Compare(comparison, _) => {
                    key::encode(&value, &mut self.scratch);
                    *comparison
                }
                Bound::Near(comparison, _) => {
                    let of = scan.key_type(probe.columns.len() + 1);
                    // Around a change of the clocks, several local times may be one moment.
                    let Some([first, last]) = floors_of(&value, of) else { continue };
                    let ends = [
                        (comparison.holds(Ordering::Less), Comparison::GreaterOrEqual, first),
                        (comparison.holds(Ordering::Greater), Comparison::LessOrEqual, last),
                    ];
                    for (_, comparison, end) in ends.into_iter().filter(|(is_open, ..)| !is_open) {
                        let end = self.encoded(&end);
                        held.add(prefixes.len() * end.len())?;
                        for (prefix, range) in prefixes.iter().zip(&mut ranges) {
                            narrow(range, comparison, extended(prefix, end));
                        }
                    }
                    continue;
                }
                Bound::Like(_) => {
                    key::encode_text_prefix(value.as_str().map_or("", Bound::literal_prefix), &mut self.scratch);
                    Comparison::Equal
                }
            };
            held.add(prefixes.len() * self.scratch.len() * 2)?;
            for (prefix, range) in prefixes.iter().zip(&mut ranges) {
                narrow(range, comparison, extended(prefix, &self.scratch));
            }
        }
        // An index has NULLs after all other values, and they are within no bound.
        if scan.index.is_some() && !probe.bounds.is_empty() {
            let null = self.encoded(&Value::Null);
            prefixes
                .iter()
                .zip(&mut ranges)
                .for_each(|(prefix, range)| narrow(range, Comparison::Less, extended(prefix, null)));
        }
        let open = ranges.into_iter().filter(|(start, end)| start < end);
        pieces.extend(open.map(|(start, end)| Piece { start, end: Some(end) }));
        Ok(())
    }

    /// Whether the filter might pass rows of `owner`. If it fails on that name, the rows are left to show it.
    pub fn may_own(&mut self, scan: &Scan, owner: OwnerId) -> Result<bool> {
        self.set(scan.row + scan.table.key[0], Value::text(self.access.placement().owner_name(owner)));
        match self.passes(scan.owner_filter.as_ref()) {
            Err(Error::Sql(_)) => Ok(true),
            verdict => verdict,
        }
    }

    fn choice(&mut self, choice: &Choice) -> Result<Value> {
        let (Choice::One(expr) | Choice::AnyOf(expr)) = choice;
        self.value(expr)
    }

    #[inline]
    pub fn owner_named(&self, name: &Value) -> Option<OwnerId> {
        self.access.placement().owner_named(name.as_str()?)
    }

    #[inline]
    fn encoded(&mut self, value: &Value) -> &[u8] {
        self.scratch.clear();
        key::encode(value, &mut self.scratch);
        &self.scratch
    }
}

pub fn choices<'value>(choice: &Choice, value: &'value Value) -> &'value [Value] {
    match choice {
        Choice::One(_) => std::slice::from_ref(value),
        Choice::AnyOf(_) => value.as_array().unwrap_or_default(),
    }
}

/// The dates or local times before which all are earlier than a finite `moment`, and after which all are later.
fn floors_of(moment: &Value, of: Type) -> Option<[Value; 2]> {
    const DAY: i64 = 86_400_000_000;
    let ends = match *moment {
        Value::Timestamp(moment) if moment.is_finite() => moment.wall_time_bounds(&Zone::in_force()),
        Value::WallTime(time) if time.is_finite() => [time; 2],
        _ => return None,
    };
    let day = |time: Timestamp| Value::Date(Timestamp(time.0.saturating_sub(time.0.rem_euclid(DAY))));
    Some(if of == Type::Date { ends.map(day) } else { ends.map(Value::WallTime) })
}

#[inline]
fn fragment_key(scan: &Scan, owner: OwnerId) -> Key {
    Key::from_slice(&Fragment { table: scan.index().map_or(scan.table.id, |index| index.id), owner }.prefix())
}

fn extended(prefix: &[u8], rest: &[u8]) -> Key {
    let mut key = Key::from_slice(prefix);
    key.extend_from_slice(rest);
    key
}

fn after(prefix: &[u8]) -> Key {
    Key::from_slice(&Span::after(prefix))
}

/// Keeps the part of a range whose keys compare so with those that start with `at`.
fn narrow((start, end): &mut (Key, Key), comparison: Comparison, at: Key) {
    let (low, high) = match comparison {
        Comparison::Greater => (Some(after(&at)), None),
        Comparison::GreaterOrEqual => (Some(at), None),
        Comparison::Less => (None, Some(at)),
        Comparison::LessOrEqual => (None, Some(after(&at))),
        Comparison::Equal => (Some(at.clone()), Some(after(&at))),
        Comparison::NotEqual => (None, None),
    };
    if let Some(low) = low.filter(|low| low > start) {
        *start = low;
    }
    if let Some(high) = high.filter(|high| high < end) {
        *end = high;
    }
}

/// Merges `next` into `kept`, which starts no later, if they overlap.
fn absorb(kept: &mut Piece, next: &mut Piece) -> bool {
    let overlaps = kept.start == next.start || kept.end.as_ref().is_some_and(|end| next.start < *end);
    if overlaps && next.end > kept.end {
        kept.end = next.end.take();
    }
    overlaps
}
