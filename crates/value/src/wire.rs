//! Values as clients send and receive them. NULL is the protocol's business, and writes nothing.
use crate::*;
pub fn read_text(_of: Type, _text: &str) -> Result<Value> {
    unimplemented!()
}
pub fn read_binary(_of: Type, _bytes: &[u8]) -> Result<Value> {
    unimplemented!()
}
/// A Bind parameter that the client declared as `oid` (or was told is `oid`). Gives a Type::from_oid(oid).
pub fn read_parameter(_oid: u32, _binary: bool, _bytes: &[u8]) -> Result<Value> {
    unimplemented!()
}
/// Checks that bytes from a client are UTF-8 without a zero byte (22021).
pub fn read_utf8(_bytes: &[u8]) -> Result<&str> {
    unimplemented!()
}
/// An unquoted number in SQL text, with its sign if it has one: an integer, bigint or numeric.
pub fn read_number_literal(_text: &str) -> Result<(Value, Type)> {
    unimplemented!()
}
pub fn write_text(_value: &Value, _out: &mut Vec<u8>) {
    unimplemented!()
}
pub fn write_binary(_value: &Value, _of: Type, _out: &mut Vec<u8>) {
    unimplemented!()
}
impl std::fmt::Display for Value {
    fn fmt(&self, _: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        unimplemented!()
    }
}
