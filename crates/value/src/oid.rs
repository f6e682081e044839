//! PostgreSQL's numbers for the types that a client may name, but that no column has.

use crate::Element;

pub const UNSPECIFIED: u32 = 0;
pub const UNKNOWN: u32 = 705;
pub const VOID: u32 = 2278;

const CHAR: u32 = 18;
const NAME: u32 = 19;
pub const BPCHAR: u32 = 1042;
pub const BPCHAR_ARRAY: u32 = 1014;
const VARCHAR: u32 = 1043;
pub const OID: u32 = 26;
pub const REAL: u32 = 700;

/// Types that drivers send and that we lack: each with its array's number, and the wider type that serves for it.
pub const WIDENED: [(u32, u32, Element); 5] = [
    (CHAR, 1002, Element::Text),
    (NAME, 1003, Element::Text),
    (BPCHAR, BPCHAR_ARRAY, Element::Text),
    (VARCHAR, 1015, Element::Text),
    (OID, 1028, Element::Int8),
];
