//! The messages for a client, with gaps for the answers that are not known yet.
//!
//! A session replies at once to whatever it can: Parse, Bind, BEGIN, SET. A statement that reads or writes only leaves a
//! gap, which is filled when the transaction's calls have run. For example, `BEGIN; UPDATE ...; SET x = 1; SELECT ...` gives
//!
//! ```text
//! "BEGIN"  [gap]  "SET"  [gap]
//! ```
//!
//! If the UPDATE then fails, all from its gap on is discarded, and the error takes its place. So the client sees what a
//! server that ran each statement at once would have sent. Nothing is sent while there are gaps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_executor::{Answer, footprint};
use tidemark_sql::{Column, CopyFormat, CopyOptions, Description, Motion, Spool, Tag};
use tidemark_value::{SqlError, Type, Value};

use crate::block::BlockStatus;
use crate::cursors::{Declared, Passed};
use crate::memory::{GRAIN_BYTES, Reserve, bytes_from_disk, bytes_to_send};
use crate::protocol::reply::{self, Formats, Severity};
use crate::protocol::{CopyWriter, Hangup};
use crate::savepoints::Innermost;
use crate::settings::{NoticeLevel, TextStyle};
use crate::statements::Savepoint;
use crate::stream::{self, Stream};
use crate::{Host, errors};
use tidemark_base::{MemoryPool, Reservation};

/// Output beyond this is sent without waiting for a Sync.
const UNSENT_BYTES_MAX: usize = 64 << 10;
/// The most rows that are copied out of a kept answer at once.
const PART_ROWS: usize = 8192;

pub struct Replies {
    /// Append whole messages only.
    pub output: Vec<u8>,
    /// In order, each with its offset in the output. The first is always for an answer.
    gaps: Vec<(usize, Gap)>,
    memory: Arc<MemoryPool>,
    /// For all the answers that cursors and portals keep. Each by itself may be too small for the pool to count.
    kept: Arc<Mutex<Reservation>>,
    /// The [`Unfetched::last_changed`] of this transaction's answers, by [`Answer::watched_as`].
    watched: BTreeMap<u64, Arc<Mutex<u64>>>,
    /// A `COPY TO` with a stream, of which nothing is written yet. Its gap was at the end of the output.
    pub streamed_copy: Option<Box<(CopyOptions, Unfetched)>>,
}

enum Gap {
    Answer(AnswerGap),
    /// More rows of an answer that an earlier gap is waiting for.
    Fetch(Fetch),
    /// A row of settings, some of which describe the transaction and are known once that has committed.
    Show(Vec<Shown>),
    /// A FETCH or MOVE that cannot fail. A portal has formats.
    Motion(Declared, Motion, Option<Formats>, TextStyle),
    /// The same for a portal that is read in parts, through the last.
    KeptMotion(Declared, Motion, TextStyle, Cursor),
}

pub enum Shown {
    Value(Value),
    Later(&'static str),
}

/// What must be remembered of a call until its answer comes.
pub struct AnswerGap {
    pub style: Style,
    pub notice_level: NoticeLevel,
    pub text_style: TextStyle,
    /// Whether PostgreSQL looks at none of its names before Execute, as for DDL.
    pub is_utility: bool,
    /// The state that the session goes back to if the call fails.
    pub checkpoint: Checkpoint,
    /// Whether its command tag also says that the transaction has committed.
    pub confirms_commit: bool,
}

#[derive(Clone, Copy)]
pub struct Checkpoint {
    pub block: BlockStatus,
    pub savepoints: Innermost,
    pub statements: Savepoint,
    pub cursors_closed: usize,
}

/// How the client wants an answer.
pub enum Style {
    /// `start` is how many characters of the query string came before the statement.
    Simple {
        start: u32,
    },
    Portal(Formats),
    /// The same, after a RowDescription. It has the columns of the answer, or those of this description if there is none.
    DescribedPortal(Formats, Arc<Description>),
    /// The first rows now, and the rest through the cursor.
    Fetch(Fetch),
    /// All the rows through the cursor.
    Keep(Cursor),
    /// Only its error, if it has one.
    Silent,
    CopyIn,
    CopyOut(Box<CopyOptions>),
}

pub struct Fetch {
    pub cursor: Cursor,
    pub formats: Formats,
    pub rows_max: usize,
}

/// The answer of a portal that is read in parts, once it is known.
pub type Cursor = Arc<Mutex<Option<Unfetched>>>;

pub struct Unfetched {
    columns: Option<Vec<Column>>,
    /// None is a FETCH.
    tag: Option<Tag>,
    rows: Rows,
    /// A FETCH has no rows of its own, but those of its cursor.
    passed: Option<Passed>,
    /// It gives the rows that follow, if those have yet to be computed.
    pub stream: Option<Box<Stream>>,
    text_style: TextStyle,
    /// The number of the last row that its query has locked and a later call has changed, or 0.
    last_changed: Arc<Mutex<u64>>,
    _memory: Kept,
}

/// Those of an answer that are still to be sent.
enum Rows {
    InMemory(std::vec::IntoIter<Vec<Value>>),
    /// With how many have been taken.
    Spooled(Arc<Spool>, usize),
}

impl Rows {
    fn of(rows: Vec<Vec<Value>>, spool: Option<Arc<Spool>>) -> Self {
        spool.map_or_else(|| Self::InMemory(rows.into_iter()), |spool| Self::Spooled(spool, 0))
    }

