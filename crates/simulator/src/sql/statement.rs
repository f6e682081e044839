//! The SQL that simulated clients send, and a model of what each statement must answer.

use std::collections::{BTreeMap, BTreeSet};

/// The tables that random topologies place copies of.
pub const TABLES: [&str; 2] = ["berths", "slots"];
/// Every transaction that writes leaves its number in a row, after this text. The disks then show what committed.
pub const RECEIPT_MARK: &str = "receipt#";
/// Where a site may be lost, the ids of `slots` begin here, so that a key on a disk shows which table it is of.
pub const FIRST_SLOT: u8 = 100;
pub const READER: &str = "auditor";
/// Of `n`, where it is a counter.
pub const BOUND: i64 = 10;

/// The primary key of a row, with its table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub table: &'static str,
    pub owner: String,
    pub id: u8,
}

#[derive(Clone, Debug)]
pub enum Statement {
    /// Several statements, which are sent before all others and are not judged.
    MakeSchema,
    Get(Key),
    GetForUpdate(Key),
    /// Only compares the value, so a summary of the row can answer it.
    IsAbove(Key, i64),
    /// This and the next three run under `tidemark.counters`. Of each number, only its [`side`] is judged.
    Look {
        key: Key,
        for_update: bool,
    },
    LookAtAll {
        table: &'static str,
        owner: String,
    },
    /// Adds to the row if it is there, and shows the result.
    Shift(Key, i64),
    /// Follows a statement that shows the row, and assigns that number plus this one. It is judged as an addition.
    WriteBack(Key, i64),
    /// Names no owner, so it covers all that the site holds.
    Sum(&'static str),
    /// Inserts the row or adds to it. If it shows the result, a block that contains it can conflict.
    Add {
        key: Key,
        amount: i64,
        shows_result: bool,
    },
    /// Inserts the row or replaces its value.
    Set(Key, i64),
    /// An owner's rows whose values lie between two, which an index can answer.
    Find {
        table: &'static str,
        owner: String,
        from: i64,
        to: i64,
    },
    Delete(Key),
    /// Calls a function, which reads an owner's berths and, on one of its branches, writes a row of `slots`.
    Book {
        slot: Key,
        berth_owner: String,
    },
    /// Replaces that function by one that shows this number beside its result.
    SetBonus(i64),
    /// Only first in a transaction, and with [`Self::CreateTable`] next.
    DropTable(&'static str),
    CreateTable(&'static str),
    /// Unless the nodes build indexes, it changes only what writes have to do.
    CreateIndex(&'static str),
    DropIndex(&'static str),
    /// No two rows of one owner may then have the same value.
    CreateUnique(&'static str),
    DropUnique(&'static str),
    /// Takes too long for a session's own thread, and for the leader's.
    Compute,
    DivideByZero,
    Receipt {
        site: String,
        request: usize,
    },
}

/// The rows of both tables at all sites, and the function, after some prefix of the serial order.
#[derive(Clone, Default)]
pub struct Model {
    pub rows: BTreeMap<Key, i64>,
    /// The tables that have a unique index.
    pub unique: BTreeSet<&'static str>,
    bonus: i64,
}

fn schema() -> String {
    let table = |name| Statement::CreateTable(name).sql().0 + ";";
    let receipts = "CREATE TABLE receipts (port text, id bigint, mark text, PRIMARY KEY (port, id));";
    let (tables, function) = (TABLES.map(table).concat(), Statement::SetBonus(0).sql().0);
    format!("{tables} {receipts} {function}; CREATE ROLE {READER} IN ROLE tidemark_reader")
}

/// All that a transaction relies on of a counter.
pub fn side(n: i64) -> String {
    format!("{:?}", n.cmp(&BOUND))
}

/// The numbers in an answer that has one column.
pub fn numbers(answer: &str) -> impl Iterator<Item = i64> {
    answer.split(' ').filter_map(|row| row.strip_prefix('[')?.strip_suffix(']')?.parse().ok())
}

impl Statement {
    pub fn uses_counter(&self) -> bool {
        matches!(self, Self::Look { .. } | Self::LookAtAll { .. } | Self::Shift(..) | Self::WriteBack(..))
    }

    /// What its `answer` tells the client to rely on, after the one `before`.
    pub fn relied_on(&self, answer: &str, before: &str) -> String {
        let tag = answer.rsplit("] ").next().unwrap_or_default();
        let sides: String = match self {
            Self::WriteBack(_, amount) => numbers(before).map(|n| side(n + amount)).collect(),
            _ if self.uses_counter() => numbers(answer).map(side).collect(),
            _ => return answer.to_owned(),
        };
        format!("{sides} {tag}")
    }

    /// Its text, and the values of its parameters.
    pub fn sql(&self) -> (String, Vec<String>) {
        let (row, of) = ("WHERE port = $1 AND id = $2", |key: &Key| vec![key.owner.clone(), key.id.to_string()]);
        let upsert = |table| format!("INSERT INTO {table} VALUES ($1, $2, $3) ON CONFLICT (port, id) DO UPDATE SET");
        match self {
            Self::MakeSchema => (schema(), Vec::new()),
            Self::Get(key) => (format!("SELECT n FROM {} {row}", key.table), of(key)),
            Self::IsAbove(key, bound) => {
                (format!("SELECT n > $3 FROM {} {row}", key.table), [of(key), vec![bound.to_string()]].concat())
            }
            Self::GetForUpdate(key) => (format!("SELECT n FROM {} {row} FOR UPDATE", key.table), of(key)),
            Self::Look { key, for_update: false } => Self::Get(key.clone()).sql(),
            Self::Look { key, for_update: true } => Self::GetForUpdate(key.clone()).sql(),
            Self::LookAtAll { table, owner } => {
                (format!("SELECT n FROM {table} WHERE port = $1 ORDER BY id"), vec![owner.clone()])
            }
            Self::Shift(key, amount) => {
                let text = format!("UPDATE {} SET n = n + $3 {row} RETURNING n", key.table);
                (text, [of(key), vec![amount.to_string()]].concat())
            }
            // Its client has added the number that it was shown.
            Self::WriteBack(key, n) => {
                (format!("UPDATE {} SET n = $3 {row}", key.table), [of(key), vec![n.to_string()]].concat())
            }
            Self::Sum(table) => (format!("SELECT count(*), coalesce(sum(n), 0) FROM {table}"), Vec::new()),
            Self::Add { key, amount, shows_result } => {
                let (table, returning) = (key.table, if *shows_result { "RETURNING n" } else { "" });
                let text = format!("{} n = {table}.n + excluded.n {returning}", upsert(table));
                (text, [of(key), vec![amount.to_string()]].concat())
            }
            Self::Set(key, n) => {
                (format!("{} n = excluded.n", upsert(key.table)), [of(key), vec![n.to_string()]].concat())
            }
            Self::Find { table, owner, from, to } => (
                format!("SELECT id, n FROM {table} WHERE port = $1 AND n >= $2 AND n <= $3 ORDER BY n, id"),
                vec![owner.clone(), from.to_string(), to.to_string()],
            ),
            Self::Delete(key) => (format!("DELETE FROM {} {row}", key.table), of(key)),
            Self::Book { slot, berth_owner } => {
                ("SELECT book($1, $2, $3)".into(), [of(slot), vec![berth_owner.clone()]].concat())
            }
            Self::SetBonus(bonus) => {
                let text = format!(
                    "CREATE OR REPLACE FUNCTION book(here text, slot bigint, there text) RETURNS text LANGUAGE plpgsql AS $$
                     DECLARE total bigint; BEGIN
                       SELECT coalesce(sum(n), 0) INTO total FROM berths WHERE port = there;
                       IF total % 3 = 2 THEN RETURN '-1'; END IF;
                       INSERT INTO slots VALUES (here, slot, total % 7) ON CONFLICT (port, id)
                         DO UPDATE SET n = slots.n + excluded.n RETURNING n INTO total;
                       RETURN total::text || '+{bonus}';
                     END $$"
                );
                (text, Vec::new())
            }
            Self::DropTable(table) => (format!("DROP TABLE {table}"), Vec::new()),
            Self::CreateTable(table) => (
                format!("CREATE TABLE {table} (port text, id bigint, n bigint NOT NULL, PRIMARY KEY (port, id))"),
                Vec::new(),
            ),
            Self::CreateIndex(table) => (format!("CREATE INDEX IF NOT EXISTS {table}_n ON {table} (n)"), Vec::new()),
            Self::DropIndex(table) => (format!("DROP INDEX IF EXISTS {table}_n"), Vec::new()),
            Self::CreateUnique(table) => {
                (format!("CREATE UNIQUE INDEX IF NOT EXISTS {table}_unique ON {table} (port, n)"), Vec::new())
            }
            Self::DropUnique(table) => (format!("DROP INDEX IF EXISTS {table}_unique"), Vec::new()),
            Self::Compute => ("SELECT count(*) FROM generate_series(1, 60000)".into(), Vec::new()),
            Self::DivideByZero => ("SELECT 1 / count(*) FROM generate_series(1, 0)".into(), Vec::new()),
            // An update, so that a request that took effect twice would show at two positions.
            Self::Receipt { site, request } => {
                let parameters = vec![site.clone(), request.to_string(), format!("{RECEIPT_MARK}{request};")];
                (format!("{} mark = excluded.mark", upsert("receipts")), parameters)
            }
        }
    }

    /// The same, with the parameters written into the text.
    pub fn literal_sql(&self) -> String {
        let (text, parameters) = self.sql();
        (1..)
            .zip(parameters)
            .fold(text, |text, (number, value)| text.replace(&format!("${number}"), &format!("'{value}'")))
    }

    /// Whether it reads any rows of a table and owner for which `is_wanted`. No owner stands for all.
    pub fn reads(&self, is_wanted: impl Fn(&str, Option<&str>) -> bool) -> bool {
        match self {
            Self::Get(key) | Self::IsAbove(key, _) | Self::Look { key, .. } => is_wanted(key.table, Some(&key.owner)),
            Self::Sum(table) => is_wanted(table, None),
            Self::Find { table, owner, .. } | Self::LookAtAll { table, owner } => is_wanted(table, Some(owner)),
            Self::Book { berth_owner, .. } => is_wanted("berths", Some(berth_owner)),
            _ => false,
        }
    }

    /// The row that it may write or lock.
    pub fn written_key(&self) -> Option<&Key> {
        match self {
            Self::GetForUpdate(key)
            | Self::Add { key, .. }
            | Self::Set(key, _)
            | Self::Delete(key)
            | Self::Look { key, for_update: true }
            | Self::Shift(key, _)
            | Self::WriteBack(key, _)
            | Self::Book { slot: key, .. } => Some(key),
            _ => None,
        }
    }

    pub fn changes_schema(&self) -> bool {
        matches!(
            self,
            Self::SetBonus(_)
                | Self::DropTable(_)
                | Self::CreateTable(_)
                | Self::CreateIndex(_)
                | Self::DropIndex(_)
                | Self::CreateUnique(_)
                | Self::DropUnique(_)
        )
    }
}

impl Model {
    /// Runs a statement, and gives its rows and command tag. `is_held` says which owners of a table its site has.
    pub fn run(&mut self, statement: &Statement, is_held: impl Fn(&str, &str) -> bool) -> String {
        match statement {
            Statement::Get(key) | Statement::GetForUpdate(key) => {
                self.rows.get(key).map_or_else(|| "SELECT 0".into(), |n| format!("[{n}] SELECT 1"))
            }
            Statement::IsAbove(key, bound) => match self.rows.get(key) {
                Some(n) => format!("[{}] SELECT 1", if n > bound { "t" } else { "f" }),
                None => "SELECT 0".into(),
            },
            Statement::Look { key, .. } => self.shift(key, 0, "SELECT"),
            Statement::Shift(key, amount) | Statement::WriteBack(key, amount) => self.shift(key, *amount, "UPDATE"),
            Statement::LookAtAll { table, owner } => {
                let rows = self.rows.iter().filter(|(key, _)| key.table == *table && key.owner == *owner);
                format!("{} SELECT {}", String::from_iter(rows.clone().map(|(_, &n)| side(n))), rows.count())
            }
            Statement::Sum(table) => {
                let (count, sum) = self.total(|key| key.table == *table && is_held(table, &key.owner));
                format!("[{count},{sum}] SELECT 1")
            }
            Statement::Add { key, amount, shows_result } => match self.add(key, *amount) {
                n if *shows_result => format!("[{n}] INSERT 0 1"),
                _ => "INSERT 0 1".into(),
            },
            Statement::Set(key, n) => {
                self.rows.insert(key.clone(), *n);
                "INSERT 0 1".into()
            }
            Statement::Find { table, owner, from, to } => {
                let rows = self.rows.iter().filter(|(key, _)| key.table == *table && key.owner == *owner);
                let found =
                    BTreeSet::from_iter(rows.map(|(key, &n)| (n, key.id)).filter(|(n, _)| (from..=to).contains(&n)));
                let rows = found.iter().map(|(n, id)| format!("[{id},{n}] "));
                format!("{}SELECT {}", String::from_iter(rows), found.len())
            }
            Statement::Delete(key) => format!("DELETE {}", u8::from(self.rows.remove(key).is_some())),
            Statement::Book { slot, berth_owner } => {
                let (_, total) = self.total(|key| key.table == "berths" && key.owner == *berth_owner);
                match total % 3 {
                    2 => "[-1] SELECT 1".into(),
                    _ => format!("[{}+{}] SELECT 1", self.add(slot, total % 7), self.bonus),
                }
            }
            Statement::SetBonus(bonus) => {
                self.bonus = *bonus;
                "CREATE FUNCTION".into()
            }
            Statement::DropTable(table) => {
                self.rows.retain(|key, _| key.table != *table);
                self.unique.remove(table);
                "DROP TABLE".into()
            }
            Statement::CreateTable(_) => "CREATE TABLE".into(),
            Statement::CreateIndex(_) => "CREATE INDEX".into(),
            Statement::DropIndex(_) => "DROP INDEX".into(),
            Statement::CreateUnique(table) => {
                self.unique.insert(table);
                "CREATE INDEX".into()
            }
            Statement::DropUnique(table) => {
                self.unique.remove(table);
                "DROP INDEX".into()
            }
            Statement::Compute => "[60000] SELECT 1".into(),
            Statement::MakeSchema | Statement::DivideByZero => "no commit".into(),
            Statement::Receipt { .. } => "INSERT 0 1".into(),
        }
    }

    fn shift(&mut self, key: &Key, amount: i64, verb: &str) -> String {
        let Some(n) = self.rows.get_mut(key) else { return format!(" {verb} 0") };
        *n += amount;
        format!("{} {verb} 1", side(*n))
    }

    fn add(&mut self, key: &Key, amount: i64) -> i64 {
        *self.rows.entry(key.clone()).and_modify(|n| *n += amount).or_insert(amount)
    }

    fn total(&self, is_counted: impl Fn(&Key) -> bool) -> (usize, i64) {
        self.rows.iter().filter(|(key, _)| is_counted(key)).fold((0, 0), |(count, sum), (_, n)| (count + 1, sum + n))
    }
}
