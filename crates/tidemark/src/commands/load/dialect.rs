//! How a file is written: its encoding, its format and its delimiter. What the options leave open is told from its first lines.
//!
//! Tab-separated text may be COPY's or a spreadsheet's, and the two differ in what quotes and backslashes mean. So where the
//! format is a guess, a value that speaks against the guess stops the load.

use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::RECORD_BYTES_MAX;
use super::layout::Target;
use super::records::{Line, Records, shown};
use super::sheet::Sheet;

/// So many lines are searched for the header, and tried with each delimiter.
const FIRST_LINES: usize = 30;
pub const DELIMITERS: [u8; 4] = *b",;\t|";

#[derive(Clone, Default, clap::Args)]
pub struct Options {
    /// [default: by the file's name and its first lines]
    #[arg(long, value_enum)]
    pub format: Option<Format>,

    /// What separates the fields of a CSV file [default: whichever of , ; | and tab fits the table]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    pub delimiter: Option<u8>,

    /// Such as windows-1252 [default: UTF-8, or UTF-16 after a byte order mark]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub encoding: Option<&'static Encoding>,

    /// What stands before the fraction of a number [default: a point, or either one between semicolons]
    #[arg(long, value_enum)]
    pub decimal: Option<Decimal>,

    /// What "" stands for [default: the empty string, unless every field of its line has quotes]
    #[arg(long, value_enum, value_name = "MEANING")]
    pub empty_quotes: Option<EmptyQuotes>,

    /// Leave out the field that has this name in the header
    #[arg(long, value_name = "NAME")]
    pub skip: Vec<String>,

    /// The file must have a header [default: a first line that names the columns is one]
    #[arg(long)]
    pub header: bool,

    /// The first line is a row, whatever it says
    #[arg(long, conflicts_with = "header")]
    pub no_header: bool,

    /// Load a quoted value even if the lines inside it look like rows
    #[arg(long)]
    pub trust_quotes: bool,

    /// Which field names the row's owner, counting from 1 [default: that of the table's owner column]
    #[arg(long, value_name = "N")]
    pub owner_field: Option<std::num::NonZeroUsize>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    /// Commas or semicolons, and double quotes
    Csv,
    /// Tabs and double quotes, as spreadsheets write them
    Tsv,
    /// Tabs and backslashes, as COPY writes them
    Text,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Decimal {
    Point,
    Comma,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum EmptyQuotes {
    Null,
    String,
}

#[derive(Clone, Copy)]
pub struct Dialect {
    pub format: Format,
    pub delimiter: u8,
    encoding: Option<&'static Encoding>,
    basis: Basis,
}

/// What the format was told from.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    Certain,
    /// A field is `\N`.
    Nulls,
    Guess,
}

pub struct Lines<'input> {
    reader: Reader<Box<dyn Read + 'input>>,
    /// The decoder then puts U+FFFD for what it cannot read.
    is_decoded: bool,
}

enum Reader<R> {
    Sheet(Box<Sheet<R>>),
    Text(Records<BufReader<R>>),
}

