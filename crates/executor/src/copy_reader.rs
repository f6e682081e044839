//! Rows from the data of a `COPY ... FROM STDIN`.

use bytes::Buf;
use tidemark_sql::{CopyFormat, CopyOptions};
use tidemark_value::{Element, Result, SqlError, Type, Value, sqlstate, wire};

use crate::errors;

/// The first bytes of COPY data in the binary format.
pub const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// More than a transaction may write. A field can grow three hundred times as it is converted.
const ROW_BYTES_MAX: usize = 80 << 20;
/// As much as a backup can read. Earlier releases let a row of arrays grow to that.
const RESTORED_ROW_BYTES_MAX: usize = 256 << 20;
const END_MARKER: &[u8] = b"\\.";
const LINE_ENDS: [&[u8]; 3] = [b"\r\n", b"\n", b"\r"];

/// Yields rows until the data ends. It must not be asked again after an error.
pub struct CopyReader<'a> {
    table: &'a str,
    options: &'a CopyOptions,
    types: &'a [Type],
    rest: &'a [u8],
    line: usize,
    /// How the first line ended. Every other must end in the same way.
    line_end: Option<&'static [u8]>,
    /// The field last read, without its quotes and escapes.
    field: Vec<u8>,
    /// For each column, whether it has `FORCE_NULL` and whether it has `FORCE_NOT_NULL`. Usually empty.
    forced: Vec<[bool; 2]>,
    row_bytes_max: usize,
    takes_packed_arrays: bool,
}

impl<'a> CopyReader<'a> {
    pub fn new(table: &'a str, options: &'a CopyOptions, types: &'a [Type], data: &'a [u8]) -> Self {
        let forced = options.by_column.iter().flat_map(|columns| {
            columns.names.iter().map(|name| [&columns.force_null, &columns.force_not_null].map(|it| it.contains(name)))
        });
        Self {
            forced: forced.collect(),
            table,
            options,
            types,
            rest: data,
            line: 0,
            line_end: None,
            field: Vec::new(),
            row_bytes_max: ROW_BYTES_MAX,
            takes_packed_arrays: false,
        }
    }

    pub fn allow_restored_rows(&mut self) {
        self.row_bytes_max = RESTORED_ROW_BYTES_MAX;
        self.takes_packed_arrays = self.options.format == CopyFormat::Binary;
    }

    /// About the most that any one row can take once it is converted, so that this can be reserved beforehand.
    /// Zero if no column grows much, or if there is too little data to matter. It refuses a row that is sure to be too large,
    /// since converting that would take more than the limit on a row before the limit was noticed.
    pub fn room_needed(&self) -> Result<usize> {
        // An element of a packed array may be one byte, where any other takes two or more.
        let growth = |of: Type| match of {
            Type::Array(_) if self.takes_packed_arrays => growth(of).max(size_of::<Value>() + 1),
            _ => growth(of),
        };
        let growth_max = self.types.iter().copied().map(growth).max().unwrap_or(1);
        let for_all = self.rest.len() * growth_max;
        if growth_max == 1 || for_all < 1 << 20 {
            return Ok(0);
        }
        let raw =
            vec![if self.options.format == CopyFormat::Binary { Type::Bytea } else { Type::Text }; self.types.len()];
        let (mut rows, mut largest) = (CopyReader::new(self.table, self.options, &raw, self.rest), 0);
        while let Some(row) = rows.next() {
            // The first fields of a malformed row are converted all the same.
            let Ok(row) = row else { return Ok(for_all.min(self.row_bytes_max)) };
            let fields = || row.iter().zip(self.types);
            let most: usize = fields().map(|(field, &of)| (field.footprint() - size_of::<Value>()) * growth(of)).sum();
            let least = || fields().map(|(field, &of)| separators(field, of) * size_of::<Value>()).sum::<usize>();
            if most > self.row_bytes_max && least() > self.row_bytes_max {
                return Err(rows.in_context(row_too_large(self.row_bytes_max)));
            }
            largest = largest.max(most);
        }
        Ok(largest.min(self.row_bytes_max))
    }

    fn in_context(&self, error: SqlError) -> SqlError {
        error.with_context(format!("COPY {}, line {}", self.table, self.line))
    }

