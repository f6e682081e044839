//! Functions that return sets, which queries on the system catalogs use and which need no catalog themselves.

use super::Catalog;
use super::slots::{OID, TEXT, TEXT_ARRAY};
use crate::overload::Slot;
use crate::{Type, Value, array};

pub(super) fn register(catalog: &mut Catalog) {
    let numbered = &[("x", None), ("n", Some(Type::Int4))];
    catalog.add_rows("_pg_expandarray", &[Slot::SameArray], (numbered, Slot::SameElement), |_, a| {
        array::collect(
            a[0].elements()?.iter().zip(1..).flat_map(|(element, place)| [element.clone(), Value::Int(place)]).map(Ok),
        )
    });
    catalog.add_rows(
        "pg_options_to_table",
        &[TEXT_ARRAY],
        (&[("option_name", None), ("option_value", None)], TEXT),
        |_, a| {
            let split = |option: &str| {
                option.split_once('=').map_or([option.into(), Value::Null], |(name, value)| [name.into(), value.into()])
            };
            array::collect(a[0].elements()?.iter().filter_map(Value::as_str).flat_map(split).map(Ok))
        },
    );
    // No table is a partition.
    catalog.add_rows("pg_partition_ancestors", &[OID], (&[("relid", None)], OID), |_, _| Ok(Value::Null));
}
