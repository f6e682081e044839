//! Measures the engine's own time for the freight workload's calls: `cargo run --release --example booking_cost`.
//!
//! The rows are in a hash map, and writes are thrown away, so every booking succeeds and little else is measured.

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidemark_base::{
    Access, Changes, ClusterView, CopyState, Direction, Fragment, Page, Placement, PlacementSpec, Position,
};
use tidemark_base::{Row, SiteId, Span, Stop};
use tidemark_sql::{Engine, split};
use tidemark_value::{Context, Timestamp, Value};

const PORTS: [&str; 14] = [
    "SGSIN", "NLRTM", "BEANR", "DEHAM", "USLAX", "USNYC", "CNSHA", "CNSZX", "KRPUS", "HKHKG", "AEJEA", "MYPKG",
    "ESALG", "BRSSZ",
];

struct Rows {
    placement: Placement,
    rows: FxHashMap<Bytes, Row>,
    keeps_writes: bool,
}

fn main() {
    let sites = PORTS.iter().map(|&port| (port.to_owned(), 1)).collect();
    let placement = Placement::new(PlacementSpec { sites, ..PlacementSpec::default() });
    let mut rows = Rows { placement, rows: FxHashMap::default(), keeps_writes: true };
    let (engine, mut context) = (Engine::new(), Context::new(Timestamp(0), 0));
    let mut setup = include_str!("../../../workloads/freight/schema.sql").to_owned();
    for port in PORTS {
        setup += &format!(
            "INSERT INTO berth_plans VALUES ('{port}', 1, 1, true, 1); INSERT INTO sailings VALUES ('{port}', 1, 9, 9);
             INSERT INTO slots VALUES ('{port}', 1, 1, false);"
        );
    }
    for statement in split(&setup).unwrap() {
        engine.execute(statement.text, &[], &[], &mut context, &mut rows).unwrap();
    }
    rows.keeps_writes = false;

    let pick = |number| format!("('{{{}}}'::text[])[${number}]", PORTS[1..6].join(","));
    let calls = |first| format!("ARRAY[{}, {}, {}]", pick(first), pick(first + 1), pick(first + 2));
    let book = format!("SELECT book('SGSIN', $1, $2, $3, {})", calls(4));
    let quote = format!("SELECT quote('SGSIN', $1, {})", calls(2));
    for (name, text, values) in [("book", book, &[1, 1, 77, 1, 2, 3][..]), ("quote", quote, &[1, 1, 2, 3])] {
        let types = engine.describe(&text, &[], &mut rows).unwrap().parameters.clone();
        let values: Vec<_> = values.iter().map(|&value| Value::Int(value)).collect();
        measure(name, 20_000, |_| engine.execute(&text, &types, &values, &mut context, &mut rows).unwrap().rows);
    }
    let literal = |who| format!("SELECT book('SGSIN', 1, 1, {who}, ARRAY['NLRTM', 'BEANR', 'DEHAM'])");
    measure("book, new text each time", 1000, |who| {
        engine.execute(&literal(who), &[], &[], &mut context, &mut rows).unwrap().rows
    });
    measure("book, nothing cached", 100, |who| {
        Engine::new().execute(&literal(who), &[], &[], &mut context, &mut rows).unwrap().rows
    });
}

fn measure(name: &str, calls: u32, mut call: impl FnMut(u32) -> Vec<Vec<Value>>) {
    let round = |round| {
        let start = Instant::now();
        (0..calls).for_each(|number| drop(black_box(call(round * calls + number))));
        start.elapsed() / calls
    };
    let mut times: Vec<_> = (1..=21).map(round).collect();
    times.sort();
    println!("{name}: best {:?}, median {:?} (answer: {})", times[0], times[10], call(0)[0][0]);
}

impl ClusterView for Rows {
    fn placement(&self) -> &Placement {
        &self.placement
    }

    fn site(&self) -> SiteId {
        SiteId(0)
    }

    fn holds(&self, _: Fragment) -> bool {
        true
    }

    fn copy_state(&self, _: Fragment) -> Option<CopyState> {
        None
    }
}

impl Access for Rows {
    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        Ok(self.rows.get(key).cloned())
    }

    fn scan(&mut self, _: &Span, _: Direction, _: usize) -> Result<Page<(Bytes, Row)>, Stop> {
        // CREATE TABLE looks for rules about text keys, and this schema has none.
        assert!(self.keeps_writes, "bookings and quotes read whole keys");
        Ok(Page { rows: Vec::new(), is_full: false })
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        if self.keeps_writes {
            self.rows.insert(key, Row { value, version: 1, position: Position::MIN });
        }
        Ok(1)
    }

    fn delete(&mut self, _: Bytes) -> Result<(), Stop> {
        Ok(())
    }

    fn scratch(&mut self) -> &mut tidemark_base::Scratch {
        unreachable!("bookings and quotes defer nothing")
    }

    fn has_scratch(&self) -> bool {
        false
    }

    fn keys_written(&self, _: Fragment) -> Vec<Bytes> {
        Vec::new()
    }

    fn follow_older_schemas(&mut self, _: tidemark_base::SchemaBarrier) {}

    fn hold_fragment(&mut self, _: Fragment) -> Result<(), Stop> {
        Ok(())
    }

    fn last_change(&mut self, _: Fragment) -> Result<Option<(u64, Position)>, Stop> {
        unreachable!("bookings and quotes read no feed")
    }

    fn changes(&mut self, _: Fragment, _: u64, _: usize) -> Result<Changes, Stop> {
        unreachable!("bookings and quotes read no feed")
    }

    fn spend(&mut self, _: u32) -> Result<(), Stop> {
        Ok(())
    }
}