    fn row(&mut self) -> Result<Option<Vec<Value>>> {
        self.line += 1;
        if self.options.format == CopyFormat::Binary {
            return self.binary_row();
        }
        if self.options.header && self.line == 1 {
            self.header()?;
            self.line += 1;
        }
        if self.rest.is_empty() || self.is_at_end_marker()? {
            return Ok(None);
        }
        let mut row = Vec::with_capacity(self.types.len());
        let (mut more, mut bytes) = (true, 0);
        for &of in self.types {
            if !more {
                return Err(bad_format(format!("missing data for column {}", row.len() + 1)));
            }
            let is_null = match (self.read_field()?, self.forced.get(row.len())) {
                (true, Some([_, true])) => false,
                (false, Some([true, _])) => self.field == self.options.null.as_bytes(),
                (is_null, _) => is_null,
            };
            let value = if is_null { Value::Null } else { wire::read_text(of, wire::read_utf8(&self.field)?)? };
            row.push(counted(value, &mut bytes, self.row_bytes_max)?);
            more = self.take_delimiter()?;
        }
        if self.types.is_empty() {
            more = !matches!(self.rest, [b'\n' | b'\r', ..]) || self.take_delimiter()?;
        }
        if more { Err(bad_format("extra data after last expected column")) } else { Ok(Some(row)) }
    }

    fn header(&mut self) -> Result<()> {
        let names = self.options.by_column.as_ref().filter(|it| it.matches_header).map(|it| &it.names);
        let (mut count, mut mismatch, mut more) = (0, None, true);
        while more {
            let is_null = self.read_field()?;
            let due = names.and_then(|names| names.get(count)).filter(|_| mismatch.is_none());
            count += 1;
            if let Some(due) = due.filter(|due| is_null || due.as_bytes() != self.field) {
                let got = String::from_utf8_lossy(&self.field);
                mismatch = Some(format!(
                    "column name mismatch in header line field {count}: got \"{got:.200}\", expected \"{due}\""
                ));
            }
            more = self.take_delimiter()?;
        }
        match names.map(Vec::len).filter(|&due| due != count) {
            Some(due) => Err(bad_format(format!("wrong number of fields in header line: got {count}, expected {due}"))),
            None => mismatch.map_or(Ok(()), |message| Err(bad_format(message))),
        }
    }

    /// Reads up to the next delimiter or line end, and tells whether the field stands for NULL.
    fn read_field(&mut self) -> Result<bool> {
        let start = self.rest;
        self.field.clear();
        while let Some((&byte, rest)) = self.rest.split_first() {
            if byte == self.options.delimiter || byte == b'\n' || byte == b'\r' {
                break;
            }
            if self.options.format == CopyFormat::Text && self.rest.starts_with(END_MARKER) {
                // PostgreSQL 15 takes this for the end of the data, and so drops the lines that follow.
                if self.is_at_end_marker()? {
                    return Err(SqlError::unsupported(
                        "an end-of-copy marker after data",
                        "Put it on a line of its own.",
                    ));
                }
            }
            self.rest = rest;
            match self.options.format {
                // As in PostgreSQL, a backslash that ends the data is no part of the field.
                CopyFormat::Text if byte == b'\\' && rest.is_empty() => {
                    return Ok(&start[..start.len() - 1] == self.options.null.as_bytes());
                }
                CopyFormat::Text if byte == b'\\' => self.read_escape(),
                CopyFormat::Csv if byte == self.options.quote => self.read_quoted()?,
                _ => self.field.push(byte),
            }
        }
        Ok(&start[..start.len() - self.rest.len()] == self.options.null.as_bytes())
    }

    /// Passes what ended a field, and tells whether the line goes on.
    fn take_delimiter(&mut self) -> Result<bool> {
        if self.rest.first() == Some(&self.options.delimiter) {
            self.rest.advance(1);
            return Ok(true);
        }
        let Some(first) = LINE_ENDS.into_iter().find(|end| self.rest.starts_with(end)) else { return Ok(false) };
        let expected = *self.line_end.get_or_insert(first);
        self.rest = self.rest.strip_prefix(expected).ok_or_else(|| {
            let how = if self.options.format == CopyFormat::Csv { "unquoted" } else { "literal" };
            bad_format(format!("{how} {} found in data", if first == b"\n" { "newline" } else { "carriage return" }))
        })?;
        Ok(false)
    }

