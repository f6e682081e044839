//! The formats of COPY: text, CSV and binary.

mod read;
mod write;

pub use read::Reader;
pub use write::Writer;

const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

#[cfg(test)]
mod tests {
    use tidemark_sql::{Column, CopyFormat, CopyOptions};
    use tidemark_value::{Result, Type, Value};

    use super::*;

    #[test]
    fn every_format_reads_back_what_it_wrote() {
        let awkward = ["", "\\N", "\\.", "a,b", "tab\there", "line\r\nbreak", "\"quoted\"", "back\\slash", " é "];
        let mut rows: Vec<_> = awkward.iter().map(|text| vec![Value::text(text), Value::Int(-7)]).collect();
        rows.push(vec![Value::Null, Value::Null]);
        let columns = [Type::Text, Type::Int4].map(|of| Column::new(of.to_string(), of));
        for format in [CopyFormat::Text, CopyFormat::Csv, CopyFormat::Binary] {
            let options = CopyOptions { header: format != CopyFormat::Binary, ..defaults(format) };
            let mut messages = Vec::new();
            let mut writer = Writer::begin(&mut messages, &options, &columns);
            rows.iter().for_each(|row| writer.row(&mut messages, row));
            writer.end(&mut messages);
            assert_eq!(read(&options, &copy_data(&messages)).unwrap(), rows, "{format:?}");
        }
    }

    #[test]
    fn text_has_escapes_and_an_end_marker() {
        let rows = read(&defaults(CopyFormat::Text), b"\\x41\\101\\q\\\tz\t1\r\n\\.\r\nignored").unwrap();
        assert_eq!(rows, [[Value::text("AAq\tz"), Value::Int(1)]]);
    }

    #[test]
    fn bad_data_is_refused_with_its_line() {
        let cases: [(_, &[u8], _); 6] = [
            (CopyFormat::Text, b"a\t1\nb\n", "22P04"),
            (CopyFormat::Text, b"a\t1\nb\t2\t3\n", "22P04"),
            (CopyFormat::Text, b"a\t1\nb\tx\n", "22P02"),
            (CopyFormat::Text, b"a\t1\n\\0\t2\n", "22021"),
            (CopyFormat::Csv, b"a,1\n\"b,2\n", "22P04"),
            (
                CopyFormat::Binary,
                b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\xff\xff\xff\xff\xff\xff\xff\xff\0\x02\0",
                "22P04",
            ),
        ];
        for (format, data, code) in cases {
            let error = read(&defaults(format), data).unwrap_err();
            assert_eq!((error.code.as_str(), error.context.as_deref()), (code, Some("COPY t, line 2")), "{data:?}");
        }
    }

    fn defaults(format: CopyFormat) -> CopyOptions {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        CopyOptions { format, delimiter, null: null.into(), header: false, quote: b'"', escape: b'"' }
    }

    fn read(options: &CopyOptions, data: &[u8]) -> Result<Vec<Vec<Value>>> {
        Reader::new("t", options, &[Type::Text, Type::Int4], data).collect()
    }

    fn copy_data(mut messages: &[u8]) -> Vec<u8> {
        let mut data = Vec::new();
        while let [tag, a, b, c, d, rest @ ..] = messages {
            let body;
            (body, messages) = rest.split_at(u32::from_be_bytes([*a, *b, *c, *d]) as usize - 4);
            data.extend(if *tag == b'd' { body } else { &[] });
        }
        data
    }
}
