//! What the control log has decided about the format and the placement, and which step a site takes next.
//!
//! A step that goes forward is decided only once every site has taken the one before. Any other may be decided without a
//! site, so several can be waiting for it. It then skips those that were given up, which keeps it within a stage of the rest.

use std::sync::Arc;

use tidemark_base::{Format, Placement, PlanSpec, SiteId, Stage, Warrants};
use tidemark_wire::change::{Change, Decree, Step};

#[derive(Clone, Debug, Default)]
pub(crate) struct Course {
    /// The last step, and before it those that some site may lack and must not skip.
    steps: Vec<(Step, Arc<Change>)>,
    /// The site that proposed the last decree. It is the first in line to propose the next.
    pub driver: Option<SiteId>,
    /// Whether every site is known to have taken the last step of the last change.
    pub has_ended: bool,
    /// The one in force, or zero if the log has named none.
    pub format: Format,
    /// The last that a decree of its own has named.
    decreed: Format,
    /// Of all the sites that have been removed with one.
    pub warrants: Warrants,
}

impl Course {
    pub fn last(&self) -> Option<&(Step, Arc<Change>)> {
        self.steps.last()
    }

    /// Only for applying the log. Members may replay different lengths of one from before the site left that format, and must all come to
    /// the state that the earlier release did.
    pub fn is_past_format_10(&self) -> bool {
        self.format >= Format::ELEVEN
    }

    pub fn last_step(&self) -> Option<Step> {
        self.last().map(|&(step, _)| step)
    }

    pub fn may_be_next(&self, decree: &Decree) -> bool {
        match (decree, self.last_step()) {
            (Decree::Step(step, change), last) => {
                last < Some(*step) && (change.is_some() || last.is_some_and(|last| last.change == step.change))
            }
            (Decree::End, last) => last.is_some_and(|last| last.stage == Stage::Settled),
            (Decree::Format(format), _) => *format > self.decreed,
        }
    }

    /// Whether `decree` can be made only once every site has taken the last step.
    pub fn is_forward(&self, decree: &Decree) -> bool {
        match decree {
            Decree::Step(step, _) => {
                self.last_step().is_some_and(|it| it.change == step.change && it.stage < step.stage)
            }
            Decree::End => true,
            Decree::Format(_) => false,
        }
    }

    /// The plan that every site will go by once it has taken the steps of the log and of `decree`.
    pub fn in_force_after<'a>(&'a self, decree: &'a Decree) -> Option<&'a PlanSpec> {
        let known = self.last().map(|(_, change)| &**change);
        match decree {
            Decree::Step(step, change) => Some(change.as_deref().or(known)?.in_force_at(step.stage)),
            Decree::End => Some(&known?.new),
            Decree::Format(_) => None,
        }
    }

    /// Whether `site` has handed over its rows or has been removed, whether or not it knows.
    pub fn has_retired(&self, site: SiteId) -> bool {
        self.last().is_some_and(|(step, change)| {
            let spec = &change.in_force_at(step.stage).placement;
            spec.heirs.keys().any(|name| spec.ids.owners.get(name) == Some(&site.0))
        })
    }

    /// The step that `site` should take after `own`.
    pub fn next_for(&self, placement: &Placement, site: SiteId, own: Option<Step>) -> Option<&(Step, Arc<Change>)> {
        // A new site reads the whole log, which may have earlier tries to add one of its name.
        let has_site = |change: &Change| {
            let (spec, name) = (&change.new.placement, placement.site_name(site));
            spec.ids.owners.get(name) == Some(&site.0)
                && spec.sites.iter().any(|(it, nodes)| it == name && usize::from(*nodes) == placement.nodes(site).len())
        };
        // Only a site that has gone back to old disks can have no part in a change that others have settled.
        let is_missed = |step: &Step, change: &Change| {
            step.stage == Stage::Settled && placement.spec().number < change.new.placement.number
        };
        let mut due = self.steps.iter().filter(|(step, change)| {
            own < Some(*step)
                && (step.serial == 0 || own.is_some_and(|it| it.change == step.change) || is_missed(step, change))
                && has_site(change)
        });
        // A removal takes the place of `Settled`, and so keeps the copies that the site was about to erase.
        due.clone().find(|(_, change)| change.is_removal()).or_else(|| due.next())
    }

    pub(super) fn append(&mut self, origin: SiteId, decree: &Decree) {
        if let Decree::Format(format) = decree {
            (self.format, self.decreed) = (self.format.max(*format), *format);
            return;
        }
        if let Decree::Step(_, Some(change)) = decree {
            self.format = self.format.max(change.format.unwrap_or_default());
            self.warrants.extend(change.warrants.clone().unwrap_or_default());
        }
        let known = self.last().map(|(_, change)| change.clone());
        let must_be_taken = |(step, change): &(Step, Arc<Change>)| {
            step.stage == Stage::Settled && (step.serial > 0 || change.is_removal())
        };
        (self.driver, self.has_ended) = (Some(origin), matches!(decree, Decree::End));
        let Decree::Step(step, change) = decree else {
            self.steps.drain(..self.steps.len().saturating_sub(1));
            return;
        };
        let is_forward = self.is_forward(decree);
        self.steps.retain(|it| !is_forward && must_be_taken(it));
        self.steps.push((*step, change.clone().or(known).expect("a change comes with the first of its steps")));
    }
}
