//! Recognises a connection's retries, and tells the node's [`Forecast`] how its blocks have fared.
//!
//! A client does not say that a transaction is a retry. So a [`RetryHint`] goes only to the connection's very next transaction,
//! if that comes promptly and begins with the same statement, whatever values are written into it: one may be the time. A READ ONLY block's hint is left with the node as well.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, Position};
use tidemark_core::{Refusal, View};
use tidemark_executor::{Answer, Statement};
use tidemark_sql::Tag;

use crate::door::Wording;
use crate::forecast::{BlockKind, Forecast, StatementShape};
use crate::transaction::{Cause, Conclusion, Ending, Remedy, RetryHint, Transaction};

/// Long enough for a client's first few backoffs. A later retry fails once more, and may then try again.
const RETRY_WITHIN: Duration = Duration::from_secs(2);
/// A connection whose compare-and-set has lost gets a lease for this many more, before it tries one without.
const COMPARE_AND_SETS_SPARED: u8 = 16;
/// The time for a commit, and for a client that has more to do to ask for its next lease.
const NEXT_COMPARE_AND_SET_WITHIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Retries {
    /// For the next transaction, with the time at which the last one ended.
    hint: Option<(Box<RetryHint>, Moment)>,
    /// The kind of the last block if that was a retry and was shed. Its hint is kept, but only for a block that begins just the same.
    shed_kind: Option<BlockKind>,
    /// The last transaction, if it only read: the first half of a compare-and-set, perhaps.
    last_read: Option<Read>,
    open: Option<Open>,
    compare_and_sets_spared: u8,
    /// When the connection last wrote, or began a block that was no retry. It has given up any block that failed before that.
    went_on: Moment,
}

struct Read {
    first: Arc<Statement>,
    position: Position,
    /// Its [`Remedy::CompareAndSet`], if it had one.
    lost_at: Option<Position>,
}

/// What is known of the transaction under way.
struct Open {
    began: Moment,
    first: Arc<Statement>,
    lost_at: Option<Position>,
    /// For the first try of a block: its kind, and whether it has been spared.
    first_try: Option<(BlockKind, bool)>,
    /// For a retry that asks for a lease: its kind, and how it asks.
    retry: Option<(BlockKind, Remedy)>,
    /// Its first statement that read a group's rows.
    group_read: Option<StatementShape>,
    /// See [`Transaction::reader_kind`].
    reader_kind: Option<BlockKind>,
    /// See [`Transaction::writer_kind`].
    writer_kind: Option<BlockKind>,
}

impl Retries {
    /// Whether the transaction retries a block that has lost to a conflict.
    pub fn awaits(&self, transaction: &Transaction, now: Moment) -> bool {
        let hint =
            self.hint.as_ref().filter(|(hint, _)| matches!(hint.remedy, Remedy::Lease(_) | Remedy::LeaseForLastTry(_)));
        let both = hint.filter(|_| self.shed_kind.is_none()).zip(transaction.first_call());
        both.is_some_and(|((hint, ended), first)| is_retry(hint, *ended, &first.statement, now))
    }

    /// Gives a transaction that is about to run for the first time whatever help it is due.
    pub fn begin(&mut self, transaction: &mut Transaction, ending: Ending, forecast: &Forecast, now: Moment) {
        self.open = transaction.first_call().map(|call| Open {
            began: now,
            first: call.statement.clone(),
            lost_at: None,
            first_try: None,
            retry: None,
            group_read: None,
            reader_kind: transaction.reader_kind().filter(|_| ending == Ending::StayOpen),
            writer_kind: (ending == Ending::StayOpen).then(|| transaction.writer_kind()).flatten(),
        });
        let Some(open) = &mut self.open else { return };
        let hint = self.hint.take().filter(|(hint, ended)| is_retry(hint, *ended, &open.first, now));
        let is_same_block = self.shed_kind.take().is_none_or(|kind| transaction.kind() == Some(kind));
        let mut remedy = hint.filter(|_| is_same_block).map(|(hint, _)| hint.remedy);
        if let Some(lease @ (Remedy::Lease(_) | Remedy::LeaseForLastTry(_))) = &remedy {
            open.retry = transaction.kind().map(|kind| (kind, lease.clone()));
        }
        // It is taken even if the connection has its own, so that it is not left for a block that needs none.
        let connection = transaction.process_id();
        let older_prefix = open.reader_kind.and_then(|kind| forecast.take_stall(kind, connection, self.went_on, now));
        remedy = remedy.or(older_prefix.map(Remedy::OlderPrefix));
        if remedy.is_none() && ending == Ending::StayOpen {
            self.went_on = now;
        }
        if let Some(Remedy::CompareAndSet(lost_at)) = remedy {
            open.lost_at = Some(lost_at);
        }
        if matches!(remedy, None | Some(Remedy::LeaseForLastTry(_))) {
            transaction.habit = open.writer_kind.and_then(|kind| forecast.habits.of(kind, now));
        }
        if remedy.is_none()
            && transaction.habit.is_none()
            && ending == Ending::StayOpen
            && let Some(kind) = transaction.kind()
        {
            remedy = forecast.spare(kind, now).map(Remedy::Lease);
            open.first_try = Some((kind, remedy.is_some()));
        }
        transaction.remedy = remedy;
    }

    /// Of the open transaction's first statement.
    pub fn wording(&self) -> Option<Wording> {
        self.open.as_ref().map(|open| Wording::of(&open.first))
    }

