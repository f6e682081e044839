//! The SQL types, with PostgreSQL's names and OIDs.

use std::fmt;

use minicbor::{Decode, Encode};

use crate::{Modifier, Result, SqlError, Value, oid, sqlstate};

/// The catalog stores these, so add variants only at the end. `Display` gives the name that messages use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub enum Type {
    #[n(0)]
    Bool,
    #[n(1)]
    Int2,
    #[n(2)]
    Int4,
    #[n(3)]
    Int8,
    #[n(4)]
    Numeric,
    #[n(5)]
    Float8,
    #[n(6)]
    Text,
    #[n(7)]
    Uuid,
    #[n(8)]
    Timestamptz,
    #[n(9)]
    Interval,
    #[n(10)]
    Bytea,
    #[n(11)]
    Json,
    #[n(12)]
    Jsonb,
    /// A quoted literal, NULL or parameter that its context has not yet given a type. Held as text.
    #[n(13)]
    Unknown,
    /// Held as empty text.
    #[n(14)]
    Void,
    /// One dimension, numbered from 1.
    #[n(15)]
    Array(#[n(0)] Element),
    #[n(16)]
    Date,
    /// `timestamp without time zone`.
    #[n(17)]
    Timestamp,
    /// Only a parameter can be declared so. Held as the `Float8` of the same value, but cast to fewer digits.
    #[n(18)]
    Real,
}

/// The types that an array can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Element {
    #[n(0)]
    Bool,
    #[n(1)]
    Int2,
    #[n(2)]
    Int4,
    #[n(3)]
    Int8,
    #[n(4)]
    Numeric,
    #[n(5)]
    Float8,
    #[n(6)]
    Text,
    #[n(7)]
    Uuid,
    #[n(8)]
    Timestamptz,
    #[n(9)]
    Interval,
    #[n(10)]
    Bytea,
    #[n(11)]
    Json,
    #[n(12)]
    Jsonb,
    #[n(13)]
    Date,
    #[n(14)]
    Timestamp,
}

impl Type {
    /// The type named `name` (lower case, single spaces, no `[]`), with the numbers that followed it in parentheses.
    pub fn from_name(name: &str, modifiers: &[i64]) -> Result<(Self, Modifier)> {
        let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
        let plain = match name {
            "numeric" | "decimal" | "dec" => return Ok((Self::Numeric, Modifier::numeric(modifiers)?)),
            "varchar" | "character varying" | "char varying" => return Ok((Self::Text, Modifier::length(modifiers)?)),
            "timestamptz" | "timestamp with time zone" => {
                return Ok((Self::Timestamptz, Modifier::fraction(modifiers)?));
            }
            "timestamp" | "timestamp without time zone" => {
                return Ok((Self::Timestamp, Modifier::fraction(modifiers)?));
            }
            "date" => Self::Date,
            "bool" | "boolean" => Self::Bool,
            "int2" | "smallint" => Self::Int2,
            "int4" | "int" | "integer" => Self::Int4,
            "int8" | "bigint" => Self::Int8,
            "float8" | "float" | "double precision" => Self::Float8,
            "text" | "name" => Self::Text,
            "uuid" => Self::Uuid,
            "interval" => Self::Interval,
            "bytea" => Self::Bytea,
            "json" => Self::Json,
            "jsonb" => Self::Jsonb,
            "void" => Self::Void,
            _ => return Err(missing_type(name)),
        };
        match (plain, modifiers) {
            (_, []) | (Self::Float8, [25..=53]) => Ok((plain, Modifier::None)),
            (Self::Float8 | Self::Interval, _) => {
                Err(SqlError::unsupported(format_args!("a precision for type {name}"), "Leave the precision out."))
            }
            _ => {
                Err(SqlError::new(sqlstate::SYNTAX_ERROR, format!("type modifier is not allowed for type \"{name}\"")))
            }
        }
    }

    /// The type that serves for a parameter declared as `oid`. Zero is `Unknown`. Types that drivers send but that we
    /// lack (varchar, char, name, oid) map to a wider one; `wire::read_parameter` reads their values.
    pub fn from_oid(oid: u32) -> Option<Self> {
        match oid {
            oid::UNSPECIFIED | oid::UNKNOWN => Some(Self::Unknown),
            oid::VOID => Some(Self::Void),
            oid::REAL => Some(Self::Real),
            _ => {
                let own = FACTS.iter().map(|facts| (facts.oid, facts.array_oid, facts.element));
                let (scalar_oid, _, element) =
                    own.chain(oid::WIDENED).find(|&(scalar, array, _)| oid == scalar || oid == array)?;
                Some(if oid == scalar_oid { element.into() } else { Self::Array(element) })
            }
        }
    }

    pub fn oid(self) -> u32 {
        match (self, self.facts()) {
            (Self::Array(_), Some(facts)) => facts.array_oid,
            (_, Some(facts)) => facts.oid,
            (Self::Void, None) => oid::VOID,
            (Self::Real, None) => oid::REAL,
            (_, None) => oid::UNKNOWN,
        }
    }

    /// The size in a RowDescription: negative if it varies.
    pub fn size(self) -> i16 {
        match self {
            Self::Bool => 1,
            Self::Int2 => 2,
            Self::Int4 | Self::Date | Self::Void | Self::Real => 4,
            Self::Int8 | Self::Float8 | Self::Timestamptz | Self::Timestamp => 8,
            Self::Uuid | Self::Interval => 16,
            Self::Unknown => -2,
            _ => -1,
        }
    }