    /// Whether `\.` and a line end come next. In CSV anything else after those two characters makes them data.
    fn is_at_end_marker(&self) -> Result<bool> {
        let Some(after) = self.rest.strip_prefix(END_MARKER) else { return Ok(false) };
        let ends_a_line = LINE_ENDS.iter().any(|end| after.starts_with(end));
        match self.line_end.map_or(ends_a_line, |end| after.starts_with(end)) {
            true => Ok(true),
            false if ends_a_line => Err(bad_format("end-of-copy marker does not match previous newline style")),
            false if self.options.format == CopyFormat::Csv => Ok(false),
            false => Err(bad_format("end-of-copy marker corrupt")),
        }
    }

    fn read_escape(&mut self) {
        let byte = match *self.rest {
            [] => return,
            [b'0'..=b'7', ..] => self.read_digits(8, 3),
            [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                self.rest.advance(1);
                self.read_digits(16, 2)
            }
            _ => match self.rest.get_u8() {
                b'b' => 0x08,
                b'f' => 0x0c,
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                b'v' => 0x0b,
                other => other,
            },
        };
        self.field.push(byte);
    }

    fn read_digits(&mut self, radix: u32, count_max: usize) -> u8 {
        let digits = self.rest.iter().take(count_max).map_while(|&byte| char::from(byte).to_digit(radix));
        let (count, number) = digits.fold((0, 0), |(count, number), digit| (count + 1, number * radix + digit));
        self.rest.advance(count);
        number as u8
    }

    fn read_quoted(&mut self) -> Result<()> {
        let CopyOptions { quote, escape, .. } = *self.options;
        loop {
            match *self.rest {
                [] => return Err(bad_format("unterminated CSV quoted field")),
                [first, second, ..] if first == escape && (second == quote || second == escape) => self.rest.advance(1),
                [first, ..] if first == quote => {
                    self.rest.advance(1);
                    return Ok(());
                }
                _ => {}
            }
            self.field.push(self.rest.get_u8());
        }
    }

    fn binary_row(&mut self) -> Result<Option<Vec<Value>>> {
        if self.line == 1 {
            self.binary_header()?;
        }
        if self.rest.is_empty() {
            return Ok(None);
        }
        let count = self.take(2)?.get_i16();
        if count == -1 {
            return self
                .rest
                .is_empty()
                .then_some(None)
                .ok_or_else(|| bad_format("received copy data after EOF marker"));
        }
        if usize::try_from(count) != Ok(self.types.len()) {
            return Err(bad_format(format!("row field count is {count}, expected {}", self.types.len())));
        }
        let mut bytes = 0;
        let fields = self.types.iter().map(|&of| match self.take(4)?.get_u32() {
            u32::MAX => Ok(Value::Null),
            length => {
                let field = self.take(length as usize)?;
                let value = match (of, field.strip_prefix(wire::PACKED_ARRAY)) {
                    (Type::Array(of), Some(packed)) if self.takes_packed_arrays => {
                        wire::read_packed_array(of.into(), packed)
                    }
                    _ => wire::read_binary(of, field),
                };
                counted(value?, &mut bytes, self.row_bytes_max)
            }
        });
        fields.collect::<Result<_>>().map(Some)
    }

    fn binary_header(&mut self) -> Result<()> {
        let rest = self.rest.strip_prefix(BINARY_SIGNATURE);
        self.rest = rest.ok_or_else(|| bad_format("COPY file signature not recognized"))?;
        if self.take(4)?.get_u32() >> 16 != 0 {
            return Err(bad_format("unrecognized critical flags in COPY file header"));
        }
        let extension_bytes = self.take(4)?.get_u32();
        self.take(extension_bytes as usize).map(drop)
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..count).ok_or_else(|| bad_format("unexpected EOF in COPY data"))
    }
}

impl Iterator for CopyReader<'_> {
    type Item = Result<Vec<Value>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.row().map_err(|error| self.in_context(error)).transpose()
    }
}

