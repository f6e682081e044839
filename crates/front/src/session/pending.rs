//! Gaps in the output, and how they are filled or taken back.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_sql::{CopyOptions, Tag};
use tidemark_value::{Result, SqlError, Value};

use super::extended::Prepared;
use super::{Block, OUTPUT_BYTES_MAX, Session};
use crate::memory::Share;
use crate::protocol::reply::{self, Formats, Severity};
use tidemark_executor::{Answer, footprint};
use tidemark_session::protocol::CopyWriter;

/// Something to do at a place in the output, once the calls before it have run. The first is always an answer.
pub struct Pending {
    offset: usize,
    /// The state that the session goes back to if this call fails.
    block: Block,
    gap: Gap,
}

enum Gap {
    Answer(Style),
    Fetch(Fetch),
    Show(&'static str),
    /// What a name stood for before a Parse or Close, which never happened if an earlier call fails.
    Undo(String, Option<Arc<Prepared>>),
}

/// How the client wants an answer.
pub enum Style {
    /// `start` is how many characters of the query string came before the statement.
    Simple {
        start: u32,
    },
    Portal(Formats),
    /// The first rows now, and the rest through the cursor.
    Fetch(Fetch),
    CopyIn,
    CopyOut(Box<CopyOptions>),
}

pub struct Fetch {
    pub cursor: Cursor,
    pub formats: Formats,
    pub rows_max: usize,
}

/// The answer of a portal that is read in parts, once it is known.
pub type Cursor = Arc<Mutex<Option<Remainder>>>;

pub struct Remainder {
    answer: Answer,
    rows: std::vec::IntoIter<Vec<Value>>,
    _share: Share,
}

impl Pending {
    pub fn answer(style: Style) -> Self {
        Self::new(Gap::Answer(style))
    }

    pub fn show(name: &'static str) -> Self {
        Self::new(Gap::Show(name))
    }

    fn new(gap: Gap) -> Self {
        Self { offset: 0, block: Block::None, gap }
    }
}

impl Session {
    pub(super) fn leave_gap(&mut self, pending: Pending) {
        self.pending.push(Pending { offset: self.socket.output.len(), block: self.block, ..pending });
    }

    /// Gives a name to a prepared statement, or takes it away.
    pub(super) fn name_statement(&mut self, name: String, prepared: Option<Arc<Prepared>>) {
        let before = self.replace_statement(&name, prepared);
        if !self.pending.is_empty() {
            self.leave_gap(Pending::new(Gap::Undo(name, before)));
        }
    }

    pub(super) async fn fetch(&mut self, fetch: Fetch) {
        if self.pending.is_empty() {
            self.write_fetch(&fetch).await;
        } else {
            self.leave_gap(Pending::new(Gap::Fetch(fetch)));
        }
    }

    /// Puts the answers in their gaps. If there is an error, it belongs to the first call that has no answer.
    pub(super) async fn fill_gaps(&mut self, answers: Vec<Answer>, mut error: Option<SqlError>) -> Result<()> {
        let is_answer = |(_, pending): &(usize, &Pending)| matches!(pending.gap, Gap::Answer(_));
        if let Some((index, failed)) = self.pending.iter().enumerate().filter(is_answer).nth(answers.len()) {
            let error = error.as_mut().expect("a call without an answer has failed");
            error.position = match failed.gap {
                Gap::Answer(Style::Simple { start }) => error.position.map(|position| position + start),
                Gap::Answer(Style::CopyIn | Style::CopyOut(_)) => None,
                _ => error.position,
            };
            self.take_back(index);
        }
        let Some(start) = self.pending.first().map(|first| first.offset) else { return error.map_or(Ok(()), Err) };
        let between = self.socket.output.split_off(start);
        let (mut answers, mut written) = (answers.into_iter(), 0);
        for Pending { offset, gap, .. } in std::mem::take(&mut self.pending) {
            self.socket.output.extend_from_slice(&between[written..offset - start]);
            written = offset - start;
            match gap {
                Gap::Answer(style) => self.write_answer(answers.next().expect("unanswered gaps are gone"), style).await,
                Gap::Fetch(fetch) => self.write_fetch(&fetch).await,
                Gap::Show(name) => self.show_late(name),
                Gap::Undo(..) => {}
            }
        }
        self.socket.output.extend_from_slice(&between[written..]);
        error.map_or(Ok(()), Err)
    }

