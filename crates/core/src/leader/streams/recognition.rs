//! Checks that this site is the one that the other sites remember.
//!
//! A site whose nodes all start with empty disks cannot tell whether it is new or has lost everything. The others can:
//! they remember its stream id, or that it once confirmed part of their streams. So a site that has no data does nothing
//! until every other site has said that it remembers neither.
//!
//! A site that has data may have been started on the disks of an earlier cluster. It stops if another site knows it by
//! a later stream id, and none knows it by its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{Format, Formats, Moment, SiteId};
use tidemark_wire::message::Ping;

use crate::DiskError;
use crate::context::Context;
use crate::remains::advice_on_lost_disks;
use crate::site::{Frontier, SiteState};

pub(in crate::leader) struct Recognition {
    context: Arc<Context>,
    began_leading: Moment,
    /// If this site has no data, the sites that have yet to say that they know of none.
    awaited: BTreeSet<SiteId>,
    /// A site that remembers data of this one's which it does not have.
    objector: Option<SiteId>,
    is_recognized: bool,
    /// If this is one of a cluster's first sites: the format that all have offered so far. It may be an emptied site of an older cluster.
    first_format: Option<Format>,
    /// The sites that have been reported for using another stream id than the one that is known here.
    impostors: BTreeSet<SiteId>,
}

impl Recognition {
    pub fn new(context: Arc<Context>, now: Moment, frontier: &Frontier) -> Self {
        let is_new = frontier.is_new();
        // A site that joins learns the format from the control log.
        let first_format = (is_new && context.placement().spec().number == 0).then(|| frontier.format_on_offer());
        #[cfg(debug_assertions)]
        let is_new = is_new && !crate::Mistake::StartAfreshUnasked.is_planted();
        let awaited = context.placement().sites().filter(|&site| is_new && site != context.site).collect();
        Self {
            context,
            began_leading: now,
            awaited,
            objector: None,
            is_recognized: false,
            first_format,
            impostors: BTreeSet::new(),
        }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        self.awaited.retain(|&site| context.placement().has_site(site));
        self.objector.take_if(|site| !context.placement().has_site(*site));
        self.impostors.retain(|&site| context.placement().has_site(site));
        self.context = context;
    }

    /// While this holds, the site neither moves its clock nor takes in other sites' streams, and so serves no client.
    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// The format to put in force, once, in the entry with which the site begins its work.
    pub fn take_first_format(&mut self, pending: &Frontier) -> Option<Format> {
        let has_heard_all = !self.is_waiting();
        self.first_format
            .take_if(|_| has_heard_all && !pending.is_new())
            .filter(|&it| it > pending.changes.course.format)
    }

    pub fn awaited(&self) -> impl Iterator<Item = SiteId> {
        self.awaited.iter().copied()
    }

    /// Takes in what `site` remembers of this one. `committed` is this site's committed state.
    pub fn hear(&mut self, now: Moment, site: SiteId, ping: &Ping, committed: &SiteState) -> Result<(), DiskError> {
        // Until its own stream id is committed, this may be a first leader that has been replaced.
        let Some(own) = committed.frontier.stream_id else { return Ok(()) };
        let (known, placement) = (ping.acquaintance, &ping.placement);
        self.is_recognized |= known.stream_id == Some(own);
        if self.is_waiting() {
            if known.stream_id == Some(own) || known.stream_id.is_none() && !known.has_confirmed {
                // A site that is to join a running cluster must not begin on its own, but as part of the change that adds it.
                let is_founded_alike =
                    placement.step.is_none() && placement.number == self.context.placement().spec().number;
                // Disks from before the site began have its stream id too. It must not begin twice, under a second key.
                let has_no_more = match &ping.reply {
                    Some(reply) => reply.progress.accepted <= committed.outbox.last,
                    None => known.stream_id.is_none(),
                };
                if has_no_more && (is_founded_alike || self.context.step().is_some()) {
                    self.awaited.remove(&site);
                    self.first_format = self.first_format.min(known.first_format.max(Some(Formats::KNOWN.oldest)));
                }
            } else if self.objector.replace(site).is_none() {
                tracing::error!("{}", self.objection(site));
            }
        } else if known.stream_id > Some(own)
            && !self.is_recognized
            && now.since(self.began_leading) > self.context.tuning.timeouts.wait_max
        {
            return Err(DiskError::Failed(format!(
                "{} has data from this site that none of this site's nodes has; restore their disks. {}",
                self.context.name(site),
                advice_on_lost_disks(self.context.name(self.context.site))
            )));
        }
        Ok(())
    }

    /// `site` has sent a ping under another stream id than its rows here came with.
    pub fn note_impostor(&mut self, site: SiteId) {
        if self.impostors.insert(site) {
            let site = self.context.name(site);
            tracing::error!(
                site,
                "another site has lost its data, or has another cluster's; it is treated as unreachable"
            );
        }
    }

    pub fn advice(&self) -> Option<String> {
        if let Some(site) = self.objector.filter(|_| self.is_waiting()) {
            return Some(self.objection(site));
        }
        let site = self.context.name(*self.awaited.first()?);
        Some(format!(
            "the site has no data, and serves once every other site has confirmed that it never had any. Start {site}, or \
             mend the link to it. If the others are running without this site, `tidemark apply` adds it"
        ))
    }

    fn objection(&self, site: SiteId) -> String {
        format!(
            "the site waits for an operator: its disks are empty, but {} remembers that it had data. Stop all its nodes \
             and put their disks back. {}",
            self.context.name(site),
            advice_on_lost_disks(self.context.name(self.context.site))
        )
    }
}
