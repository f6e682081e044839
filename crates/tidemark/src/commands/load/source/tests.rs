//! Files as people save them give the rows of a clean one, or an error with the cause and the line.

use clap::Parser;

use super::super::layout::Column;
use super::*;

const CLEAN: &str = "port,id,goods\nA,1,rice\nB,2,thé\n";
const ROWS: &str = "A,1,rice\nB,2,thé\n";

#[derive(Parser)]
struct Command {
    file: std::path::PathBuf,
    #[command(flatten)]
    options: Options,
}

fn table(names: &str) -> Target {
    let columns = names
        .split(' ')
        .map(|name| Column { name: name.into(), has_fractions: name == "tons", may_be_null: false })
        .collect();
    let owner = if names.contains("port") { Owner::NamedIn("port".into()) } else { Owner::Home("A".into()) };
    Target { columns, unlisted: None, owner, owners: vec!["A".into(), "B".into()] }
}

/// The statement and its data.
fn read_into(target: Target, words: &str, mut file: &[u8]) -> anyhow::Result<(String, String)> {
    let command = Command::parse_from(["load"].into_iter().chain(words.split(' ')));
    let source = Source::open(&command.file, &mut file, command.options, target)?;
    let (mut rows, mut data) = (source.rows(file), String::new());
    while let Some(row) = rows.next()? {
        assert!(source.target.is_owner(row.owner), "line {} has no owner", row.line);
        data += str::from_utf8(row.data)?;
    }
    Ok((source.statement("t", "t"), data))
}

#[track_caller]
fn check_in(target: Target, words: &str, file: impl AsRef<[u8]>, expected: Result<&str, &str>) {
    match (read_into(target, words, file.as_ref()), expected) {
        (Ok((_, data)), Ok(rows)) => assert_eq!(data, rows),
        (Err(error), Err(words)) if format!("{error:#}").contains(words) => {}
        (found, _) => panic!("expected {expected:?}, and got {found:?}"),
    }
}

#[track_caller]
fn check(words: &str, file: impl AsRef<[u8]>, expected: Result<&str, &str>) {
    check_in(table("port id goods"), words, file, expected);
}

#[test]
fn encodings_line_ends_and_delimiters_change_no_row() {
    let padded = "port, id, goods\nA, 1, rice\nB, 2, thé\n";
    let texts = [
        CLEAN,
        ROWS,
        CLEAN.trim_end(),
        padded,
        &format!("\nCargo,,\n,,\n{CLEAN}\n ,,\n\n"),
        &format!("In March\n{CLEAN}"),
    ];
    for text in texts {
        for (name, delimiter) in [("f.csv", ","), ("f.csv", ";"), ("f.csv", "\t"), ("f.tsv", "\t"), ("stdin", "|")] {
            for end in ["\n", "\r\n", "\r"] {
                let text = text.replace(',', delimiter).replace('\n', end);
                let marked = format!("\u{feff}{text}");
                check(name, &text, Ok(ROWS));
                check(name, &marked, Ok(ROWS));
                check(name, Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes)), Ok(ROWS));
                check(name, Vec::from_iter(marked.encode_utf16().flat_map(u16::to_be_bytes)), Ok(ROWS));
            }
        }
    }
    check("f.csv", b"A,1,rice\nB,2,th\xe9\n", Err("line 2 is not UTF-8"));
    check("f.csv --encoding utf-8", b"A,1,rice\nB,2,th\xe9\n", Err("line 2 is not UTF-8"));
    check("f.csv --encoding shift_jis", b"A,1,rice\nB,2,th\xe9\n", Err("line 2 has a character that is damaged"));
    check("f.csv", b"\xff\xfeA\0,\x001\0,\0x", Err("line 1 has a character that is damaged"));
    check("f.csv --encoding windows-1252", b"A,1,rice\r\nB,2,th\xe9\n", Ok(ROWS));
}

