//! One SQL value.
//!
//! A value is three words, and cloning one never allocates. Its `Eq`, `Ord` and `Hash` agree with SQL's comparison of
//! two values of one type (so `1.0 = 1.00`), with NULL equal to itself and after all else, as in GROUP BY and ORDER BY.

use crate::{Label, Record};
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use minicbor::{Decode, Encode};

use crate::{Inet, Interval, Numeric, Result, SqlError, Timestamp, cbor, json, sqlstate, work};

/// A string that is held inline up to 23 bytes, and shared beyond that.
pub type Text = smol_str::SmolStr;

/// No operator or function makes a larger value: it fails with `54000` instead.
pub const VALUE_BYTES_MAX: usize = 32 << 20;

/// `Display` gives PostgreSQL's text output, and `null` for NULL.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(flat)]
pub enum Value {
    #[default]
    #[n(0)]
    Null,
    #[n(1)]
    Bool(#[n(0)] bool),
    /// Any of smallint, integer and bigint, so widening an integer costs nothing.
    #[n(2)]
    Int(#[n(0)] i64),
    #[n(3)]
    Numeric(#[n(0)] Numeric),
    #[n(4)]
    Float(#[n(0)] f64),
    /// Any of text, varchar, name, "char", unknown and void. Never contains a zero byte.
    #[n(5)]
    Text(#[cbor(n(0), encode_with = "cbor::encode_text", decode_with = "cbor::decode_text")] Text),
    #[n(6)]
    Uuid(#[cbor(n(0), with = "minicbor::bytes")] [u8; 16]),
    #[n(7)]
    Timestamp(#[n(0)] Timestamp),
    #[n(8)]
    Interval(#[n(0)] Interval),
    #[n(9)]
    Bytea(#[cbor(n(0), encode_with = "cbor::encode_bytes", decode_with = "cbor::decode_bytes")] Arc<[u8]>),
    #[n(10)]
    Array(#[cbor(n(0), encode_with = "cbor::encode_array", decode_with = "cbor::decode_array")] Arc<[Value]>),
    /// Its midnight in UTC.
    #[n(11)]
    Date(#[n(0)] Timestamp),
    /// A timestamp without a time zone.
    #[n(12)]
    WallTime(#[n(0)] Timestamp),
    #[n(13)]
    Real(#[n(0)] f32),
    /// A `character(n)`, whose trailing spaces count for nothing in comparisons.
    #[n(14)]
    Padded(#[cbor(n(0), encode_with = "cbor::encode_text", decode_with = "cbor::decode_text")] Arc<str>),
    /// Microseconds since midnight, up to a whole day.
    #[n(15)]
    Time(#[n(0)] i64),
    #[n(16)]
    Inet(#[n(0)] Inet),
    /// As it was written.
    #[n(17)]
    Json(#[cbor(n(0), encode_with = "cbor::encode_text", decode_with = "cbor::decode_text")] Arc<str>),
    /// In [normal form](crate::json).
    #[n(18)]
    Jsonb(#[cbor(n(0), encode_with = "cbor::encode_text", decode_with = "cbor::decode_text")] Arc<str>),
    #[n(19)]
    Reference(#[cbor(n(0), encode_with = "cbor::encode_shared", decode_with = "cbor::decode_shared")] Arc<Reference>),
    /// An `int2vector` or an `oidvector`, which is numbered from 0.
    #[n(20)]
    Vector(#[cbor(n(0), encode_with = "cbor::encode_array", decode_with = "cbor::decode_array")] Arc<[Value]>),
    /// The array that a vector was cast to, which is still numbered from 0.
    #[n(21)]
    ZeroBased(#[cbor(n(0), encode_with = "cbor::encode_array", decode_with = "cbor::decode_array")] Arc<[Value]>),
    /// Of an enum. This and the next are from format 12 on.
    #[n(22)]
    Label(#[cbor(n(0), encode_with = "cbor::encode_shared", decode_with = "cbor::decode_shared")] Arc<Label>),
    #[n(23)]
    Record(#[cbor(n(0), encode_with = "cbor::encode_shared", decode_with = "cbor::decode_record")] Arc<Record>),
}

/// An object of the catalog, which compares by its OID and is shown by its name. See [`Type::is_reference`].
#[derive(Debug, Encode, Decode)]
pub struct Reference {
    #[n(0)]
    pub oid: u32,
    #[n(1)]
    pub name: String,
}

/// Which allocation a value is in, and how many values are in that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharing {
    pub address: usize,
    pub holders: usize,
}

impl Value {
    pub const VOID: Self = Self::Text(Text::new_inline(""));

    pub fn text(text: impl AsRef<str>) -> Self {
        Self::Text(Text::new(text))
    }

    #[inline]
    pub fn set_int(&mut self, number: i64) {
        match self {
            Self::Int(own) => *own = number,
            other => *other = Self::Int(number),
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_str(&self) -> Option<&str> {
        if let Self::Text(value) = self { Some(value) } else { None }
    }

    #[inline]
    pub fn as_array(&self) -> Option<&[Value]> {
        if let Self::Array(elements) | Self::Vector(elements) | Self::ZeroBased(elements) = self {
            Some(elements)
        } else {
            None
        }
    }

    /// An `int2vector` or an `oidvector`.
    pub fn vector(numbers: impl IntoIterator<Item = i64>) -> Self {
        Self::Vector(numbers.into_iter().map(Self::Int).collect())
    }

    pub fn reference(oid: u32, name: impl Into<String>) -> Self {
        Self::Reference(Arc::new(Reference { oid, name: name.into() }))
    }

    /// Roughly the memory that this value takes if it shares none, for enforcing limits.
    pub fn footprint(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) => text.len(),
                Self::Bytea(bytes) => bytes.len(),
                Self::Numeric(number) => number.extra_bytes(),
                Self::Padded(text) | Self::Json(text) | Self::Jsonb(text) => text.len(),
                Self::Reference(reference) => reference.name.len(),
                Self::Label(label) => label.name.len(),
                Self::Record(record) => {
                    record.absent() * size_of::<Self>() + record.values.iter().map(Self::footprint).sum::<usize>()
                }
                Self::Array(elements) | Self::Vector(elements) | Self::ZeroBased(elements) => {
                    elements.iter().map(Self::footprint).sum()
                }
                _ => 0,
            }
    }

    /// Of any type that is held as characters.
    #[inline]
    pub(crate) fn str(&self) -> Result<&str> {
        match self {
            Self::Text(text) => Ok(text),
            Self::Padded(text) | Self::Json(text) | Self::Jsonb(text) => Ok(text),
            _ => Err(mistyped("str")),
        }
    }

    /// Also of a `real`.
    #[inline]
    pub(crate) fn float(&self) -> Result<f64> {
        match self {
            Self::Float(number) => Ok(*number),
            Self::Real(number) => Ok((*number).into()),
            _ => Err(mistyped("float")),
        }
    }

    pub(crate) fn elements(&self) -> Result<&[Value]> {
        self.as_array().ok_or_else(|| mistyped("elements"))
    }

    /// Also of a date, or of a timestamp without a time zone.
    pub(crate) fn timestamp(&self) -> Result<Timestamp> {
        match self {
            Self::Timestamp(inner) | Self::Date(inner) | Self::WallTime(inner) => Ok(*inner),
            _ => Err(mistyped("timestamp")),
        }
    }

    /// The memory that clones of this value share. None for one that is always small.
    pub fn sharing(&self) -> Option<Sharing> {
        fn of<T: ?Sized>(shared: &Arc<T>) -> Sharing {
            Sharing { address: Arc::as_ptr(shared).addr(), holders: Arc::strong_count(shared) }
        }
        match self {
            Self::Text(text) if text.is_heap_allocated() => {
                // The only way to a text's counter is through one more holder.
                let sharing = of(&Arc::<str>::from(text.clone()));
                Some(Sharing { holders: sharing.holders - 1, ..sharing })
            }
            Self::Bytea(bytes) => Some(of(bytes)),
            Self::Padded(text) | Self::Json(text) | Self::Jsonb(text) => Some(of(text)),
            Self::Array(elements) => Some(of(elements)),
            Self::Record(record) => Some(of(record)),
            _ => None,
        }
    }

    fn rank(&self) -> u8 {
        match self {
            Self::Bool(_) => 0,
            Self::Int(_) => 1,
            Self::Numeric(_) => 2,
            Self::Float(_) => 3,
            Self::Text(_) => 4,
            Self::Uuid(_) => 5,
            Self::Timestamp(_) => 6,
            Self::Interval(_) => 7,
            Self::Bytea(_) => 8,
            Self::Array(_) | Self::Vector(_) | Self::ZeroBased(_) => 9,
            Self::Date(_) => 10,
            Self::WallTime(_) => 11,
            Self::Real(_) => 12,
            Self::Padded(_) => 13,
            Self::Time(_) => 14,
            Self::Inet(_) => 15,
            Self::Json(_) => 16,
            Self::Jsonb(_) => 17,
            Self::Reference(..) => 18,
            Self::Label(_) => 19,
            Self::Record(_) => 20,
            Self::Null => 21,
        }
    }

    #[inline(never)]
    fn compare_uncommon(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Real(left), Self::Real(right)) => ordered_bits((*left).into()).cmp(&ordered_bits((*right).into())),
            (Self::Padded(left), Self::Padded(right)) => {
                compare_bytes(unpadded(left).as_bytes(), unpadded(right).as_bytes())
            }
            (Self::Time(left), Self::Time(right)) => left.cmp(right),
            (Self::Inet(left), Self::Inet(right)) => left.cmp(right),
            (Self::Json(left), Self::Json(right)) => compare_bytes(left.as_bytes(), right.as_bytes()),
            (Self::Jsonb(left), Self::Jsonb(right)) => json::compare(left, right),
            (Self::Reference(left), Self::Reference(right)) => left.oid.cmp(&right.oid),
            (Self::Label(left), Self::Label(right)) => left.rank.cmp(&right.rank),
            (Self::Record(left), Self::Record(right)) => {
                work::note_bytes(size_of_val(&left.values[..]));
                let held = left.values.len().max(right.values.len());
                left.fields().take(held).cmp(right.fields().take(held)).then(left.width().cmp(&right.width()))
            }
            _ if let Some((left, right)) = self.as_array().zip(other.as_array()) => {
                work::note_bytes(size_of::<Self>() * left.len().min(right.len()));
                let start = |array| crate::array::lower_bound(array).filter(|_| !left.is_empty());
                left.cmp(right).then_with(|| start(self).cmp(&start(other)))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(left), Self::Int(right)) => left.cmp(right),
            (Self::Text(left), Self::Text(right)) => compare_bytes(left.as_bytes(), right.as_bytes()),
            (Self::Bool(left), Self::Bool(right)) => left.cmp(right),
            (Self::Numeric(left), Self::Numeric(right)) => left.cmp(right),
            (Self::Float(left), Self::Float(right)) => ordered_bits(*left).cmp(&ordered_bits(*right)),
            (Self::Uuid(left), Self::Uuid(right)) => left.cmp(right),
            (Self::Timestamp(left), Self::Timestamp(right))
            | (Self::Date(left), Self::Date(right))
            | (Self::WallTime(left), Self::WallTime(right)) => left.cmp(right),
            (Self::Interval(left), Self::Interval(right)) => left.cmp(right),
            (Self::Bytea(left), Self::Bytea(right)) => compare_bytes(left, right),
            _ => self.compare_uncommon(other),
        }
    }
}

/// What counts of a `character(n)`.
pub(crate) fn unpadded(text: &str) -> &str {
    work::note_bytes(text.len());
    text.trim_end_matches(' ')
}

#[inline]
fn compare_bytes(left: &[u8], right: &[u8]) -> Ordering {
    work::note_bytes(left.len().min(right.len()));
    left.cmp(right)
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        work::note_bytes(self.footprint());
        self.rank().hash(state);
        match self {
            Self::Null => {}
            Self::Bool(value) => value.hash(state),
            Self::Int(value) => value.hash(state),
            Self::Numeric(value) => value.hash(state),
            Self::Float(value) => ordered_bits(*value).hash(state),
            Self::Text(value) => value.hash(state),
            Self::Uuid(value) => value.hash(state),
            Self::Timestamp(value) | Self::Date(value) | Self::WallTime(value) => value.hash(state),
            Self::Interval(value) => value.hash(state),
            Self::Bytea(value) => value.hash(state),
            Self::Array(elements) | Self::Vector(elements) | Self::ZeroBased(elements) => elements.hash(state),
            Self::Real(value) => ordered_bits((*value).into()).hash(state),
            Self::Padded(value) => unpadded(value).hash(state),
            Self::Time(value) => value.hash(state),
            Self::Inet(value) => value.hash(state),
            Self::Json(value) => value.hash(state),
            Self::Jsonb(value) => json::sort_key(value).hash(state),
            Self::Reference(reference) => reference.oid.hash(state),
            Self::Label(label) => label.rank.hash(state),
            Self::Record(record) => record.significant().hash(state),
        }
    }
}

/// Accessors for arguments whose type resolution has fixed. A mismatch fails the statement and harms nothing else.
macro_rules! accessors {
    ($($name:ident: $variant:ident($inner:ident) => $result:expr, $output:ty;)*) => {
        impl Value {$(
            #[inline]
            pub(crate) fn $name(&self) -> Result<$output> {
                if let Self::$variant($inner) = self { Ok($result) } else { Err(mistyped(stringify!($name))) }
            }
        )*}
    };
}

accessors! {
    bool: Bool(inner) => *inner, bool;
    int: Int(inner) => *inner, i64;
    numeric: Numeric(inner) => inner, &Numeric;
    time: Time(inner) => *inner, i64;
    inet: Inet(inner) => *inner, Inet;
    interval: Interval(inner) => *inner, Interval;
    bytes: Bytea(inner) => inner, &[u8];
}

macro_rules! conversions {
    ($($from:ty => $variant:ident,)*) => {$(
        impl From<$from> for Value {
            #[inline]
            fn from(value: $from) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

conversions! {
    bool => Bool,
    i32 => Int,
    i64 => Int,
    u32 => Int,
    Inet => Inet,
    Numeric => Numeric,
    f64 => Float,
    &str => Text,
    String => Text,
    Text => Text,
    Timestamp => Timestamp,
    Interval => Interval,
    &[u8] => Bytea,
    Vec<u8> => Bytea,
    Vec<Value> => Array,
}

impl From<&Text> for Value {
    fn from(text: &Text) -> Self {
        Self::Text(text.clone())
    }
}

impl From<char> for Value {
    fn from(character: char) -> Self {
        Self::text(character.encode_utf8(&mut [0; 4]))
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

/// Bits that sort as PostgreSQL sorts floats: the two zeros are equal, and so are all NaNs, which come last.
pub(crate) fn ordered_bits(value: f64) -> u64 {
    let bits = if value.is_nan() { 0x7ff8 << 48 } else { (value + 0.0).to_bits() };
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

/// Refuses to make a value of `bytes` bytes if that is too many, or more than the current [`work`] allowance pays for.
#[inline]
pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes <= VALUE_BYTES_MAX {
        return work::require(bytes);
    }
    Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "requested length too large")
        .with_detail(format!("A value may take at most {VALUE_BYTES_MAX} bytes.")))
}

#[cold]
fn mistyped(expected: &str) -> SqlError {
    SqlError::new(sqlstate::INTERNAL_ERROR, format!("a value was not of its resolved type ({expected})"))
}
