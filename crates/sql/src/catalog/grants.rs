//! Who has been granted what on one table, view or function. The list is part of the object's entry, so it follows the object
//! when that is renamed, ends with it, and makes every plan that uses it out of date when it changes.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};

/// Stands for `PUBLIC` where a role's serial is expected. No role has it.
pub const EVERY_ROLE: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Privilege {
    #[n(0)]
    Select,
    #[n(1)]
    Insert,
    #[n(2)]
    Update,
    #[n(3)]
    Delete,
    #[n(4)]
    Execute,
    /// To draw from a sequence.
    #[n(5)]
    Usage,
}

/// Each privilege with the serial of a role that has it. Serials are never reused, so those of dropped roles do no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Grants(BTreeSet<(Privilege, u32)>);

impl Privilege {
    pub const ON_RELATIONS: [Self; 4] = [Self::Select, Self::Insert, Self::Update, Self::Delete];

    pub fn named(word: &str) -> Option<Self> {
        Self::ON_RELATIONS
            .into_iter()
            .chain([Self::Execute, Self::Usage])
            .find(|it| it.name().eq_ignore_ascii_case(word))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Select => "SELECT",
            Self::Insert => "INSERT",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
            Self::Execute => "EXECUTE",
            Self::Usage => "USAGE",
        }
    }

    /// A sequence's counter is a row too.
    pub fn changes_rows(self) -> bool {
        matches!(self, Self::Insert | Self::Update | Self::Delete | Self::Usage)
    }
}

impl Grants {
    pub fn has(&self, privilege: Privilege, role: u32) -> bool {
        self.0.contains(&(privilege, role))
    }

    pub fn set(&mut self, privilege: Privilege, role: u32, is_granted: bool) {
        match is_granted {
            true => self.0.insert((privilege, role)),
            false => self.0.remove(&(privilege, role)),
        };
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Privilege, u32)> {
        self.0.iter().copied()
    }
}
