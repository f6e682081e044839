//! Which field of a file goes to which column, and which names the row's owner. The header decides, if there is one.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use tidemark_sql::quoted;

use super::dialect::{DELIMITERS, Dialect, Options};
use super::records::{BYTE_ORDER_MARK, Line, is_blank, shown, unquoted};

/// The table that a file is for.
pub struct Target {
    /// Those that the command lists, or else all.
    pub columns: Vec<Column>,
    /// The rest of the table's, if the command lists some.
    pub unlisted: Option<Vec<Column>>,
    pub owner: Owner<String>,
    /// The names of all sites and groups.
    pub owners: Vec<String>,
}

#[derive(Clone, Default)]
pub struct Column {
    pub name: String,
    pub has_fractions: bool,
    pub may_be_null: bool,
}

/// Who owns a row.
#[derive(Clone)]
pub enum Owner<Place> {
    NamedIn(Place),
    Home(String),
}

/// How well a file's first lines suit a table under some delimiter. More is better, in the order of the fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fit {
    names: usize,
    lines_with_owner: usize,
    pub full_lines: usize,
    first_width: usize,
}

pub struct Layout {
    pub header: Option<Line>,
    /// One for each field. One that is skipped has none. Nor has one without a name in the header, and that must be empty.
    pub columns: Vec<Option<Column>>,
    pub owner: Owner<usize>,
}

impl Target {
    pub fn fit(&self, lines: &[Line]) -> Fit {
        let split = || lines.iter().filter(|line| line.cells.len() > 1);
        Fit {
            names: split().filter(|line| self.is_header(line)).map(|line| self.names_in(line)).max().unwrap_or(0),
            lines_with_owner: split().filter(|line| line.cells().any(|cell| self.is_owner(cell))).count(),
            full_lines: split().filter(|line| line.cells.len() == self.columns.len()).count(),
            first_width: lines.first().map_or(0, |line| line.cells.len()),
        }
    }

    pub fn is_owner(&self, cell: &[u8]) -> bool {
        self.owners.iter().any(|owner| owner.as_bytes() == unquoted(cell.trim_ascii()))
    }

    fn is_header(&self, line: &Line) -> bool {
        2 * self.names_in(line) >= line.filled() && !self.has_values(line)
    }

    fn may_be_header(&self, line: &Line) -> bool {
        self.is_header(line) || self.names_in(line) > 0 && !self.has_values(line)
    }

    /// Whether it has an owner or a number where a header would have a name.
    fn has_values(&self, line: &Line) -> bool {
        let is_value = |cell: &[u8]| self.is_owner(cell) || is_number(cell);
        line.cells().any(|cell| is_value(cell) && named(&self.columns, cell).is_none())
    }

    fn names_in(&self, line: &Line) -> usize {
        line.cells().filter_map(|cell| named(&self.columns, cell)).count()
    }

    /// Whether a line of one cell would name a column if it had another delimiter. None is tried for a table of one column.
    fn has_name_among_fields(&self, line: &Line) -> bool {
        let mut fields = line.cell(0).split(|byte| DELIMITERS.contains(byte));
        line.cells.len() == 1 && self.names_in(line) == 0 && fields.any(|field| named(&self.columns, field).is_some())
    }

    /// Only titles may stand above it, each alone in its line.
    fn find_header<'lines>(&self, lines: &'lines [Line], options: &Options) -> anyhow::Result<Option<&'lines Line>> {
        let Some(first) = lines.first().filter(|_| !options.no_header) else { return Ok(None) };
        ensure!(
            self.columns.len() > 1 || !self.has_name_among_fields(first),
            "line {} may be a header of several fields; give --format csv and --delimiter, or --no-header",
            first.number
        );
        let found = lines.iter().position(|line| self.is_header(line) && self.names_in(line) > 1);
        let above = lines[..found.unwrap_or(0)].iter().find(|line| line.filled() > 1);
        match (found, above) {
            (Some(at), None) => Ok(Some(&lines[at])),
            (Some(at), Some(above)) if !self.is_header(first) => bail!(
                "line {} is the header, but line {} stands above it, and is more than a title. Remove that, or give --no-header",
                lines[at].number,
                above.number
            ),
            _ if let Some(below) = self.header_below_title(lines, options) => bail!(
                "line {} may be a title, and line {} the header. Remove what stands above the header, or give --no-header",
                first.number,
                below.number
            ),
            _ if matches!(unquoted(first.text.trim_ascii_end()), [b's', b'e', b'p', b'=', _]) => {
                bail!("line {} names a delimiter, and is no row. Remove it, or give --no-header", first.number)
            }
            _ if options.header => Ok(Some(first)),
            _ if self.may_be_header(first) => {
                bail!("line {} may be a header or a row; give --header or --no-header", first.number)
            }
            _ => Ok(None),
        }
    }

    /// A line that may be the header, though it has too few of the columns' names to prove that the first is a title.
    fn header_below_title<'lines>(&self, lines: &'lines [Line], options: &Options) -> Option<&'lines Line> {
        let (_, rest) = lines.split_first().filter(|(first, _)| first.filled() == 1 && self.names_in(first) == 0)?;
        let below_titles =
            rest.iter().find(|line| line.filled() > 1).filter(|line| options.header || self.may_be_header(line));
        below_titles.or_else(|| rest.iter().find(|line| self.columns.len() == 1 && self.names_in(line) == 1))
    }

    fn columns_under(&self, header: &Line, skipped: &[String]) -> anyhow::Result<Vec<Option<Column>>> {
        let is_skipped = |cell: &[u8]| skipped.iter().any(|name| name.as_bytes() == unquoted(cell.trim_ascii()));
        let place = |cell| named(&self.columns, cell).filter(|_| !is_skipped(cell));
        let (number, places) = (header.number, Vec::from_iter(header.cells().map(place)));
        ensure!(
            places.iter().any(Option::is_some) || !self.has_values(header),
            "line {number}, the first line, is a row and names no column; leave out --header"
        );
        // A list of columns stands in for a header in other words, as long as that does not contradict it.
        if let Some(unlisted) = &self.unlisted
            && places.len() == self.columns.len()
            && places.iter().enumerate().all(|(at, place)| place.is_none_or(|place| place == at))
            && header.cells().all(|cell| named(unlisted, cell).is_none() && !is_skipped(cell))
        {
            return Ok(self.in_order());
        }
        for (at, (cell, place)) in header.cells().zip(&places).enumerate() {
            ensure!(
                place.is_some() || is_blank(cell) || is_skipped(cell),
                "line {number}: the header has {}, which is none of the columns {}. Rename it, --skip it, or list a column for \
                 each field after the table's name",
                shown(cell),
                listed(&self.columns)
            );
            ensure!(
                place.is_none() || !places[..at].contains(place),
                "line {number}: the header has {} twice",
                shown(cell)
            );
        }
        Ok(places.into_iter().map(|place| Some(self.columns[place?].clone())).collect())
    }

    fn in_order(&self) -> Vec<Option<Column>> {
        self.columns.iter().cloned().map(Some).collect()
    }
}

