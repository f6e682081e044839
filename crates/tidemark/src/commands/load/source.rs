//! Turns a file, as someone has saved it, into rows for COPY. Each line becomes one row, is blank, or stops the load by its number.

use std::borrow::Cow;
use std::io::Read;
use std::path::Path;

use anyhow::ensure;

use super::batches::{Row, Rows};
use super::binary::unescape;
use super::dialect::{DELIMITERS, Decimal, Dialect, EmptyQuotes, Format, Lines, Options};
use super::layout::{Column, HeaderNames, Layout, Owner, Target, is_number, listed};
use super::records::{BYTE_ORDER_MARK, Line, is_blank, shown, unquoted};
use crate::output::say;

const HEAD_BYTES: u64 = 1 << 20;
const EMPTY_QUOTES: &[u8] = b"\"\"";

pub struct Source {
    /// The start of the file. It is kept, since a pipe cannot give it again.
    head: Vec<u8>,
    dialect: Dialect,
    pub layout: Layout,
    /// The owner column, if the file lacks it. It is then sent last, with the value of `--owner-field`.
    added_owner: Option<Column>,
    /// None if its user has said that there is no header.
    header_names: Option<HeaderNames>,
    options: Options,
    target: Target,
}

struct SourceRows<'source> {
    source: &'source Source,
    lines: Lines<'source>,
    line: Line,
    /// Whether the header has a blank beside each delimiter. Blanks around the values are then no part of them.
    is_padded: bool,
    data: Vec<u8>,
    /// The first line that may have been a row of NULLs, and how many there were.
    skipped: Option<(u64, u64)>,
    is_quiet: bool,
}

impl Source {
    /// Reads the start of `input`, which is the file at `path`.
    pub fn open(path: &Path, input: impl Read, options: Options, target: Target) -> anyhow::Result<Self> {
        let mut head = Vec::new();
        input.take(HEAD_BYTES).read_to_end(&mut head)?;
        let dialect = Dialect::of(path, &head, &options, &target)?;
        let layout = Layout::of(&head, &dialect, &options, &target)?;
        let header_names = (!options.no_header).then(|| HeaderNames::of(layout.header.as_ref(), &target));
        let added_owner = match &target.owner {
            Owner::NamedIn(name) if layout.field_of(name).is_none() => {
                Some(Column { name: name.clone(), ..Column::default() })
            }
            _ => None,
        };
        Ok(Self { head, dialect, layout, added_owner, header_names, options, target })
    }

    /// How much [`Self::open`] has read.
    pub fn head_bytes(&self) -> u64 {
        self.head.len() as u64
    }

    /// The COPY that takes its rows. `table` is a name, and `as_given` is that with any list of columns that the command has.
    pub fn statement(&self, table: &str, as_given: &str) -> String {
        let columns = self.layout.columns.iter().flatten().chain(&self.added_owner);
        let own_list = (self.layout.header.is_some() || self.added_owner.is_some())
            .then(|| format!("{table} ({})", listed(columns)));
        let format = if self.dialect.format == Format::Text { "text" } else { "csv" };
        format!("COPY {} FROM STDIN WITH (FORMAT {format})", own_list.as_deref().unwrap_or(as_given))
    }

    /// What its user may not expect.
    pub fn remarks(&self) -> Vec<String> {
        let header = self.layout.header.as_ref().filter(|header| header.number > 1 || !self.options.header);
        let is_sent = |name: &str| {
            self.layout.field_of(name).is_some() || self.added_owner.as_ref().is_some_and(|it| it.name == name)
        };
        let missing = listed(self.target.columns.iter().filter(|column| !is_sent(&column.name)));
        let missing = (!missing.is_empty())
            .then(|| format!("These columns are not in the file, and get their defaults: {missing}."));
        header
            .map(|it| format!("Line {} is the header, and the rows follow it.", it.number))
            .into_iter()
            .chain(missing)
            .collect()
    }

