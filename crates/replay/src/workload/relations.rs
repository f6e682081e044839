//! What an ORM sends: foreign keys, sequences, and tables with a home site, whose shape keeps changing.

use super::dice::Dice;
use crate::script::Effect::{Reads, Writes};
use crate::script::{DRAWN, OVER_QUOTA, Statement, Value};

const IDS: i64 = 12;
const BROKEN_RULE: &[&str] = &["23502", "23503", "23505", "23514"];
const REPORT_COPY: &[&str] = &["55T03"];

pub fn foreign_key(dice: &mut Dice) -> Option<Statement> {
    let (text, effect) = dice.pick(&[
        ("INSERT INTO shipments VALUES ($1, $2), ($1, $3) ON CONFLICT DO NOTHING", Writes),
        ("INSERT INTO shipments VALUES ($1, $2), ($1, $3) ON CONFLICT DO NOTHING", Writes),
        ("INSERT INTO parcels VALUES ($1, $2, $3) ON CONFLICT (port, id) DO UPDATE SET shipment = $3", Writes),
        ("INSERT INTO parcels SELECT port, id + $3, id FROM shipments WHERE port = $1 AND id < $2 ON CONFLICT DO NOTHING", Writes),
        ("UPDATE parcels SET follows = $3 WHERE port = $1 AND id = $2", Writes),
        ("UPDATE parcels SET follows = NULL WHERE port = $1 AND follows BETWEEN $2 AND $3", Writes),
        ("UPDATE shipments SET id = $3 WHERE port = $1 AND id = $2", Writes),
        ("DELETE FROM shipments WHERE port = $1 AND id IN ($2, $3)", Writes),
        ("SELECT * FROM parcels WHERE port = $1 AND shipment NOT IN ($2, $3) ORDER BY id", Reads),
    ])?;
    let statement = Statement::new(effect, text, [dice.writable(), dice.number(1, IDS), dice.number(1, IDS)]);
    Some(if effect == Reads { statement } else { statement.may_fail(BROKEN_RULE) })
}

pub fn sequence(dice: &mut Dice) -> Option<Statement> {
    let rows = dice.of_any_size(200);
    let text = match dice.between(0, 3) {
        0 => format!(
            "SELECT '{DRAWN}' || nextval('tickets_id_seq'), lastval() = currval('tickets_id_seq') WHERE $1 <> ''"
        ),
        1 => format!("INSERT INTO tickets (port) VALUES ($1) RETURNING '{DRAWN}' || id, id = lastval()"),
        2 => format!("INSERT INTO tickets (port) SELECT $1 FROM generate_series(1, {rows}) RETURNING '{DRAWN}' || id"),
        _ => {
            let text = "SELECT count(*), count(DISTINCT id) FROM tickets WHERE port IN ($1, $2)";
            return Some(Statement::new(Reads, text, [dice.here(), dice.writable()]));
        }
    };
    Some(Statement::new(Writes, text, [dice.writable()]))
}

pub fn home_table(dice: &mut Dice) -> Option<Statement> {
    if !is_home(dice) {
        if dice.chance(0.3) {
            // Its columns change, so a prepared form of it may fail.
            return Some(Statement::plain("SELECT * FROM notices ORDER BY id").may_fail(&["55T03", "0A000"]));
        }
        let text = dice.pick(&HOME_LISTINGS)?;
        return Some(Statement::plain(text).may_fail(REPORT_COPY));
    }
    let text = dice.pick(&[
        "INSERT INTO notices (id, body) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET rank = notices.rank + 1",
        "UPDATE notices SET body = $2 WHERE id = $1 RETURNING rank::bigint",
        "DELETE FROM notices WHERE id = $1 AND body < $2",
        "INSERT INTO remarks VALUES ($1, $2), ($1, $2)",
        "DELETE FROM remarks WHERE notice = $1 OR body = $2",
    ])?;
    let parameters: [Value; 2] = [dice.number(1, IDS), dice.label()];
    Some(Statement::new(Writes, text, parameters).may_fail(BROKEN_RULE))
}

/// Its parameter has no type, and [`migration`] keeps changing the column's. Read as an integer, `007` loses its zeros.
pub fn retyped_column(dice: &mut Dice) -> Option<Statement> {
    let text =
        "INSERT INTO codes VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET code = excluded.code RETURNING code::text";
    is_home(dice).then(|| Statement::new(Writes, text, [dice.number(1, IDS), "007".into()]).may_fail(&["0A000"]))
}

