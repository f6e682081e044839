use tidemark_base::Moment;

/// A run that is too long for the node's own thread.
pub struct AsideJob;
pub struct AsideResult;

impl AsideJob {
    /// Runs it to its end or its deadline. `clock` gives the time on the clock that drives the node.
    pub fn run(self, _clock: &dyn Fn() -> Moment) -> AsideResult {
        AsideResult
    }
}
