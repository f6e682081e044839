//! Order-preserving keys. A tuple is its columns' encodings end to end; no encoding is a prefix of another, and none
//! starts with 0xff. NULL sorts last. Integers of all widths encode alike.
use crate::*;
pub fn encode(_value: &Value, _out: &mut Vec<u8>) {
    unimplemented!()
}
/// The bytes that the encodings of exactly those texts start with that start with `prefix` (for LIKE 'prefix%').
pub fn encode_text_prefix(_prefix: &str, _out: &mut Vec<u8>) {
    unimplemented!()
}
/// Reads one value and advances the input. Needs no type.
pub fn decode(_input: &mut &[u8]) -> Result<Value> {
    unimplemented!()
}
pub fn skip(_input: &mut &[u8]) -> Result<()> {
    unimplemented!()
}
/// Whether decode gives back an identical value. If not (numeric, float, interval), store the column in the row too.
pub fn round_trips(_of: Type) -> bool {
    unimplemented!()
}
