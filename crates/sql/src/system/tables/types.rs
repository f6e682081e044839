//! The tables of `pg_catalog` that describe types, and the collations and operator classes that go with them.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use tidemark_value::{Cast, CastContext, Type};

use super::relations::{BTREE, HEAP};
use super::{Rows, SystemTable, row};
use crate::system::names::built_in;
use crate::system::objects::{Objects, hashed_oid};

pub const RECORD: u32 = 2249;
/// No value has these types, but queries on the catalog name them.
pub const PSEUDO_TYPES: [(u32, &str); 5] =
    [(RECORD, "record"), (2275, "cstring"), (2279, "trigger"), (2281, "internal"), (3838, "event_trigger")];
const DEFAULT_COLLATION: u32 = 100;
const C_COLLATION: u32 = 950;

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_type",
        oid: 1247,
        columns: "oid:oid typname:name typnamespace:oid=11 typowner:oid=10 typlen:int2=-1 typbyval:bool typtype:char \
            typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, typrelid:oid \
            typsubscript:regproc typelem:oid typarray:oid typinput:regproc typoutput:regproc typreceive:regproc \
            typsend:regproc typmodin:regproc typmodout:regproc typanalyze:regproc typalign:char=d typstorage:char=x \
            typnotnull:bool typbasetype:oid typtypmod:int4=-1 typndims:int4 typcollation:oid typdefaultbin:text \
            typdefault:text typacl:_text",
        rows: types,
    },
    SystemTable {
        name: "pg_cast",
        oid: 2605,
        columns: "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char=f",
        rows: casts,
    },
    SystemTable {
        name: "pg_collation",
        oid: 3456,
        columns: "oid:oid collname:name collnamespace:oid=11 collowner:oid=10 collprovider:char collisdeterministic:bool=t \
            collencoding:int4=-1 collcollate:text collctype:text colliculocale:text collversion:text",
        rows: collations,
    },
    SystemTable {
        name: "pg_opclass",
        oid: 2616,
        columns: "oid:oid opcmethod:oid opcname:name opcnamespace:oid=11 opcowner:oid=10 opcfamily:oid opcintype:oid \
            opcdefault:bool=t opckeytype:oid",
        rows: operator_classes,
    },
    SystemTable {
        name: "pg_am",
        oid: 2601,
        columns: "oid:oid amname:name amhandler:regproc amtype:char",
        rows: access_methods,
    },
];

/// How PostgreSQL would store a type.
pub struct Storage {
    pub is_by_value: bool,
    pub alignment: char,
    pub strategy: char,
}

impl Storage {
    pub fn of(of: Type) -> Self {
        let alignment = match (of, of.size()) {
            (Type::Array(element), _) if Self::of(element.into()).alignment == 'd' => 'd',
            (Type::Bool | Type::Char | Type::Name | Type::Uuid | Type::Unknown, _) => 'c',
            (_, 2) => 's',
            (_, 8 | 16) => 'd',
            _ => 'i',
        };
        let strategy = match of {
            Type::Numeric | Type::Inet => 'm',
            Type::Int2Vector | Type::OidVector => 'p',
            _ if of.size() == -1 => 'x',
            _ => 'p',
        };
        Self { is_by_value: (1..=8).contains(&of.size()), alignment, strategy }
    }
}

pub fn collation(of: Type) -> u32 {
    match of.element().unwrap_or(of) {
        Type::Name => C_COLLATION,
        scalar if scalar.is_string() => DEFAULT_COLLATION,
        _ => 0,
    }
}

pub fn operator_class(of: Type) -> u32 {
    hashed_oid(&operator_class_name(of))
}

/// The functions by which PostgreSQL reads and writes each type. Drivers tell arrays and records by these.
pub fn support_functions() -> &'static BTreeSet<String> {
    static NAMES: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
        let stems = Type::all()
            .map(function_stem)
            .chain(PSEUDO_TYPES.map(|(_, name)| format!("{name}_")))
            .chain(["enum_", "domain_"].map(String::from));
        stems.flat_map(|stem| ["in", "out", "recv", "send"].map(|end| format!("{stem}{end}"))).collect()
    });
    &NAMES
}

/// Its name in `pg_type`.
pub fn catalog_name(of: Type) -> String {
    format!("{}{}", if of.is_array() { "_" } else { "" }, of.short_name())
}