    /// Some of the next rows, up to `count`. There are none only at the end.
    fn take(&mut self, count: usize) -> Result<Vec<Vec<Value>>, SqlError> {
        match self {
            Self::InMemory(rows) => Ok(rows.take(count).collect()),
            Self::Spooled(spool, taken) if count == 0 || *taken == spool.count() => Ok(Vec::new()),
            Self::Spooled(spool, taken) => {
                spool.rows_at(*taken..taken.saturating_add(count), false).inspect(|rows| *taken += rows.len())
            }
        }
    }
}

/// One answer's part of [`Replies::kept`].
struct Kept {
    total: Arc<Mutex<Reservation>>,
    bytes: usize,
}

impl Drop for Kept {
    fn drop(&mut self) {
        let mut total = self.total.lock();
        let left = total.bytes() - self.bytes;
        total.force(left);
    }
}

impl Unfetched {
    pub fn columns(&self) -> Option<&[Column]> {
        self.columns.as_deref()
    }

    /// How many rows are left.
    pub fn count(&self) -> usize {
        match &self.rows {
            Rows::InMemory(rows) => rows.len(),
            Rows::Spooled(spool, taken) => spool.count() - taken,
        }
    }

    /// Drops up to `count` of those, and returns how many.
    pub fn skip(&mut self, count: usize) -> usize {
        let count = count.min(self.count());
        match &mut self.rows {
            Rows::InMemory(rows) => rows.take(count).for_each(drop),
            Rows::Spooled(_, taken) => *taken += count,
        }
        count
    }

    /// How many rows a cursor is known to have.
    pub fn known_count(&self) -> usize {
        self.stream.as_ref().map_or(self.count(), |stream| stream.count)
    }

    /// For a cursor, none of whose rows are taken. See [`Spool::rows_at`].
    pub fn rows_at(&self, places: Range<usize>, from_end: bool) -> Result<Vec<Vec<Value>>, SqlError> {
        match &self.rows {
            Rows::InMemory(rows) => Ok(rows.as_slice()[places].to_vec()),
            Rows::Spooled(..) if places.is_empty() => Ok(Vec::new()),
            Rows::Spooled(spool, _) => spool.rows_at(places, from_end),
        }
    }

    /// Whether PostgreSQL would skip a row that follows the first `passed` of those that are left.
    pub fn has_changed_row_after(&self, passed: u64) -> bool {
        matches!(self.tag, Some(Tag::Select(count)) if *self.last_changed.lock() > count - self.count() as u64 + passed)
    }
}

impl Style {
    fn is_text(&self, column: usize) -> bool {
        match self {
            Self::Simple { .. } => true,
            Self::Portal(formats) | Self::DescribedPortal(formats, _) | Self::Fetch(Fetch { formats, .. }) => {
                !formats.is_binary(column)
            }
            Self::CopyOut(options) => options.format != CopyFormat::Binary,
            Self::CopyIn | Self::Keep(_) | Self::Silent => false,
        }
    }
}

impl Replies {
    pub fn new(memory: Arc<MemoryPool>) -> Self {
        let kept = Arc::new(Mutex::new(memory.reserve()));
        Self { output: Vec::new(), gaps: Vec::new(), kept, watched: BTreeMap::new(), memory, streamed_copy: None }
    }

    pub fn end_transaction(&mut self) {
        self.watched.clear();
    }

