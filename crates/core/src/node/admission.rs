//! Whether a member that has started may serve yet. [`super::indexing`] decides.

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Admission {
    #[default]
    Starting,
    AwaitsIndex,
    /// Clients have a view. A node that held back the next one would leave them with stale reads.
    Open,
}
