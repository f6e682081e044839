//! Two neighbouring releases side by side, and an operator who puts the newer one's format in force without looking.
//!
//! Both are this code, and differ in the formats that they say they know. `tests/upgrade/run` has two real programs.

use tidemark_base::{Format, Formats, NodeId, SiteId};
use tidemark_core::{DiskError, Input, Status};

use crate::check::{Violation, ensure};
use crate::machine::Task;
use crate::simulation::{Event, Simulation};
use crate::{Fault, Mix, Return};

pub const NEXT_FORMAT: Format = Format(Formats::KNOWN.newest.0 + 1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Release {
    #[default]
    This,
    Next,
}

impl Release {
    pub(crate) fn formats(self) -> Formats {
        match self {
            Self::This => Formats::KNOWN,
            Self::Next => Formats { newest: NEXT_FORMAT, ..Formats::KNOWN },
        }
    }
}

impl Mix {
    pub fn with_upgrade(mut self) -> Self {
        self.has_upgrade = true;
        self
    }
}

impl Simulation {
    /// Restarts the node on that program, if it runs.
    pub fn install(&mut self, node: NodeId, release: Release) -> Result<(), Violation> {
        let machine = self.machine_mut(node);
        if std::mem::replace(&mut machine.release, release) == release || machine.process.is_none() {
            return Ok(());
        }
        self.inject(Fault::Kill(node))?;
        self.start(node, Return::Intact)
    }

    /// Asks the site's leader, if it has one.
    pub fn upgrade(&mut self, site: SiteId) -> Result<(), Violation> {
        self.is_upgrade_asked = true;
        self.leader(site).map_or(Ok(()), |leader| self.perform(leader, Task::Input(Input::Upgrade(NEXT_FORMAT))))
    }

    pub fn release_at(&self, node: NodeId) -> Release {
        self.machine(node).release
    }

    pub(crate) fn draw_upgrade(&mut self) -> Result<(), Violation> {
        let (nodes, gap) = (self.nodes(), self.dice.millis(100..=600));
        // No node is left to stop once the faults are over.
        if self.now + gap >= self.mix.length {
            return nodes.into_iter().try_for_each(|node| self.install(node, Release::Next));
        }
        self.schedule(gap, Event::DrawUpgrade);
        let node = self.dice.pick(&nodes);
        if self.now > self.mix.length / 2 && self.dice.chance(0.3) {
            return self.upgrade(node.site);
        }
        let release = if self.dice.chance(0.7) { Release::Next } else { Release::This };
        self.install(node, release)
    }

    /// As the server's handshake has it.
    pub(crate) fn are_on_speaking_terms(&self, one: NodeId, other: NodeId) -> bool {
        let is_understood = |from: NodeId, to: NodeId| {
            self.machine(from)
                .process
                .as_ref()
                .is_none_or(|it| it.node.format() <= self.release_at(to).formats().newest)
        };
        !self.is_upgrade_asked || is_understood(one, other) && is_understood(other, one)
    }

    /// Whether the node has rightly asked for the newer program. It then gets that.
    pub(crate) fn replace_outdated(&mut self, node: NodeId, error: &DiskError) -> Result<bool, Violation> {
        let is_outdated = self.is_upgrade_asked
            && self.release_at(node) == Release::This
            && matches!(error, DiskError::Failed(reason) if reason.contains("has been upgraded"));
        if is_outdated {
            self.install(node, Release::Next)?;
            self.start(node, Return::Intact)?;
        }
        Ok(is_outdated)
    }

    pub(crate) fn check_format(&self, status: &Status) -> Result<(), Violation> {
        let Status { node, format, formats_known, .. } = status;
        ensure!(*format <= formats_known.newest, Stopped, "{node} works in {format}, which its program does not know");
        ensure!(*format < NEXT_FORMAT || self.is_upgrade_asked, Stopped, "{node} is in {format}, and nobody has asked");
        Ok(())
    }
}
