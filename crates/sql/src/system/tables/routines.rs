//! The tables of `pg_catalog` that describe functions. Of the built-in ones, only those that `pg_type` names are listed.

use tidemark_value::Value;

use super::types::support_functions;
use super::{Rows, SystemTable, array, row};
use crate::catalog::{Argument, Language};
use crate::system::definitions::default_text;
use crate::system::objects::{Objects, hashed_oid};
use crate::system::privileges;

const INTERNAL: u32 = 12;
const SQL: u32 = 14;
const PLPGSQL: u32 = 13_900;

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_proc",
        oid: 1255,
        columns: "oid:oid proname:name pronamespace:oid=11 proowner:oid=10 prolang:oid procost:float4=100 prorows:float4=0 \
            provariadic:oid prosupport:regproc prokind:char=f prosecdef:bool proleakproof:bool proisstrict:bool \
            proretset:bool provolatile:char=i proparallel:char=u pronargs:int2 pronargdefaults:int2 \
            prorettype:oid=2281 proargtypes:oidvector= proallargtypes:_oid proargmodes:_char proargnames:_text \
            proargdefaults:text protrftypes:_oid prosrc:text probin:text prosqlbody:text proconfig:_text \
            proacl:_text",
        rows: routines,
    },
    SystemTable {
        name: "pg_language",
        oid: 2612,
        columns: "oid:oid lanname:name lanowner:oid=10 lanispl:bool lanpltrusted:bool lanplcallfoid:oid laninline:oid \
            lanvalidator:oid lanacl:_text",
        rows: languages,
    },
];

fn routines(objects: &Objects, rows: &mut Rows) {
    for name in support_functions() {
        row!(rows, oid: hashed_oid(name), proname: name.as_str(), prolang: INTERNAL, prosrc: name.as_str());
    }
    for routine in &objects.routines {
        let (function, all) = (&routine.function, || routine.function.arguments.iter());
        let has_outputs = all().any(|argument| argument.output);
        let mode = |argument: &Argument| {
            if !argument.output {
                'i'
            } else if argument.input {
                'b'
            } else {
                'o'
            }
        };
        let names = all().map(|argument| argument.name.as_deref().unwrap_or_default());
        let defaults: Vec<_> = all().filter_map(|one| Some(default_text(one.default.as_ref()?, one.of))).collect();
        row!(rows, oid: routine.oid, proname: &routine.name, pronamespace: routine.schema,
            prolang: if function.language == Language::Sql { SQL } else { PLPGSQL },
            prorows: Value::Real(if function.returns_set { 1000.0 } else { 0.0 }),
            prokind: if function.is_procedure { 'p' } else { 'f' }, prosecdef: function.is_definer, proisstrict: function.strict, proretset: function.returns_set,
            provolatile: if function.volatile { 'v' } else if function.is_immutable { 'i' } else { 's' }, prorettype: routine.result,
            pronargs: function.inputs().count() as i64, pronargdefaults: defaults.len() as i64,
            proargtypes: Value::vector(function.inputs().map(|input| input.modifier().oid(input.of).into())),
            proallargtypes: has_outputs.then(|| array(all().map(|argument| argument.modifier().oid(argument.of)))),
            proargmodes: has_outputs.then(|| array(all().map(mode))),
            proargnames: all().any(|argument| argument.name.is_some()).then(|| array(names)),
            proconfig: function.search_path.as_ref().map(|path| array([format!("search_path={path}")])),
            proargdefaults: (!defaults.is_empty()).then(|| defaults.join(", ")), prosrc: function.body.as_str(),
            proacl: privileges::listed(objects, "f", &function.grants_in_force()));
    }
}

fn languages(_: &Objects, rows: &mut Rows) {
    row!(rows, oid: INTERNAL, lanname: "internal");
    row!(rows, oid: SQL, lanname: "sql", lanpltrusted: true);
    row!(rows, oid: PLPGSQL, lanname: "plpgsql", lanispl: true, lanpltrusted: true);
}