    /// `rest` is what [`Self::open`] has left of the file.
    pub fn rows<'source>(&'source self, rest: impl Read + 'source) -> impl Rows {
        self.reader(rest)
    }

    /// Gives each row's line, its owner and the value of one field, as far as the file can be read.
    pub fn each_value(&self, rest: impl Read, field: usize, mut take: impl FnMut(u64, &[u8], &str)) {
        let mut rows = SourceRows { is_quiet: true, ..self.reader(rest) };
        while let Ok(Some(Row { line, owner, .. })) = rows.next() {
            let (owner, cell) = (owner.to_vec(), rows.line.cell(field));
            let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
            let mut cell = Cow::from(if rows.is_padded { cell.trim_ascii() } else { cell });
            if self.layout.columns[field].as_ref().is_some_and(|column| column.has_fractions) {
                let Ok(number) = self.with_decimal_point(&cell, line) else { return };
                cell = number.into_owned().into();
            }
            let value = match &*cell {
                cell if self.dialect.format == Format::Text => text(&unescape(cell)),
                [b'"', inside @ .., b'"'] => text(inside).replace("\"\"", "\""),
                cell => text(cell),
            };
            take(line, &owner, &value);
        }
    }

    fn reader<'source>(&'source self, rest: impl Read + 'source) -> SourceRows<'source> {
        let is_padded = self.layout.header.as_ref().is_some_and(|header| {
            let mut pairs = header.cells().zip(header.cells().skip(1));
            header.cells.len() > 1 && pairs.all(|(left, right)| left.ends_with(b" ") || right.starts_with(b" "))
        });
        let lines = self.dialect.lines(self.head.as_slice().chain(rest));
        SourceRows {
            source: self,
            lines,
            line: Line::default(),
            is_padded,
            data: Vec::new(),
            skipped: None,
            is_quiet: false,
        }
    }

    fn check(&self, line: &Line) -> anyhow::Result<()> {
        let (Layout { header, columns, .. }, number) = (&self.layout, line.number);
        self.dialect.confirm(line)?;
        ensure!(
            line.cells.len() == columns.len(),
            "line {number}: the number of fields separated by {:?} is {}, but {} {}: {}",
            char::from(self.dialect.delimiter),
            line.cells.len(),
            if header.is_some() { "the header has" } else { "there is no header, and the columns are" },
            columns.len(),
            shown(line.text.trim_ascii_end())
        );
        ensure!(
            !self.header_names.as_ref().is_some_and(|names| names.fill(line, &self.target)),
            "line {number} {}",
            if header.is_some() {
                "repeats the header, or is another file's"
            } else {
                "may be a header; remove it, or give --no-header"
            }
        );
        ensure!(
            !line.text.starts_with(BYTE_ORDER_MARK),
            "line {number} begins with the byte order mark of a second file; remove it, or load each file by itself"
        );
        ensure!(
            self.dialect.format == Format::Text || self.options.trust_quotes || !self.swallows_row(line),
            "line {number}: a quote opens a value that takes in later lines, which look like rows. Mend the quote, or give \
             --trust-quotes if they are one value"
        );
        Ok(())
    }

    /// Two stray quotes, such as ditto marks, are valid CSV for one value that has all the lines between them.
    fn swallows_row(&self, line: &Line) -> bool {
        let is_row = |text: &[u8]| {
            let mut cells = text.split(|&byte| byte == self.dialect.delimiter);
            cells.clone().count() >= line.cells.len()
                && match self.layout.owner {
                    Owner::NamedIn(_) => {
                        cells.any(|cell| self.target.is_owner(cell.strip_suffix(b"\"").unwrap_or(cell)))
                    }
                    Owner::Home(_) => {
                        cells.clone().any(|cell| cell == b"\"") && line.cells.len() > 1
                            || cells.next().map(is_number) == line.cells().next().map(is_number)
                    }
                }
        };
        let mut parts = line.text.trim_ascii_end().split(|&byte| byte == b'\n' || byte == b'\r');
        line.text.contains(&b'"') && parts.clone().skip(1).any(is_row) && parts.next().is_some_and(is_row)
    }

    /// A program that puts quotes around every field writes a missing value like that too.
    fn empty_quotes(&self, line: &Line) -> anyhow::Result<&'static [u8]> {
        ensure!(
            self.options.empty_quotes.is_some() || !line.cells().all(|cell| cell.starts_with(b"\"")),
            "line {}: every field has quotes, so \"\" may be NULL or an empty string; give --empty-quotes",
            line.number
        );
        Ok(if self.options.empty_quotes == Some(EmptyQuotes::Null) { b"" } else { EMPTY_QUOTES })
    }

    /// Semicolons come from the countries that write 1,5 and 1.000 for what others write 1.5 and 1,000.
    fn with_decimal_point<'cell>(&self, cell: &'cell [u8], line: u64) -> anyhow::Result<Cow<'cell, [u8]>> {
        let digits = unquoted(cell).trim_ascii();
        let digits = digits.strip_prefix(b"-").or(digits.strip_prefix(b"+")).unwrap_or(digits);
        match self.options.decimal {
            None if self.dialect.delimiter == b';' => ensure!(
                !matches!(digits, [b'1'..=b'9', .., b'.' | b',', _, _, _] if digits.len() <= 7),
                "line {line}: {} may have a fraction, or a separator of thousands; give --decimal",
                shown(cell)
            ),
            Some(Decimal::Comma) => {
                ensure!(
                    !cell.contains(&b'.'),
                    "line {line}: {} has a point; save numbers with no separator of thousands",
                    shown(cell)
                )
            }
            _ => return Ok(cell.into()),
        }
        Ok(cell.iter().map(|&byte| if byte == b',' { b'.' } else { byte }).collect())
    }
}

