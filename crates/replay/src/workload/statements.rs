//! The kinds of statement that clients send. Each must have one right answer, given the rows: so it has an ORDER BY
//! wherever order matters, and uses neither the time nor random numbers.

use super::dice::{CARGO_IDS, Dice, LASTING_VOYAGES, POOL_KINDS, ROOMY_VOYAGES, VOYAGES};
use super::relations;
use crate::script::Effect::{Reads, ReadsOrStamps, Stamps, Writes};
use crate::script::{Statement, Value};

pub struct Kind {
    pub name: &'static str,
    /// How often it is chosen, in each [`super::Mix`].
    pub weights: [u32; 2],
    /// `None` if the site does not hold the rows that it needs.
    pub make: fn(&mut Dice) -> Option<Statement>,
}

const fn kind(name: &'static str, weights: [u32; 2], make: fn(&mut Dice) -> Option<Statement>) -> Kind {
    Kind { name, weights, make }
}

pub const KINDS: &[Kind] = &[
    kind("book", [30, 500], |dice| book(dice, 0.0)),
    kind("book-scarce", [20, 40], |dice| book(dice, 1.0)),
    kind("book-many", [15, 40], book_many),
    kind("book-exact", [8, 15], book_exact),
    kind("cancel", [20, 250], cancel),
    kind("restock", [8, 8], restock),
    kind("replan", [6, 20], replan),
    kind("quote", [25, 400], quote),
    kind("ask-for-room", [12, 30], ask_for_room),
    kind("pool", [15, 25], pool),
    kind("analysis", [12, 4], analysis),
    kind("with-writes", [10, 4], with_writes),
    kind("cargo-write", [40, 2], cargo_write),
    kind("cargo-read", [40, 2], cargo_read),
    kind("foreign-key", [25, 1], relations::foreign_key),
    kind("sequence", [15, 1], relations::sequence),
    kind("home-table", [15, 1], relations::home_table),
    kind("retyped-column", [10, 0], relations::retyped_column),
    kind("setval", [6, 0], relations::setval),
    kind("advisory-lock", [6, 0], relations::advisory_lock),
    kind("quota", [4, 0], relations::quota),
    kind("function-in-update", [4, 0], function_in_update),
    kind("no-owner", [10, 2], no_owner),
    kind("report-copy", [8, 2], report_copy),
    kind("copy", [10, 1], copy),
    kind("document", [20, 1], document),
    kind("bulk", [12, 0], bulk),
    kind("slow", [2, 0], slow),
    kind("feed", [15, 5], feed),
    kind("replaced-function", [10, 2], replaced_function),
    kind("scratch", [12, 0], scratch),
    kind("catalog", [5, 0], catalog),
    kind("forbidden", [2, 1], forbidden),
];

const UNIQUE_VIOLATION: &[&str] = &["23505"];
/// A prepared `SELECT *` is refused once its table has gained a column.
const STALE_RESULT_TYPE: &[&str] = &["0A000"];

fn book(dice: &mut Dice, scarce_share: f64) -> Option<Statement> {
    let partners = Vec::from_iter(dice.partners().into_iter().filter(|_| dice.chance(0.7)));
    let partners = format!("{{{}}}", partners.join(",")).into();
    let parameters = [dice.here(), dice.voyage(scarce_share), partners, dice.ticket(), dice.tx()];
    Some(Statement::new(Stamps, "SELECT book($1, $2, $3, $4, $5)", parameters))
}

fn book_many(dice: &mut Dice) -> Option<Statement> {
    let parameters = [dice.here(), dice.voyage(0.6), dice.partner(), dice.number(1, 5), dice.ticket(), dice.tx()];
    Some(Statement::new(Stamps, "SELECT book_many($1, $2, $3, $4, $5, $6)", parameters))
}

fn book_exact(dice: &mut Dice) -> Option<Statement> {
    let parameters = [dice.here(), dice.voyage(0.3), dice.partner(), dice.ticket(), dice.tx()];
    Some(Statement::new(Stamps, "SELECT book_exact($1, $2, $3, $4, $5)", parameters))
}

fn cancel(dice: &mut Dice) -> Option<Statement> {
    Some(Statement::new(Stamps, "SELECT cancel($1, $2, $3)", [dice.here(), dice.voyage(0.15), dice.tx()]))
}

