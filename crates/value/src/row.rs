//! Compact rows. A row is its columns' encodings end to end, and needs no types to read.
use crate::*;
/// Appends one column.
pub fn encode(_value: &Value, _out: &mut Vec<u8>) {
    unimplemented!()
}
#[derive(Clone, Debug)]
pub struct Reader<'a>(pub(crate) &'a [u8]);
impl<'a> Reader<'a> {
    pub fn new(row: &'a [u8]) -> Self {
        Self(row)
    }
    /// Whether the row has no more columns.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
    /// The next column; NULL past the end.
    pub fn read(&mut self) -> Result<Value> {
        unimplemented!()
    }
    /// Passes the next column without allocating, and returns its encoding, which can be copied into another row.
    pub fn skip(&mut self) -> Result<&'a [u8]> {
        unimplemented!()
    }
}
