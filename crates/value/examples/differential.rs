//! Compares this crate with a real PostgreSQL 15 (collation "C"), through `psql` and its usual `PG*` variables.
//!
//! `differential sweep` tries each operator, function and cast on every combination of some awkward values, and prints
//! the differences. `differential record FILE...` rewrites the outcomes in files of expressions with PostgreSQL's.

#[path = "../tests/support/mod.rs"]
mod support;

use std::io::Write;
use std::process::{Command, Stdio};

use support::{ARROW, outcome};

const SETUP: &str = r#"SET timezone = 'UTC';
CREATE FUNCTION pg_temp.outcome(source text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE line text; inner_sql text := (regexp_match(source, '^"binary"\((.*)\)$'))[1];
BEGIN
    IF inner_sql IS NOT NULL THEN
        EXECUTE format('SELECT typsend::text FROM pg_type WHERE oid = pg_typeof(%s)', inner_sql) INTO line;
        source := format('%s(%s)', line, inner_sql);
    END IF;
    source := regexp_replace(source, '^over_(\w+)\((.*\])(.*)\)$', '(SELECT \1(x\3) FROM unnest(\2) x)');
    EXECUTE format('SELECT pg_typeof(v) || CASE WHEN v IS NULL THEN '' NULL'' ELSE concat('': '', v) END
        FROM (SELECT %s AS v) one', source) INTO line;
    RETURN replace(line, E'\n', '\n');
EXCEPTION WHEN OTHERS THEN RETURN 'ERROR ' || SQLSTATE || ': ' || SQLERRM;
END $$;
"#;

const SAMPLES: &str = "NULL;'';'2';'a%';true;0;1;(-3);7;2147483647;(-2147483647 - 1);3::int2;(-32768)::int2;5::int8;\
    9223372036854775807;0.0;2.50;(-0.375);12345678901234567890.123;0.00001234;1.0001;'NaN'::numeric;'-inf'::numeric;\
    0::float8;2.5::float8;(-1e300)::float8;'inf'::float8;'NaN'::float8;'Héllo wörld'::text;'l'::text;NULL::text;\
    'month'::text;'epoch'::text;'\\x00ff41'::bytea;'2024-01-31 23:59:58.5'::timestamptz;'infinity'::timestamptz;\
    '2024-02-29'::date;'0044-03-15 BC'::date;'-infinity'::date;'2024-10-27 02:30:00.75'::timestamp;'infinity'::timestamp;\
    'Europe/Berlin'::text;'2024-03-31 02:30+08';\
    '0044-03-15 12:00 BC'::timestamptz;'1 year 1 mon -3 days 04:05:06.7'::interval;'-36 hours'::interval;\
    'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid;ARRAY[1,NULL,7];ARRAY[7];'{}'::int[];NULL::int[];ARRAY['l','a b'];\
    ARRAY[2.5];'{\"l\": [1, 2.50], \"2\": \"x\"}'::json;'[1, null, \"b\"]'::jsonb;'{\"l\": {\"2\": 7}}'::jsonb;\
    'l'::char(3);'l'::varchar;'l'::name;2.5::real;'23:30'::time;7::oid;'10.1.2.3/8'::inet";
const OPERATORS: &str = "= <> < >= + - * / % ^ & | # << >> || ~~ !~~* @> <@ && -> ->> #> #>> #- ^@ ~ !~*";
const TYPES: &str = "bool int2 int4 int8 numeric numeric(5,2) float8 text varchar(3) uuid timestamptz timestamptz(0) \
    real char(3) name time oid inet date timestamp timestamp(0) interval bytea json jsonb int4[] text[] numeric(2,0)[]";
const UNARY: &str = "abs sign round trunc floor ceil sqrt exp ln log scale min_scale trim_scale to_hex length \
    octet_length bit_length lower upper initcap reverse ascii chr btrim md5 sha256 concat format quote_literal \
    quote_nullable quote_ident cardinality array_ndims array_dims isfinite to_timestamp justify_days justify_hours \
    justify_interval date make_interval radians degrees sin acos json_typeof jsonb_typeof num_nulls";
const BINARY: &str = "mod div gcd lcm log power round trunc atan2 strpos position substr left right rtrim concat_ws format \
    like_escape get_byte extract date_part date_trunc age timezone array_append array_prepend array_cat array_length array_lower \
    array_position array_positions array_remove trim_array array_to_string string_to_array";

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.split_first() {
        Some((command, [])) if command == "sweep" => sweep(),
        Some((command, files)) if command == "record" => files.iter().for_each(|file| record(file)),
        _ => panic!("usage: differential sweep | record FILE..."),
    }
}

fn sweep() {
    let mut all = Vec::new();
    for left in SAMPLES.split(';') {
        all.extend(TYPES.split(' ').map(|to| format!("({left})::{to}")));
        all.extend(["-", "+", "@", "~"].map(|name| format!("{name} ({left})")));
        all.extend(UNARY.split(' ').map(|name| format!("\"{name}\"({left})")));
        for right in SAMPLES.split(';') {
            all.extend(OPERATORS.split(' ').map(|name| format!("({left}) {name} ({right})")));
            all.extend(BINARY.split(' ').map(|name| format!("\"{name}\"({left}, {right})")));
        }
    }
    let (mut same, mut unsupported) = (0, 0);
    for (sql, theirs) in all.iter().zip(ask_postgresql(&all)) {
        match outcome(sql) {
            ours if ours == theirs => same += 1,
            ours if ours.starts_with("ERROR 0A000") => unsupported += 1,
            ours => println!("{sql}{ARROW}{theirs:.150}{ARROW}{ours:.150}"),
        }
    }
    eprintln!("{} expressions: {same} the same, {unsupported} refused as unsupported", all.len());
}

fn record(file: &str) {
    let text = std::fs::read_to_string(file).unwrap();
    let all: Vec<_> = text.lines().map(|line| line.split(ARROW).next().unwrap().to_owned()).collect();
    let lines = all.iter().zip(ask_postgresql(&all)).map(|(sql, theirs)| format!("{sql}{ARROW}{theirs}\n"));
    std::fs::write(file, lines.collect::<String>()).unwrap();
}

fn ask_postgresql(expressions: &[String]) -> Vec<String> {
    let queries: String = expressions.iter().map(|sql| format!("SELECT pg_temp.outcome($sql${sql}$sql$);\n")).collect();
    let mut psql = Command::new("psql").arg("-AtqX").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = psql.stdin.take().unwrap();
    std::thread::spawn(move || write!(input, "{SETUP}{queries}"));
    let output = String::from_utf8(psql.wait_with_output().unwrap().stdout).unwrap();
    let lines: Vec<_> = output.lines().map(|line| line.trim_end().to_owned()).collect();
    assert_eq!(lines.len(), expressions.len());
    lines
}
