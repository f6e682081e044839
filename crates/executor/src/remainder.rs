//! The rows of a query that its first run has left for later. See [`Portion`].

use std::sync::Arc;

use tidemark_base::{Access, FixedPosition, Stop};
use tidemark_sql::{Caller, Draws, Error, Portion, Rights, Tally, Tap};
use tidemark_value::{Context, SqlError};

use crate::{Answer, Call, Guard, Identity, Run, catch_panic, grantee_of};

/// All that it takes to run one call again, without its transaction.
#[derive(Clone, Debug)]
pub struct Remainder {
    /// The call's place in its program.
    pub index: usize,
    /// The rows that have been computed.
    pub tally: Tally,
    pub position: FixedPosition,
    pub rights: Rights,
    pub(crate) call: Call,
    pub(crate) context: Context,
    pub(crate) identity: Option<Arc<Identity>>,
}

impl Remainder {
    /// See [`Portion::After`].
    pub fn run(&self, run: Run, tap: Option<Tap>, access: &mut dyn Access) -> Result<Result<Answer, SqlError>, Stop> {
        let (mut guesses, mut context) = (self.call.guesses.clone(), self.context.clone());
        let mut draws = Draws::new(&Default::default());
        draws.begin_statement(None);
        Error::apart(grantee_of(self.identity.as_deref(), self.rights, access).and_then(|grantee| {
            let (guesses, portion) = (Some(&mut guesses), Portion::After(&self.tally, tap));
            let caller = Caller { grantee: grantee.as_ref(), guesses, portion, may_spool: true, ..Caller::default() };
            let mut guard = Guard::new(access, &self.call, self.rights, run.has_stopwatch);
            catch_panic(|| run.call(&self.call, self.index, caller, &mut draws, &mut context, &mut guard))
        }))
    }
}