    /// An answer that has come cannot be refused, so this is asked before the query of a cursor or a portal is called.
    pub fn check_may_keep_more(&self) -> Result<(), SqlError> {
        let mut kept = self.kept.lock();
        if self.memory.is_negligible(kept.bytes()) { Ok(()) } else { kept.check_available(GRAIN_BYTES) }
    }

    fn keep(
        &self,
        columns: Option<Vec<Column>>,
        tag: Option<Tag>,
        rows: Vec<Vec<Value>>,
        spool: Option<Arc<Spool>>,
    ) -> Unfetched {
        let bytes = footprint(&rows)
            + bytes_from_disk(spool.as_deref())
            + columns.iter().flatten().map(Column::footprint).sum::<usize>();
        let mut total = self.kept.lock();
        let grown = total.bytes() + bytes;
        total.force(grown);
        Unfetched {
            columns,
            tag,
            rows: Rows::of(rows, spool),
            passed: None,
            stream: None,
            text_style: TextStyle::default(),
            last_changed: Arc::default(),
            _memory: Kept { total: self.kept.clone(), bytes },
        }
    }

    /// Gives a kept answer new rows, in place of those that it has left.
    pub fn refill(&self, answer: &mut Unfetched, stream::Rows { rows, spool, .. }: stream::Rows, count: usize) {
        let kept = self.keep(answer.columns.take(), Some(Tag::Select(count as u64)), rows, spool);
        *answer = Unfetched { text_style: answer.text_style.clone(), ..kept };
    }

    /// Writes up to `count` of the rows that a kept answer has left, and returns how many. Only a cursor has a `style` of its own.
    pub async fn write_kept(
        &mut self,
        (answer, count): (&mut Unfetched, usize),
        (formats, style): (&Formats, Option<&TextStyle>),
        mut write: impl FnMut(&mut Vec<u8>, &[Value]),
        host: &mut impl Host,
    ) -> usize {
        let style = style.unwrap_or(&answer.text_style);
        let is_iso = |column| style.has_iso_intervals && !formats.is_binary(column);
        let write = |out: &mut _, row: &_| style.zone.apply(|| write(out, row));
        self.write_in_parts(count, |count| answer.rows.take(count), is_iso, write, host).await
    }

    /// The style of the last answer, unless another gap waits for its rows.
    #[inline]
    pub fn last_style(&self) -> Option<&Style> {
        if let (_, Gap::Answer(gap)) = self.gaps.last()? { Some(&gap.style) } else { None }
    }

    pub fn ends_with_gap(&self) -> bool {
        self.gaps.last().is_some_and(|(offset, _)| *offset == self.output.len())
    }

    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    pub fn leave_gap(&mut self, gap: AnswerGap) {
        self.gaps.push((self.output.len(), Gap::Answer(gap)));
    }

    /// For a query string that commits at its end. As in PostgreSQL, its last statement gets no tag if that commit fails.
    pub fn let_last_tag_confirm_commit(&mut self) {
        if let Some((offset, Gap::Answer(gap))) = self.gaps.last_mut() {
            gap.confirms_commit = *offset == self.output.len();
        }
    }

    /// Leaves a gap for the row of a SHOW.
    pub fn leave_gap_for_settings(&mut self, row: Vec<Shown>) {
        assert!(self.has_gaps(), "only a call that has yet to run can change it");
        self.gaps.push((self.output.len(), Gap::Show(row)));
    }

    pub fn leave_gap_for_motion(
        &mut self,
        cursor: Declared,
        motion: Motion,
        formats: Option<Formats>,
        text_style: TextStyle,
    ) {
        assert!(self.has_gaps(), "it waits for a call");
        self.gaps.push((self.output.len(), Gap::Motion(cursor, motion, formats, text_style)));
    }

    /// Moves a cursor whose query has run, and answers. The extended protocol has `formats`, and has described the columns.
    pub async fn write_motion(
        &mut self,
        cursor: &Declared,
        motion: &Motion,
        formats: Option<&Formats>,
        text_style: &TextStyle,
        host: &mut impl Host,
    ) -> Result<(), SqlError> {
        let mut passed = cursor.advance(motion)?;
        let count = passed.places.len();
        if let Some(columns) = cursor.columns().filter(|_| motion.returns_rows) {
            if formats.is_none() {
                reply::row_description(&mut self.output, &columns, &Formats::Text);
            }
            let formats = formats.unwrap_or(&Formats::Text);
            let is_iso = |column| text_style.has_iso_intervals && !formats.is_binary(column);
            let write = |out: &mut _, row: &_| text_style.zone.apply(|| reply::data_row(out, row, &columns, formats));
            self.write_in_parts(count, |count| passed.take(count), is_iso, write, host).await;
        }
        let verb = if motion.returns_rows { "FETCH" } else { "MOVE" };
        reply::command_complete(&mut self.output, format_args!("{verb} {count}"));
        Ok(())
    }

