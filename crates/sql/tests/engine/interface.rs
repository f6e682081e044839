//! What a session relies on: commands, descriptions, bulk loads and names for messages.

use tidemark_base::Fragment;
use tidemark_sql::{Command, CopyFormat, Modes, Severity, Tag, describe_key, split, table_name};
use tidemark_value::{Type, Value};

use crate::database::{Database, context};

const TABLE: &str = "CREATE TABLE t (port text, id int, n bigint DEFAULT 7, note text, PRIMARY KEY (port, id))";

fn command(text: &str) -> Result<Command, String> {
    split(text).map(|mut statements| statements.remove(0).command).map_err(|error| error.code.to_string())
}

#[test]
fn session_commands_are_told_from_engine_statements() {
    let set = |name: &str, value: Option<&str>, local| Command::Set {
        name: name.into(),
        value: value.map(Into::into),
        local,
    };
    for (text, expected) in [
        ("/* hello */ select 1", Command::Engine),
        (
            "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY",
            Command::Begin { modes: Modes { read_only: Some(true) }, start: false },
        ),
        ("end work", Command::Commit),
        ("SET LOCAL Tidemark.Max_Lag TO '500ms'", set("tidemark.max_lag", Some("500ms"), true)),
        ("SET search_path = a, \"B\"", set("search_path", Some("a, \"B\""), false)),
        ("SET extra_float_digits = -3", set("extra_float_digits", Some("-3"), false)),
        ("SET TIME ZONE DEFAULT", set("timezone", None, false)),
        ("SHOW tidemark.position", Command::Show(Some("tidemark.position".into()))),
        ("DEALLOCATE ALL", Command::Deallocate(None)),
    ] {
        assert_eq!(command(text), Ok(expected), "{text}");
    }
    for (text, code) in [
        ("ROLLBACK AND CHAIN", "0A000"),
        ("COPY t TO '/etc/passwd'", "0A000"),
        ("COPY t FROM STDIN (FORMAT nothing)", "22023"),
        ("BEGIN nothing", "42601"),
        ("BEGIN; SELEC 1", "42601"),
    ] {
        assert_eq!(command(text), Err(code.to_owned()), "{text}");
    }
    assert_eq!(split(" ; -- nothing").unwrap(), []);
}

#[test]
fn parameters_take_their_types_from_their_uses() {
    let Database { engine, mut memory, .. } = Database::new(TABLE);
    for (text, expected) in [
        ("SELECT $2 FROM t WHERE port = ANY ($1) AND id > $3 LIMIT $4", "text[] text integer bigint"),
        ("INSERT INTO t VALUES ($1, $2, $3)", "text integer bigint"),
        ("INSERT INTO t SELECT $1, $2", "text integer"),
        ("UPDATE t SET n = n + $1 WHERE id IN ($2, $3) AND _version = $4", "bigint integer integer bigint"),
        ("SELECT $1::uuid, coalesce($2, 1.5), '$9', CASE WHEN $3 THEN 1 END", "uuid numeric boolean"),
        ("SELECT $2::int", "42P18"),
    ] {
        let found = match engine.describe(text, &[], &mut memory) {
            Ok(description) => description.parameters.iter().map(Type::to_string).collect::<Vec<_>>().join(" "),
            Err(tidemark_sql::Error::Sql(error)) => error.code.to_string(),
            Err(stop) => panic!("{stop:?}"),
        };
        assert_eq!(found, expected, "{text}");
    }
    let declared = engine.describe("SELECT $1 + $2", &[Type::Unknown, Type::Int8], &mut memory).unwrap();
    assert_eq!(declared.parameters, [Type::Int8, Type::Int8]);
}

#[test]
fn columns_are_named_as_in_postgres() {
    let Database { engine, mut memory, .. } = Database::new(TABLE);
    let text = "SELECT t.id, n::text, 1::int, 1 + 1, abs(n), (SELECT max(n) FROM t), EXISTS (SELECT), ARRAY[1], 1 AS \"A\" FROM t";
    let description = engine.describe(text, &[], &mut memory).unwrap();
    let names: Vec<_> = description.columns.iter().flatten().map(|column| column.name.as_str()).collect();
    assert_eq!(names, ["id", "n", "int4", "?column?", "abs", "max", "exists", "array", "A"]);
}

#[test]
fn can_write_follows_the_functions_as_they_change() {
    let mut database = Database::new(TABLE);
    let mut after_defining = |name: &str, body: &str| {
        let create =
            format!("CREATE OR REPLACE FUNCTION {name}() RETURNS void AS 'BEGIN {body}; END' LANGUAGE plpgsql");
        database.run(&create).unwrap();
        let description = database.engine.describe("SELECT a()", &[], &mut database.memory).unwrap();
        (description.can_write, description.locks_rows)
    };
    assert_eq!(after_defining("a", "IF false THEN PERFORM b(); END IF"), (false, false));
    assert_eq!(after_defining("b", "PERFORM a(); DELETE FROM t"), (true, false));
    assert_eq!(after_defining("b", "PERFORM * FROM t FOR UPDATE"), (true, true));
    assert_eq!(after_defining("b", "NULL"), (false, false));
}

#[test]
fn a_plan_made_inside_one_transactions_ddl_is_not_used_in_anothers() {
    let mut database = Database::new("");
    let script = |value| format!("CREATE FUNCTION f() RETURNS int AS 'SELECT {value}' LANGUAGE sql; SELECT f()");
    assert_eq!(database.answer(&(script(1) + "; SELECT 1 / 0")), "22012");
    assert_eq!(database.answer(&script(2)), "2");
}

