//! Sends the rows of an answer that has a [stream](crate::stream). Unlike any other sending this can fail, so there must be no gaps.

use std::sync::Arc;

use tidemark_sql::{Column, CopyFormat, CopyOptions, Motion, Tag};
use tidemark_value::{Result, Value};

use super::Session;
use crate::cursors::Declared;
use crate::job::TimeLimit;
use crate::protocol::CopyWriter;
use crate::protocol::reply::{self, Formats};
use crate::replies::{Cursor, Fetch, Style, Unfetched};
use crate::settings::TextStyle;
use crate::transaction::{Ending, Transaction};
use crate::{Host, errors};

/// How rows are written. See [`crate::replies::Replies::write_kept`].
struct Writer<'a, Write> {
    formats: &'a Formats,
    style: Option<&'a TextStyle>,
    /// Without it they are only passed.
    write: Option<Write>,
}

impl<H: Host> Session<H> {
    /// Whether the last of the calls that are about to run may leave rows for later.
    #[inline]
    pub(super) fn may_stream(&self, transaction: &Transaction, ending: Ending) -> bool {
        match self.replies.last_style() {
            Some(Style::Keep(answer)) => ending == Ending::StayOpen && !self.cursors.is_held(answer),
            Some(Style::Fetch(_)) => ending == Ending::StayOpen,
            // Its rows can fail after its commit, so that must be of nothing else.
            Some(Style::CopyOut(_)) => {
                let is_alone = !transaction.has_answered() && transaction.unanswered().len() == 1;
                self.replies.ends_with_gap() && (ending == Ending::StayOpen || ending == Ending::Commit && is_alone)
            }
            _ => false,
        }
    }

    /// Sends all of a `COPY TO` that has a stream.
    pub(super) async fn copy_from_stream(
        &mut self,
        (options, answer): (CopyOptions, Unfetched),
        limit: TimeLimit,
    ) -> Result<()> {
        let answer = Arc::new(Some(answer).into());
        let formats = if options.format == CopyFormat::Binary { &Formats::Binary } else { &Formats::Text };
        let columns = columns_of(&answer);
        let mut writer = CopyWriter::begin(&mut self.replies.output, &options, &columns);
        let write = Some(|out: &mut Vec<u8>, row: &[Value]| writer.row(out, row));
        let count = self.take_rows(&answer, usize::MAX, Writer { formats, style: None, write }, limit).await?;
        writer.end(&mut self.replies.output);
        reply::command_complete(&mut self.replies.output, Tag::Copy(count as u64));
        Ok(())
    }

    /// Answers a later Execute of a portal, whether or not that has a stream.
    pub(super) async fn fetch_more(&mut self, fetch: Fetch) -> Result<()> {
        let has_ended = fetch.cursor.lock().as_ref().and_then(|answer| Some(answer.stream.as_ref()?.has_ended()));
        if has_ended == Some(false) {
            let limit = self.fetch_limit();
            if !self.replies.has_gaps() {
                return self.fetch_from_stream(&fetch, limit).await;
            }
            self.compute_whole(&fetch.cursor, false, limit).await?;
        }
        self.replies.fetch(fetch, &mut self.runner.host).await;
        Ok(())
    }

    /// Does without a cursor's stream from now on, unless it can make this motion at once. A `None` is one that is read in parts.
    pub(super) async fn prepare_motion(&mut self, cursor: &Declared, motion: Option<&Motion>) -> Result<()> {
        let is_simple = motion.is_some_and(|it| cursor.steps_forward(it).is_some()) && !self.replies.has_gaps();
        let Some(answer) = cursor.streamed().filter(|_| !is_simple) else { return Ok(()) };
        let limit = self.fetch_limit();
        Box::pin(self.compute_whole(answer, true, limit)).await
    }

