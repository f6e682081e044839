//! The types that users define: enums, composite types and domains.
//!
//! A [`Type`] is `Copy`, so a definition is kept for the life of the process, once for each content that it has had. Two are the
//! same type if they have the same OID. Only an *outline* of one is ever stored or sent, and the catalog looks up the rest. So no
//! table, function or prepared statement holds labels or fields that have since been changed.
//!
//! A domain is no [`Type`]. Its values have its base type, with a [`Modifier`] that names it.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, PoisonError};

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::record::{Record, Shape};
use crate::{Modifier, Result, SqlError, Text, Type, Value, sqlstate};

/// What all the definitions may take. A million changes to types of an ordinary size fit.
const KEPT_BYTES_MAX: usize = 1 << 30;

/// By their `Debug` texts, in which a nested type shows its address. With the memory that they take.
static KEPT: Mutex<(BTreeMap<String, UserType>, usize)> = Mutex::new((BTreeMap::new(), 0));

pub(crate) const RECORD_OID: u32 = 2249;
const RECORD_ARRAY_OID: u32 = 2287;

#[derive(Clone, Copy)]
pub struct UserType(&'static Definition);

#[derive(Clone, Debug)]
pub struct Definition {
    /// The next number is that of its array.
    pub oid: u32,
    /// The catalog's name for it, which has any schema before the first dot.
    pub name: Text,
    /// As SQL.
    pub shown: Text,
    pub form: Form,
}

#[derive(Clone, Debug)]
pub enum Form {
    /// In order.
    Enum(Vec<Arc<Label>>),
    /// Also the type of a table's rows.
    Composite(Shape),
    Domain(Type, Modifier),
    /// `record`: any row. Each value knows its own fields.
    Record,
    /// What a trigger's function is declared to return.
    Trigger,
    /// All that a session needs in order to describe a column.
    Outline {
        is_enum: bool,
        typmod: i32,
    },
}

/// One value of an enum. Only its rank is stored, and that never changes, so a rename touches no row.
#[derive(Debug, Encode, Decode)]
pub struct Label {
    #[n(0)]
    pub rank: i64,
    #[n(1)]
    pub name: String,
}

#[derive(Encode, Decode)]
struct Outline {
    #[n(0)]
    oid: u32,
    #[n(1)]
    name: String,
    #[n(2)]
    shown: String,
    #[n(3)]
    is_enum: bool,
    #[n(4)]
    typmod: i32,
}

static RECORD: Definition = pseudo(RECORD_OID, "record", Form::Record);
static TRIGGER: Definition = pseudo(2279, "trigger", Form::Trigger);

const fn pseudo(oid: u32, name: &'static str, form: Form) -> Definition {
    Definition { oid, name: Text::new_static(name), shown: Text::new_static(name), form }
}

impl Type {
    pub fn record() -> Self {
        Self::User(UserType(&RECORD))
    }

    pub fn trigger() -> Self {
        Self::User(UserType(&TRIGGER))
    }

    /// What it is, or is an array of, unless that is a built-in type.
    #[inline]
    pub fn user(self) -> Option<UserType> {
        if let Self::User(user) | Self::UserArray(user) = self { Some(user) } else { None }
    }

    pub fn is_enum(self) -> bool {
        matches!(self, Self::User(user) if user.is_enum())
    }

    /// Whether it is a composite type, or `record`.
    pub fn is_row(self) -> bool {
        matches!(self, Self::User(user) if matches!(user.form, Form::Composite(_) | Form::Record))
    }

    /// The fields of a composite type.
    pub fn shape(self) -> Option<&'static Shape> {
        if let Self::User(UserType(Definition { form: Form::Composite(shape), .. })) = self {
            Some(shape)
        } else {
            None
        }
    }

    /// Whether it, an element or a field at any depth `is_meant`, with its modifier.
    pub fn has_part(self, modifier: Modifier, is_meant: &impl Fn(Self, Modifier) -> bool) -> bool {
        let mut fields = self.shape().into_iter().flat_map(|shape| shape.iter());
        is_meant(self, modifier)
            || modifier.domain_base().is_some_and(|(of, modifier)| of.has_part(modifier, is_meant))
            || self.element().is_some_and(|element| element.has_part(Modifier::None, is_meant))
            || fields.any(|field| field.of.has_part(field.modifier, is_meant))
    }

    /// The type in which a session reads a value for it. Only the engine knows a user's type as it is now, and finishes the reading.
    pub fn as_sent(self, is_binary: bool) -> Self {
        match self {
            Self::User(_) | Self::UserArray(_) | Self::Declared(_) if is_binary => Self::Bytea,
            Self::User(_) | Self::UserArray(_) | Self::Declared(_) => Self::Text,
            built_in => built_in,
        }
    }

    /// Gives a stored value of this type its labels and the names of its fields. It takes no more memory for that,
    /// and is held to no limit, so whatever has been stored can be read.
    pub fn revive(self, stored: Value) -> Result<Value> {
        let Some(user) = self.user() else { return Ok(stored) };
        Ok(match (stored, &user.form) {
            (Value::Array(elements), _) => {
                Value::Array(elements.iter().map(|it| Self::User(user).revive(it.clone())).collect::<Result<_>>()?)
            }
            (Value::Int(rank), Form::Enum(labels)) => {
                let at = labels.binary_search_by_key(&rank, |label| label.rank);
                Value::Label(labels[at.map_err(|_| SqlError::corrupt("label"))?].clone())
            }
            (Value::Record(record), Form::Composite(shape)) => {
                let values = shape.iter().zip(&record.values).map(|(field, value)| field.of.revive(value.clone()));
                let mut revived = Vec::with_capacity(record.values.len());
                for value in values {
                    revived.push(value?);
                }
                Value::Record(Arc::new(Record { shape: shape.clone(), values: revived }))
            }
            (other, _) => other,
        })
    }
}