    /// Does a FETCH for a portal that is read in parts. If there are gaps it waits for them, and must be one that cannot fail.
    pub fn keep_motion(
        &mut self,
        cursor: Declared,
        motion: &Motion,
        text_style: TextStyle,
    ) -> Result<Cursor, SqlError> {
        self.check_may_keep_more()?;
        let kept = Cursor::default();
        match self.has_gaps() {
            true => {
                let gap = Gap::KeptMotion(cursor, motion.clone(), text_style, kept.clone());
                self.gaps.push((self.output.len(), gap));
            }
            false => *kept.lock() = Some(self.keep_passed(&cursor, cursor.advance(motion)?, text_style)),
        }
        Ok(kept)
    }

    fn keep_passed(&self, cursor: &Declared, passed: Passed, text_style: TextStyle) -> Unfetched {
        Unfetched { passed: Some(passed), text_style, ..self.keep(cursor.columns(), None, Vec::new(), None) }
    }

    /// Writes more rows of a portal, or leaves a gap for them.
    pub async fn fetch(&mut self, fetch: Fetch, host: &mut impl Host) {
        if self.has_gaps() {
            self.gaps.push((self.output.len(), Gap::Fetch(fetch)));
        } else {
            self.write_fetch(&fetch, host).await;
        }
    }

    pub fn warn(&mut self, warning: &SqlError, level: NoticeLevel) {
        if level.shows("warning") {
            reply::warning(&mut self.output, warning);
        }
    }

    /// Discards the gap of the first call that has failed, after `answered` have not, and all that came after it. Gives
    /// the state to go back to, or nothing if every call has its answer and so the `error` is that of COMMIT.
    pub fn discard_from(&mut self, answered: usize, error: &mut SqlError) -> Option<Checkpoint> {
        let (index, _) =
            self.gaps.iter().enumerate().filter(|(_, (_, gap))| matches!(gap, Gap::Answer(_))).nth(answered)?;
        let Some((offset, Gap::Answer(failed))) = self.gaps.drain(index..).next() else { unreachable!("it was found") };
        self.output.truncate(offset);
        error
            .notices
            .iter_mut()
            .for_each(|notices| notices.retain(|(severity, _)| failed.notice_level.shows(severity)));
        match failed.style {
            // A driver takes BindComplete to mean that the statement may have run, and then does not prepare it again.
            Style::Portal(_) | Style::Fetch(_) if !failed.is_utility && errors::belongs_to_bind(error) => {
                reply::take_back_bind(&mut self.output, self.gaps.last().map_or(0, |(offset, _)| *offset))
            }
            Style::Simple { start } => error.position = error.position.map(|position| position + start),
            Style::CopyIn | Style::CopyOut(_) | Style::Keep(_) => error.position = None,
            Style::DescribedPortal(formats, description) => {
                reply::row_description(&mut self.output, description.columns.as_deref().unwrap_or_default(), &formats);
            }
            Style::Portal(_) | Style::Fetch(_) | Style::Silent => {}
        }
        Some(failed.checkpoint)
    }

