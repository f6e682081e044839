//! `pg_description`: what COMMENT has said of objects.

use super::{Rows, SystemTable, row};
use crate::system::objects::{Objects, class};

pub static TABLES: &[SystemTable] = &[SystemTable {
    name: "pg_description",
    oid: 2609,
    columns: "objoid:oid classoid:oid objsubid:int4 description:text",
    rows: descriptions,
}];

/// The class of the object with this OID, and its comment.
pub fn of_object(objects: &Objects, oid: u32) -> Option<(u32, &str)> {
    Some((class::RELATION, objects.relation(oid)?.comment.as_deref()?))
}

fn descriptions(objects: &Objects, rows: &mut Rows) {
    for relation in &objects.relations {
        let of_columns = relation.columns.iter().map(|column| (column.number, &column.comment));
        for (number, comment) in [(0, &relation.comment)].into_iter().chain(of_columns) {
            if let Some(comment) = comment {
                row!(rows, objoid: relation.oid, classoid: class::RELATION, objsubid: number, description: comment.as_str());
            }
        }
    }
}
