//! One number for all that a release stores, logs and sends, and for what its SQL means.
//!
//! A program knows its own format and the one before. The control log says which of them is in force, and a node uses nothing
//! newer. So two neighbouring releases run side by side until `tidemark upgrade`. CONTRIBUTING.md says how to add a format.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize, Deserialize)]
#[cbor(transparent)]
pub struct Format(pub u16);

/// Those in which one program can work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// It is in force until the control log names a later one. A site whose log is in an earlier one moves on to it with its next leader.
    pub oldest: Format,
    pub newest: Format,
}

impl Format {
    /// That of the release 9dc97aed.
    pub const ELEVEN: Self = Self(11);

    /// That of the release d35c3701.
    pub const TWELVE: Self = Self(12);

    /// The last real one. A new cluster begins in it.
    pub const THIRTEEN: Self = Self(13);

    /// A made-up next format, with a log event and a stored field of its own. Only `tests/upgrade/run` builds it.
    pub const REHEARSAL: Self = Self(14);
}

impl Formats {
    /// This program's.
    pub const KNOWN: Self = Self {
        oldest: Format::TWELVE,
        newest: if cfg!(feature = "next-format") { Format::REHEARSAL } else { Format::THIRTEEN },
    };
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "format {}", self.0)
    }
}
