//! Finds which of a run's writes change a summary that the site has promised. Only those need a fence.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Executor, Fragment};
use tidemark_wire::promises::{LateFragment, Promises};

use super::WriteSet;
use crate::{DiskError, Version};

pub(crate) struct SummaryChanges {
    /// The terms that the writes were judged by.
    late: Arc<BTreeMap<Fragment, LateFragment>>,
    /// Rising.
    keys: Vec<Bytes>,
}

impl SummaryChanges {
    /// `stored` gives a row as it was before the run.
    pub(super) fn find(
        executor: &dyn Executor,
        own: &Promises,
        writes: &WriteSet,
        mut stored: impl FnMut(&[u8]) -> Result<Option<Version>, DiskError>,
    ) -> Result<Self, DiskError> {
        let mut keys = Vec::new();
        for (fragment, summary) in own.late.iter().filter_map(|(&fragment, it)| Some((fragment, it.summary.as_ref()?)))
        {
            for (key, existed, value) in writes.within(fragment) {
                let before = if existed && value.is_some() { stored(key)?.and_then(|it| it.value) } else { None };
                let is_same = match before.zip(value) {
                    Some((old, new)) => executor.summarize(&old, summary) == executor.summarize(new, summary),
                    #[cfg(debug_assertions)]
                    None if crate::Mistake::ExistenceIsNoSummary.is_planted() => true,
                    None => false,
                };
                if !is_same {
                    keys.push(key.clone());
                }
            }
        }
        Ok(Self { late: own.late.clone(), keys })
    }

    /// The keys of `fragment` whose summary changes, or `None` if it has had another summary since the run.
    pub fn within(&self, own: &Promises, fragment: Fragment) -> Option<&[Bytes]> {
        let end_of = |is_before: fn(&Fragment, &Fragment) -> bool| {
            self.keys.partition_point(|key| is_before(&Fragment::of(key), &fragment))
        };
        let [then, now] = [&self.late, &own.late].map(|late| late.get(&fragment).and_then(|it| it.summary.as_ref()));
        (then == now).then(|| &self.keys[end_of(Fragment::lt)..end_of(Fragment::le)])
    }
}