/// Moves a scarce sailing across every line that a reader might care about: zero, NULL, and existence.
fn restock(dice: &mut Dice) -> Option<Statement> {
    let free = if dice.chance(0.1) { Value::Null } else { dice.number(0, 6) };
    if dice.chance(0.2) {
        let parameters = [dice.here(), dice.number(LASTING_VOYAGES + 1, VOYAGES)];
        return Some(Statement::new(Writes, "DELETE FROM sailings WHERE port = $1 AND voyage = $2", parameters));
    }
    let text = "INSERT INTO sailings (port, voyage, free, tx) VALUES ($1, $2, $3, $4) \
                ON CONFLICT (port, voyage) DO UPDATE SET free = excluded.free, tx = excluded.tx";
    Some(Statement::new(Stamps, text, [dice.here(), dice.number(ROOMY_VOYAGES + 1, VOYAGES), free, dice.tx()]))
}

fn replan(dice: &mut Dice) -> Option<Statement> {
    let text = "UPDATE berth_plans SET open = $4 > 0, tx = $5, \
                revision = revision + 1 + (SELECT coalesce(max(revision), 0) % 3 FROM berth_plans WHERE port = $3 AND voyage = $2) \
                WHERE port = $1 AND voyage = $2 RETURNING revision";
    Some(Statement::new(Stamps, text, [dice.here(), dice.voyage(0.5), dice.partner(), dice.number(0, 9), dice.tx()]))
}

fn quote(dice: &mut Dice) -> Option<Statement> {
    let (ports, voyage) = ([dice.here(), dice.partner()], dice.voyage(0.4));
    let text = dice.pick(&[
        "SELECT port, free FROM sailings WHERE port IN ($1, $2) AND voyage = $3 ORDER BY port",
        "SELECT port FROM sailings WHERE port IN ($1, $2) AND voyage = $3 AND free > 0 ORDER BY port",
        "SELECT port, revision, free > 0 AS has_room FROM berth_plans LEFT JOIN sailings USING (port, voyage) \
         WHERE port IN ($1, $2) AND voyage = $3 ORDER BY port",
        "SELECT (SELECT count(*) FROM bookings WHERE port = $1 AND voyage = $3 AND id % 16 = 0) AS sold, revision \
         FROM berth_plans WHERE port = $2 AND voyage = $3",
    ])?;
    Some(Statement::new(Reads, text, ports.into_iter().chain([voyage])))
}

/// A write that depends on one of many questions about a partner's counter. Some need its exact value, and some do not.
fn ask_for_room(dice: &mut Dice) -> Option<Statement> {
    let (threshold, voyage) = (dice.number(-1, 7), dice.number(1, LASTING_VOYAGES));
    let question = dice.pick(&[
        "voyage = $5 AND free >= $6",
        "voyage = $5 AND free > $6",
        "voyage = $5 AND free = $6",
        "voyage = $5 AND NOT free < $6",
        "voyage = $5 AND (free IS NULL OR $6 > free)",
        "voyage = $5 AND free BETWEEN 1 AND $6",
        "voyage = $5 AND free > 999990 - $6",
        "voyage = $5 AND free > 0 AND free % 7 <> $6",
        "voyage = $5 AND free > 0 AND _version % 7 <> $6",
        "voyage >= $5 AND voyage <> $6 AND free > 0",
        "voyage IN ($5, $6, 9, 10)",
    ])?;
    let text = format!(
        "INSERT INTO ledger SELECT $1, $2, count(*), $3 FROM sailings WHERE port = $4 AND {question} RETURNING seen"
    );
    Some(Statement::new(Stamps, text, [dice.here(), dice.ticket(), dice.tx(), dice.partner(), voyage, threshold]))
}

fn pool(dice: &mut Dice) -> Option<Statement> {
    let (owner, kind) = (dice.pick(&dice.holdings.groups()), dice.between(1, POOL_KINDS));
    let owner = owner.unwrap_or(dice.holdings.site.into());
    let name = format!("version of {owner} {kind}");
    let row = [Value::from(owner), kind.into()];
    let with = |more: [Value; 2]| row.clone().into_iter().chain(more);
    let remember = |statement| Statement { remember_as: Some(name.clone()), ..statement };
    Some(match dice.between(0, 5) {
        0 | 1 => Statement::new(Stamps, "SELECT lease($1, $2, $3, $4)", with([dice.number(-4, 5), dice.tx()])),
        2 => remember(Statement::new(Reads, "SELECT free, _version FROM pools WHERE port = $1 AND kind = $2", row)),
        3 => {
            let text = "SELECT free, _version FROM pools WHERE port = $1 AND kind = $2 FOR UPDATE";
            remember(Statement::new(ReadsOrStamps, text, row))
        }
        4 => {
            let text = "UPDATE pools SET free = free + 1, tx = $4 WHERE port = $1 AND kind = $2 AND _version = $3 \
                        RETURNING _version";
            remember(Statement::new(Stamps, text, with([dice.recall(&name).into(), dice.tx()])))
        }
        _ => {
            let text = "SELECT kind, free FROM pools WHERE port = $1 ORDER BY kind";
            Statement::new(Reads, text, [dice.readable("pools").into()])
        }
    })
}

