//! Changes the placement while transactions run.
//!
//! A change goes through six [stages](tidemark_base::Stage). The site at which an operator begins it is its
//! [`coordinator`]. That site issues a step for each stage, every site adopts it by an entry in its own log ([`adopter`]),
//! and the next step comes only when all of them are ready ([`readiness`]). Meanwhile the new copies are [`fill`]ed.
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
//!   coordinator its clock. The writer adopts the step only once its own marks are past all those clocks. So no holder has
//!   read, without a mark, at a position that the writer can still use. In the same way a new writer begins only there.
//!
//! No tick is agreed, and no clock waits for a decision, so a change that is cut short holds nothing up. While it stands at
//! `Fence` or `Switch`, a write needs the eager peers of both placements. That is why the coordinator goes back from `Fence`
//! to `Fill` when a site stops answering.
//!
//! A site that settles erases the copies that it drops, and stops sending to those that others drop. It does neither while a writer
//! of those rows is silent, since they may be all that is left of them. It settles when that site is back, or by its removal.
//!
//! # Leaving the fence without the coordinator
//!
//! Falling back is safe only if no site has switched or ever will, and a coordinator that is out of reach cannot be asked. So it
//! never switches first. It **proposes** the switch, the others make it, and it follows them. A site that loses touch with the
//! coordinator before that **refuses**: it will switch only after another has. Once all but the coordinator have refused, nobody
//! can be first, and they fall back. So does the coordinator when it hears of that. Each of these words is in its site's log.
//! One that has refused also falls back if it finds another site in a later change, since no change ends without its switch.
//! A joining site has no say in this and only follows, so a coordinator whose other sites are all joining switches by itself.
//!
//! # Undoing
//!
//! A change with a greater id replaces an unfinished one, and a change to the plan in force just undoes it. A site begins
//! one only if it knows that the unfinished change has not reached `Switch`. That then never can, because it would need
//! this site to be ready. So no other site has to answer for a change to be undone.
//!
//! At `Switch` there is no way back. If a site is lost there, the change that removes it takes the place of `Settled`. It is
//! begun only when all the other sites have switched and told their clocks, which is all that `Settled` needs of them. If
//! the lost site is the only one that can have taken up a proposal, its removal undoes the change instead. News of its
//! switch may still be on its way, so the others first **defer** to the coordinator: they will take the switch from no other site.

pub(in crate::leader) mod adopter;
pub(in crate::leader) mod coordinator;
pub(in crate::leader) mod fill;
pub(in crate::leader) mod readiness;
