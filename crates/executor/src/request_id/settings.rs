//! Which of a call's settings are part of its request. [`Travels`] says that of each.
//!
//! A **hint** is none, but the fingerprints that were stored before format 13 count it, and so does a node of that time. So an attempt
//! with hints has its fingerprints in both forms. It is a repeat if either matches, and from format 13 on the one without is stored.

use std::sync::Arc;

use tidemark_sql::setting::{Travels, travels};

use super::{DroppedCalls, RequestId};
use crate::Call;

impl RequestId {
    /// None if it has none.
    pub(super) fn without_hints(&self) -> Option<Self> {
        let Self { fingerprint, as_sent, across_types, with_pings, with_dropped, with_lookups, .. } =
            *self.unhinted.clone()?;
        let rest = Self { unhinted: None, ..self.clone() };
        Some(Self { fingerprint, as_sent, across_types, with_pings, with_dropped, with_lookups, ..rest })
    }
}

/// For [`RequestId::unhinted`], from the arguments of [`RequestId::new`].
pub(super) fn unhinted(
    calls: &[Call],
    in_force: &[bool],
    before_block: usize,
    dropped: &DroppedCalls,
) -> Option<Box<RequestId>> {
    let is_hint = |(name, _): &(String, String)| travels(name) == Travels::AsHint;
    let has_hint = |call: &Call| call.settings.as_ref().is_some_and(|settings| settings.iter().any(is_hint));
    if !calls.iter().chain(dropped.0.iter().map(|(_, call)| &**call)).any(has_hint) {
        return None;
    }
    let bare = |call: &Call| {
        let others = call.settings.iter().flat_map(|settings| settings.iter()).filter(|it| !is_hint(it));
        Call { settings: Some(Arc::new(others.cloned().collect())), ..call.clone() }
    };
    let dropped = DroppedCalls(dropped.0.iter().map(|(after, call)| (*after, Arc::new(bare(call)))).collect());
    let id = RequestId::new(String::new(), &Vec::from_iter(calls.iter().map(bare)), in_force, before_block, &dropped);
    Some(Box::new(RequestId { signatures: Vec::new(), ..id }))
}

/// Those that go into the digest of a `call`. RESET leaves a custom setting empty, where a new connection has none.
pub(super) fn counted_settings(call: &Call) -> Vec<&(String, String)> {
    let counts = |(name, value): &&(String, String)| match travels(name) {
        Travels::AsMeaning | Travels::AsHint => !value.is_empty() || name == "search_path",
        Travels::WithCalls | Travels::InRequest | Travels::Nowhere => false,
    };
    let mut settings = Vec::from_iter(call.settings.iter().flat_map(|settings| settings.iter()).filter(counts));
    settings.sort_unstable();
    settings
}

#[cfg(test)]
mod tests {
    use tidemark_sql::setting::{BUSY_COLUMNS, COUNTERS};

    use super::*;
    use crate::program::digest;
    use crate::{Input, Statement};

    fn id(settings: &[(&str, &str)]) -> RequestId {
        let settings = Some(Arc::new(settings.iter().map(|&(name, value)| (name.into(), value.into())).collect()));
        let call = Call { settings, ..Call::new(Statement::plain("SELECT 1"), Input::Parameters(Vec::new())) };
        RequestId::new("one".into(), &[call], &[true], 0, &DroppedCalls::default())
    }

    #[test]
    fn an_attempt_with_a_hint_has_the_fingerprint_of_format_12_and_that_of_an_attempt_without() {
        let own = ("app.port", "A");
        assert!(id(&[own]).without_hints().is_none());
        for hint in [BUSY_COLUMNS, COUNTERS].map(|name| (name, "sailings.free")) {
            let hinted = id(&[hint, own, ("tidemark.scope", "own"), ("application_name", "desk")]);
            assert_eq!(hinted.fingerprint.0, [digest(&("SELECT 1", Input::Parameters(Vec::new()), [own, hint]))]);
            assert_eq!(hinted.without_hints().unwrap().fingerprint, id(&[own]).fingerprint);
            assert_ne!(hinted.without_hints().unwrap().fingerprint, id(&[]).fingerprint);
        }
    }
}
