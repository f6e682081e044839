//! The workload's tables, and which site may read or write whose rows of them.

use tidemark_harness::Topology;

pub struct Table {
    pub name: &'static str,
    pub key: &'static [&'static str],
    /// What to read in the end.
    pub columns: &'static str,
    /// Whether it has a `tx` column, and its feed is collected.
    pub is_stamped: bool,
}

pub const TABLES: [Table; 10] = [
    Table { name: "berth_plans", key: &["port", "voyage"], columns: "*", is_stamped: true },
    Table { name: "sailings", key: &["port", "voyage"], columns: "port, voyage, free, tx", is_stamped: true },
    Table { name: "bookings", key: &["port", "voyage", "id"], columns: "*", is_stamped: true },
    Table { name: "pools", key: &["port", "kind"], columns: "port, kind, free, tx, _version", is_stamped: true },
    Table { name: "cargo", key: &["port", "id"], columns: "*", is_stamped: true },
    Table { name: "ledger", key: &["port", "id"], columns: "*", is_stamped: true },
    Table { name: "manifests", key: &["port", "id"], columns: "*", is_stamped: true },
    Table { name: "documents", key: &["port", "id"], columns: "*", is_stamped: false },
    Table { name: "shipments", key: &["port", "id"], columns: "*", is_stamped: false },
    Table { name: "parcels", key: &["port", "id"], columns: "*", is_stamped: false },
];

/// One site's view of the cluster file.
#[derive(Clone, Copy)]
pub struct Holdings<'a> {
    pub topology: &'a Topology,
    pub site: &'a str,
}

impl Holdings<'_> {
    pub fn groups(self) -> Vec<String> {
        self.topology.groups_of(self.site)
    }

    /// The owners whose rows this site may write.
    pub fn writable(self) -> Vec<String> {
        [vec![self.site.into()], self.groups()].concat()
    }

    /// The owners of the copies that any transaction here may read.
    pub fn copies(self, table: &str) -> Vec<String> {
        self.copies_of_kind(table, false)
    }

    pub fn report_copies(self, table: &str) -> Vec<String> {
        self.copies_of_kind(table, true)
    }

    /// Every owner that has rows here.
    pub fn held(self, table: &str) -> Vec<String> {
        [self.writable(), self.copies(table), self.report_copies(table)].concat()
    }

    fn copies_of_kind(self, table: &str, is_report: bool) -> Vec<String> {
        let copies = self.topology.copies_at(self.site, table).filter(|copies| copies.report == is_report);
        copies.map(|copies| copies.owner.clone()).collect()
    }
}