pub fn read_pool(row: &[Value; 2], for_update: bool) -> Statement {
    let text = "SELECT free, _version FROM pools WHERE port = $1 AND kind = $2";
    let statement = match for_update {
        true => Statement::new(ReadsOrStamps, format!("{text} FOR UPDATE"), row.clone()),
        false => Statement::new(Reads, text, row.clone()),
    };
    let [owner, kind] = row.clone().map(|value| value.text().unwrap_or_default());
    Statement { kind: "pool", remember_as: Some(format!("version of {owner} {kind}")), ..statement }
}

/// With a `version`, it is a compare-and-set.
pub fn add_to_pool(dice: &mut Dice, row: &[Value; 2], version: Option<i64>) -> Statement {
    let condition = if version.is_some() { " AND _version = $4" } else { "" };
    let text = format!("UPDATE pools SET free = free + 1, tx = $3 WHERE port = $1 AND kind = $2{condition}");
    let parameters = row.clone().into_iter().chain([dice.tx()]).chain(version.map(Value::from));
    Statement { kind: "pool", ..Statement::new(Stamps, text, parameters) }
}

pub fn read_hot_sailing(dice: &mut Dice) -> Option<Statement> {
    let partner = dice.partners().into_iter().next()?;
    let text = "SELECT free FROM sailings WHERE port = $1 AND voyage = 1";
    Some(Statement { kind: "quote", ..Statement::new(Reads, text, [partner.into()]) })
}

fn cargo_row(dice: &mut Dice) -> [Value; 7] {
    [dice.writable(), dice.cargo_id(), dice.customer(), dice.tag(), dice.weight(), dice.label(), dice.tx()]
}

fn cargo_write(dice: &mut Dice) -> Option<Statement> {
    const INSERT: &str =
        "INSERT INTO cargo (port, id, customer, tag, weight, label, tx) VALUES ($1, $2, $3, $4, $5, $6, $7)";
    let owner = dice.writable();
    Some(match dice.between(0, 8) {
        0 => Statement::new(Stamps, INSERT, cargo_row(dice)).may_fail(UNIQUE_VIOLATION),
        1 => {
            let text = format!("{INSERT} ON CONFLICT DO NOTHING RETURNING *");
            Statement::new(Stamps, text, cargo_row(dice)).may_fail(STALE_RESULT_TYPE)
        }
        2 | 3 => {
            let text = format!(
                "{INSERT} ON CONFLICT (port, id) DO UPDATE SET customer = excluded.customer, tx = excluded.tx, \
                 weight = (cargo.weight + excluded.weight) / 2 RETURNING id, tag, weight"
            );
            Statement::new(Stamps, text, cargo_row(dice)).may_fail(UNIQUE_VIOLATION)
        }
        4 => {
            let text = "UPDATE cargo SET tag = $3, label = $4, tx = $5 WHERE port = $1 AND id = $2";
            let parameters = [owner, dice.cargo_id(), dice.tag(), dice.label(), dice.tx()];
            Statement::new(Stamps, text, parameters).may_fail(UNIQUE_VIOLATION)
        }
        5 => {
            let text = "UPDATE cargo SET customer = $3, tx = $4 WHERE port = $1 AND customer = $2 RETURNING id, label";
            Statement::new(Stamps, text, [owner, dice.customer(), dice.customer(), dice.tx()]).unordered()
        }
        6 => {
            let text = "UPDATE cargo SET weight = (SELECT count(*) FROM cargo WHERE port = $3 AND customer = $4), \
                        tx = $5 WHERE port = $1 AND id = $2 RETURNING weight";
            let parameters = [owner, dice.cargo_id(), dice.readable("cargo").into(), dice.customer(), dice.tx()];
            Statement::new(Stamps, text, parameters)
        }
        7 => {
            let text = "UPDATE cargo SET id = $3, tx = $4 WHERE port = $1 AND id = $2";
            Statement::new(Stamps, text, [owner, dice.cargo_id(), dice.cargo_id(), dice.tx()])
                .may_fail(UNIQUE_VIOLATION)
        }
        _ => {
            let text = "DELETE FROM cargo WHERE port = $1 AND id BETWEEN $2 AND $2 + 4 RETURNING id, tag";
            Statement::new(Writes, text, [owner, dice.cargo_id()]).unordered()
        }
    })
}

