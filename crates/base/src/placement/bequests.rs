//! An heir gets the copies that the retired site held, since that site's applications go on at the heir. It also
//! becomes the standby of the site's *wards*, the owners that the site stood by for.
//!
//! A live site's come with its handover. A lost site's are noted at its removal, and come with the acceptance: before that no
//! copy may be added, and the heir's rows are wanted sooner than its copies.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use super::PlacementSpec;

/// A copy that `site` held.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Bequest {
    #[n(0)]
    pub site: String,
    #[n(1)]
    pub table: String,
    #[n(2)]
    pub owner: String,
    #[n(3)]
    pub is_report: bool,
}

type Lists = BTreeMap<String, BTreeMap<String, BTreeSet<String>>>;

impl PlacementSpec {
    /// As [`Self::handed_over`], and the heir has the site's copies and wards too.
    pub fn inherited(&self, site: &str, heir: &str) -> Self {
        self.handed_over(site, heir).with_bequests(&self.bequests_of(site)).with_wards(&self.wards_of(site))
    }

    pub fn with_loss_accepted(&self) -> Self {
        let wards = self.losses().flat_map(|loss| loss.wards.iter().flatten());
        self.with_losses([]).with_bequests(self.losses().flat_map(|loss| &loss.bequests)).with_wards(wards)
    }

    pub(super) fn bequests_of(&self, site: &str) -> Vec<Bequest> {
        let mut bequests = Vec::new();
        for (is_report, lists) in [(false, &self.copies), (true, &self.report_copies)] {
            for (table, owners) in lists {
                let held = owners.iter().filter(|(_, holders)| holders.contains(site));
                let bequest = |owner: &String| Bequest {
                    site: site.into(),
                    table: table.clone(),
                    owner: owner.clone(),
                    is_report,
                };
                bequests.extend(held.map(|(owner, _)| bequest(owner)));
            }
        }
        bequests
    }

    fn with_bequests<'a>(mut self, bequests: impl IntoIterator<Item = &'a Bequest>) -> Self {
        for Bequest { site, table, owner, is_report } in bequests {
            let Some(heir) = self.heirs.get(site) else { continue };
            let is_writer = match self.groups.get(owner) {
                Some(members) => members.contains(heir),
                None => self.heirs.get(owner).unwrap_or(owner) == heir,
            };
            let has_copy = self.copies.get(table).and_then(|it| it.get(owner)).is_some_and(|it| it.contains(heir));
            if is_writer || has_copy {
                continue;
            }
            let edit = |lists: &mut Lists, is_held: bool| {
                let Some(holders) = lists.get_mut(table).and_then(|it| it.get_mut(owner)) else { return };
                _ = if is_held { holders.insert(heir.clone()) } else { holders.remove(heir) };
            };
            edit(&mut self.copies, !is_report);
            edit(&mut self.report_copies, *is_report);
        }
        self
    }
}
