//! Changes the placement while transactions run.
//!
//! A change goes through six [stages](tidemark_base::Stage), and each step is a decree in the [control log](super::schema). An admin
//! site proposes the first ([`beginning`]), every site takes it by an entry in its own log, and the next is proposed only when
//! all of them are ready ([`readiness`], [`driver`]). Meanwhile the new copies are [`fill`]ed.
//!
//! A majority decides which step comes, and never speaks for a site's readiness. So no site can be in doubt whether another has
//! switched: the log has either the switch or the way back, and any site passes that on.
//!
//! # Why it is safe
//!
//! The two rules in [`crate::rules`] hold between one writer and one holder, whatever the order of the sites. A holder may
//! always go by the writer's marks, and a writer may always ask for fences. Only two moves need care.
//!
//! - **A holder stops going by a mark**, at `Switch`. The writer has asked it for fences since `Fence`, and was not ready
//!   for the switch until the holder had confirmed its stream up to there. So the holder has every unfenced write. In the
//!   same way it has every write of a site that leaves a group.
//! - **A writer stops asking for fences**, at `Settled`. Every holder has gone by its marks since `Switch`, and has told the
//!   driver its clock. The writer adopts the step only once its own marks are past all those clocks. So no holder has
//!   read, without a mark, at a position that the writer can still use. In the same way a new writer begins only there.
//!
//! No tick is agreed, and no clock waits for a decision, so a change that is cut short holds nothing up. While it stands at
//! `Fence` or `Switch`, a write needs the eager peers of both placements. That is why the driver goes back from `Fence`
//! to `Fill` when a site stops answering.
//!
//! A site that settles erases the copies that it drops, and stops sending to those that others drop. It does neither while a writer
//! of those rows is silent, since they may be all that is left of them. It settles when that site is back, or by its removal.
//!
//! # Undoing
//!
//! Until the log has the switch, a later change replaces an unfinished one, and a change to the plan in force just undoes it.
//! That needs only a majority.
//!
//! At `Switch` there is no way back. If sites are lost there, the change that removes them takes the place of `Settled`. It is
//! proposed only when all the other sites have switched and told their clocks, which is all that `Settled` needs of them.

mod beginning;
pub(in crate::leader) mod driver;
pub(in crate::leader) mod fill;
mod missed;
pub(in crate::leader) mod readiness;
