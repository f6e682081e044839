//! Which program a node runs. The program passes this in, so that no library is built again for a commit.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release<'text> {
    pub version: &'text str,
    /// Ends in `-modified` if files differed from it. It is `unknown` if the source did not say.
    pub commit: &'text str,
}

impl fmt::Display for Release<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} (commit {})", self.version, self.commit)
    }
}