/// Nothing else draws from this sequence, so the values are PostgreSQL's.
pub fn setval(dice: &mut Dice) -> Option<Statement> {
    let text = "SELECT setval('marks', $1), nextval('marks')";
    is_home(dice).then(|| Statement::new(Writes, text, [dice.number(1, 1000)]))
}

/// Whether it gets the lock depends on the moment, but it must not keep its transaction from being right.
pub fn advisory_lock(dice: &mut Dice) -> Option<Statement> {
    let text = "SELECT pg_try_advisory_xact_lock($1) IS NOT NULL";
    Some(Statement::new(Writes, text, [dice.number(1, 3)]).may_fail(&["55P03"]))
}

/// Raises an error that depends on the rows, with the code of one that does not.
pub fn quota(dice: &mut Dice) -> Option<Statement> {
    let (port, id) = (dice.holdings.site, dice.between(1, IDS));
    let text = format!(
        "DO 'BEGIN IF EXISTS (SELECT 1 FROM shipments WHERE port = ''{port}'' AND id = {id}) THEN \
         RAISE ''over quota'' USING ERRCODE = ''{OVER_QUOTA}''; END IF; END'"
    );
    Some(Statement::new(Writes, text, []).may_fail(&[OVER_QUOTA]))
}

/// Every site can run these, and no [`migration`] changes their types.
pub const HOME_LISTINGS: [&str; 4] = [
    "SELECT id, code::text FROM codes ORDER BY id",
    "SELECT id, body, rank::bigint FROM notices ORDER BY id",
    "SELECT notice, body, count(*) FROM remarks GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT * FROM remarked ORDER BY id",
];

pub fn is_home(dice: &Dice) -> bool {
    dice.holdings.site == dice.holdings.topology.sites[0]
}

pub fn migration(dice: &mut Dice) -> Vec<Statement> {
    let (number, wide) = (dice.between(1, 50), dice.pick(&["smallint", "integer", "bigint"]).unwrap_or_default());
    let texts = match dice.between(-5, 9) {
        -5 => {
            "CREATE TABLE copy (id integer PRIMARY KEY, code text); INSERT INTO copy SELECT id, code::text FROM codes; \
               DROP TABLE codes; ALTER TABLE copy RENAME TO codes"
                .into()
        }
        -4 | -3 => "ALTER TABLE codes ALTER code TYPE text".into(),
        -2 | -1 => "ALTER TABLE codes ALTER code TYPE integer USING code::integer".into(),
        0 => format!("ALTER TABLE notices ALTER rank TYPE {wide}"),
        1 => format!("ALTER TABLE notices ALTER rank TYPE {wide} USING rank / 2"),
        2 => format!("ALTER TABLE notices DROP IF EXISTS extra, ADD extra {wide} NOT NULL DEFAULT {number}"),
        3 => format!("ALTER TABLE notices ALTER rank SET DEFAULT {number}"),
        4 => format!(
            "ALTER TABLE notices DROP CONSTRAINT IF EXISTS low, ADD CONSTRAINT low CHECK (rank < {number} + 20)"
        ),
        5 => format!("ALTER TABLE notices ALTER body {} NOT NULL", if number < 20 { "SET" } else { "DROP" }),
        6 => "TRUNCATE remarks".into(),
        7 => "TRUNCATE notices CASCADE".into(),
        8 => "ALTER TABLE remarks RENAME TO old; ALTER TABLE old RENAME body TO gone; ALTER TABLE old ADD body text; \
              UPDATE old SET body = left(gone, 3); ALTER TABLE old DROP gone; ALTER TABLE old RENAME TO remarks"
            .into(),
        _ => format!(
            "ALTER TABLE remarks DROP CONSTRAINT about; \
             ALTER TABLE remarks ADD CONSTRAINT about FOREIGN KEY (notice) REFERENCES notices ON DELETE {}",
            dice.pick(&["CASCADE", "SET NULL", "RESTRICT"]).unwrap_or_default()
        ),
    };
    let statement = |text| Statement { kind: "ddl", ..Statement::new(Writes, text, []).may_fail(BROKEN_RULE) };
    texts.split("; ").map(statement).collect()
}