fn cargo_read(dice: &mut Dice) -> Option<Statement> {
    let owner = Value::from(dice.readable("cargo"));
    let read = |text, other| Statement::new(Reads, text, [owner.clone(), other]);
    Some(match dice.between(0, 7) {
        0 => read("SELECT * FROM cargo WHERE port = $1 AND id = $2", dice.cargo_id()).may_fail(STALE_RESULT_TYPE),
        1 => read("SELECT id, label FROM cargo WHERE port = $1 AND id < $2 ORDER BY id DESC LIMIT 9", dice.cargo_id()),
        2 => read("SELECT id, weight FROM cargo WHERE port = $1 AND customer = $2 ORDER BY id", dice.customer()),
        3 => read("SELECT id, tag FROM cargo WHERE port = $1 AND tag >= $2 ORDER BY tag LIMIT 5", dice.tag()),
        4 => {
            read("SELECT id FROM cargo WHERE port = $1 AND label LIKE 'tea%' OR port = $1 AND label = $2", dice.label())
                .unordered()
        }
        5 => {
            read("SELECT min(weight), max(weight), count(*) FROM cargo WHERE port = $1 AND weight > $2", dice.weight())
        }
        6 => read(
            "SELECT customer, count(tag), sum(weight) FROM cargo WHERE port = $1 AND id <> $2 GROUP BY 1 ORDER BY 1",
            dice.cargo_id(),
        ),
        _ => read(
            "SELECT a.id, b.id FROM cargo a JOIN cargo b ON b.port = $2 AND b.tag = a.tag WHERE a.port = $1 ORDER BY 1",
            dice.readable("cargo").into(),
        ),
    })
}

/// Outer joins, windows and recursion over two owners' rows.
fn analysis(dice: &mut Dice) -> Option<Statement> {
    let text = dice.pick(&[
        "SELECT tag, a.id, b.id FROM (SELECT * FROM cargo WHERE port = $1) a \
         FULL JOIN (SELECT * FROM cargo WHERE port = $2) b USING (tag) ORDER BY 1, 2, 3",
        "SELECT c.id, count(b.id) FROM cargo a JOIN cargo b ON (a.port, b.port, a.id) = ($2, $2, b.customer) \
         RIGHT JOIN cargo c ON c.id = a.id WHERE c.port = $1 GROUP BY 1 ORDER BY 1",
        "SELECT id, rank() OVER (PARTITION BY customer ORDER BY weight), sum(weight) OVER (ORDER BY port, id ROWS 2 PRECEDING) \
         FROM cargo WHERE port IN ($1, $2) ORDER BY port, id",
        "WITH RECURSIVE r AS (SELECT id FROM cargo WHERE port = $1 AND id < 9 \
         UNION SELECT customer FROM r JOIN cargo USING (id) WHERE port = $2) SELECT id FROM r ORDER BY 1",
        "SELECT id, generate_series(1, customer % 3) FROM cargo WHERE port = $1 \
         AND (id, customer) NOT IN (SELECT id, customer FROM cargo WHERE port = $2) ORDER BY 1, 2",
    ])?;
    Some(Statement::new(Reads, text, [dice.readable("cargo").into(), dice.readable("cargo").into()]))
}

/// All the parts of such a statement must see the rows as they were when it began.
fn with_writes(dice: &mut Dice) -> Option<Statement> {
    let changed = dice.pick(&[
        "UPDATE cargo SET customer = customer / 2 + 1, tx = $3 WHERE port = $4 AND id BETWEEN $5 AND $5 + 3 RETURNING id",
        "DELETE FROM cargo WHERE (port, id) IN \
         (SELECT port, id FROM cargo WHERE port = $4 AND id >= $5 ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id",
    ])?;
    let text = format!(
        "WITH changed AS ({changed}), noted AS (INSERT INTO ledger SELECT $1, $2, count(*), $3 FROM changed RETURNING seen) \
         SELECT seen, (SELECT sum(customer) FROM cargo WHERE port = $4) FROM noted"
    );
    Some(Statement::new(Stamps, text, [dice.here(), dice.ticket(), dice.tx(), dice.writable(), dice.cargo_id()]))
}

