//! A site's inboxes, by writer. Only those that something has come to take any room, because every log entry's view
//! copies them all, and a site hears from its partners alone however many sites there are.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize, Serializer};
use tidemark_base::SiteId;

use super::frontier::Inbox;

/// On disk it is a list with an inbox for every site.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Vec<Inbox>")]
pub(crate) struct Inboxes {
    used: BTreeMap<SiteId, Inbox>,
    site_count: usize,
}

static UNUSED: LazyLock<Inbox> = LazyLock::new(Inbox::default);

impl Inboxes {
    pub fn new(site_count: usize) -> Self {
        Self { used: BTreeMap::new(), site_count }
    }

    pub fn get(&self, writer: SiteId) -> &Inbox {
        self.used.get(&writer).unwrap_or_else(|| &UNUSED)
    }

    pub fn get_mut(&mut self, writer: SiteId) -> &mut Inbox {
        assert!(writer.index() < self.site_count, "only a site of the plan has an inbox");
        self.used.entry(writer).or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Inbox> {
        self.used.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Inbox> {
        self.used.values_mut()
    }

    pub fn by_writer(&self) -> impl Iterator<Item = (SiteId, &Inbox)> {
        self.used.iter().map(|(&writer, inbox)| (writer, inbox))
    }

    /// The writers that have a fence here.
    pub fn fencing(&self) -> impl Iterator<Item = SiteId> {
        self.used.iter().filter(|(_, inbox)| !inbox.promises.fences.is_empty()).map(|(&writer, _)| writer)
    }
}

impl Serialize for Inboxes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq((0..self.site_count as u16).map(|writer| self.get(SiteId(writer))))
    }
}

impl From<Vec<Inbox>> for Inboxes {
    /// Whatever first comes from a writer brings its lineage.
    fn from(all: Vec<Inbox>) -> Self {
        let site_count = all.len();
        let used = (0..=u16::MAX).map(SiteId).zip(all).filter(|(_, inbox)| inbox.lineage.is_some()).collect();
        Self { used, site_count }
    }
}
