//! Bales: how a store keeps the [receipts](Fragment::receipts) that its site does not look up.
//!
//! A receipt's key is random, so as a row it is sorted, cached and compacted again and again, at every holder. Most are wanted only
//! if their writer is lost. So a store gathers them as they come, and writes hundreds as one row of their own fragment, which is dropped
//! and expires like them. It *unbales* them, into the rows that they stand for, when it is asked to.
//!
//! **A receipt only moves from a bale to its row, and the bales of a [`Stack`] sort before its rows.** So whoever reads the bales first
//! misses none. A receipt may be in several bales, and in its row too.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Position, SiteId, Span};

use crate::codec::{decode, encode};
use crate::{DiskError, Version};

/// Follows the stack in a bale's key. In a receipt's key, a role's serial is followed by an id, which has no zero before its end.
pub(crate) const MARK: [u8; 5] = [0; 5];
const STACK_BYTES: usize = Fragment::BYTES + size_of::<SiteId>();
/// A bale is full once its receipts would take this much, laid end to end.
const FULL_BYTES: usize = 64 << 10;
/// A shorter column is not worth a reference.
const REPEAT_BYTES_MIN: usize = 8;

/// The receipts of one issuer in one fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stack {
    pub fragment: Fragment,
    pub issuer: SiteId,
}

/// The bales that are still being filled.
#[derive(Clone, Default)]
pub struct OpenBales {
    /// A reader shares them, and encodes only those that it comes to.
    by_stack: BTreeMap<Stack, Arc<OpenBale>>,
    bytes: usize,
}

#[derive(Clone, Default)]
struct OpenBale {
    kinds: Vec<Kind>,
    newest: Position,
    count: u32,
    bytes: usize,
}

/// Receipts of one size, end to end. Each is its position, the rest of its key, and its value.
#[derive(Clone)]
struct Kind {
    key_bytes: usize,
    width: usize,
    receipts: Vec<u8>,
}

/// A [`Kind`] as it is stored. The requests of one statement differ only in their positions, ids and digests, so all else is said once.
#[derive(Encode, Decode)]
struct Columns {
    #[n(0)]
    count: usize,
    #[n(1)]
    key_bytes: usize,
    #[cbor(n(2), with = "minicbor::bytes")]
    first: Vec<u8>,
    /// A bit for each byte of `first`, which is set if any other receipt differs there.
    #[cbor(n(3), with = "minicbor::bytes")]
    varying: Vec<u8>,
    /// For each of those places in turn, the other receipts' bytes.
    #[cbor(n(4), with = "minicbor::bytes")]
    others: Vec<u8>,
    /// Places that are left out of `others`, each with an earlier one that has the same bytes. The forms of a fingerprint share digests.
    #[n(5)]
    repeats: Option<BTreeMap<usize, usize>>,
}

impl Stack {
    /// That of a receipt or a bale.
    pub fn of(key: &[u8]) -> Option<Self> {
        Some(Self { issuer: Fragment::issuer_of(key)?, fragment: Fragment::of(key) })
    }

    pub fn of_bale(key: &[u8]) -> Option<Self> {
        key.get(STACK_BYTES..)
            .filter(|rest| rest.len() > MARK.len() && rest.starts_with(&MARK))
            .and_then(|_| Self::of(key))
    }

    /// Its bales, and then its rows.
    pub fn span(self) -> Span {
        Span::prefix(&self.prefix())
    }

    pub fn bales(self) -> Span {
        Span { start: self.key(&[&MARK, &[0]]), end: Span::after(&self.key(&[&MARK])) }
    }

    /// Those whose every receipt is before `position`.
    pub fn bales_before(self, position: Position) -> Span {
        Span { end: self.key(&[&MARK, &position.to_bytes()]), ..self.bales() }
    }

    fn prefix(self) -> [u8; STACK_BYTES] {
        let mut prefix = [0; STACK_BYTES];
        prefix[..Fragment::BYTES].copy_from_slice(&self.fragment.prefix());
        prefix[Fragment::BYTES..].copy_from_slice(&self.issuer.0.to_be_bytes());
        prefix
    }