/// Each call of the function must see the rows that the statement has already written. It may be refused instead.
fn function_in_update(dice: &mut Dice) -> Option<Statement> {
    let text = "INSERT INTO cargo (port, id, customer, tx) VALUES ($1, $2, next_customer($1), $3), \
                ($1, $2 + 1, next_customer($1), $3) ON CONFLICT DO NOTHING RETURNING id, customer";
    Some(Statement::new(Stamps, text, [dice.writable(), dice.number(1, CARGO_IDS - 1), dice.tx()]).may_fail(&["0A000"]))
}

fn no_owner(dice: &mut Dice) -> Option<Statement> {
    let (table, text) = dice.pick(&[
        ("cargo", "SELECT port, count(*), sum(customer) FROM cargo WHERE {held} GROUP BY port ORDER BY port"),
        ("cargo", "SELECT port, id FROM cargo WHERE {held} AND customer = 3 ORDER BY port, id"),
        ("sailings", "SELECT port, voyage FROM sailings WHERE {held} AND free > 0 ORDER BY port, voyage"),
        ("bookings", "SELECT count(*), sum(boxes) FROM bookings WHERE {held} AND voyage > 4"),
    ])?;
    Some(dice.over_held_rows(table, Statement::plain(text)))
}

fn report_copy(dice: &mut Dice) -> Option<Statement> {
    let table = dice.pick(&["bookings", "cargo"])?;
    let owner = dice.pick(&dice.holdings.report_copies(table))?;
    let text = format!("SELECT count(*), max(tx) FROM {table} WHERE port = $1");
    Some(Statement::new(Reads, text, [owner.into()]).may_fail(&["55T03"]))
}

fn copy(dice: &mut Dice) -> Option<Statement> {
    if dice.chance(0.4) {
        let format = dice.pick(&["text", "csv"])?;
        let rows = format!("SELECT id, weight, label FROM cargo WHERE port = '{}' ORDER BY id", dice.readable("cargo"));
        return Some(Statement::plain(format!("COPY ({rows}) TO STDOUT (FORMAT {format})")));
    }
    if dice.chance(0.3) {
        let text = "COPY cargo (port, id, customer, tag, weight, label, tx) FROM STDIN (FORMAT csv)";
        let copy_rows = (0..dice.between(1, 2)).map(|_| cargo_row(dice).into()).collect();
        return Some(Statement { copy_rows, ..Statement::new(Stamps, text, []).may_fail(UNIQUE_VIOLATION) });
    }
    let copy_rows = (0..dice.of_any_size(100)).map(|_| vec![dice.here(), dice.ticket(), dice.label(), dice.tx()]);
    let statement = Statement::new(Stamps, "COPY ledger FROM STDIN (FORMAT csv)", []);
    Some(Statement { copy_rows: copy_rows.collect(), ..statement })
}

fn document(dice: &mut Dice) -> Option<Statement> {
    let (id, source) = (dice.number(1, 12), Value::from(dice.readable("documents")));
    Some(match dice.between(0, 6) {
        0..=2 => {
            let text = "INSERT INTO documents VALUES ($1, $2, $3) \
                        ON CONFLICT (port, id) DO UPDATE SET body = excluded.body RETURNING length(body)";
            Statement::new(Writes, text, [dice.writable(), id, dice.body()])
        }
        3 => {
            let text = "UPDATE documents SET body = (SELECT substr(body, 2) FROM documents WHERE port = $3 AND id = $4) \
                        WHERE port = $1 AND id = $2 RETURNING body";
            Statement::new(Writes, text, [dice.writable(), id, source, dice.number(1, 12)])
        }
        4 | 5 => {
            let text = "SELECT id, body FROM documents WHERE port = $1 AND id BETWEEN $2 AND $2 + 2 ORDER BY id";
            Statement::new(Reads, text, [source, id])
        }
        _ => {
            let text = "SELECT count(*), sum(length(body)), min(md5(body)) FROM documents WHERE port = $1";
            Statement::new(Reads, text, [source])
        }
    })
}