    /// The open block is about to commit.
    pub fn learn_from(&self, transaction: &Transaction, view: &View, forecast: &Forecast, now: Moment) {
        let Some(kind) = self.open.as_ref().and_then(|open| open.writer_kind) else { return };
        match transaction.lesson(view) {
            Some(lesson) => forecast.habits.learn(kind, &lesson, now),
            None => forecast.habits.note_needless(kind),
        }
    }

    /// Whether the open block, whose `statement` has read a group's rows, should wait for them to be fresh.
    pub fn should_refresh(&mut self, statement: &Statement, forecast: &Forecast) -> bool {
        let Some(open) = &mut self.open else { return false };
        forecast.may_write(*open.group_read.get_or_insert_with(|| StatementShape::of(statement)))
    }

    /// If the open transaction is the write of a compare-and-set that has had a lease: how soon the next may follow.
    pub fn expected_back_within(&self, has_inherited_place: bool) -> Option<Duration> {
        let has_lost = self.last_read.as_ref().is_some_and(|read| read.lost_at.is_some());
        (has_lost || has_inherited_place).then_some(NEXT_COMPARE_AND_SET_WITHIN)
    }

    /// Learns from a `conclusion`. `is_write` says whether the transaction was sent to the leader.
    pub fn conclude(&mut self, conclusion: &mut Conclusion, is_write: bool, forecast: &Forecast, now: Moment) {
        let goes_on = matches!(conclusion, Conclusion::Open(..) | Conclusion::CallFailed(..));
        let Some(open) = self.open.take_if(|_| !goes_on) else {
            // It has gone on from a savepoint after a refusal or a timeout, which looked like its end.
            if let (
                Conclusion::Failed(_, Cause::AnswerChanged { retry_hint, .. } | Cause::LockLost { retry_hint, .. }),
                None,
            ) = (conclusion, &self.hint)
            {
                self.hint = retry_hint.take().map(|hint| (hint, now));
            }
            return;
        };
        let last_read = self.last_read.take();
        open.group_read.inspect(|&shape| forecast.note_block(shape, is_write));
        let hint = match conclusion {
            Conclusion::Failed(_, Cause::AnswerChanged { retry_hint, .. } | Cause::LockLost { retry_hint, .. }) => {
                match (open.first_try, retry_hint.as_ref().map(|hint| &hint.remedy)) {
                    (Some((kind, true)), _) => forecast.note_wrong(kind),
                    (Some((kind, false)), Some(Remedy::Lease(it))) => forecast.note_loss(kind, it.clone(), now),
                    _ => {}
                }
                if let Some((kind, hint)) = open.reader_kind.zip(retry_hint.as_ref())
                    && let Remedy::OlderPrefix(calls) = &hint.remedy
                {
                    forecast.note_stall(kind, calls.clone(), now);
                }
                retry_hint.take()
            }
            Conclusion::Failed(_, Cause::Refused(Refusal::Overloaded)) => open.retry.map(|(kind, remedy)| {
                self.shed_kind = Some(kind);
                Box::new(RetryHint { first: open.first, remedy })
            }),
            Conclusion::Committed(results) if !is_write => {
                let Open { began, first, lost_at, first_try, .. } = open;
                if let Some((kind, true)) = first_try {
                    forecast.note_needless(kind, now.since(began), now);
                }
                self.last_read = Some(Read { first, position: results.receipt.position, lost_at });
                None
            }
            Conclusion::Committed(results) => {
                self.went_on = now;
                if let Some((kind, false)) = open.first_try {
                    forecast.note_win(kind);
                }
                last_read.and_then(|read| self.after_write(read, &results.answers))
            }
            _ => None,
        };
        self.hint = hint.map(|hint| (hint, now));
    }

    /// The client has ended a block without running anything more, as with ROLLBACK.
    pub fn abandon(&mut self, has_written: bool, forecast: &Forecast) {
        let Some(open) = self.open.take() else { return };
        open.group_read.inspect(|&shape| forecast.note_block(shape, has_written));
        open.writer_kind.inspect(|&kind| forecast.habits.note_needless(kind));
    }

    /// The hint that a write with these `answers` leaves, if it and the `read` before it were a compare-and-set.
    fn after_write(&mut self, read: Read, answers: &[Answer]) -> Option<Box<RetryHint>> {
        let lost_at = if let [Answer { tag: Tag::Update(0) | Tag::Delete(0), .. }] = answers {
            self.compare_and_sets_spared = COMPARE_AND_SETS_SPARED;
            read.position
        } else {
            self.compare_and_sets_spared = self.compare_and_sets_spared.checked_sub(1)?;
            read.lost_at?
        };
        Some(Box::new(RetryHint { first: read.first, remedy: Remedy::CompareAndSet(lost_at) }))
    }
}

/// Whether a transaction that begins `now`, with the statement `first`, retries the one that left `hint` when it `ended`.
fn is_retry(hint: &RetryHint, ended: Moment, first: &Statement, now: Moment) -> bool {
    now.since(ended) <= RETRY_WITHIN && StatementShape::of(first) == StatementShape::of(&hint.first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_block_with_the_same_first_statement_is_a_retry() {
        let hint = RetryHint { first: Statement::plain("a 1 'x'"), remedy: Remedy::CompareAndSet(Position::MIN) };
        let is_retry = |text, after| is_retry(&hint, Moment(0), &Statement::plain(text), Moment(0) + after);
        assert!(is_retry("a 22 'y'", RETRY_WITHIN));
        assert!(!is_retry("a 1 'x'", 2 * RETRY_WITHIN));
        assert!(!is_retry("b 1 'x'", Duration::ZERO));
    }
}
