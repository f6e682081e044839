//! The words in which psql asks about each kind of object.
//!
//! A field is known by its expression, by its alias, or by how its expression starts if its name here ends in `*`.

use tidemark_base::Access;

use super::Field;
use super::records::{self, Record};
use crate::error::Result;

pub struct Topic {
    /// The FROM clause, less any of `joins`.
    pub from: &'static str,
    /// Joins that add fields and leave the rows as they are.
    pub joins: &'static [&'static str],
    /// Conditions that hold for every record.
    pub truths: &'static [&'static str],
    /// The ways of asking for the order that the records are in.
    pub orders: &'static [&'static str],
    pub records: fn(&str, &mut dyn Access) -> Result<Vec<Record>>,
    /// The names of each field of a record, with `|` between.
    varying: &'static [&'static str],
    /// The fields that are the same for every object here, with `|` between those of one value.
    fixed: &'static [(&'static str, Option<&'static str>)],
}

/// Questions about what no table here can have, by their first output and the start of their FROM.
pub const ABSENT: [(&str, &str); 5] = [
    ("pol.polname", "pg_policy pol"),
    ("oid", "pg_statistic_ext"),
    ("pubname", "pg_publication p"),
    ("c.oid::regclass", "pg_class c, pg_inherits i"),
    ("e.extname", "pg_extension e"),
];

/// Words that only the Tab key's queries are likely to have.
pub const COMPLETION_SIGNS: [&str; 3] =
    ["NULL::pg_catalog.text", "LIKE pg_catalog.lower(", "n.nspname FROM pg_catalog."];

pub const NOTHING: Topic =
    Topic { from: "", joins: &[], truths: &[], orders: &[], records: |_, _| Ok(Vec::new()), varying: &[], fixed: &[] };

pub const DUMP: Topic = Topic { records: super::dump::records, ..NOTHING };

const TRUE: Option<&str> = Some("t");
const FALSE: Option<&str> = Some("f");
const EMPTY: Option<&str> = Some("");