    /// Fills every gap. `show` gives the value of a setting, and `has_failed` says that an error follows.
    /// Returns the last description of a
    /// [`Style::DescribedPortal`] whose answer had other columns, if any had.
    ///
    /// This cannot fail, because the answers may be those of a commit. If the client has gone, the next flush says so.
    pub async fn fill_gaps(
        &mut self,
        answers: Vec<Answer>,
        has_failed: bool,
        show: impl Fn(&str) -> Option<String>,
        host: &mut impl Host,
    ) -> Option<Arc<Description>> {
        let (start, mut replaced) = (self.gaps.first()?.0, None);
        let mut memory = self.memory.reserve();
        memory.force(bytes_to_send(&answers));
        let between = self.output.split_off(start);
        let (mut answers, mut written) = (answers.into_iter(), 0);
        let mut gaps = std::mem::take(&mut self.gaps);
        for (offset, gap) in gaps.drain(..) {
            self.output.extend_from_slice(&between[written..offset - start]);
            written = offset - start;
            match gap {
                Gap::Answer(gap) => {
                    let answer = answers.next().expect("each gap has an answer");
                    if let Style::DescribedPortal(_, description) = &gap.style
                        && description.columns.as_deref() != answer.columns.as_deref()
                    {
                        replaced = Some(description.clone());
                    }
                    let has_tag = !(has_failed && gap.confirms_commit);
                    self.write_answer(answer, gap, has_tag, host).await;
                }
                Gap::Fetch(fetch) => self.write_fetch(&fetch, host).await,
                Gap::KeptMotion(cursor, motion, text_style, kept) => {
                    let passed = cursor.advance(&motion).expect("its query has run, and it can move that way");
                    *kept.lock() = Some(self.keep_passed(&cursor, passed, text_style));
                }
                Gap::Show(row) => self.write_settings(row, &show),
                Gap::Motion(cursor, motion, formats, text_style) => {
                    let moved =
                        Box::pin(self.write_motion(&cursor, &motion, formats.as_ref(), &text_style, host)).await;
                    moved.expect("its query has run, and it can move that way");
                }
            }
        }
        self.output.extend_from_slice(&between[written..]);
        gaps.shrink_to(1);
        self.gaps = gaps;
        replaced
    }

    /// Whether there is no gap, or only one at the end, for an answer that is short and has nothing but rows.
    #[inline]
    pub fn can_fill_at_once(&self, answers: &[Answer]) -> bool {
        let ([answer], [(offset, Gap::Answer(gap))]) = (answers, &self.gaps[..]) else {
            return answers.is_empty() && self.gaps.is_empty();
        };
        let is_styled = match &gap.style {
            Style::Simple { .. } | Style::Portal(_) => true,
            Style::DescribedPortal(_, description) => description.columns.as_deref() == answer.columns.as_deref(),
            _ => false,
        };
        is_styled
            && *offset == self.output.len()
            && !gap.text_style.has_iso_intervals
            && answer.spool.is_none()
            && answer.notices.is_empty()
            && answer.changed_rows.is_none()
            && answer.footprint() < GRAIN_BYTES
    }

    /// As [`Self::fill_gaps`], if it [can](Self::can_fill_at_once).
    pub fn fill_at_once(&mut self, answer: &Answer) {
        let Some((_, Gap::Answer(gap))) = self.gaps.pop() else { unreachable!("each answer has a gap") };
        let (out, columns) = (&mut self.output, answer.columns.as_deref().unwrap_or_default());
        let (formats, is_described) = match &gap.style {
            Style::Portal(formats) => (formats, false),
            Style::DescribedPortal(formats, _) => (formats, true),
            _ => (&Formats::Text, answer.columns.is_some()),
        };
        if is_described {
            reply::row_description(out, columns, formats);
        }
        gap.text_style.zone.apply(|| answer.rows.iter().for_each(|row| reply::data_row(out, row, columns, formats)));
        reply::completion(out, answer.tag);
    }

    /// Text is the same in both formats.
    pub fn write_settings(&mut self, row: Vec<Shown>, show: impl Fn(&str) -> Option<String>) {
        let row = Vec::from_iter(row.into_iter().map(|shown| match shown {
            Shown::Value(value) => value,
            Shown::Later(name) => Value::text(show(name).unwrap_or_default()),
        }));
        reply::data_row(&mut self.output, &row, &vec![Column::new("", Type::Text); row.len()], &Formats::Text);
    }

    /// Puts a warning ahead of the answers that are about to fill the gaps. A lone COMMIT has none, and goes by `level`.
    pub fn warn_before_answers(&mut self, warning: &SqlError, level: NoticeLevel) {
        let Some(&(start, Gap::Answer(AnswerGap { notice_level, .. }))) = self.gaps.first() else {
            return self.warn(warning, level);
        };
        let rest = self.output.split_off(start);
        self.warn(warning, notice_level);
        let shift = self.output.len() - start;
        self.gaps.iter_mut().for_each(|(offset, _)| *offset += shift);
        self.output.extend(rest);
    }

    pub async fn flush(&mut self, host: &mut impl Host) -> Result<(), Hangup> {
        assert!(!self.has_gaps(), "nothing is sent while there are gaps");
        host.send(&mut self.output).await
    }