impl Dialect {
    /// `head` is the start of the file at `path`.
    pub fn of(path: &Path, head: &[u8], options: &Options, target: &Target) -> anyhow::Result<Self> {
        let mut text = Vec::new();
        decoded(head, options.encoding).read_to_end(&mut text)?;
        let is_named = |name: &str| path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(name));
        let (format, basis) = match options.format {
            Some(format) => (format, Basis::Certain),
            None if is_named("csv") || options.delimiter.is_some() => (Format::Csv, Basis::Certain),
            None if text.split(|byte| b"\t\r\n".contains(byte)).any(|field| field == b"\\N") => {
                // A spreadsheet that has opened such a file saves it with line ends and quotes of its own.
                let may_be_saved = text.contains(&b'\r') || text.windows(2).any(|pair| pair == b"\"\"");
                // Other programs write `\N` too, and escape nothing.
                (
                    Format::Text,
                    if may_be_saved || is_named("tsv") || is_named("tab") { Basis::Guess } else { Basis::Nulls },
                )
            }
            None if target.columns.len() > 1 && !text.contains(&b'\t') => (Format::Csv, Basis::Certain),
            None if is_named("tsv") || is_named("tab") || text.contains(&b'\r') => (Format::Tsv, Basis::Guess),
            None => (Format::Text, Basis::Guess),
        };
        ensure!(format == Format::Csv || options.delimiter.is_none(), "--delimiter goes only with --format csv");
        let delimiter = options.delimiter.unwrap_or(if format == Format::Csv { b',' } else { b'\t' });
        let encoding = Encoding::for_bom(head).map(|(marked, _)| marked).or(options.encoding).filter(|&it| it != UTF_8);
        let usual = Self { format, delimiter, encoding, basis };
        if format != Format::Csv || options.delimiter.is_some() || target.columns.len() == 1 {
            return Ok(usual);
        }
        let mut tried =
            DELIMITERS.map(|delimiter| Self { delimiter, ..usual }).map(|it| (target.fit(&it.first_lines(head).0), it));
        tried.sort_by_key(|(fit, _)| std::cmp::Reverse(*fit));
        let [(fit, best), (second_fit, second), ..] = tried;
        ensure!(
            fit != second_fit || fit.full_lines == 0,
            "the fields may be separated by {:?} or by {:?}; give --delimiter",
            char::from(best.delimiter),
            char::from(second.delimiter)
        );
        Ok(best)
    }

    pub fn lines<'input>(&self, input: impl Read + 'input) -> Lines<'input> {
        let text: Box<dyn Read> = Box::new(decoded(input, self.encoding));
        let reader = match self.format {
            Format::Text => Reader::Text(Records::new(BufReader::new(text), RECORD_BYTES_MAX)),
            Format::Csv | Format::Tsv => Reader::Sheet(Box::new(Sheet::new(text, self.delimiter))),
        };
        Lines { reader, is_decoded: self.encoding.is_some() }
    }

    /// Those that are not blank, and the error that ended them, if one did.
    pub fn first_lines(&self, head: &[u8]) -> (Vec<Line>, Option<anyhow::Error>) {
        let (mut lines, mut line, mut first) = (self.lines(head), Line::default(), Vec::new());
        while first.len() < FIRST_LINES {
            match lines.read(&mut line) {
                Ok(true) if line.is_blank() => {}
                Ok(true) => first.push(line.clone()),
                end => return (first, end.err()),
            }
        }
        (first, None)
    }

    pub fn is_guessed(&self) -> bool {
        self.basis == Basis::Guess
    }

    /// Fails if the format is a guess, and `line` looks as if it had the other.
    pub fn confirm(&self, line: &Line) -> anyhow::Result<()> {
        let is_written = |escape: u8| b"\\bfnrtv".contains(&escape);
        let is_read = |escape: u8| is_written(escape) || b"\tNx01234567".contains(&escape);
        let speaks_against = |cell: &&[u8]| match self.format {
            Format::Text if *cell == b"\\N" => false,
            Format::Text if self.basis == Basis::Nulls => !escapes(cell).all(is_written),
            Format::Text => cell.starts_with(b"\"") || cell.contains(&b'\\'),
            Format::Csv | Format::Tsv => cell.contains(&b'\\') && escapes(cell).all(is_read),
        };
        if self.basis != Basis::Certain
            && let Some(cell) = line.cells().find(speaks_against)
        {
            bail!(
                "line {}: the quotes or backslashes in {} mean one thing to a spreadsheet and another to COPY. Give \
                 --format tsv for the first, or --format text for the second",
                line.number,
                shown(cell)
            );
        }
        Ok(())
    }
}

impl Lines<'_> {
    /// Fills `line` with the next one, if there is one.
    pub fn read(&mut self, line: &mut Line) -> anyhow::Result<bool> {
        let is_read = match &mut self.reader {
            Reader::Sheet(sheet) => sheet.read(line),
            Reader::Text(records) => records.read(line),
        };
        // It comes first, since a wrong encoding also puts quotes and line breaks out of place.
        ensure!(
            str::from_utf8(&line.text).is_ok() && !line.text.contains(&0),
            "line {} is not UTF-8 text, or has a NUL. Save the file as CSV in UTF-8, or \
             give its --encoding, such as windows-1252 or utf-16le",
            line.number
        );
        ensure!(
            !self.is_decoded || !String::from_utf8_lossy(&line.text).contains(char::REPLACEMENT_CHARACTER),
            "line {} has a character that is damaged, or not of the file's encoding",
            line.number
        );
        is_read
    }
}

/// The bytes of `cell` that COPY would take for escaped. A tab stands for whatever ends the cell.
fn escapes(cell: &[u8]) -> impl Iterator<Item = u8> {
    let mut bytes = cell.iter();
    std::iter::from_fn(move || {
        bytes.find(|&&byte| byte == b'\\')?;
        Some(bytes.next().copied().unwrap_or(b'\t'))
    })
}

fn decoded(input: impl Read, encoding: Option<&'static Encoding>) -> impl Read {
    DecodeReaderBytesBuilder::new()
        .encoding(encoding)
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(input)
}

fn parse_encoding(name: &str) -> anyhow::Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes()).context("there is no such encoding")
}

fn parse_delimiter(text: &str) -> anyhow::Result<u8> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) => Ok(*byte),
        _ => bail!("give `tab`, or one ASCII character that is no quote or line break"),
    }
}
