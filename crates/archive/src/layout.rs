//! The names and the contents of an archive's objects. Both are a stored format, whose version is in [`crate::sealing`].
//!
//! ```text
//! cluster-ID/SITE/head                                 a recent segment's name, so that nobody need list them all
//! cluster-ID/SITE/CHAIN/file/DIGEST                    a cluster file
//! cluster-ID/SITE/CHAIN/log/LAST_AFTER_CHECK_COMPLETE  a segment
//! cluster-ID/SITE/CHAIN/rows/POSITION_ENTRY/PART       a base's rows
//! cluster-ID/SITE/CHAIN/base/POSITION_ENTRY            what they cover; written last
//! ```
//!
//! Numbers are hexadecimal and of fixed width, so names sort by them. Only `head` ever changes. Two members that both take
//! themselves for the leader write segments that overlap, and agree where they do.

use bytes::{Buf, BufMut, Bytes};
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Position, SiteId, Tick, adapter};
use tidemark_core::archive::{Company, Coverage, Excerpt};
use tidemark_core::{LogEntry, LogIndex, Version};

const DELETED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct SegmentName {
    #[n(0)]
    pub last: LogIndex,
    /// It has the entries after this one.
    #[n(1)]
    pub after: LogIndex,
    /// Of the last entry. A site that has gone back to old disks has another entry there.
    #[n(2)]
    pub check: u32,
    /// With this segment, the chain has all that the site ever commits at or before this position.
    #[n(3)]
    pub complete: Position,
}

#[derive(Encode, Decode)]
pub struct Segment {
    #[n(0)]
    pub company: Company,
    /// The digest of the cluster file in force.
    #[n(1)]
    pub file: String,
    #[n(2)]
    pub excerpts: Vec<Excerpt>,
    /// By the wall clock, in microseconds since 1970. Older releases do not record it.
    #[n(3)]
    pub saved_at: Option<u64>,
    /// `company` and `file` are of the moment when it was saved. These went before them, in order. Older releases record none.
    #[cbor(n(4), default)]
    pub former: Vec<Former>,
    /// By the wall clock: whatever later segments have was committed after this. Older releases do not record it.
    #[n(5)]
    pub whole_at: Option<u64>,
    /// Whether the site has handed over its rows, so that with this segment the chain has all that it ever writes.
    #[cbor(n(6), default)]
    pub is_final: bool,
    /// As other sites' excerpts name it. Older releases do not record it.
    #[n(7)]
    pub site: Option<SiteId>,
}

/// A placement that a change has replaced, or is about to.
#[derive(Clone, Encode, Decode)]
pub struct Former {
    #[n(0)]
    pub through: Position,
    #[n(1)]
    pub company: Company,
    #[n(2)]
    pub file: String,
}

impl Segment {
    /// The company and the file at a position that no earlier segment has proved complete.
    pub fn in_force_at(self, position: Position) -> (Company, String) {
        match self.former.into_iter().find(|it| position <= it.through) {
            Some(Former { company, file, .. }) => (Company { format: self.company.format, ..company }, file),
            None => (self.company, self.file),
        }
    }
}

/// The default is the base of a chain that has the site's whole log.
#[derive(Clone, Default, Encode, Decode)]
pub struct Base {
    #[n(0)]
    pub coverage: Coverage,
    /// It needs the entries after this one.
    #[n(1)]
    pub entry: LogIndex,
    #[cbor(n(2), with = "adapter")]
    pub staged: Option<Bytes>,
    #[n(3)]
    pub parts: u32,
    /// Two members' rows at one position may be cut into different parts.
    #[n(4)]
    pub member: u8,
}

#[derive(Clone, Encode, Decode)]
pub struct Head {
    #[n(0)]
    pub chain: Chain,
    #[n(1)]
    pub segment: SegmentName,
    /// See [`tidemark_core::archive::Standing::founding`].
    #[n(2)]
    pub founding: u64,
}

impl Head {
    /// A founding is a stream's id, which begins with the time in milliseconds.
    pub fn founded_at(&self) -> Option<Tick> {
        (self.founding > 0).then_some(Tick((self.founding >> 20) * 1000))
    }
}

/// A chain's folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Chain(pub String);

pub fn history_folder(history: &str) -> String {
    format!("cluster-{history}")
}

pub fn head_name(history: &str, site: &str) -> String {
    format!("{}/{site}/head", history_folder(history))
}

impl Chain {
    pub fn new(history: &str, site: &str, begun: Position) -> Self {
        Self(format!("{}/{site}/{begun}", history_folder(history)))
    }

    pub fn segment(&self, SegmentName { last, after, check, complete }: SegmentName) -> String {
        format!("{}/log/{:016x}_{:016x}_{check:08x}_{complete}", self.0, last.0, after.0)
    }

    pub fn file(&self, digest: &str) -> String {
        format!("{}/file/{digest}", self.0)
    }

    pub fn base(&self, label: &str) -> String {
        format!("{}/base/{label}", self.0)
    }

    pub fn part(&self, label: &str, part: u32) -> String {
        format!("{}/rows/{label}/{part:08x}", self.0)
    }

    pub fn parts(&self, base: &Base) -> Vec<String> {
        (0..base.parts).map(|part| self.part(&base.label(), part)).collect()
    }
}

impl SegmentName {
    pub fn parse(name: &str) -> Option<Self> {
        let mut words = name.rsplit('/').next()?.split('_');
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        let (last, after, check) = (LogIndex(number()?), LogIndex(number()?), number()?.try_into().ok()?);
        Some(Self { last, after, check, complete: words.next()?.parse().ok()? })
    }

    pub fn check_of(entry: &LogEntry) -> u32 {
        crc32fast::hash(&entry.data) ^ entry.id.term.0 as u32
    }
}

impl Base {
    pub fn label(&self) -> String {
        format!("{}_{:016x}{:02x}", self.coverage.position, self.entry.0, self.member)
    }

    pub fn position_in(label: &str) -> Option<Position> {
        label.split_once('_')?.0.parse().ok()
    }
}

/// A part of a base is a run of these.
pub fn push_row(part: &mut Vec<u8>, key: &[u8], version: &Version) {
    part.put_u32(key.len() as u32);
    part.put_u32(version.value.as_ref().map_or(DELETED, |value| value.len() as u32));
    part.put_slice(&version.position.to_bytes());
    part.put_slice(key);
    part.put_slice(version.value.as_deref().unwrap_or_default());
}

pub fn pop_row(part: &mut Bytes) -> Option<(Bytes, Position, Option<Bytes>)> {
    let (key_bytes, value_bytes) = (part.try_get_u32().ok()?, part.try_get_u32().ok()?);
    let mut position = [0; Position::BYTES];
    part.try_copy_to_slice(&mut position).ok()?;
    let mut take = |bytes: u32| (bytes as usize <= part.len()).then(|| part.split_to(bytes as usize));
    let key = take(key_bytes).filter(|key| key.len() >= Fragment::BYTES)?;
    let value = if value_bytes == DELETED { None } else { Some(take(value_bytes)?) };
    Some((key, Position::from_bytes(position), value))
}