    /// Forgets the gap at `index` and all that came after it.
    pub(super) fn take_back(&mut self, index: usize) {
        let Some(&Pending { offset, block, .. }) = self.pending.get(index) else { return };
        self.socket.output.truncate(offset);
        self.block = block;
        for pending in self.pending.split_off(index).into_iter().rev() {
            if let Gap::Undo(name, before) = pending.gap {
                self.replace_statement(&name, before);
            }
        }
    }

    pub(super) fn warn(&mut self, warning: &SqlError) {
        if self.settings.shows_notice("warning") {
            reply::warning(&mut self.socket.output, warning);
        }
    }

    /// Warns ahead of the answers that are about to fill the gaps.
    pub(super) fn warn_first(&mut self, warning: &SqlError) {
        let start = self.pending.first().map_or(self.socket.output.len(), |first| first.offset);
        let rest = self.socket.output.split_off(start);
        self.warn(warning);
        let shift = self.socket.output.len() - start;
        self.pending.iter_mut().for_each(|pending| pending.offset += shift);
        self.socket.output.extend(rest);
    }

    fn replace_statement(&mut self, name: &str, prepared: Option<Arc<Prepared>>) -> Option<Arc<Prepared>> {
        let bytes = |prepared: &Option<Arc<Prepared>>| prepared.as_ref().map_or(0, |prepared| prepared.bytes);
        let before = self.statements.remove(name);
        self.prepared_share.set(self.prepared_share.bytes() + bytes(&prepared) - bytes(&before));
        self.statements.extend(prepared.map(|prepared| (name.to_owned(), prepared)));
        before
    }

    async fn write_answer(&mut self, mut answer: Answer, style: Style) {
        for notice in answer.notices.iter().filter(|notice| self.settings.shows_notice(notice.severity.as_str())) {
            reply::report(&mut self.socket.output, Severity::Notice(notice.severity.as_str()), &notice.fields);
        }
        let columns = answer.columns.as_deref().unwrap_or_default();
        let formats = match style {
            Style::Simple { .. } if answer.columns.is_some() => {
                reply::row_description(&mut self.socket.output, columns, &Formats::Text);
                Formats::Text
            }
            Style::Simple { .. } | Style::CopyIn => Formats::Text,
            Style::Portal(formats) => formats,
            Style::CopyOut(options) => {
                let mut writer = CopyWriter::begin(&mut self.socket.output, &options, columns);
                self.write_rows(&answer.rows, |out, row| writer.row(out, row)).await;
                writer.end(&mut self.socket.output);
                return reply::command_complete(&mut self.socket.output, Tag::Copy(answer.rows.len() as u64));
            }
            Style::Fetch(fetch) => {
                let (mut share, rows) = (self.front.memory.share(), std::mem::take(&mut answer.rows));
                share.set(footprint(&rows));
                *fetch.cursor.lock() = Some(Remainder { answer, rows: rows.into_iter(), _share: share });
                return Box::pin(self.write_fetch(&fetch)).await;
            }
        };
        self.write_rows(&answer.rows, |out, row| reply::data_row(out, row, columns, &formats)).await;
        reply::command_complete(&mut self.socket.output, answer.tag);
    }

    async fn write_fetch(&mut self, fetch: &Fetch) {
        let mut remainder = fetch.cursor.lock().take().expect("a portal's call is answered before its later fetches");
        let rows: Vec<_> = remainder.rows.by_ref().take(fetch.rows_max).collect();
        let columns = remainder.answer.columns.as_deref().unwrap_or_default();
        self.write_rows(&rows, |out, row| reply::data_row(out, row, columns, &fetch.formats)).await;
        match remainder.answer.tag {
            _ if rows.len() == fetch.rows_max => reply::bare(&mut self.socket.output, reply::PORTAL_SUSPENDED),
            Tag::Select(_) => reply::command_complete(&mut self.socket.output, Tag::Select(rows.len() as u64)),
            tag => reply::command_complete(&mut self.socket.output, tag),
        }
        *fetch.cursor.lock() = Some(remainder);
    }

    /// Sends a large answer in parts, so that it is never held twice and a slow reader holds up only itself.
    async fn write_rows(&mut self, rows: &[Vec<Value>], mut write: impl FnMut(&mut Vec<u8>, &[Value])) {
        for row in rows {
            write(&mut self.socket.output, row);
            // A failure shows again at the next flush, which ends the session.
            if self.socket.output.len() > OUTPUT_BYTES_MAX && Box::pin(self.flush()).await.is_err() {
                return;
            }
        }
    }
}