#[test]
fn the_header_says_which_column_a_field_is_for() {
    let (statement, data) =
        read_into(table("port id goods_kind note"), "f.csv", b"Goods Kind,\"ID\",port,\nrice,1,B,\n").unwrap();
    assert_eq!((&*statement, &*data), ("COPY t (goods_kind, id, port) FROM STDIN WITH (FORMAT csv)", "rice,1,B\n"));
    check("f.csv --header", ROWS, Err("line 1, the first line, is a row"));
    check("f.csv", "port,id,wares\nA,1,rice\n", Err("line 1: the header has \"wares\""));
    check("f.csv --skip Remarks", "port,Remarks,id\nA,late,1\n", Ok("A,1\n"));
    check("f.csv", "port,id,ID\nA,1,1\n", Err("\"ID\" twice"));
    check("f.csv", "id,goods\n1,rice\n", Err("lacks the column port"));
    check("f.csv", "port,id,\nA,1,\nA,2,tea\n", Err("line 3: field 3"));
    check("f.csv", format!("{CLEAN}\u{feff}{CLEAN}"), Err("line 4 repeats the header"));
    check("f.csv", format!("A,0,salt\n{CLEAN}"), Err("line 2 is the header, but line 1"));
    check_in(table("name"), "f.csv", "name\nStar\n", Err("line 1 may be a header or a row"));
    check_in(table("name kind"), "f.csv --no-header", "name,kind\n", Ok("name,kind\n"));
}

#[test]
fn a_list_of_columns_stands_in_for_a_header_that_does_not_contradict_it() {
    let listed = || Target { unlisted: Some(table("note").columns), ..table("port id goods") };
    check_in(listed(), "f.csv --header", format!("Hafen,id,Ware\n{ROWS}"), Ok(ROWS));
    check_in(listed(), "f.csv --header", format!("Hafen,Ware,id\n{ROWS}"), Err("\"Hafen\""));
    check_in(listed(), "f.csv --header", format!("port,id,note\n{ROWS}"), Err("\"note\""));
    check_in(listed(), "f.csv --header", ROWS, Err("is a row"));
}

#[test]
fn no_quote_joins_rows_or_is_lost() {
    check("f.csv", "A,1,12\" pipes\nB,2,55\"\n", Ok("A,1,\"12\"\" pipes\"\nB,2,\"55\"\"\"\n"));
    let proper = "A,1,\"a,\r\n\"\"b\"\"\"\n\"B\",2,\"\"\nB,3,\n";
    check("f.csv", proper, Ok(proper));
    check("f.csv", "A;1;rice, white, long\n", Ok("A,1,\"rice, white, long\"\n"));
    check("f.csv", "A,1,\"x\r\ny\"\r\n\r\nA,2,\"big\" pipes\r\n", Err("line 4: field 3 opens a quote"));
    check("f.csv", "A,1,rice\rA,2,\"tea\rB,3,salt\r", Err("line 2: field 3 opens a quote"));
    check("f.csv", "A,1, \"rice\"\n", Err("line 1: field 3 has a blank"));
    let all_quoted = "\"A\",\"1\",\"\"\n";
    check("f.csv", all_quoted, Err("line 1: every field has quotes"));
    check("f.csv --empty-quotes string", all_quoted, Ok(all_quoted));
    check("f.csv --empty-quotes null", all_quoted, Ok("\"A\",\"1\",\n"));
    let dittos = "A,1,rice\nA,2,\"\nB,3,\"\n";
    check("f.csv", dittos, Err("line 2: a quote opens a value that takes in later lines"));
    check("f.csv --trust-quotes", dittos, Ok(dittos));
    check_in(table("id name"), "f.csv", "1,\"Star\n2,Queen 40\"\n", Err("line 1: a quote opens"));
    let address = "1,\"Quay 5\nRotterdam, NL\"\n";
    check_in(table("id name"), "f.csv", address, Ok(address));
    check("f.csv", format!("A,1,x\nA,2,\"{}", "y".repeat(33 << 20)), Err("line 2: the record is too long"));
}

#[test]
fn a_line_with_other_fields_than_the_rest_stops_the_load() {
    check("f.csv", format!("{CLEAN}A,3\n"), Err("line 4: the number of fields"));
    check("f.csv", format!("{ROWS}A,3,rice, white\n"), Err("line 3: the number of fields"));
    check("f.csv", format!("{ROWS}\\.\n{ROWS}"), Err("line 3: \\. ends the data, but rows follow"));
}

