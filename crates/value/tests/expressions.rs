//! Expressions with the outcomes that PostgreSQL 15 gave for them (see `examples/differential.rs`), and the cases in
//! which we refuse what it would compute.

mod support;

use support::{ARROW, outcome};

#[test]
fn outcomes_are_those_of_postgresql() {
    let (mut checked, mut wrong) = (0, Vec::new());
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/expressions")).unwrap() {
        for line in std::fs::read_to_string(file.unwrap().path()).unwrap().lines() {
            let (sql, expected) = line.split_once(ARROW).expect("every expression has a recorded outcome");
            checked += 1;
            if outcome(sql) != expected {
                wrong.push(format!("{line}\n    but got {}", outcome(sql)));
            }
        }
    }
    assert!(checked > 0 && wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn no_call_takes_unbounded_memory_or_time() {
    refused_with(
        "54000",
        &[
            "repeat('x', 2000000000)",
            "lpad('x', 2000000000)",
            "repeat('x', 20000000) || repeat('y', 20000000)",
            "replace(repeat('x', 100000), 'x', repeat('y', 100000))",
            "concat_ws(repeat('x', 20000000), 1, 2, 3)",
            "format('%2000000000s', 1)",
            "array_fill(repeat('x', 100000), ARRAY[100000])",
            "array_fill(1, ARRAY[-1])",
            "array_to_string(array_fill(1, ARRAY[100000]), repeat('x', 100000))",
            "array_fill(1e1999, ARRAY[30000])::text[]",
            "string_to_array(repeat('x', 20000000), NULL)",
            "repeat('a', 1000000) ~~ ('%' || repeat('a', 10000) || 'b')",
        ],
    );
    refused_with("22003", &["3::numeric ^ 2000000000", "exp(1000000.0)", "'1e1000000000'::numeric"]);
    // PostgreSQL has answers to these.
    refused_with("0A000", &["10.0 ^ 100000", "round(1.0, 3000)", "1e1999 * 1e1999", "ln(1e-1999)"]);
    refused_with("54001", &["(repeat('[', 100000) || repeat(']', 100000))::jsonb"]);
}

#[test]
fn what_we_lack_is_refused_as_unsupported() {
    refused_with(
        "0A000",
        &[
            "'{{1},{2}}'::int[]",
            "'[0:1]={1,2}'::int[]",
            "'2027-01-04 10:00 ACST'::timestamptz",
            "'1/4/2027'::timestamptz",
            "'now'::timestamptz",
            "timezone('ACST', now())",
            "to_char(now(), 'DDth')",
            "'aa' ~ '(a)\\1'",
            "'10:00'::timetz",
            "to_date('1 of 2027', 'DDD of YYYY')",
        ],
    );
}

fn refused_with(code: &str, expressions: &[&str]) {
    for sql in expressions {
        let outcome = outcome(sql);
        assert!(outcome.starts_with(&format!("ERROR {code}")), "{sql} gave {outcome:.200}");
    }
}
