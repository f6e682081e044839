//! How a transaction keeps up with an answer that is [still being computed](crate::stream).

use tidemark_sql::Column;

use super::Transaction;
use crate::stream::Stream;

impl Transaction {
    /// Lets its last call give only the first of its rows. An answer under a request id may have to be kept whole.
    pub fn allow_stream(&mut self) {
        let is_allowed = self.has_unanswered() && !self.has_request_id() && !self.awaits_request_id;
        self.program.calls.last_mut().into_iter().for_each(|call| call.may_be_cut = is_allowed);
    }

    /// Its client is about to learn more of an answer. That too must hold wherever the transaction runs again.
    pub fn note_streamed(&mut self, stream: &Stream, columns: &[Column]) {
        let (index, seen, rows_seen) = stream.seen(columns);
        let call = &mut self.program.calls[index];
        (call.seen, call.rows_seen, call.may_be_cut) = (Some(seen), rows_seen, false);
        self.has_unchecked_error |= stream.has_unchecked_error();
        self.interactive.iter_mut().for_each(|interactive| interactive.note_other_reads());
    }
}
