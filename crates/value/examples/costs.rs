//! Times the operations that a booking uses, and the dearest calls that the limits allow. Then it looks for the
//! built-ins that are charged least for the time that they take. Run it with `--release`.

#[path = "../tests/support/mod.rs"]
#[expect(dead_code, reason = "the recorded outcomes are not read here")]
mod support;

#[path = "../tests/support/extremes.rs"]
mod extremes;

use std::hint::black_box;
use std::time::Instant;

use tidemark_value::{Context, SqlError, Timestamp, Type, Value, key, resolve_operator, row, wire, work};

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
    show_undercharged();
}

/// The thread that owns a node allows a transaction 3 ms by its charges, so a ratio of 10 could keep it for 30.
fn show_undercharged() {
    let mut worst = Vec::new();
    for bytes in [2_000, 100_000] {
        extremes::for_each_call(bytes, 500, |(name, call)| {
            let measure = || {
                let (start, mut charged) = (Instant::now(), 0);
                let pay = |nanoseconds| {
                    charged += nanoseconds;
                    if charged < 3_000_000 { Ok(()) } else { Err(SqlError::invalid_parameter("out of time")) }
                };
                let made = work::metered(call, pay).map_or(0, |value| value.footprint());
                let took = start.elapsed();
                (took, (charged + work::take() + made).clamp(10_000, 3_000_000))
            };
            let ratio = |(took, charged): (std::time::Duration, usize)| took.as_nanos() as usize / charged;
            // The least of several, since the machine may be busy.
            if ratio(measure()) >= 3 {
                let best = [(); 3].map(|()| measure()).into_iter().min().expect("there are three");
                worst.push((ratio(best), best.0, name()));
            }
        });
    }
    worst.sort();
    worst
        .iter()
        .rev()
        .take(25)
        .for_each(|(ratio, took, name)| println!("{took:>10.1?}  {ratio} times its charge: {name}"));
}

fn time<T>(name: &str, runs: u32, mut run: impl FnMut() -> T) {
    let start = Instant::now();
    (0..runs).for_each(|_| drop(black_box(run())));
    println!("{:>10.1?}  {name}", start.elapsed() / runs);
}
