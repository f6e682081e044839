//! The SQL types, with PostgreSQL's names and OIDs.

use crate::{Form, UserType};
use std::fmt;

use minicbor::{Decode, Encode};

use crate::{Modifier, Result, SqlError, Value, sqlstate};

const UNKNOWN_OID: u32 = 705;
/// No built-in type has this OID or a higher one.
const FIRST_USER_OID: u32 = 16_384;
const VOID_OID: u32 = 2278;
const INT2_VECTOR_OID: u32 = 22;
const OID_VECTOR_OID: u32 = 30;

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
    #[n(18)]
    Real,
    /// Held as text.
    #[n(19)]
    Varchar,
    /// `character(n)`.
    #[n(20)]
    Bpchar,
    /// An identifier in the system catalogs. Held as text.
    #[n(21)]
    Name,
    /// `"char"`, a single byte. Held as the text that it is shown as.
    #[n(22)]
    Char,
    /// `time without time zone`.
    #[n(23)]
    Time,
    #[n(24)]
    Inet,
    /// Held as an integer.
    #[n(25)]
    Oid,
    /// This and the next five are [references](Self::is_reference).
    #[n(26)]
    Regclass,
    #[n(27)]
    Regtype,
    #[n(28)]
    Regproc,
    #[n(29)]
    Regprocedure,
    #[n(30)]
    Regnamespace,
    #[n(31)]
    Regrole,
    /// This and the next are arrays in the system catalogs, numbered from 0 and shown with spaces between the elements.
    #[n(32)]
    Int2Vector,
    #[n(33)]
    OidVector,
    /// This and the rest are from format 12 on.
    #[n(34)]
    User(#[n(0)] UserType),
    #[n(35)]
    UserArray(#[n(0)] UserType),
    /// The OID that a client has given for a parameter, until the catalog has been asked for that type.
    #[n(36)]
    Declared(#[n(0)] u32),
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
    #[n(15)]
    Real,
    #[n(16)]
    Varchar,
    #[n(17)]
    Bpchar,
    #[n(18)]
    Name,
    #[n(19)]
    Char,
    #[n(20)]
    Time,
    #[n(21)]
    Inet,
    #[n(22)]
    Oid,
    #[n(23)]
    Regclass,
    #[n(24)]
    Regtype,
    #[n(25)]
    Regproc,
    #[n(26)]
    Regprocedure,
    #[n(27)]
    Regnamespace,
    #[n(28)]
    Regrole,
}

impl Type {
    /// Every type that has a name of its own, each followed by its array if it has one.
    pub fn all() -> impl Iterator<Item = Self> {
        let scalars = FACTS.iter().flat_map(|facts| [facts.of, Self::Array(facts.element)]);
        scalars.chain([Self::Int2Vector, Self::OidVector, Self::Unknown, Self::Void])
    }

    /// The type named `name` (lower case, single spaces, no `[]`), with the numbers that followed it in parentheses.
    /// As in `pg_type`, `char` alone is the single byte, and `bpchar` is what SQL calls `character`.
    pub fn from_name(name: &str, modifiers: &[i64]) -> Result<(Self, Modifier)> {
        let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
        let of = match (name, modifiers) {
            ("decimal" | "dec", _) => Self::Numeric,
            ("char varying", _) => Self::Varchar,
            ("character", []) => return Ok((Self::Bpchar, Modifier::Length(1))),
            ("char", [_]) => Self::Bpchar,
            ("int", _) => Self::Int4,
            ("float", [1..=24]) => return Ok((Self::Real, Modifier::None)),
            ("float", [] | [25..=53]) => return Ok((Self::Float8, Modifier::None)),
            _ if let Some(element) = name.strip_prefix('_')
                && let Some(facts) = FACTS.iter().find(|facts| facts.short_name == element) =>
            {
                return Ok((Self::Array(facts.element), Self::from_name(element, modifiers)?.1));
            }
            _ => Self::all()
                .find(|of| of.short_name() == name || of.facts().is_some_and(|facts| facts.name == name))
                .ok_or_else(|| missing_type(name))?,
        };
        let modifier = match (of, modifiers) {
            (_, []) => Modifier::None,
            (Self::Numeric, _) => Modifier::numeric(modifiers)?,
            (Self::Varchar, _) => Modifier::length("varchar", modifiers)?,
            (Self::Bpchar, _) => Modifier::length("char", modifiers)?,
            (Self::Timestamptz | Self::Timestamp | Self::Time, _) => Modifier::fraction(modifiers)?,
            (Self::Interval, _) => {
                return Err(SqlError::unsupported("a precision for type interval", "Leave the precision out."));
            }
            _ => {
                let message = format!("type modifier is not allowed for type \"{name}\"");
                return Err(SqlError::new(sqlstate::SYNTAX_ERROR, message));
            }
        };
        Ok((of, modifier))
    }

    /// Zero, which a client sends for a parameter whose type it leaves open, is `Unknown`.
    pub fn from_oid(oid: u32) -> Option<Self> {
        match oid {
            0 | UNKNOWN_OID => Some(Self::Unknown),
            VOID_OID => Some(Self::Void),
            INT2_VECTOR_OID => Some(Self::Int2Vector),
            OID_VECTOR_OID => Some(Self::OidVector),
            _ => {
                let facts = FACTS.iter().find(|facts| oid == facts.oid || oid == facts.array_oid)?;
                Some(if oid == facts.oid { facts.of } else { Self::Array(facts.element) })
            }
        }
    }

    /// The same for a parameter, which may be of a user's type.
    pub fn from_declared_oid(oid: u32) -> Option<Self> {
        if oid >= FIRST_USER_OID { Some(Self::Declared(oid)) } else { Self::from_oid(oid) }
    }

    pub fn oid(self) -> u32 {
        match (self, self.facts()) {
            (Self::User(user), _) => user.oid,
            (Self::UserArray(user), _) => user.array_oid(),
            (Self::Declared(oid), _) => oid,
            (Self::Array(_), Some(facts)) => facts.array_oid,
            (_, Some(facts)) => facts.oid,
            (Self::Void, None) => VOID_OID,
            (Self::Int2Vector, None) => INT2_VECTOR_OID,
            (Self::OidVector, None) => OID_VECTOR_OID,
            (_, None) => UNKNOWN_OID,
        }
    }

    /// The size in a RowDescription: negative if it varies.
    pub fn size(self) -> i16 {
        match self {
            Self::Bool | Self::Char => 1,
            Self::Int2 => 2,
            Self::Int4 | Self::Date | Self::Void | Self::Real | Self::Oid => 4,
            _ if self.is_reference() || self.is_enum() => 4,
            Self::Int8 | Self::Float8 | Self::Timestamptz | Self::Timestamp | Self::Time => 8,
            Self::Uuid | Self::Interval => 16,
            Self::Name => 64,
            Self::Unknown => -2,
            _ => -1,
        }
    }

    /// The name in `pg_type`, such as `int4`, which also names a cast's output column. An array has its element's.
    pub fn short_name(self) -> &'static str {
        match (self, self.facts()) {
            (_, Some(facts)) => facts.short_name,
            (Self::User(user) | Self::UserArray(user), _) => user.own_name(),
            (Self::Void, None) => "void",
            (Self::Int2Vector, None) => "int2vector",
            (Self::OidVector, None) => "oidvector",
            (_, None) => "unknown",
        }
    }

    /// The array of this type. An array of `Unknown` is one of text.
    pub fn array(self) -> Result<Self> {
        match (self, self.facts()) {
            _ if self.element().is_some() => Err(crate::array::too_many_dimensions()),
            (Self::Unknown, _) => Ok(Self::Array(Element::Text)),
            (Self::User(user), _) if self != Self::trigger() => Ok(Self::UserArray(user)),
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
            Self::UserArray(user) => Some(Self::User(user)),
            Self::Int2Vector => Some(Self::Int2),
            Self::OidVector => Some(Self::Oid),
            _ => None,
        }
    }

    /// Unlike a vector, such an array is numbered from 1.
    pub fn is_array(self) -> bool {
        matches!(self, Self::Array(_) | Self::UserArray(_))
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    /// Whether it is `regclass` or the like: the OID of an object in the catalog, shown as that object's name.
    ///
    /// This crate has no catalog. Input and casts leave the name or the number as it is, and the caller must look it up
    /// and make a [`Value::Reference`].
    pub fn is_reference(self) -> bool {
        use Type::{Regclass, Regnamespace, Regproc, Regprocedure, Regrole, Regtype};
        matches!(self, Regclass | Regtype | Regproc | Regprocedure | Regnamespace | Regrole)
    }

    /// Whether `Value`'s order is SQL's for this type, so that it can be sorted and grouped.
    pub fn is_ordered(self) -> bool {
        !self.has_part(Modifier::None, &|of, _| matches!(of, Self::Json | Self::Void))
    }

    /// Whether it can be a column of a primary key or of an index.
    pub fn is_indexable(self) -> bool {
        self.is_ordered() && self.element().unwrap_or(self) != Self::Jsonb && self.user().is_none_or(UserType::is_enum)
    }

    /// Whether a table can have a column of this type.
    pub fn is_storable(self) -> bool {
        self.user().is_some_and(|user| !user.is_pseudo())
            || self.facts().is_some() && !self.element().unwrap_or(self).is_reference()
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

    /// PostgreSQL's grouping of types, which steers the resolution of overloads, by its letter in `pg_type`.
    pub fn category(self) -> char {
        match self {
            Self::Array(_) | Self::UserArray(_) | Self::Int2Vector | Self::OidVector => 'A',
            Self::User(user) if user.is_enum() => 'E',
            Self::User(user) if matches!(user.form, Form::Trigger) => 'P',
            Self::User(_) => 'C',
            Self::Bool => 'B',
            Self::Date | Self::Time | Self::Timestamp | Self::Timestamptz => 'D',
            Self::Inet => 'I',
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Numeric | Self::Float8 | Self::Real | Self::Oid => 'N',
            Self::Regclass | Self::Regtype | Self::Regproc => 'N',
            Self::Regprocedure | Self::Regnamespace | Self::Regrole => 'N',
            Self::Void => 'P',
            Self::Text | Self::Varchar | Self::Bpchar | Self::Name => 'S',
            Self::Interval => 'T',
            Self::Uuid | Self::Bytea | Self::Json | Self::Jsonb => 'U',
            Self::Unknown | Self::Declared(_) => 'X',
            Self::Char => 'Z',
        }
    }

    pub fn is_string(self) -> bool {
        self.category() == 'S'
    }

    /// Whether ties within its category go to this type.
    pub fn is_preferred(self) -> bool {
        use Type::{Bool, Float8, Inet, Interval, Oid, Text, Timestamptz};
        matches!(self, Bool | Float8 | Text | Timestamptz | Interval | Oid | Inet)
    }

    fn facts(self) -> Option<&'static Facts> {
        match self {
            Self::Array(element) => Some(&FACTS[element as usize]),
            Self::User(_) | Self::UserArray(_) | Self::Declared(_) => None,
            // No other type has contents to compare.
            scalar => FACTS.iter().find(|facts| std::mem::discriminant(&facts.of) == std::mem::discriminant(&scalar)),
        }
    }
}

impl From<Element> for Type {
    fn from(element: Element) -> Self {
        FACTS[element as usize].of
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self.user().map(|user| user.definition().shown.as_str());
        formatter.write_str(shown.or(self.facts().map(|facts| facts.name)).unwrap_or(self.short_name()))?;
        formatter.write_str(if self.is_array() { "[]" } else { "" })
    }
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
static FACTS: [Facts; 29] = facts! {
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
    Real 700 1021 "float4" "real",
    Varchar 1043 1015 "varchar" "character varying",
    Bpchar 1042 1014 "bpchar" "character",
    Name 19 1003 "name" "name",
    Char 18 1002 "char" "\"char\"",
    Time 1083 1183 "time" "time without time zone",
    Inet 869 1041 "inet" "inet",
    Oid 26 1028 "oid" "oid",
    Regclass 2205 2210 "regclass" "regclass",
    Regtype 2206 2211 "regtype" "regtype",
    Regproc 24 1008 "regproc" "regproc",
    Regprocedure 2202 2207 "regprocedure" "regprocedure",
    Regnamespace 4089 4090 "regnamespace" "regnamespace",
    Regrole 4096 4097 "regrole" "regrole",
};

fn missing_type(name: &str) -> SqlError {
    let hint = match name {
        "timetz" | "time with time zone" => "Use time, or timestamptz.",
        "cidr" => "Use inet.",
        "macaddr" | "macaddr8" | "xml" | "tsvector" | "tsquery" | "jsonpath" | "pg_lsn" | "aclitem" => "Use text.",
        "money" => "Use numeric.",
        "smallserial" | "serial" | "bigserial" | "serial2" | "serial4" | "serial8" => {
            "Use uuid with DEFAULT gen_random_uuid(), or a number that the client chooses."
        }
        "bit" | "varbit" | "bit varying" => "Use bytea.",
        "record" | "point" | "line" | "lseg" | "box" | "path" | "polygon" | "circle" | "int4range" | "int8range"
        | "numrange" | "tsrange" | "tstzrange" | "daterange" | "int4multirange" | "int8multirange"
        | "nummultirange" | "tsmultirange" | "tstzmultirange" | "datemultirange" => "Use one column for each part.",
        "xid" | "xid8" | "cid" | "tid" | "regoper" | "regoperator" | "regconfig" | "regdictionary" | "regcollation"
        | "refcursor" | "anyelement" | "anyarray" | "trigger" => "docs/catalogs.md lists the types.",
        _ => return SqlError::new(sqlstate::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")),
    };
    SqlError::unsupported(format_args!("type {name}"), hint)
}