    /// As [`crate::replies::Replies::write_motion`], for a cursor that has kept its stream.
    pub(super) async fn move_in_stream(
        &mut self,
        (cursor, answer): (&Declared, &Cursor),
        motion: &Motion,
        formats: Option<&Formats>,
    ) -> Result<()> {
        let (left_out, wanted) = cursor.steps_forward(motion).expect("any other motion ends the stream");
        let (columns, limit) = (columns_of(answer), self.fetch_limit());
        if motion.returns_rows && formats.is_none() {
            reply::row_description(&mut self.replies.output, &columns, &Formats::Text);
        }
        let (formats, style) = (formats.unwrap_or(&Formats::Text), self.settings.text_style.clone());
        let write = |out: &mut Vec<u8>, row: &[Value]| reply::data_row(out, row, &columns, formats);
        let [hidden, shown] =
            [false, motion.returns_rows].map(|it| Writer { formats, style: Some(&style), write: it.then_some(write) });
        self.take_rows(answer, left_out, hidden, limit).await?;
        let count = self.take_rows(answer, wanted, shown, limit).await?;
        cursor.note_steps(left_out + wanted);
        let verb = if motion.returns_rows { "FETCH" } else { "MOVE" };
        reply::command_complete(&mut self.replies.output, format_args!("{verb} {count}"));
        Ok(())
    }

    async fn fetch_from_stream(&mut self, Fetch { cursor, formats, rows_max }: &Fetch, limit: TimeLimit) -> Result<()> {
        let columns = columns_of(cursor);
        let write = Some(|out: &mut Vec<u8>, row: &[Value]| reply::data_row(out, row, &columns, formats));
        let writer = Writer { formats, style: None, write };
        let count = self.take_rows(cursor, *rows_max, writer, limit).await?;
        match count == *rows_max {
            true => reply::bare(&mut self.replies.output, reply::PORTAL_SUSPENDED),
            false => reply::command_complete(&mut self.replies.output, Tag::Select(count as u64)),
        }
        Ok(())
    }

    /// Passes the next rows, up to `wanted`, and returns how many there were.
    async fn take_rows(
        &mut self,
        kept: &Cursor,
        wanted: usize,
        Writer { formats, style, mut write }: Writer<'_, impl FnMut(&mut Vec<u8>, &[Value])>,
        mut limit: TimeLimit,
    ) -> Result<usize> {
        let (mut answer, mut count) = (kept.lock().take().expect("its query has run"), 0);
        let outcome = loop {
            count += match &mut write {
                Some(write) => {
                    let (rows, host) = ((&mut answer, wanted - count), &mut self.runner.host);
                    self.replies.write_kept(rows, (formats, style), write, host).await
                }
                None => answer.skip(wanted - count),
            };
            if count == wanted || answer.stream.as_ref().is_none_or(|stream| stream.has_ended()) {
                break Ok(count);
            }
            if self.replies.flush(&mut self.runner.host).await.is_err() || answer.count() > 0 {
                break Err(errors::cancelled());
            }
            limit.restart_defaults(self.host().now());
            if let Err(error) = self.refill(&mut answer, None, limit).await {
                break Err(error);
            }
        };
        *kept.lock() = Some(answer);
        outcome
    }

    async fn compute_whole(&mut self, kept: &Cursor, keeps_passed: bool, limit: TimeLimit) -> Result<()> {
        let mut answer = kept.lock().take().expect("its query has run");
        let outcome = self.refill(&mut answer, Some(keeps_passed), limit).await;
        *kept.lock() = Some(answer);
        outcome
    }

    /// Gets more rows. With `keeps_passed` it gets all, and that says whether those that have been passed are wanted again.
    async fn refill(&mut self, answer: &mut Unfetched, keeps_passed: Option<bool>, limit: TimeLimit) -> Result<()> {
        self.replies.check_may_keep_more()?;
        let passed = answer.known_count() - answer.count();
        let mut stream = answer.stream.take().expect("it has a stream");
        self.block.transaction.as_ref().and_then(|it| it.position()).inspect(|&at| stream.follow(at));
        let more = stream.more(keeps_passed.is_some(), &mut self.runner, limit).await;
        if let Some(transaction) = &mut self.block.transaction {
            transaction.note_streamed(&stream, answer.columns().unwrap_or_default());
            // It has a copy of the call, and is made anew before it is next needed.
            self.block.spare = None;
        }
        let outcome = more.map(|rows| {
            let dropped = if rows.are_all && keeps_passed != Some(true) { passed } else { 0 };
            self.replies.refill(answer, rows, stream.count);
            answer.skip(dropped);
        });
        answer.stream = (outcome.is_err() || keeps_passed != Some(true)).then_some(stream);
        outcome
    }

    fn fetch_limit(&mut self) -> TimeLimit {
        TimeLimit { began: self.host().now(), timeout: self.settings.statement_timeout }
    }
}

fn columns_of(answer: &Cursor) -> Vec<Column> {
    answer.lock().as_ref().and_then(Unfetched::columns).unwrap_or_default().to_vec()
}