/// How many times as large as its field a value can be.
fn growth(of: Type) -> usize {
    match of {
        // Such as `1e1999`, whose digits are all spelled out.
        Type::Array(Element::Numeric) => 330,
        Type::Jsonb | Type::Array(Element::Jsonb) => 300,
        Type::Array(_) => size_of::<Value>() / 2 + 1,
        _ => 1,
    }
}

fn counted(value: Value, row_bytes: &mut usize, max: usize) -> Result<Value> {
    *row_bytes += value.footprint();
    if *row_bytes > max { Err(row_too_large(max)) } else { Ok(value) }
}

fn row_too_large(bytes_max: usize) -> SqlError {
    errors::too_large("the values of one row", bytes_max)
}

/// How many commas stand between elements, if `field` is the text of an array. It has more elements than that.
fn separators(field: &Value, of: Type) -> usize {
    let (Value::Text(text), Type::Array(_)) = (field, of) else { return 0 };
    let (mut bytes, mut is_quoted, mut count) = (text.bytes(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_quoted = !is_quoted,
            b',' if !is_quoted => count += 1,
            _ => {}
        }
    }
    count
}

fn bad_format(message: impl Into<String>) -> SqlError {
    SqlError::new(sqlstate::BAD_COPY_FILE_FORMAT, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn options() -> CopyOptions {
        CopyOptions { null: String::new(), ..CopyOptions::of(CopyFormat::Text) }
    }

    #[test]
    fn the_room_that_is_asked_for_holds_a_row_of_long_numbers() {
        let (options, numbers) = (options(), "1e1999,".repeat(1000));
        for (of, open, close) in [(Type::Array(Element::Numeric), '{', '}'), (Type::Jsonb, '[', ']')] {
            let (types, data) = ([of], format!("{open}{numbers}1{close}\n"));
            let mut rows = CopyReader::new("t", &options, &types, data.as_bytes());
            let room = rows.room_needed().unwrap();
            assert!(room >= rows.next().unwrap().unwrap()[0].footprint(), "{room} bytes for {of:?}");
        }
    }

    #[test]
    fn only_a_restore_may_pack_an_array_and_its_elements_are_checked_and_have_room() {
        let options = CopyOptions { format: CopyFormat::Binary, ..options() };
        let read = |is_restoring: bool, of: Element, elements: &[Value]| {
            let (mut field, types) = (Vec::new(), [Type::Array(of)]);
            wire::write_packed_array(elements, &mut field);
            let data = [BINARY_SIGNATURE, &[0; 8], &[0, 1], &(field.len() as u32).to_be_bytes(), &field].concat();
            let mut rows = CopyReader::new("t", &options, &types, &data);
            if is_restoring {
                rows.allow_restored_rows();
            }
            let room = rows.room_needed().unwrap();
            rows.next().unwrap().map(|mut row| (row.remove(0), room))
        };
        let mut many = vec![Value::Int(1); 100_000];
        many.extend([Value::Null, Value::Int(i64::MIN)]);
        let (array, room) = read(true, Element::Int8, &many).unwrap();
        assert!(array.as_array() == Some(&many) && room >= array.footprint());
        assert!(read(false, Element::Int8, &many).is_err());
        assert!(read(true, Element::Int8, &["one".into()]).is_err());
        assert!(read(true, Element::Jsonb, &[Value::Jsonb("{".into())]).is_err());
        assert!(read(true, Element::Bytea, &[many.into()]).is_err());
    }

    #[test]
    fn a_row_is_refused_beforehand_for_its_elements_but_not_for_commas_within_them() {
        let (options, types, many) = (options(), [Type::Array(Element::Text)], "a,".repeat(100_000));
        let room = |array: String| {
            let data = format!("{{}}\n{array}\n");
            CopyReader { row_bytes_max: 1 << 20, ..CopyReader::new("t", &options, &types, data.as_bytes()) }
                .room_needed()
        };
        assert_eq!(room(format!("{{{many}a}}")).unwrap_err().context.as_deref(), Some("COPY t, line 2"));
        assert_eq!(room(format!(r#"{{"\\"{many}"}}"#)), Ok(1 << 20));
        assert_eq!(room(format!("{{{}}}", many.replace(',', r"\\,"))), Ok(1 << 20));
    }
}
