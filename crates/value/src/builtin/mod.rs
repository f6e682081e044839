//! The built-in operators and functions. Each module registers its own; `a` is always a call's arguments.
//!
//! Whatever can make a value larger than its arguments checks the size before it allocates. That, and the charge
//! for its arguments, pay for a built-in whose time is linear in both. Any other must charge as it goes: see [`crate::work`].

mod arrays;
mod bytes;
mod catalog;
mod clock;
mod dates;
mod floats;
mod general;
mod integers;
mod json;
mod like;
mod network;
mod number_format;
mod numerics;
mod regex;
mod text;
mod text_format;
mod times;
mod uuids;

use std::collections::HashMap;
use std::sync::LazyLock;

pub(crate) use floats::{add_floats, narrowed};
pub use text_format::quote_identifier;

use crate::overload::{Signature, Slot};
use crate::resolve::SetColumns;
use crate::work::Rate;
use crate::{Body, Volatility};

pub(crate) static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    arrays::register(&mut catalog);
    bytes::register(&mut catalog);
    catalog::register(&mut catalog);
    clock::register(&mut catalog);
    dates::register(&mut catalog);
    floats::register(&mut catalog);
    general::register(&mut catalog);
    integers::register(&mut catalog);
    json::register(&mut catalog);
    like::register(&mut catalog);
    network::register(&mut catalog);
    regex::register(&mut catalog);
    number_format::register(&mut catalog);
    numerics::register(&mut catalog);
    text::register(&mut catalog);
    text_format::register(&mut catalog);
    times::register(&mut catalog);
    uuids::register(&mut catalog);
    catalog
});

pub(crate) mod slots {
    use crate::overload::Slot;
    use crate::{Element, Type};

    pub const BOOL: Slot = Slot::Is(Type::Bool);
    pub const INT2: Slot = Slot::Is(Type::Int2);
    pub const INT4: Slot = Slot::Is(Type::Int4);
    pub const INT8: Slot = Slot::Is(Type::Int8);
    pub const NUMERIC: Slot = Slot::Is(Type::Numeric);
    pub const FLOAT: Slot = Slot::Is(Type::Float8);
    pub const TEXT: Slot = Slot::Is(Type::Text);
    pub const UUID: Slot = Slot::Is(Type::Uuid);
    pub const TIMESTAMP: Slot = Slot::Is(Type::Timestamptz);
    pub const DATE: Slot = Slot::Is(Type::Date);
    pub const WALL_TIME: Slot = Slot::Is(Type::Timestamp);
    pub const INTERVAL: Slot = Slot::Is(Type::Interval);
    pub const BYTEA: Slot = Slot::Is(Type::Bytea);
    pub const JSON: Slot = Slot::Is(Type::Json);
    pub const JSONB: Slot = Slot::Is(Type::Jsonb);
    pub const REAL: Slot = Slot::Is(Type::Real);
    pub const BPCHAR: Slot = Slot::Is(Type::Bpchar);
    pub const NAME: Slot = Slot::Is(Type::Name);
    pub const CHAR: Slot = Slot::Is(Type::Char);
    pub const TIME: Slot = Slot::Is(Type::Time);
    pub const INET: Slot = Slot::Is(Type::Inet);
    pub const OID: Slot = Slot::Is(Type::Oid);
    pub const INT4_ARRAY: Slot = Slot::Is(Type::Array(Element::Int4));
    pub const TEXT_ARRAY: Slot = Slot::Is(Type::Array(Element::Text));
}

