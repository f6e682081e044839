//! Lets a script keep a site from taking a step of a change of placement, as a slow clock or a prepared change would. Only debug
//! builds have it.

use std::cell::RefCell;

use tidemark_base::{SiteId, Stage};

type Hold = Box<dyn Fn(SiteId, (u32, Stage)) -> bool>;

thread_local! {
    static HOLD: RefCell<Option<Hold>> = const { RefCell::new(None) };
}

/// From now on, no site of this thread takes a step for whose change's number and stage `is_held` holds.
pub fn hold_back_steps(is_held: impl Fn(SiteId, (u32, Stage)) -> bool + 'static) {
    HOLD.set(Some(Box::new(is_held)));
}

pub(crate) fn is_held_back(site: SiteId, step: (u32, Stage)) -> bool {
    HOLD.with_borrow(|hold| hold.as_ref().is_some_and(|is_held| is_held(site, step)))
}