impl Layout {
    /// `head` is the start of the file.
    pub fn of(head: &[u8], dialect: &Dialect, options: &Options, target: &Target) -> anyhow::Result<Self> {
        // A line that cannot be read fails again among the rows, unless only the end of `head` has cut it short.
        let (lines, error) = dialect.first_lines(head);
        if let Some(error) = error.filter(|_| options.header && lines.is_empty()) {
            return Err(error);
        }
        let header = target.find_header(&lines, options)?;
        let columns =
            header.map_or_else(|| Ok(target.in_order()), |header| target.columns_under(header, &options.skip))?;
        let owner = match (&target.owner, options.owner_field) {
            (Owner::Home(home), _) => Owner::Home(home.clone()),
            (_, Some(field)) if field.get() > columns.len() => bail!("--owner-field is past the last field"),
            (_, Some(field)) => Owner::NamedIn(field.get() - 1),
            (Owner::NamedIn(name), None) => Owner::NamedIn(place_of(name, &columns).with_context(|| {
                let list =
                    header.map_or("the list of columns".to_owned(), |it| format!("line {}: the header", it.number));
                format!("{list} lacks the column {}, which names each row's owner", quoted(name))
            })?),
        };
        Ok(Self { header: header.cloned(), columns, owner })
    }

    pub fn field_of(&self, column: &str) -> Option<usize> {
        place_of(column, &self.columns)
    }
}

/// As SQL.
pub fn listed<'all>(columns: impl IntoIterator<Item = &'all Column>) -> String {
    Vec::from_iter(columns.into_iter().map(|column| quoted(&column.name))).join(", ")
}

/// Dates and times count too.
pub fn is_number(cell: &[u8]) -> bool {
    cell.iter().any(u8::is_ascii_digit) && cell.iter().all(|byte| byte.is_ascii() && !byte.is_ascii_alphabetic())
}

fn place_of(name: &str, columns: &[Option<Column>]) -> Option<usize> {
    columns.iter().position(|column| column.as_ref().is_some_and(|column| column.name == name))
}

/// The column that has exactly this name, or else the only one that has it but for case, blanks and hyphens.
fn named(columns: &[Column], cell: &[u8]) -> Option<usize> {
    let name = name_in(cell);
    columns.iter().position(|column| column.name == name).or_else(|| {
        let mut alike = (0..columns.len()).filter(|&at| plain(&columns[at].name).eq(plain(&name)));
        alike.next().filter(|_| alike.next().is_none())
    })
}

fn plain(name: &str) -> impl Iterator<Item = char> {
    let letters = name.trim().chars().filter(|&letter| !letter.is_whitespace() && letter != '_' && letter != '-');
    letters.flat_map(char::to_lowercase)
}

fn name_in(cell: &[u8]) -> String {
    let cell = cell.strip_prefix(BYTE_ORDER_MARK).unwrap_or(cell);
    String::from_utf8_lossy(unquoted(cell.trim_ascii())).replace("\"\"", "\"")
}

/// Knows the header of a second file among the rows, in any order and spelling.
pub struct HeaderNames {
    /// Those of the table's columns and of the first header.
    names: BTreeSet<String>,
    /// How many different ones make a line a header.
    needed: usize,
}

impl HeaderNames {
    pub fn of(header: Option<&Line>, target: &Target) -> Self {
        let columns = target.columns.iter().chain(target.unlisted.iter().flatten());
        let mut names: BTreeSet<_> = header.into_iter().flat_map(plain_names).collect();
        let needed = if header.is_some() { names.len().clamp(1, 2) } else { 2 };
        names.extend(columns.map(|column| plain(&column.name).collect::<String>()));
        Self { names, needed }
    }

    /// A line that has other cells too must be half names, and have no owner and no number.
    pub fn fill(&self, line: &Line, target: &Target) -> bool {
        let (mut known, mut others, filled) = (BTreeSet::new(), 0, line.filled());
        for (cell, name) in line.cells().filter(|cell| !is_blank(cell)).zip(plain_names(line)) {
            if self.names.contains(&name) {
                known.insert(name);
            } else {
                others += 1;
                if 2 * others > filled || target.is_owner(cell) || is_number(cell) {
                    return false;
                }
            }
        }
        known.len() >= self.needed
    }
}

fn plain_names(line: &Line) -> impl Iterator<Item = String> {
    line.cells().filter(|cell| !is_blank(cell)).map(|cell| plain(&name_in(cell)).collect())
}
