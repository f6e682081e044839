//! Publications, as the statements that make them again. Slots are not dumped: no consumer can go on in a restored cluster.

use std::sync::Arc;

use crate::catalog::{Actions, Publication, Table, quoted, written_name};

pub fn create(publication: &Publication, tables: &[Arc<Table>]) -> String {
    let members = Vec::from_iter(tables.iter().filter(|it| publication.has(it)).map(|it| written_name(&it.name)));
    let members = match &members[..] {
        _ if publication.has_all_tables() => " FOR ALL TABLES".to_owned(),
        [] => String::new(),
        names => format!(" FOR TABLE {}", names.join(", ")),
    };
    let actions = Vec::from_iter(Actions::NAMES.iter().filter(|it| publication.actions.has(it.1)).map(|it| it.0));
    format!(
        "CREATE PUBLICATION {}{members} WITH (publish = '{}', publish_via_partition_root = '{}')",
        quoted(&publication.name),
        actions.join(", "),
        publication.is_via_root
    )
}