    /// Sends the output if there is much of it, unless it has gaps.
    pub async fn flush_if_large(&mut self, host: &mut impl Host) -> Result<(), Hangup> {
        if self.output.len() > UNSENT_BYTES_MAX && !self.has_gaps() { Box::pin(self.flush(host)).await } else { Ok(()) }
    }

    /// What can still be sent when the connection ends: all that comes before the first gap.
    pub fn take_complete(&mut self) -> Vec<u8> {
        self.output.truncate(self.gaps.drain(..).next().map_or(usize::MAX, |(offset, _)| offset));
        std::mem::take(&mut self.output)
    }

    async fn write_answer(&mut self, mut answer: Answer, gap: AnswerGap, has_tag: bool, host: &mut impl Host) {
        for (call, row) in answer.changed_rows.iter().flatten() {
            if let Some(mut last) = self.watched.get(call).map(|it| it.lock()) {
                *last = (*last).max(*row);
            }
        }
        if gap.text_style.has_iso_intervals && !matches!(gap.style, Style::Fetch(_)) && answer.remainder.is_none() {
            show_rows_in_iso_8601(&mut answer.rows, |column| gap.style.is_text(column));
        }
        let text_style = gap.text_style;
        let columns = answer.columns.as_deref().unwrap_or_default();
        if let Style::DescribedPortal(formats, _) = &gap.style {
            reply::row_description(&mut self.output, columns, formats);
        }
        for notice in answer.notices.iter().filter(|notice| gap.notice_level.shows(notice.severity.as_str())) {
            reply::report(&mut self.output, Severity::Notice(notice.severity.as_str()), &notice.fields);
        }
        let formats = match gap.style {
            Style::Simple { .. } if answer.columns.is_some() => {
                reply::row_description(&mut self.output, columns, &Formats::Text);
                Formats::Text
            }
            Style::Silent => return,
            Style::Simple { .. } | Style::CopyIn => Formats::Text,
            Style::Portal(formats) | Style::DescribedPortal(formats, _) => formats,
            Style::CopyOut(options) if let Some(remainder) = answer.remainder => {
                let (kept, stream) =
                    (self.keep(Some(columns.to_vec()), None, answer.rows, None), Stream::new(remainder));
                self.streamed_copy =
                    Some(Box::new((*options, Unfetched { text_style, stream: Some(Box::new(stream)), ..kept })));
                return;
            }
            Style::CopyOut(options) => {
                let mut writer = CopyWriter::begin(&mut self.output, &options, columns);
                self.write_rows(&answer.rows, |out, row| text_style.zone.apply(|| writer.row(out, row)), host).await;
                let is_iso = |_| text_style.has_iso_intervals && options.format != CopyFormat::Binary;
                let spooled = self
                    .write_spool(answer.spool, is_iso, |out, row| text_style.zone.apply(|| writer.row(out, row)), host)
                    .await;
                writer.end(&mut self.output);
                return reply::command_complete(&mut self.output, Tag::Copy((answer.rows.len() + spooled) as u64));
            }
            Style::Keep(ref cursor) | Style::Fetch(Fetch { ref cursor, .. }) => {
                let kept = self.keep(
                    answer.columns.as_deref().map(<[_]>::to_vec),
                    Some(answer.tag),
                    answer.rows,
                    answer.spool,
                );
                let kept = Unfetched { text_style, stream: answer.remainder.map(Stream::new).map(Box::new), ..kept };
                self.watched.extend(answer.watched_as.map(|call| (call, kept.last_changed.clone())));
                *cursor.lock() = Some(kept);
                if let Style::Fetch(fetch) = &gap.style {
                    Box::pin(self.write_fetch(fetch, host)).await;
                }
                return;
            }
        };
        self.write_rows(
            &answer.rows,
            |out, row| text_style.zone.apply(|| reply::data_row(out, row, columns, &formats)),
            host,
        )
        .await;
        if answer.spool.is_some() {
            let is_iso = |column| text_style.has_iso_intervals && !formats.is_binary(column);
            self.write_spool(
                answer.spool,
                is_iso,
                |out, row| text_style.zone.apply(|| reply::data_row(out, row, columns, &formats)),
                host,
            )
            .await;
        }
        if has_tag {
            reply::completion(&mut self.output, answer.tag);
        }
    }

