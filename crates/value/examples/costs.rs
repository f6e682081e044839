//! Times the operations that a booking uses, and the dearest calls that the limits allow. Run it with `--release`.

#[path = "../tests/support/mod.rs"]
#[expect(dead_code, reason = "the recorded outcomes are not read here")]
mod support;

use std::hint::black_box;
use std::time::Instant;

use tidemark_value::{Context, Timestamp, Type, Value, key, resolve_operator, row, wire};

fn main() {
    let mut context = Context::new(Timestamp(0), 0);
    for (name, of, text) in
        [("+", Type::Int4, "5"), ("=", Type::Text, "SGSIN"), ("||", Type::Text, "SGSIN"), ("+", Type::Numeric, "19.99")]
    {
        let function = resolve_operator(name, &[of, of]).unwrap();
        let arguments = [(); 2].map(|()| wire::read_text(of, text).unwrap());
        time(&format!("{of} {name} {of}"), 1_000_000, || function.call(&mut context, black_box(&arguments)));
    }
    let (columns, mut bytes): ([Value; 3], _) = ([123_456.into(), "SGSIN NLRTM CNSHA".into(), 7.into()], Vec::new());
    for (name, encode) in [("encode a key", key::encode as fn(&Value, &mut Vec<u8>)), ("encode a row", row::encode)] {
        time(name, 1_000_000, || {
            bytes.clear();
            black_box(&columns).iter().for_each(|column| encode(column, &mut bytes));
        });
    }
    time("decode a row", 1_000_000, || {
        let mut reader = row::Reader::new(black_box(&bytes));
        [(); 3].map(|()| reader.read())
    });
    for sql in [
        "1e1999 / (1e1000 + 7)",
        "ln(3 + 1e-499)",
        "(2 + 1e-480) ^ 0.5",
        "repeat('a', 1000000) ~~ ('%' || repeat('a', 10000) || 'b')",
        "length(repeat('a', 33000000))",
        "length(translate(repeat('a', 33000000), 'a', 'b'))",
        "cardinality(array_fill(1e1999, ARRAY[30000])::text[])",
    ] {
        time(sql, 3, || support::outcome(sql));
    }
}

fn time<T>(name: &str, runs: u32, mut run: impl FnMut() -> T) {
    let start = Instant::now();
    (0..runs).for_each(|_| drop(black_box(run())));
    println!("{:>10.1?}  {name}", start.elapsed() / runs);
}
