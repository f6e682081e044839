//! Says which rows would be lost with their site, for `plan`, `deploy` and `status`.

use std::collections::BTreeSet;

use crate::Cluster;

const NAMES_SHOWN: usize = 5;

impl Cluster {
    /// One sentence, unless every row has a copy. A lone site can have none, and is not told so.
    pub fn describe_uncopied_rows(&self) -> Option<String> {
        let spec = self.placement_spec(&Vec::from_iter(0..self.sites.len()));
        let (owners, tables): (Vec<_>, Vec<_>) = spec.owners_without_copy().into_iter().unzip();
        if owners.is_empty() || self.sites.len() == 1 {
            return None;
        }
        let tables = BTreeSet::from_iter(tables.iter().flatten());
        let listed = match tables.is_empty() {
            true => String::new(),
            false => format!(", nor some of those in {}", some_of(tables.into_iter().collect())),
        };
        Some(format!(
            "{} no standby, so no other site has the rows in tables that the cluster file does not list{listed}. See [standby].",
            some_of(owners.clone()) + if owners.len() == 1 { " has" } else { " have" },
        ))
    }
}

fn some_of(names: Vec<&String>) -> String {
    let shown = Vec::from_iter(names.iter().take(NAMES_SHOWN).map(|name| name.as_str())).join(", ");
    match names.len().saturating_sub(NAMES_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