    async fn write_fetch(&mut self, fetch: &Fetch, host: &mut impl Host) {
        let mut unfetched = fetch.cursor.lock().take().expect("a portal's call is answered before its later fetches");
        let Unfetched { columns, rows, passed, text_style, .. } = &mut unfetched;
        let take = |count| passed.as_mut().map_or_else(|| rows.take(count), |passed| passed.take(count));
        let is_iso = |column| text_style.has_iso_intervals && !fetch.formats.is_binary(column);
        let write = |out: &mut _, row: &_| {
            text_style.zone.apply(|| reply::data_row(out, row, columns.as_deref().unwrap_or_default(), &fetch.formats))
        };
        // As in PostgreSQL, a tag counts only the last part.
        let count = self.write_in_parts(fetch.rows_max, take, is_iso, write, host).await as u64;
        match unfetched.tag {
            _ if count == fetch.rows_max as u64 => reply::bare(&mut self.output, reply::PORTAL_SUSPENDED),
            Some(Tag::Select(_)) => reply::command_complete(&mut self.output, Tag::Select(count)),
            Some(Tag::Insert(_)) => reply::command_complete(&mut self.output, Tag::Insert(count)),
            Some(Tag::Update(_)) => reply::command_complete(&mut self.output, Tag::Update(count)),
            Some(Tag::Delete(_)) => reply::command_complete(&mut self.output, Tag::Delete(count)),
            Some(tag) => reply::command_complete(&mut self.output, tag),
            None => reply::command_complete(&mut self.output, format_args!("FETCH {count}")),
        }
        *fetch.cursor.lock() = Some(unfetched);
    }

    /// Returns how many rows it has.
    async fn write_spool(
        &mut self,
        spool: Option<Arc<Spool>>,
        is_iso: impl Fn(usize) -> bool,
        write: impl FnMut(&mut Vec<u8>, &[Value]),
        host: &mut impl Host,
    ) -> usize {
        let mut rows = Rows::of(Vec::new(), spool);
        Box::pin(self.write_in_parts(usize::MAX, |count| rows.take(count), is_iso, write, host)).await
    }

    /// Writes the rows that `take` gives, up to `count`, and returns how many there were. `is_iso` says in which columns intervals are
    /// shown that way. If the disk fails, the replies that follow would be wrong, so the client is told that its connection has ended.
    async fn write_in_parts(
        &mut self,
        count: usize,
        mut take: impl FnMut(usize) -> Result<Vec<Vec<Value>>, SqlError>,
        is_iso: impl Fn(usize) -> bool,
        mut write: impl FnMut(&mut Vec<u8>, &[Value]),
        host: &mut impl Host,
    ) -> usize {
        let mut written = 0;
        loop {
            let mut rows = take((count - written).min(PART_ROWS)).unwrap_or_else(|error| {
                reply::report(&mut self.output, Severity::Fatal, &error);
                Vec::new()
            });
            show_rows_in_iso_8601(&mut rows, &is_iso);
            written += rows.len();
            if rows.is_empty() || !self.write_rows(&rows, &mut write, host).await {
                return written;
            }
        }
    }

    /// Sends a large answer in parts, so that it is never held twice and a slow reader holds up only itself. False if it has gone.
    pub async fn write_rows(
        &mut self,
        rows: &[Vec<Value>],
        mut write: impl FnMut(&mut Vec<u8>, &[Value]),
        host: &mut impl Host,
    ) -> bool {
        for row in rows {
            write(&mut self.output, row);
            let unsent = self.output.len();
            if self.flush_if_large(host).await.is_err() {
                return false;
            }
            if self.output.len() < unsent {
                Box::pin(host.yield_now()).await;
            }
        }
        true
    }
}

fn show_rows_in_iso_8601(rows: &mut [Vec<Value>], is_text: impl Fn(usize) -> bool) {
    let cells = rows.iter_mut().flat_map(|row| row.iter_mut().enumerate());
    cells.filter(|(column, _)| is_text(*column)).for_each(|(_, value)| show_in_iso_8601(value));
}

/// Replaces each interval by its text under `SET IntervalStyle = iso_8601`.
fn show_in_iso_8601(value: &mut Value) {
    match value {
        Value::Interval(interval) => *value = interval.to_iso_8601().into(),
        Value::Array(elements) if elements.iter().any(|element| matches!(element, Value::Interval(_))) => {
            Arc::make_mut(elements).iter_mut().for_each(show_in_iso_8601);
        }
        _ => {}
    }
}