/// Those that read and write a type, as columns of `pg_type`.
pub(super) fn functions(stem: &str) -> [(&'static str, tidemark_value::Value); 4] {
    [("typinput", "in"), ("typoutput", "out"), ("typreceive", "recv"), ("typsend", "send")]
        .map(|(column, end)| (column, built_in(&format!("{stem}{end}"))))
}

fn types(objects: &Objects, rows: &mut Rows) {
    for of in Type::all() {
        let Storage { is_by_value, alignment, strategy } = Storage::of(of);
        let array = of.array().ok().filter(|_| of != Type::Unknown);
        let element = of.element().or((of == Type::Name).then_some(Type::Char));
        row!(rows, oid: of.oid(), typname: catalog_name(of), typlen: i32::from(of.size()), typbyval: is_by_value,
            typtype: if matches!(of, Type::Void | Type::Unknown) { 'p' } else { 'b' }, typcategory: of.category(),
            typispreferred: of.is_preferred(), typelem: element.map_or(0, Type::oid), typarray: array.map_or(0, Type::oid),
            typalign: alignment, typstorage: strategy, typcollation: collation(of));
        rows.amend(functions(&function_stem(of)));
        rows.amend(of.element().map(|_| ("typsubscript", built_in("array_subscript_handler"))));
    }
    for (oid, name) in PSEUDO_TYPES {
        row!(rows, oid: oid, typname: name, typtype: 'p', typcategory: 'P');
        rows.amend(functions(&format!("{name}_")));
    }
    super::user_types::types(objects, rows);
}

/// As in PostgreSQL, the casts that only print a value or read one are left out.
fn casts(_: &Objects, rows: &mut Rows) {
    let scalars = || Type::all().filter(|of| of.element().is_none() && !matches!(of, Type::Unknown | Type::Void));
    // `pg_dump` tells the built-in ones by their low OIDs.
    for ((from, to), oid) in scalars().flat_map(|from| scalars().map(move |to| (from, to))).zip(10_000u32..) {
        let contexts = [(CastContext::Implicit, 'i'), (CastContext::Assignment, 'a'), (CastContext::Explicit, 'e')];
        let context = contexts.into_iter().find(|&(context, _)| Cast::resolve(from, to, context).is_some());
        if let Some((_, letter)) =
            context.filter(|&(_, letter)| from != to && (letter == 'i' || from.is_string() == to.is_string()))
        {
            row!(rows, oid: oid, castsource: from.oid(), casttarget: to.oid(), castcontext: letter);
        }
    }
}

fn collations(_: &Objects, rows: &mut Rows) {
    row!(rows, oid: DEFAULT_COLLATION, collname: "default", collprovider: 'd');
    for (oid, name) in [(C_COLLATION, "C"), (C_COLLATION + 1, "POSIX")] {
        row!(rows, oid: oid, collname: name, collprovider: 'c', collcollate: name, collctype: name);
    }
}

fn operator_classes(_: &Objects, rows: &mut Rows) {
    let mut names = BTreeSet::new();
    for of in Type::all().filter(|of| of.is_storable() && of.is_indexable() && names.insert(operator_class_name(*of))) {
        row!(rows, oid: operator_class(of), opcmethod: BTREE, opcname: operator_class_name(of), opcintype: of.oid());
    }
    row!(rows, oid: hashed_oid("enum_ops"), opcmethod: BTREE, opcname: "enum_ops");
    for (name, of) in crate::catalog::ColumnStyle::CLASSES.into_iter().zip([Type::Text, Type::Text, Type::Bpchar]) {
        row!(rows, oid: hashed_oid(name), opcmethod: BTREE, opcname: name, opcintype: of.oid(), opcdefault: false);
    }
}

fn access_methods(_: &Objects, rows: &mut Rows) {
    row!(rows, oid: HEAP, amname: "heap", amtype: 't');
    row!(rows, oid: BTREE, amname: "btree", amtype: 'i');
}

fn operator_class_name(of: Type) -> String {
    match of {
        Type::Array(_) | Type::UserArray(_) => "array_ops".to_owned(),
        Type::User(_) => "enum_ops".to_owned(),
        Type::Varchar => "text_ops".to_owned(),
        _ => format!("{}_ops", of.short_name()),
    }
}

fn function_stem(of: Type) -> String {
    match of {
        Type::Array(_) => "array_".to_owned(),
        _ if matches!(of.category(), 'D' | 'T' | 'I' | 'P')
            || matches!(of, Type::Numeric | Type::Uuid | Type::Json | Type::Jsonb) =>
        {
            format!("{}_", of.short_name())
        }
        _ => of.short_name().to_owned(),
    }
}
