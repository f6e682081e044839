//! Which owners' rows a statement means where it names none. journal/scope.md has the reasons.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The values of `tidemark.scope`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
pub enum Scope {
    /// Every owner's, as in PostgreSQL. A site that lacks some refuses the statement.
    #[default]
    #[n(0)]
    All,
    /// Those that the site may write. Queries that name no owner then work at each port. It is not the default, since they silently
    /// leave rows out. Choose it for an application that means its own port's. See journal/scope.md.
    #[n(1)]
    Own,
    /// Those that the site holds, copies included. The same goes for it, and it suits reports.
    #[n(2)]
    Held,
}

impl Scope {
    pub fn named(name: &str) -> Option<Self> {
        [Self::All, Self::Own, Self::Held].into_iter().find(|scope| scope.as_str().eq_ignore_ascii_case(name))
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::All => "all",
            Self::Own => "own",
            Self::Held => "held",
        }
    }
}