impl UserType {
    pub fn new(definition: Definition) -> Result<Self> {
        let key = format!("{definition:?}");
        let (kept, bytes) = &mut *KEPT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&known) = kept.get(&key) {
            return Ok(known);
        }
        if *bytes > KEPT_BYTES_MAX {
            let error = SqlError::new(sqlstate::OUT_OF_MEMORY, "this node has seen too many definitions of types");
            return Err(error.with_hint("Restart it."));
        }
        *bytes += size_of::<Definition>() + 2 * key.len();
        Ok(*kept.entry(key).or_insert(Self(Box::leak(Box::new(definition)))))
    }

    pub fn definition(self) -> &'static Definition {
        self.0
    }

    pub fn is_enum(self) -> bool {
        matches!(self.form, Form::Enum(_) | Form::Outline { is_enum: true, .. })
    }

    /// Whether it is `record` or `trigger`, which are in no catalog.
    pub fn is_pseudo(self) -> bool {
        matches!(self.form, Form::Record | Form::Trigger)
    }

    pub fn array_oid(self) -> u32 {
        if self.oid == RECORD_OID { RECORD_ARRAY_OID } else { self.oid.wrapping_add(1) }
    }

    /// Without its schema.
    pub fn own_name(self) -> &'static str {
        self.0.name.split_once('.').map_or(&self.0.name, |(_, name)| name)
    }

    pub fn labels(self) -> &'static [Arc<Label>] {
        if let Form::Enum(labels) = &self.0.form { labels } else { &[] }
    }

    pub(crate) fn typmod(self) -> i32 {
        match self.form {
            Form::Domain(_, modifier) => modifier.typmod(),
            Form::Outline { typmod, .. } => typmod,
            _ => -1,
        }
    }

    pub(crate) fn read_text(self, text: &str) -> Result<Value> {
        match &self.form {
            Form::Enum(labels) => {
                crate::work::note_bytes(8 * labels.len());
                let label = labels.iter().find(|label| label.name == text).ok_or_else(|| {
                    let message = format!("invalid input value for enum {}: \"{text}\"", self.shown);
                    SqlError::new(sqlstate::INVALID_TEXT_REPRESENTATION, message)
                })?;
                Ok(Value::Label(label.clone()))
            }
            Form::Composite(shape) => crate::wire::record_text::read(shape, text),
            _ => Err(SqlError::unsupported("input of a row of no type", "Cast it to a composite type.")),
        }
    }
}

impl std::ops::Deref for UserType {
    type Target = Definition;

    fn deref(&self) -> &Definition {
        self.0
    }
}

impl PartialEq for UserType {
    fn eq(&self, other: &Self) -> bool {
        self.oid == other.oid
    }
}

impl Eq for UserType {}

impl Ord for UserType {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.oid.cmp(&other.oid)
    }
}

impl PartialOrd for UserType {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for UserType {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.oid.hash(state);
    }
}

impl fmt::Debug for UserType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at {:p}", self.shown, self.0)
    }
}

impl<C> Encode<C> for UserType {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        let (name, shown) = (self.name.to_string(), self.shown.to_string());
        encoder.encode(Outline { oid: self.oid, name, shown, is_enum: self.is_enum(), typmod: self.typmod() })?.ok()
    }
}

impl<C> Decode<'_, C> for UserType {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, decode::Error> {
        let Outline { oid, name, shown, is_enum, typmod } = decoder.decode()?;
        if let Some(pseudo) = [&RECORD, &TRIGGER].into_iter().find(|it| it.oid == oid) {
            return Ok(Self(pseudo));
        }
        let form = Form::Outline { is_enum, typmod };
        Self::new(Definition { oid, name: name.into(), shown: shown.into(), form }).map_err(decode::Error::message)
    }
}