impl SourceRows<'_> {
    /// Moves to the next line that should be a row.
    fn advance(&mut self) -> anyhow::Result<bool> {
        let Source { layout, dialect, .. } = self.source;
        // To COPY, an empty line is a row of one empty string.
        let keeps_blanks = dialect.format == Format::Text && !dialect.is_guessed() && layout.columns.len() == 1;
        let (mut end_marker, mut first_below, mut is_in_script) = (None, None, false);
        while self.lines.read(&mut self.line)? {
            let line = &self.line;
            if layout.header.as_ref().is_some_and(|it| line.number <= it.number) {
                continue;
            }
            if line.is_blank() && (!keeps_blanks || end_marker.is_some()) {
                if line.cells.len() == layout.columns.len() {
                    ensure!(
                        line.cells.len() == 1
                            || matches!(layout.owner, Owner::NamedIn(_))
                            || !layout.columns.iter().flatten().all(|column| column.may_be_null),
                        "line {}: all its fields are empty, so it may be a row or a gap. Remove it, or else load the file with \
                         psql's \\copy, which takes it for a row",
                        line.number
                    );
                    self.skipped.get_or_insert((line.number, 0)).1 += 1;
                }
                continue;
            }
            is_in_script |= end_marker.is_some() && is_script(line);
            match end_marker {
                // What pg_dump writes there is SQL, or a command for psql. A footer is one line, with no delimiter of any kind.
                Some(end) => {
                    let is_footer = first_below.is_none()
                        && line.cells.len() == 1
                        && !line.text.iter().any(|byte| DELIMITERS.contains(byte));
                    ensure!(
                        line.cells.len() < layout.columns.len() && (is_in_script || is_footer),
                        "line {end}: \\. ends the data, but rows follow it"
                    );
                    first_below.get_or_insert(line.number);
                }
                None if line.cells().eq([b"\\."]) => end_marker = Some(line.number),
                None => return Ok(true),
            }
        }
        if let Some(first) = first_below.filter(|_| !self.is_quiet) {
            say!("The text below \\. was skipped, from line {first} on.");
        }
        if let Some((first, count)) = self.skipped.take().filter(|_| !self.is_quiet) {
            say!("Lines whose fields are all empty were skipped: {count}, from line {first} on.");
        }
        Ok(false)
    }
}

impl Rows for SourceRows<'_> {
    fn next(&mut self) -> anyhow::Result<Option<Row<'_>>> {
        if !self.advance()? {
            return Ok(None);
        }
        let Self { source, line, data, is_padded, .. } = self;
        source.check(line)?;
        let (number, is_text) = (line.number, source.dialect.format == Format::Text);
        let cell = |at: usize| if *is_padded { line.cell(at).trim_ascii() } else { line.cell(at) };
        data.clear();
        for (at, column) in source.layout.columns.iter().enumerate() {
            let (cell, field) = (cell(at), at + 1);
            let Some(column) = column else {
                let is_skipped = source.layout.header.as_ref().is_some_and(|header| !is_blank(header.cell(at)));
                ensure!(
                    is_skipped || is_blank(cell),
                    "line {number}: field {field} has {}, but no name in the header",
                    shown(cell)
                );
                continue;
            };
            ensure!(
                is_text || !line.cell(at).starts_with(b" ") || !cell.trim_ascii_start().starts_with(b"\""),
                "line {number}: field {field} has a blank before its opening quote"
            );
            let cell = if cell == EMPTY_QUOTES && !is_text { source.empty_quotes(line)? } else { cell };
            let cell = if column.has_fractions { source.with_decimal_point(cell, number)? } else { cell.into() };
            if is_text {
                data.extend_from_slice(&cell)
            } else {
                write_csv(&cell, data)
            }
            data.push(if is_text { b'\t' } else { b',' });
        }
        let owner = match &source.layout.owner {
            Owner::NamedIn(field) => unquoted(cell(*field)),
            Owner::Home(home) => home.as_bytes(),
        };
        if source.added_owner.is_some() {
            data.extend_from_slice(owner);
        } else {
            data.pop();
        }
        data.push(b'\n');
        Ok(Some(Row { line: number, owner, data }))
    }
}

fn is_script(line: &Line) -> bool {
    let text = line.text.trim_ascii();
    text.starts_with(b"--") || text.starts_with(b"\\unrestrict ") || text.ends_with(b";") && line.cells.len() == 1
}

/// A cell that has quotes around it is right for COPY as it is. Any other gets them if it needs them, so an empty one stays NULL.
fn write_csv(cell: &[u8], data: &mut Vec<u8>) {
    if cell.starts_with(b"\"") || !cell.iter().any(|&byte| byte == b'"' || byte == b',') && cell != b"\\." {
        return data.extend_from_slice(cell);
    }
    data.push(b'"');
    for &byte in cell {
        data.extend(std::iter::repeat_n(byte, if byte == b'"' { 2 } else { 1 }));
    }
    data.push(b'"');
}

#[cfg(test)]
mod tests;