#[test]
fn a_row_of_a_copy_is_reserved_even_if_it_is_then_refused() {
    let mut database =
        Database::new("CREATE TABLE t (port text, code varchar(1), note text, PRIMARY KEY (port, code))");
    let Ok(Command::CopyIn { insert, .. }) = command("COPY t (port, code, note) FROM STDIN") else {
        panic!("not COPY FROM");
    };
    // It is refused before its long value is used, which would be counted in any case.
    let rows = [[Value::text("SGSIN"), Value::text("too long"), Value::text("x".repeat(5 << 20))]];
    let mut held = 0;
    let answer = database.transaction(|Database { engine, memory, .. }| {
        let types = engine.describe(&insert, &[], memory)?.parameters.clone();
        let answer = engine.execute_many(&insert, &types, rows, Default::default(), &mut context(), memory);
        held = memory.bytes_held;
        answer
    });
    assert!(answer.is_err() && held >= 5 << 20, "{held}");
}

#[test]
fn copy_loads_a_hundred_thousand_rows_and_gives_them_back() {
    let mut database = Database::new(TABLE);
    let Ok(Command::CopyIn { insert, options, .. }) = command("COPY t (id, note, port) FROM STDIN WITH CSV HEADER")
    else {
        panic!("not COPY FROM");
    };
    assert_eq!((options.format, options.delimiter, options.header), (CopyFormat::Csv, b',', true));
    let note = Value::text("x".repeat(340));
    let rows = (0..100_000).map(|id| [Value::Int(id), note.clone(), Value::text("SGSIN")]);
    let answer = database.transaction(|Database { engine, memory, .. }| {
        let types = engine.describe(&insert, &[], memory)?.parameters.clone();
        engine.execute_many(&insert, &types, rows, Default::default(), &mut context(), memory)
    });
    assert_eq!(answer.unwrap().tag, Tag::Copy(100_000));
    let Ok(Command::CopyOut { query, .. }) = command("COPY (SELECT sum(n), max(id) FROM t) TO STDOUT") else {
        panic!("not COPY TO");
    };
    assert_eq!(database.answer(&query), "700000,99999");
}

#[test]
fn notices_and_errors_say_what_happened() {
    let mut database = Database::new(TABLE);
    let notices = database.run("DO $$ BEGIN RAISE WARNING '%%% %', ARRAY[1], NULL; END $$").unwrap().unwrap().notices;
    assert_eq!((notices[0].severity, notices[0].fields.message.as_str()), (Severity::Warning, "%{1} <NULL>"));
    let error = database.run("INSERT INTO t VALUES ('SGSIN', 1), ('SGSIN', 1)").unwrap_err();
    assert_eq!(error.detail.as_deref(), Some("Key (port, id)=(SGSIN, 1) already exists."));
}

#[test]
fn ddl_writes_only_what_it_names_and_keys_can_be_put_in_words() {
    let mut database = Database::new("CREATE TABLE other (port text PRIMARY KEY) WITH (tidemark.owner_column = port)");
    database.execute(TABLE, &[]).unwrap();
    database.execute("INSERT INTO t VALUES ('AE1', 5)", &[]).unwrap();
    let keys = database.memory.uncommitted_keys();
    let words: Vec<_> = keys.iter().map(|key| describe_key(key, &mut database.memory)).collect();
    assert_eq!(words, ["index t_pkey", "the schema", "table t", "t (AE1, 5)"]);
    assert_eq!(table_name(Fragment::of(&keys[3]), &mut database.memory), "t");
    database.execute("DROP TABLE t", &[]).unwrap();
    assert_eq!(describe_key(&keys[3], &mut database.memory), "a table or index that has been dropped");
}

#[test]
fn a_room_is_swept_once_no_session_holds_its_lock() {
    use tidemark_base::{Access, Direction, Tick};
    use tidemark_sql::advisory::{self, Claim, ClaimResult, Holding};
    use tidemark_sql::temporary::{Room, rooms, sweep, unswept};

    let memory = &mut Database::new("").memory;
    let claim = |holder, number, wanted, seconds: u64, access: &mut dyn Access| {
        let (holding, now) = (Holding { number, ..Holding::default() }, Tick(seconds * 1_000_000));
        assert_eq!(Claim { holder, holding, wanted, now, request: None }.make(access).unwrap(), ClaimResult::Granted);
        advisory::sweep(&advisory::unswept(now, access).unwrap(), access).unwrap();
        // Only the room of the node that dies is left to the background.
        let keys = unswept(None, access).unwrap();
        assert_eq!(keys.len(), usize::from(holder == 8));
        sweep(&keys, access).unwrap();
        let rows = access.scan(&rooms(access).span(), Direction::Forward, 9).unwrap().rows;
        Vec::from_iter(rows.iter().map(|(_, row)| row.value[0]))
    };
    for holder in [2, 4] {
        let lock = Room::new_lock(holder);
        claim(holder, 1, Some(lock), 0, memory);
        memory.put(Room::of(lock).unwrap().stored(b"key", memory), vec![holder as u8].into()).unwrap();
    }
    memory.commit();
    // The first session ends, and the node of the second dies.
    assert_eq!(claim(2, 2, None, 0, memory), [4]);
    assert_eq!(claim(6, 1, Some(Room::new_lock(6)), 60, memory), [4]);
    assert_eq!(claim(8, 1, Some(Room::new_lock(8)), 3600, memory), [0; 0]);
}