    fn key(self, rest: &[&[u8]]) -> Bytes {
        [&self.prefix(), &rest.concat()[..]].concat().into()
    }
}

impl OpenBales {
    /// Whether a bale can stand for this version of a receipt.
    pub(crate) fn can_take(version: &Version) -> bool {
        version.number == 1 && version.value.is_some()
    }

    /// Takes one of a batch's [receipts](crate::Batch::receipts). Tells if it has `begun` a bale, and returns the row of one that it has filled.
    pub fn add(&mut self, (key, version): &(Bytes, Version), begun: impl FnOnce(Stack)) -> Option<(Bytes, Version)> {
        let stack = Stack::of(key).filter(|_| Self::can_take(version)).expect("only receipts are baled");
        let (rest, value) = (&key[STACK_BYTES..], version.value.as_deref().unwrap_or_default());
        let (key_bytes, width) = (rest.len(), Position::BYTES + rest.len() + value.len());
        let bale = Arc::make_mut(self.by_stack.entry(stack).or_default());
        if bale.count == 0 {
            begun(stack);
        }
        let place = bale.kinds.iter().position(|it| (it.key_bytes, it.width) == (key_bytes, width));
        let place = place.unwrap_or_else(|| {
            bale.kinds.push(Kind { key_bytes, width, receipts: Vec::new() });
            bale.kinds.len() - 1
        });
        for part in [&version.position.to_bytes(), rest, value] {
            bale.kinds[place].receipts.extend_from_slice(part);
        }
        (bale.newest, bale.count, bale.bytes) = (bale.newest.max(version.position), bale.count + 1, bale.bytes + width);
        let full = (bale.bytes >= FULL_BYTES).then(|| self.by_stack.remove(&stack)).flatten();
        self.bytes = self.bytes + width - full.as_ref().map_or(0, |bale| bale.bytes);
        full.map(|bale| bale.row(stack))
    }

    /// The memory that their receipts take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Their rows, which no more receipts will join.
    pub fn close(&mut self) -> Vec<(Bytes, Version)> {
        std::mem::take(self).rows().collect()
    }

    /// Those whose rows may be in `span`, as they are now.
    pub fn within(&self, span: &Span) -> Self {
        let is_near = |(stack, _): &(&Stack, _)| {
            let prefix = stack.prefix();
            prefix[..] < span.end[..] && span.start[..span.start.len().min(STACK_BYTES)] <= prefix[..]
        };
        let by_stack =
            BTreeMap::from_iter(self.by_stack.iter().filter(is_near).map(|(&stack, it)| (stack, it.clone())));
        Self { bytes: by_stack.values().map(|bale| bale.bytes).sum(), by_stack }
    }

    /// By rising key.
    pub fn rows(self) -> impl Iterator<Item = (Bytes, Version)> {
        self.by_stack.into_iter().map(|(stack, bale)| bale.row(stack))
    }
}

impl OpenBale {
    /// The key rises as the bale fills, so a scan that goes in steps cannot pass it by. Two bales have one key only if they are equal.
    fn row(&self, stack: Stack) -> (Bytes, Version) {
        let value = encode(&Vec::from_iter(self.kinds.iter().map(Kind::columns)));
        let mut hasher = rustc_hash::FxHasher::default();
        hasher.write(&value);
        let hash = hasher.finish().to_be_bytes();
        let key = stack.key(&[&MARK, &self.newest.to_bytes(), &self.count.to_be_bytes(), &hash]);
        (key, Version { position: self.newest, number: 1, value: Some(value) })
    }
}