/// Covers up to one row for each 256 bytes of the largest value.
fn bulk(dice: &mut Dice) -> Option<Statement> {
    let first = dice.between(1, 1000);
    let last = first + dice.of_any_size(dice.value_bytes_max / 256 + 1) as i64;
    let range = [dice.writable(), first.into(), last.into()];
    let stamped = range.clone().into_iter().chain([dice.tx()]);
    Some(match dice.between(0, 5) {
        0 | 1 => {
            let text = "INSERT INTO manifests SELECT $1, g, repeat('x', g % 400), $4 \
                        FROM generate_series($2::integer, $3::integer) g \
                        ON CONFLICT (port, id) DO UPDATE SET line = excluded.line, tx = excluded.tx";
            Statement::new(Stamps, text, stamped)
        }
        2 => {
            let text = "UPDATE manifests SET line = left(md5(line) || line, 400), tx = $4 \
                        WHERE port = $1 AND id BETWEEN $2 AND $3 RETURNING id, line";
            Statement::new(Stamps, text, stamped).unordered()
        }
        3 => Statement::new(
            Writes,
            "DELETE FROM manifests WHERE port = $1 AND id BETWEEN $2 AND $3 AND id % 3 > 0",
            range,
        ),
        4 => {
            let text = "SELECT count(*), sum(tx), sum(length(line)) FROM manifests WHERE port = $1";
            Statement::new(Reads, text, [dice.readable("manifests").into()])
        }
        _ => {
            let text = "SELECT tx, count(*) FROM manifests WHERE port = $1 AND tx > $2 GROUP BY tx ORDER BY tx";
            Statement::new(Reads, text, [dice.readable("manifests").into(), (dice.request - 5000).into()])
        }
    })
}

/// A write that computes for up to some tenths of a second, between reading one busy row and reading another.
fn slow(dice: &mut Dice) -> Option<Statement> {
    let text = "INSERT INTO ledger SELECT $1, $2, (SELECT free FROM sailings WHERE port = $4 AND voyage = $5) || ' ' || \
                (SELECT count(*) FROM generate_series(1, $6::integer) g WHERE g % 7 = 1) || ' ' || \
                (SELECT max(tx) FROM cargo WHERE port = $1), $3 RETURNING seen";
    let steps = 1000 * dice.of_any_size(500) as i64;
    Some(Statement::new(
        Stamps,
        text,
        [dice.here(), dice.ticket(), dice.tx(), dice.partner(), dice.voyage(0.5), steps.into()],
    ))
}

/// Follows a feed from where this client last saw it end, so that the newest changes are always among those asked for.
fn feed(dice: &mut Dice) -> Option<Statement> {
    let table = dice.pick(&["sailings", "cargo", "pools", "berth_plans", "manifests"])?;
    let owner = dice.readable(table);
    let name = format!("feed of {table} {owner}");
    let after = (dice.recall(&name) - dice.between(0, 3)).max(0);
    // Changes of the schema keep ending cursors. So it makes one for that place in the present history, which PostgreSQL can read too.
    let after = format!("{after:016x}:0000000000000000-0000-00000000");
    let feed = "tidemark.changes($1, $2, left(tidemark.feed_cursor($1, $2), 17) || $3, $4)";
    let (text, rows_max) = match dice.chance(0.5) {
        true => (format!("SELECT position, op, new_row->>'tx' AS tx, seq FROM {feed} ORDER BY seq"), 50),
        false => (format!("SELECT count(*), max(position), max(seq) FROM {feed}"), 20_000),
    };
    let statement = Statement::new(Reads, text, [table.into(), owner.into(), after.into(), rows_max.into()]);
    // A holder that has been reseeded lacks the older changes.
    Some(Statement { remember_as: Some(name), ..statement.may_fail(&["55T04"]) })
}

fn replaced_function(dice: &mut Dice) -> Option<Statement> {
    let parameters = [dice.here(), dice.ticket(), dice.tx()];
    Some(match dice.between(0, 3) {
        0 => Statement::plain("SELECT fee()"),
        3 => Statement::plain("SELECT cents FROM tariff"),
        1 => Statement::new(Stamps, "INSERT INTO ledger VALUES ($1, $2, fee(), $3) RETURNING seen", parameters),
        _ => Statement::new(ReadsOrStamps, "SELECT charge($1, $2, $3)", parameters),
    })
}

