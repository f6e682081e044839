//! The newest versions in a span, as one step of a scan has found them.

use bytes::Bytes;
use tidemark_base::{Position, Span};

use crate::Version;

#[derive(Clone)]
pub(super) struct Page {
    /// Deletions included.
    pub versions: Vec<(Bytes, Version)>,
    /// The part of the span in which there are no others.
    pub covered: Span,
    /// The size of the keys and values.
    pub bytes: usize,
    /// If deletions have been left out after all, none is later than this.
    pub newest_left_out: Position,
}