pub static TOPICS: [Topic; 12] = [
    Topic {
        from: "pg_class c",
        joins: &[
            " LEFT JOIN pg_namespace n ON n.oid = c.relnamespace",
            " LEFT JOIN pg_am am ON am.oid = c.relam",
            " LEFT JOIN pg_am am ON (c.relam = am.oid)",
            " LEFT JOIN pg_index i ON i.indexrelid = c.oid",
            " LEFT JOIN pg_class c2 ON i.indrelid = c2.oid",
            " LEFT JOIN pg_class tc ON (c.reltoastrelid = tc.oid)",
        ],
        truths: &[
            "n.nspname <> 'pg_catalog'",
            "n.nspname <> 'information_schema'",
            "n.nspname !~ '^pg_toast'",
            "pg_table_is_visible(c.oid)",
            "c.relnamespace <> (SELECT oid FROM pg_namespace WHERE nspname = 'pg_catalog')",
        ],
        orders: &["1,2", "2,3"],
        records: records::relations,
        varying: &[
            "c.oid",
            "c.relname",
            "c.relkind",
            "\"Type\"",
            "c2.relname",
            "c.relchecks",
            "c.relhasindex",
            "am.amname",
        ],
        fixed: &[
            ("n.nspname", Some("public")),
            ("c.relpersistence", Some("p")),
            ("\"Persistence\"", Some("permanent")),
            ("c.relreplident", Some("d")),
            ("c.reltablespace", Some("0")),
            ("c.relhasrules|c.relhastriggers|c.relrowsecurity|c.relforcerowsecurity|c.relispartition|false", FALSE),
            ("''|CASE WHEN c.reloftype = 0 THEN ''*|array_to_string(c.reloptions*", EMPTY),
            ("\"Size\"|\"Description\"", None),
        ],
    },
    Topic {
        from: "pg_class c, pg_namespace n",
        truths: &["c.relnamespace = n.oid"],
        records: records::relations,
        varying: &["c.oid", "c.relname", "c.relkind"],
        fixed: &[("n.nspname", Some("public"))],
        ..NOTHING
    },
    Topic {
        from: "pg_attribute a",
        truths: &["a.attnum > 0", "NOT a.attisdropped"],
        orders: &["a.attnum"],
        records: records::columns,
        varying: &[
            "a.attrelid",
            "a.attname",
            "indexdef",
            "format_type(a.atttypid, a.atttypmod)",
            "(SELECT pg_get_expr(d.adbin, d.adrelid*|(SELECT substring(pg_get_expr(d.adbin, d.adrelid*",
            "a.attnotnull",
        ],
        fixed: &[
            ("is_key", Some("yes")),
            ("a.attstorage", Some("p")),
            ("a.attidentity|a.attgenerated|a.attcompression", EMPTY),
            ("attcollation|attstattarget|col_description(a.attrelid, a.attnum)", None),
        ],
        ..NOTHING
    },
    Topic {
        from: "pg_attribute a, pg_class c",
        truths: &["c.oid = a.attrelid and a.attnum > 0 and not a.attisdropped", "pg_table_is_visible(c.oid)"],
        records: records::column_names,
        varying: &["c.relname", "a.attname"],
        ..NOTHING
    },
    Topic {
        from: "pg_class c, pg_class c2, pg_index i",
        joins: &[
            " LEFT JOIN pg_constraint con ON (conrelid = i.indrelid AND conindid = i.indexrelid AND contype IN ('p','u','x'))",
        ],
        truths: &["c.oid = i.indrelid", "i.indexrelid = c2.oid"],
        orders: &["i.indisprimary DESC,c2.relname", "i.indisprimary DESC,i.indisunique DESC,c2.relname"],
        records: records::indexes,
        varying: &[
            "c.oid",
            "c2.oid",
            "c.relname",
            "c2.relname",
            "i.indisprimary",
            "i.indisunique",
            "pg_get_indexdef(i.indexrelid, 0, true)",
            "pg_get_constraintdef(con.oid, true)",
            "contype",
        ],
        fixed: &[
            ("i.indisvalid", TRUE),
            ("c2.reltablespace", Some("0")),
            ("i.indisclustered|i.indisreplident|condeferrable|condeferred|conperiod", FALSE),
        ],
    },
    // The same records, with the aliases of table and index the other way round.
    Topic {
        from: "pg_index i, pg_class c, pg_class c2, pg_am a",
        truths: &["i.indexrelid = c.oid", "c.relam = a.oid", "i.indrelid = c2.oid"],
        records: records::indexes,
        varying: &["c2.oid", "c.oid", "c2.relname", "c.relname", "i.indisprimary", "i.indisunique"],
        fixed: &[
            ("i.indisvalid", TRUE),
            ("a.amname", Some("btree")),
            ("i.indisclustered|i.indisreplident|i.indnullsnotdistinct|condeferrable|condeferred", FALSE),
            ("pg_get_expr(i.indpred, i.indrelid, true)", None),
        ],
        ..NOTHING
    },
    Topic {
        from: "pg_constraint r",
        orders: &["1"],
        records: records::checks,
        varying: &["r.conrelid", "r.conname", "pg_get_constraintdef(r.oid, true)"],
        fixed: &[("r.contype", Some("c"))],
        ..NOTHING
    },
    Topic {
        from: "pg_proc p",
        joins: &[
            " LEFT JOIN pg_namespace n ON n.oid = p.pronamespace",
            " LEFT JOIN pg_language l ON l.oid = p.prolang",
        ],
        truths: &[
            "n.nspname <> 'pg_catalog'",
            "n.nspname <> 'information_schema'",
            "pg_function_is_visible(p.oid)",
            "p.prokind != 'p'",
        ],
        orders: &["1,2,4"],
        records: records::functions,
        varying: &[
            "p.proname",
            "pg_get_function_arguments(p.oid)",
            "pg_get_function_result(p.oid)",
            "\"Volatility\"",
            "l.lanname",
            "\"Source code\"",
        ],
        fixed: &[
            ("n.nspname", Some("public")),
            ("\"Type\"", Some("func")),
            ("\"Parallel\"", Some("unsafe")),
            ("\"Security\"", Some("invoker")),
            ("\"Leakproof?\"", Some("no")),
            ("\"Access privileges\"|\"Internal name\"|\"Description\"", None),
        ],
    },
    Topic {
        from: "pg_roles r",
        truths: &["r.rolname !~ '^pg_'"],
        orders: &["1"],
        records: records::roles,
        varying: &["r.rolname", "r.rolsuper", "r.rolcanlogin", "memberof"],
        fixed: &[
            ("r.rolinherit", TRUE),
            ("r.rolconnlimit", Some("-1")),
            ("r.rolcreaterole|r.rolcreatedb|r.rolreplication|r.rolbypassrls", FALSE),
            ("r.rolvaliduntil|description", None),
        ],
        ..NOTHING
    },
    Topic { from: "pg_roles", records: records::roles, varying: &["rolname"], ..NOTHING },
    Topic {
        from: "pg_database d",
        joins: &[" JOIN pg_tablespace t on d.dattablespace = t.oid"],
        orders: &["1"],
        records: |_, _| Ok(vec![Vec::new()]),
        fixed: &[
            ("d.datname", Some("tidemark")),
            ("\"Encoding\"", Some("UTF8")),
            ("d.datcollate|d.datctype", Some("C")),
            ("\"Locale Provider\"", Some("libc")),
            ("d.daticulocale|\"ICU Rules\"|\"Access privileges\"|\"Size\"|\"Tablespace\"|\"Description\"", None),
        ],
        ..NOTHING
    },
    Topic {
        from: "pg_namespace n",
        truths: &["n.nspname !~ '^pg_'", "n.nspname <> 'information_schema'"],
        orders: &["1"],
        records: |_, _| Ok(vec![Vec::new()]),
        fixed: &[("n.nspname", Some("public")), ("\"Access privileges\"|\"Description\"", None)],
        ..NOTHING
    },
];

impl Topic {
    pub(super) fn field(&self, written: &str) -> Option<Field> {
        let is_it = |names: &str| {
            names
                .split('|')
                .any(|name| name.strip_suffix('*').map_or(written == name, |start| written.starts_with(start)))
        };
        let varying = self.varying.iter().position(|names| is_it(names)).map(Field::Varying);
        let fixed = || self.fixed.iter().find(|(names, _)| is_it(names)).map(|&(_, value)| Field::Fixed(value));
        // Objects have no owners of their own.
        let universal = match written {
            "\"Owner\"" => Some(Field::Founder),
            "NULL::text" => Some(Field::Fixed(None)),
            _ => None,
        };
        varying.or_else(fixed).or(universal)
    }
}