/// Uses a table that is dropped and made anew, with another type for its last column.
fn scratch(dice: &mut Dice) -> Option<Statement> {
    let statement = match dice.chance(0.5) {
        true => Statement::new(
            Reads,
            "SELECT * FROM scratch WHERE port = $1 ORDER BY id",
            [dice.readable("scratch").into()],
        ),
        false => {
            let text = "INSERT INTO scratch (port, id) VALUES ($1, $2) ON CONFLICT DO NOTHING";
            Statement::new(Writes, text, [dice.here(), dice.number(1, 20)])
        }
    };
    // `55000` is for a row that breaks a constraint on trial.
    Some(statement.may_fail(&["42P01", "0A000", "23503", "23514", "55000"]))
}

/// Shows the objects that no other statement uses.
fn catalog(dice: &mut Dice) -> Option<Statement> {
    Some(Statement::plain(dice.pick(&[
        "SELECT relname::text FROM pg_class WHERE relname LIKE 'spare%' OR relname IN ('cargo_wei', 'revisions') ORDER BY 1",
        "SELECT proname::text FROM pg_proc WHERE proname LIKE 'spare%' ORDER BY 1",
        "SELECT count(*) FROM pg_namespace WHERE nspname = 'spare'",
        "SELECT obj_description('cargo'::regclass, 'pg_class')",
    ])?))
}

/// Must be refused, and with it the whole transaction.
fn forbidden(dice: &mut Dice) -> Option<Statement> {
    let other = dice.pick(&dice.holdings.topology.sites).filter(|site| site != dice.holdings.site)?;
    // Where writes are forwarded it is refused only with its site's own, and two with one key would collide before that.
    let text = format!("INSERT INTO cargo (port, id) VALUES ('{other}', -{})", dice.fresh_numbers(1));
    let reference_text = Some("SELECT 'a write to the rows of another site must be refused'".into());
    Some(Statement { reference_text, ..Statement::new(Writes, text, []).may_fail(&["42501", "55T03"]) })
}

/// A query whose every row writes, for a portal that is not read to its end. It may be refused instead.
pub fn writes_for_each_row(dice: &mut Dice) -> Statement {
    let text = "SELECT note($1, $2::bigint + g, $3) FROM generate_series(0, 5) g";
    Statement::new(Stamps, text, [dice.here(), dice.fresh_numbers(6).into(), dice.tx()]).may_fail(&["0A000"])
}

/// A query with several rows in a fixed order, for a portal.
pub fn listing(dice: &mut Dice) -> Statement {
    let (table, text) = match dice.chance(0.7) {
        true => ("cargo", "SELECT id, customer, tx FROM cargo WHERE port = $1 ORDER BY id"),
        false => ("sailings", "SELECT voyage, free FROM sailings WHERE port = $1 ORDER BY voyage"),
    };
    Statement::new(Reads, text, [dice.readable(table).into()])
}

pub fn stamp(dice: &mut Dice) -> Statement {
    Statement::new(Stamps, "INSERT INTO ledger VALUES ($1, $2, NULL, $3)", [dice.here(), dice.ticket(), dice.tx()])
}

/// Only [`catalog`] sees these. The privilege is not fenced, and adds to no client's rights.
const SPARE_CHANGES: [&str; 12] = [
    "CREATE SEQUENCE IF NOT EXISTS spare_ids",
    "ALTER SEQUENCE IF EXISTS spare_ids RENAME TO spare_numbers",
    "DROP SEQUENCE IF EXISTS spare_numbers",
    "CREATE OR REPLACE VIEW spare_view AS SELECT 1 AS one",
    "DROP VIEW IF EXISTS spare_view",
    "CREATE OR REPLACE FUNCTION spare() RETURNS integer AS 'SELECT 1' LANGUAGE sql",
    "DROP FUNCTION IF EXISTS spare()",
    "CREATE SCHEMA IF NOT EXISTS spare",
    "DROP SCHEMA IF EXISTS spare",
    "ALTER INDEX IF EXISTS cargo_wei RENAME TO spare_index",
    "DROP INDEX IF EXISTS spare_index",
    "GRANT SELECT ON cargo TO PUBLIC",
];