    /// The name in `pg_type`, such as `int4`, which also names a cast's output column. An array has its element's.
    pub fn short_name(self) -> &'static str {
        match (self, self.facts()) {
            (_, Some(facts)) => facts.short_name,
            (Self::Void, None) => "void",
            (Self::Real, None) => "real",
            (_, None) => "unknown",
        }
    }

    /// The array of this type. An array of `Unknown` is one of text.
    pub fn array(self) -> Result<Self> {
        match (self, self.facts()) {
            (Self::Array(_), _) => Err(crate::array::too_many_dimensions()),
            (Self::Unknown, _) => Ok(Self::Array(Element::Text)),
            (Self::Real, _) => Err(Self::real_unsupported()),
            (_, Some(facts)) => Ok(Self::Array(facts.element)),
            (_, None) => Err(SqlError::new(
                sqlstate::UNDEFINED_OBJECT,
                format!("could not find array type for data type {self}"),
            )),
        }
    }

    /// What this array holds, or `None` if it is not an array.
    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(element.into()),
            _ => None,
        }
    }

    /// For a use of a `real` parameter in which PostgreSQL would compute or show a `real`.
    pub fn real_unsupported() -> SqlError {
        SqlError::unsupported("this use of a parameter of type real", "Send a double, or write $1::float8.")
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    /// Whether `Value`'s order is SQL's for this type, so that it can be sorted, grouped or used in a key.
    pub fn is_ordered(self) -> bool {
        !matches!(self.element().unwrap_or(self), Self::Json | Self::Jsonb | Self::Void)
    }

    /// `value` as one of this integer type, if it fits.
    #[inline]
    pub(crate) fn fit(self, value: i64) -> Result<Value> {
        match self {
            Self::Int2 if i16::try_from(value).is_err() => Err(SqlError::out_of_range(self)),
            Self::Int4 if i32::try_from(value).is_err() => Err(SqlError::out_of_range(self)),
            _ => Ok(Value::Int(value)),
        }
    }

    pub(crate) fn category(self) -> Category {
        match self {
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Numeric | Self::Float8 | Self::Real => Category::Number,
            Self::Uuid | Self::Bytea | Self::Json | Self::Jsonb => Category::Other,
            Self::Date | Self::Timestamp | Self::Timestamptz => Category::Time,
            Self::Array(_) => Category::Array,
            _ => Category::Alone(self),
        }
    }

    /// Whether ties within its category go to this type.
    pub(crate) fn is_preferred(self) -> bool {
        matches!(self, Self::Bool | Self::Float8 | Self::Text | Self::Timestamptz | Self::Interval)
    }

    fn facts(self) -> Option<&'static Facts> {
        let scalar = self.element().unwrap_or(self);
        FACTS.iter().find(|facts| facts.of == scalar)
    }
}

impl From<Element> for Type {
    fn from(element: Element) -> Self {
        FACTS[element as usize].of
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.facts().map_or(self.short_name(), |facts| facts.name))?;
        formatter.write_str(if self.element().is_some() { "[]" } else { "" })
    }
}

/// PostgreSQL's grouping of types, which steers the resolution of overloads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Category {
    Number,
    Time,
    Array,
    Other,
    Alone(Type),
}

struct Facts {
    of: Type,
    element: Element,
    oid: u32,
    array_oid: u32,
    short_name: &'static str,
    name: &'static str,
}

macro_rules! facts {
    ($($variant:ident $oid:literal $array_oid:literal $short_name:literal $name:literal,)*) => {
        [$(Facts {
            of: Type::$variant,
            element: Element::$variant,
            oid: $oid,
            array_oid: $array_oid,
            short_name: $short_name,
            name: $name,
        }),*]
    };
}

/// In the order of `Element`.
static FACTS: [Facts; 15] = facts! {
    Bool 16 1000 "bool" "boolean",
    Int2 21 1005 "int2" "smallint",
    Int4 23 1007 "int4" "integer",
    Int8 20 1016 "int8" "bigint",
    Numeric 1700 1231 "numeric" "numeric",
    Float8 701 1022 "float8" "double precision",
    Text 25 1009 "text" "text",
    Uuid 2950 2951 "uuid" "uuid",
    Timestamptz 1184 1185 "timestamptz" "timestamp with time zone",
    Interval 1186 1187 "interval" "interval",
    Bytea 17 1001 "bytea" "bytea",
    Json 114 199 "json" "json",
    Jsonb 3802 3807 "jsonb" "jsonb",
    Date 1082 1182 "date" "date",
    Timestamp 1114 1115 "timestamp" "timestamp without time zone",
};

fn missing_type(name: &str) -> SqlError {
    let hint = match name {
        "time" | "timetz" | "time with time zone" | "time without time zone" => {
            "Use timestamp, or an interval since midnight."
        }
        "char" | "character" | "bpchar" | "inet" | "cidr" | "macaddr" | "xml" | "tsvector" => "Use text.",
        "real" | "float4" | "money" => "Use numeric or double precision.",
        "smallserial" | "serial" | "bigserial" | "serial2" | "serial4" | "serial8" => {
            "Use uuid with DEFAULT gen_random_uuid(), or a number that the client chooses."
        }
        "bit" | "varbit" | "bit varying" => "Use bytea.",
        "oid" | "regclass" | "regtype" | "regproc" | "record" | "point" | "int4range" | "int8range" | "numrange"
        | "tstzrange" | "daterange" => "Use boolean, integer, bigint, numeric, text, uuid, timestamptz or bytea.",
        _ => return SqlError::new(sqlstate::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")),
    };
    SqlError::unsupported(format_args!("type {name}"), hint)
}