/// Operators and functions share it, as their names cannot clash.
#[derive(Default)]
pub(crate) struct Catalog(HashMap<&'static str, Vec<Signature<Definition>>>);

#[derive(Clone, Copy)]
pub(crate) struct Definition {
    pub strict: bool,
    pub volatility: Volatility,
    pub set: Option<SetColumns>,
    pub body: Body,
    pub rate: Rate,
}

impl Catalog {
    pub fn get(&self, name: &str) -> &[Signature<Definition>] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &[Signature<Definition>])> {
        self.0.iter().map(|(&name, signatures)| (name, &signatures[..]))
    }

    /// Adds a strict, immutable function under each of `names`, which spaces separate.
    fn add(&mut self, names: &'static str, parameters: &[Slot], result: Slot, body: Body) {
        self.add_with(names, parameters, result, body, |_| {});
    }

    /// Adds one whose body is given NULLs.
    fn add_lenient(&mut self, names: &'static str, parameters: &[Slot], result: Slot, body: Body) {
        self.add_with(names, parameters, result, body, |signature| signature.payload.strict = false);
    }

    /// Adds one whose body is given NULLs, and whose last parameter repeats.
    fn add_variadic(&mut self, names: &'static str, parameters: &[Slot], result: Slot, body: Body) {
        self.add_with(names, parameters, result, body, |signature| {
            (signature.payload.strict, signature.variadic) = (false, true);
        });
    }

    /// Adds one that returns a set of one column. Its body gives all the rows as an array.
    fn add_set(&mut self, names: &'static str, parameters: &[Slot], result: Slot, body: Body) {
        self.add_rows(names, parameters, (&[("", None)], result), body);
    }

    /// The same with any columns.
    fn add_rows(
        &mut self,
        names: &'static str,
        parameters: &[Slot],
        (columns, result): (SetColumns, Slot),
        body: Body,
    ) {
        self.add_with(names, parameters, result, body, |signature| signature.payload.set = Some(columns));
    }

    /// Adds one that reads the context.
    fn add_impure(&mut self, names: &'static str, volatility: Volatility, result: Slot, body: Body) {
        self.add_with(names, &[], result, body, |signature| signature.payload.volatility = volatility);
    }

    fn add_with(
        &mut self,
        names: &'static str,
        parameters: &[Slot],
        result: Slot,
        body: Body,
        adjust: impl Fn(&mut Signature<Definition>),
    ) {
        for name in names.split(' ') {
            let definition = Definition {
                strict: true,
                volatility: Volatility::Immutable,
                set: None,
                body,
                rate: rate_of(name, parameters),
            };
            let mut signature = Signature::new(parameters, result, definition);
            adjust(&mut signature);
            self.0.entry(name).or_default().push(signature);
        }
    }
}

/// Too high a rate only moves a transaction to a background thread sooner, so only common, cheap built-ins need listing.
fn rate_of(name: &str, parameters: &[Slot]) -> Rate {
    match name {
        _ if parameters.contains(&slots::NUMERIC) => Rate::Parse,
        _ if parameters.contains(&slots::JSONB) => Rate::Parse,
        "=" | "<>" | "<" | "<=" | ">" | ">=" | "octet_length" | "bit_length" | "get_byte" | "num_nulls"
        | "num_nonnulls" | "cardinality" | "array_length" | "array_upper" | "array_lower" | "array_ndims" => {
            Rate::Constant
        }
        "||" | "array_append" | "array_prepend" | "array_cat" | "length" | "char_length" | "character_length"
        | "lower" | "upper" | "left" | "right" | "substr" | "substring" | "repeat" | "md5" | "sha256" | "^@"
        | "starts_with" => Rate::Copy,
        "to_char" | "to_date" | "to_timestamp" => Rate::Keywords,
        _ => Rate::Parse,
    }
}

/// Whether PostgreSQL has forms of `name` that we lack, so that a call is unsupported rather than mistaken.
pub(crate) fn is_known_to_be_missing(name: &str, arguments: usize) -> bool {
    const NAMES: &str = "@@ @? age array_agg array_fill array_to_json corr covar_pop covar_samp currval date generate_series \
        get_bit lag lastval lead current_time make_timestamptz mode nextval normalize ntile overlaps overlay parse_ident rank \
        dense_rank row_number row_to_json set_bit setseed setval substring timeofday timezone to_char to_number to_tsquery \
        to_tsvector plainto_tsquery unnest width_bucket convert unistr date_trunc current_timestamp localtimestamp network \
        broadcast netmask hostmask set_masklen abbrev sind cosd tand cotd asind acosd atand atan2d int4range int8range numrange tsrange \
        tstzrange daterange int4multirange int8multirange nummultirange tsmultirange tstzmultirange datemultirange multirange \
        loread lowrite";
    /// A test compares it with the catalog of PostgreSQL 15, and prints what it lacks. `name/2` lacks only forms of two arguments.
    const OF_CATALOG: &str = include_str!("missing.txt");
    const PREFIXES: [&str; 7] = ["pg_", "lo_", "json_", "jsonb_", "regr_", "percentile_", "txid_"];
    let counted = format!("{name}/{arguments}");
    NAMES.split(' ').chain(OF_CATALOG.split_ascii_whitespace()).any(|known| known == name || known == counted)
        || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}