pub fn schema_change(dice: &mut Dice) -> Statement {
    let (number, column) = (dice.request, dice.pick(&["weight", "label", "tag, customer"]).unwrap_or_default());
    let index = format!("cargo_{}", &column[..3]);
    let charge = "CREATE OR REPLACE FUNCTION charge(here text, ticket bigint, request bigint) RETURNS bigint AS";
    let scratch = "CREATE TABLE IF NOT EXISTS scratch (port text, id integer";
    let (alter, bound) = ("ALTER TABLE IF EXISTS scratch", dice.between(5, 20));
    let text = match dice.between(0, 28) {
        0 | 1 => format!("CREATE OR REPLACE FUNCTION fee() RETURNS bigint AS 'SELECT {number}::bigint' LANGUAGE sql"),
        2 => format!("{charge} 'SELECT fee() + {number}' LANGUAGE sql"),
        3 => format!("{charge} 'SELECT note(here, ticket, request) + {number}' LANGUAGE sql"),
        4 => format!("CREATE INDEX IF NOT EXISTS {index} ON cargo ({column})"),
        5 => format!("CREATE INDEX IF NOT EXISTS {index} ON cargo ({column}, lower(label)) WHERE tag IS NOT NULL"),
        6 => format!("DROP INDEX IF EXISTS {index}"),
        7 => {
            format!("ALTER TABLE cargo ADD COLUMN IF NOT EXISTS extra_{} bigint DEFAULT {number}", dice.between(1, 12))
        }
        8 => format!("{scratch}, extra bigint DEFAULT {number}, PRIMARY KEY (port, id))"),
        9 => format!("{scratch}, other text DEFAULT 'v{number}', PRIMARY KEY (port, id))"),
        10 => "CREATE UNIQUE INDEX IF NOT EXISTS revisions ON berth_plans (port, revision, voyage)".into(),
        11 => "DROP INDEX IF EXISTS revisions".into(),
        12 => "DROP TABLE IF EXISTS scratch".into(),
        13 => format!("{alter} RENAME TO former"),
        14 => "ALTER TABLE IF EXISTS former RENAME TO scratch".into(),
        15 => "DROP TABLE IF EXISTS former".into(),
        16 => format!("{alter} DROP IF EXISTS extra, ADD extra bigint DEFAULT {number}"),
        17 => format!("{alter} RENAME {}", dice.pick(&["extra TO other", "other TO extra"]).unwrap_or_default()),
        18 => format!("{alter} DROP CONSTRAINT IF EXISTS low, ADD CONSTRAINT low CHECK (id < {bound}) NOT VALID"),
        19 => format!(
            "{alter} DROP CONSTRAINT IF EXISTS shipped, \
             ADD CONSTRAINT shipped FOREIGN KEY (port, id) REFERENCES shipments ON DELETE CASCADE NOT VALID"
        ),
        20 => format!("CREATE OR REPLACE VIEW tariff AS SELECT {number}::bigint AS cents"),
        21 => format!("ALTER TABLE cargo ALTER customer SET DEFAULT {}", number % 8),
        22 | 23 => format!("{alter} DROP CONSTRAINT IF EXISTS proved, ADD CONSTRAINT proved CHECK (id <> {bound})"),
        24 => format!("COMMENT ON TABLE cargo IS '{number}'"),
        25..=27 => dice.pick(&SPARE_CHANGES).unwrap_or_default().into(),
        _ => format!("{scratch}, PRIMARY KEY (port, id))"),
    };
    let errors: &[&str] = match () {
        // The name that it renames may be missing, or the new one taken.
        () if text.contains("RENAME") => &["42P07", "42701", "42703"],
        // Some row may break it, or its table be dropped again and again.
        () if text.contains("proved") => &["23514", "55000"],
        () => &[],
    };
    Statement { kind: "ddl", ..Statement::new(Writes, text, []).may_fail(errors) }
}

/// The rows that a site starts with, and those of each group that it is the first member of.
pub fn first_rows(dice: &mut Dice) -> Vec<Statement> {
    let (topology, site) = (dice.holdings.topology, dice.holdings.site);
    let insert = |owner: &str, into, values: &str, count| {
        let text = format!("INSERT INTO {into} SELECT $1, g, {values}, $2 FROM generate_series(1, {count}) g");
        Statement::new(Stamps, text, [owner.into(), dice.tx()])
    };
    let free = format!("CASE WHEN g <= {ROOMY_VOYAGES} THEN 1000000 ELSE 3 END");
    let mut statements = vec![
        insert(site, "berth_plans", "true, 1", VOYAGES),
        insert(site, "sailings (port, voyage, free, tx)", &free, VOYAGES),
    ];
    for owner in dice.holdings.writable().iter().filter(|owner| topology.writers(owner)[0] == site) {
        statements.push(insert(owner, "pools (port, kind, free, tx)", "10", POOL_KINDS));
        statements.push(insert(owner, "cargo (port, id, customer, tx)", "g % 8", CARGO_IDS / 2));
    }
    statements
}