#[test]
fn tabs_are_read_as_copy_or_a_spreadsheet_wrote_them_and_not_on_a_guess() {
    let (copied, saved) = ("A\t1\t\\N\nA\t2\t\"a\\tb\"\n", "A\t1\tC:\\data\r\nA\t2\t\"a\tb\"\r\n");
    for name in ["f.txt", "f.tsv"] {
        check(name, "A\t1\t\\N\r\nA\t2\t\"rice, white\"\r\n", Err("line 2: the quotes or backslashes"));
        check(name, "A\t1\t\\N\nA\t2\t\"12\"\" wide\"\n", Err("line 2: the quotes or backslashes"));
        check(name, saved, Ok("A,1,C:\\data\nA,2,\"a\tb\"\n"));
        check(name, "A\t1\tC:\\new\r\n", Err("line 1: the quotes or backslashes"));
    }
    check("f.txt", copied, Ok(copied));
    check("f.tsv --format text", copied, Ok(copied));
    check("f.tsv", "A\t1\t\\N\nA\t2\ttea\n", Ok("A\t1\t\\N\nA\t2\ttea\n"));
    check("f.tsv", "A\t1\t\\N\nA\t2\tC:\\new\n", Err("line 2: the quotes or backslashes"));
    check("f.txt --format tsv", "A\t1\tC:\\new\n", Ok("A,1,C:\\new\n"));
    check("f.txt", "A\t1\t\"rice, white\"\n", Err("--format tsv"));
    check("f.txt", "A\t1\tC:\\\nA\t2\ttea\n", Err("--format tsv"));
    check("f.txt", "id\tport\n\n1\tA\n", Ok("1\tA\n"));
}

#[test]
fn a_number_between_semicolons_may_have_a_decimal_comma() {
    let check = |words, file, expected| check_in(table("port tons note"), words, file, expected);
    check("f.csv", "A;1,5;1,5\nA;0,125;\nA;2.25;\n", Ok("A,1.5,\"1,5\"\nA,0.125,\nA,2.25,\n"));
    check("f.csv", "A;1,5;\nA;-1.250;\n", Err("line 2: \"-1.250\" may have a fraction"));
    check("f.csv --decimal comma", "A;1,250;\n", Ok("A,1.250,\n"));
    check("f.csv --decimal comma", "A;1.250;\n", Err("line 1"));
    check("f.csv --decimal point", "A;1.250;\n", Ok("A,1.250,\n"));
}

#[test]
fn a_file_that_can_be_read_in_two_ways_stops_the_load() {
    check("f.txt", "A\t1\tC:\\new\n", Err("line 1: the quotes or backslashes"));
    check("f.txt", "A\t1\t\\N\nA\t2\tD:\\Docs\n", Err("line 2: the quotes or backslashes"));
    check("f.txt", "A\t1\tx\n\\.\nA\t2\ty\n", Err("line 2: \\. ends the data, but rows follow"));
    check("f.csv", format!("{CLEAN}\"Goods\",PORT,id\n"), Err("line 4 repeats the header"));
    check("f.csv", format!("{ROWS}\u{feff}{ROWS}"), Err("line 3 begins with the byte order mark"));
    check_in(table("name"), "f.csv --header", "Ships\nIn March\nName\nStar\n", Err("line 3 the header"));
}

#[test]
fn a_table_of_text_takes_no_doubtful_line_for_a_row() {
    check_in(table("code"), "f.csv", "code;note\nx;y\n", Err("line 1 may be a header of several fields"));
    check_in(table("code"), "f.csv --delimiter ; --skip note --header", "code;note\nx;y\n", Ok("x\n"));
    check_in(table("code note"), "f.csv", "sep=;\nx;y\n", Err("line 1 names a delimiter"));
    check_in(table("code note"), "f.csv", "sep=;\ncode;note\nx;y\n", Ok("x,y\n"));
    check_in(table("code note kind"), "f.csv", "code,remark,sort\nx,y,z\n", Err("line 1 may be a header or a row"));
    check_in(table("code note"), "f.csv", "20,\"\n40HC,\"\n", Err("line 1: a quote opens"));
}