impl Kind {
    fn columns(&self) -> Columns {
        let (first, rest) = self.receipts.split_at(self.width);
        let mut differences = vec![0; self.width];
        for other in rest.chunks_exact(self.width) {
            differences.iter_mut().zip(first.iter().zip(other)).for_each(|(all, (one, other))| *all |= one ^ other);
        }
        let (mut varying, mut others) = (vec![0; self.width.div_ceil(8)], Vec::new());
        let (mut said, mut repeats) = (BTreeMap::new(), BTreeMap::new());
        for place in (0..self.width).filter(|&place| differences[place] != 0) {
            varying[place / 8] |= 1 << (place % 8);
            let start = others.len();
            others.extend(rest.chunks_exact(self.width).map(|other| other[place]));
            let Some(&beginning) = others[start..].first_chunk::<REPEAT_BYTES_MIN>() else { continue };
            let (earlier, from) = *said.entry(beginning).or_insert((place, start));
            if earlier < place && others[from..].starts_with(&others[start..]) {
                others.truncate(start);
                repeats.insert(place, earlier);
            }
        }
        let (count, repeats) = (self.receipts.len() / self.width, (!repeats.is_empty()).then_some(repeats));
        Columns { count, key_bytes: self.key_bytes, first: first.to_vec(), varying, others, repeats }
    }
}

impl Columns {
    /// For each byte of `first`, the other receipts' bytes there, if any differs. `None` if they do not add up.
    fn by_place(&self) -> Option<Vec<Option<&[u8]>>> {
        let (width, other_count) = (self.first.len(), self.count.checked_sub(1)?);
        let is_varying = |place: usize| self.varying.get(place / 8).is_some_and(|bits| bits & 1 << (place % 8) != 0);
        let (mut columns, mut rest) = (Vec::with_capacity(width), &self.others[..]);
        for place in 0..width {
            columns.push(match self.repeats.as_ref().and_then(|it| it.get(&place)) {
                Some(&earlier) => *columns.get(earlier)?,
                None if is_varying(place) => Some(rest.split_off(..other_count)?),
                None => None,
            });
        }
        let is_sound = self.key_bytes <= width.checked_sub(Position::BYTES)?
            && other_count.checked_mul(width)? < FULL_BYTES
            && rest.is_empty();
        is_sound.then_some(columns)
    }

    /// Whether the key of some receipt ends in `rest`.
    fn has(&self, rest: &[u8]) -> Option<bool> {
        let columns = self.by_place()?;
        if rest.len() != self.key_bytes {
            return Some(false);
        }
        let places = || rest.iter().copied().zip(Position::BYTES..);
        if places().any(|(byte, place)| columns[place].is_none() && self.first[place] != byte) {
            return Some(false);
        }
        let varying = Vec::from_iter(places().filter_map(|(byte, place)| Some((byte, columns[place]?))));
        let is_other = |other| varying.iter().all(|&(byte, column)| column[other] == byte);
        Some(self.first[Position::BYTES..].starts_with(rest) || (0..self.count - 1).any(is_other))
    }

    fn to_kind(&self) -> Option<Kind> {
        let (columns, width) = (self.by_place()?, self.first.len());
        let mut receipts = self.first.repeat(self.count);
        for (place, column) in columns.into_iter().enumerate().filter_map(|(place, it)| Some((place, it?))) {
            receipts.chunks_exact_mut(width).skip(1).zip(column).for_each(|(other, &byte)| other[place] = byte);
        }
        Some(Kind { key_bytes: self.key_bytes, width, receipts })
    }
}

/// The receipts in a `bale` of `stack`, as the rows that they stand for.
pub fn unpack_bale(stack: Stack, bale: &Version) -> Result<Vec<(Bytes, Version)>, DiskError> {
    let (prefix, mut rows) = (stack.prefix(), Vec::new());
    for columns in columns_of(bale)? {
        let Kind { key_bytes, width, receipts } = columns.to_kind().ok_or_else(|| unreadable(bale))?;
        let receipts = Bytes::from(receipts);
        for receipt in receipts.chunks_exact(width) {
            let (position, rest) = receipt.split_first_chunk().expect("its width has been checked");
            let (key, value) = ([&prefix, &rest[..key_bytes]].concat(), receipts.slice_ref(&rest[key_bytes..]));
            rows.push((
                key.into(),
                Version { position: Position::from_bytes(*position), number: 1, value: Some(value) },
            ));
        }
    }
    Ok(rows)
}

/// The versions that a `bale` of `stack` has of the receipt with this `key`. It is unpacked only if it has any.
pub(crate) fn search_bale(stack: Stack, bale: &Version, key: &[u8]) -> Result<Vec<Version>, DiskError> {
    for columns in columns_of(bale)? {
        if columns.has(&key[STACK_BYTES..]).ok_or_else(|| unreadable(bale))? {
            return Ok(unpack_bale(stack, bale)?.into_iter().filter(|it| it.0 == key).map(|it| it.1).collect());
        }
    }
    Ok(Vec::new())
}

fn columns_of(bale: &Version) -> Result<Vec<Columns>, DiskError> {
    decode(bale.value.as_deref().unwrap_or_default())
}

fn unreadable(bale: &Version) -> DiskError {
    DiskError::Corrupt(format!("the bale of receipts at {} is unreadable", bale.position))
}

#[cfg(test)]
mod tests {
    use tidemark_base::{LayoutId, OwnerId, Rank, Tick};

    use super::*;

    fn stack() -> Stack {
        Stack { fragment: Fragment::receipts((LayoutId::PRIVATE, OwnerId(2))), issuer: SiteId(3) }
    }

    fn receipt(tick: u64, id: &[u8], value: &[u8]) -> (Bytes, Version) {
        let position = Position::start_of(Tick(tick), Rank(3)).next();
        (stack().key(&[&[0; 4], id]), Version { position, number: 1, value: Some(Bytes::copy_from_slice(value)) })
    }

    #[test]
    fn receipts_of_any_sizes_come_back_as_they_were() {
        let value = |tick: u64| vec![tick as u8 % 3; [0, 1, 90, 90, 90, 5000, 2 * FULL_BYTES][tick as usize % 701 % 7]];
        let given = Vec::from_iter((0..3000).map(|it| receipt(it % 2900, format!("{it}\0").as_bytes(), &value(it))));
        let mut open = OpenBales::default();
        let mut bales = Vec::from_iter(given.iter().filter_map(|it| open.add(it, drop)));
        assert_eq!(open.within(&stack().bales()).close(), open.clone().close());
        bales.extend(open.close());
        assert!(bales.iter().all(|(key, _)| Stack::of_bale(key) == Some(stack()) && stack().bales().contains(key)));
        assert!(given.iter().all(|(key, _)| Stack::of_bale(key).is_none() && *key >= stack().bales().end));
        let search = |key: &[u8]| Vec::from_iter(bales.iter().flat_map(|it| search_bale(stack(), &it.1, key).unwrap()));
        given.iter().step_by(293).for_each(|(key, version)| assert_eq!(search(key), std::slice::from_ref(version)));
        assert_eq!(search(&receipt(0, b"3000\0", b"").0), []);
        let found = bales.iter().flat_map(|(_, bale)| unpack_bale(stack(), bale).unwrap());
        assert_eq!(BTreeMap::from_iter(found), BTreeMap::from_iter(given));
    }

    #[test]
    fn a_digest_that_each_receipt_has_twice_is_said_once() {
        let random = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
        let bytes_with = |copies| {
            let given =
                Vec::from_iter((1..500).map(|it| receipt(it, &random(it * it + 7), &random(it).repeat(copies))));
            let mut open = OpenBales::default();
            assert!(given.iter().all(|it| open.add(it, drop).is_none()));
            let (_, bale) = open.close().remove(0);
            assert_eq!(unpack_bale(stack(), &bale).unwrap(), given);
            bale.value.unwrap().len()
        };
        assert!(bytes_with(2) < bytes_with(1) + 50);
    }

    #[test]
    fn the_format_on_disk_does_not_change() {
        let mut open = OpenBales::default();
        open.add(&receipt(1, b"a", b"same"), drop);
        open.add(&receipt(2, b"b", b"same"), drop);
        let stored = b"\x81\x85\x02\x05\x57\0\0\0\0\0\0\0\x01\0\x03\0\0\0\x01\0\0\0\0asame\x43\x80\0\x04\x42\x02b";
        assert_eq!(open.close()[0].1.value.as_deref(), Some(&[&[2], &stored[..]].concat()[..]));
    }
}
