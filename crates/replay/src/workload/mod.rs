//! Makes random requests: it picks some statements, a way to send them, and settings.

mod dice;
mod relations;
mod statements;

pub use dice::Dice;
use rand::seq::IndexedRandom;
pub use relations::HOME_LISTINGS;
use statements::KINDS;

use crate::script::{Action, Bound, Effect, Position, Request, Statement, Value};

pub const SCHEMA: &str = include_str!("schema.sql");

/// What `--skip` can name, beside the kinds of statement.
const FEATURES: [&str; 13] = [
    "ddl",
    "portal",
    "row-limit-on-writes",
    "after",
    "late-after",
    "at",
    "reused-id",
    "write-under-at",
    "contention",
    "savepoint",
    "cursor",
    "migration",
    "time-zone",
];

/// These mean the rows, the locks or the counters of the client's own site.
const NOT_FOR_GUESTS: [&str; 4] = ["no-owner", "advisory-lock", "setval", "contention"];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Mix {
    /// Every kind of statement, sent in every way
    Everything = 0,
    /// Mostly single bookings, cancellations and quotes, as in the freight workload, with a little of the rest
    Bookings = 1,
}

pub struct Workload<'a> {
    pub dice: Dice<'a>,
    pub mix: Mix,
    pub skipped: &'a [String],
    /// Whether its client is connected to another site than the one whose requests it makes.
    pub is_guest: bool,
}

type Exchanges = Vec<Vec<Action>>;

pub fn skippable_names() -> Vec<&'static str> {
    KINDS.iter().map(|kind| kind.name).chain(FEATURES).collect()
}

impl Workload<'_> {
    /// `latest` is the position of some recent commit, at any site.
    pub fn random_request(&mut self, latest: &Position) -> Request {
        self.begin_request();
        let is_lone = self.dice.chance(if self.mix == Mix::Bookings { 0.9 } else { 0.35 });
        let (count, only_reads) = if is_lone { (1, false) } else { (self.dice.between(2, 4), self.dice.chance(0.3)) };
        let mut statements = Vec::from_iter((0..count).map(|_| self.statement(only_reads)));
        let bound = self.add_settings(&mut statements, latest);
        self.frame(statements, bound)
    }

    /// A block that reads `row` of the pools, perhaps after a partner's sailing, and then changes it. It has the same first
    /// statement each time that it is made with the same `variant`, so that a node can recognise a retry.
    pub fn contended_block(&mut self, row: &[Value; 2], variant: i64, is_retry: bool) -> Request {
        self.begin_request();
        let partner = statements::read_hot_sailing(&mut self.dice).filter(|_| variant % 2 == 0);
        let mut statements = vec![Statement::plain("BEGIN"), statements::read_pool(row, variant >= 2)];
        statements.extend(partner.into_iter().chain([statements::add_to_pool(&mut self.dice, row, None)]));
        statements.push(Statement::plain("COMMIT"));
        let exchanges = statements.into_iter().map(|statement| self.pipeline(vec![statement])).collect();
        self.request(if is_retry { "retried-block" } else { "contended-block" }, exchanges)
    }

    /// The read of a compare-and-set on `row`, or else its write.
    pub fn compare_and_set(&mut self, row: &[Value; 2], is_write: bool) -> Request {
        self.begin_request();
        let read = statements::read_pool(row, false);
        let version = read.remember_as.as_ref().map(|name| self.dice.recall(name));
        let statement = if is_write { statements::add_to_pool(&mut self.dice, row, version) } else { read };
        let exchange = self.pipeline(vec![statement]);
        self.request("compare-and-set", vec![exchange])
    }

    /// A change to the schema, sometimes with other statements before or after it.
    pub fn schema_change(&mut self) -> Request {
        self.begin_request();
        let count = if self.dice.chance(0.5) { 0 } else { self.dice.between(1, 3) };
        let mut statements = Vec::from_iter((0..count).map(|_| self.statement(false)));
        statements.insert(self.dice.between(0, count) as usize, statements::schema_change(&mut self.dice));
        // Such a request runs under the scope 'all', and the others under 'held'.
        if statements.iter().any(Statement::may_drop_values) {
            statements.iter_mut().for_each(Statement::do_without_scope);
        }
        self.frame(statements, Bound::None)
    }

    /// A change to the shape of the home tables. `None` at any other site.
    pub fn migration(&mut self) -> Option<Request> {
        self.begin_request();
        let statements = relations::is_home(&self.dice).then(|| relations::migration(&mut self.dice))?;
        Some(self.frame(statements, Bound::None))
    }

    pub fn first_rows(&mut self) -> Request {
        self.begin_request();
        let statements = statements::first_rows(&mut self.dice);
        Request { has_id: true, always_stamps: true, ..self.request("string", vec![vec![Action::Query(statements)]]) }
    }

    /// Writes nothing but a row with its `tx`.
    pub fn stamp(&mut self) -> Request {
        self.begin_request();
        self.stamped(Vec::new())
    }

    pub fn read_after(&mut self, position: &Position, statement: Statement) -> Request {
        self.begin_request();
        let query = Action::Query(vec![set("after", position), Statement { kind: "final-state", ..statement }]);
        Request { bound: Bound::AtLeast(position.clone()), ..self.request("string", vec![vec![query]]) }
    }

    /// As [`Self::read_after`], with a statement that is parsed only once on each connection.
    pub fn prepared_read_after(&mut self, position: &Position, statement: Statement) -> Request {
        self.begin_request();
        let run = |statement, is_prepared| {
            let bind = Action::Bind { portal: "", statement, is_prepared, wants_binary: false };
            vec![bind, Action::Execute { portal: "", row_limit: 0 }]
        };
        let read = Statement { kind: "final-state", ..statement };
        let actions = [run(set("after", position), false), run(read, true), vec![Action::Sync]].concat();
        Request { bound: Bound::AtLeast(position.clone()), ..self.request("pipeline", vec![actions]) }
    }

    /// Gives `fee()` a new value, and makes `scratch` anew. Its types stay, so that a prepared read has no cause to fail.
    pub fn new_definitions(&mut self) -> Request {
        self.begin_request();
        let number = self.dice.request;
        let texts = [
            format!("CREATE OR REPLACE FUNCTION fee() RETURNS bigint AS 'SELECT {number}::bigint' LANGUAGE sql"),
            "DROP TABLE IF EXISTS scratch".into(),
            format!(
                "CREATE TABLE scratch (port text, id integer, extra bigint DEFAULT {number}, PRIMARY KEY (port, id))"
            ),
        ];
        let changes = texts.map(|text| Statement { kind: "ddl", ..Statement::new(Effect::Writes, text, []) });
        self.stamped(changes.into())
    }

    pub fn scratch_row(&mut self, position: &Position) -> Request {
        self.begin_request();
        let insert =
            Statement::new(Effect::Writes, "INSERT INTO scratch (port, id) VALUES ($1, 1)", [self.dice.here()]);
        let request = self.stamped(vec![set("after", position), Statement { kind: "scratch", ..insert }]);
        Request { bound: Bound::AtLeast(position.clone()), ..request }
    }

    /// One query string that also writes a row with its `tx`, and may be repeated.
    fn stamped(&mut self, mut statements: Vec<Statement>) -> Request {
        statements.push(statements::stamp(&mut self.dice));
        Request { has_id: true, always_stamps: true, ..self.request("string", vec![vec![Action::Query(statements)]]) }
    }

    /// Whether to use a feature this time.
    pub fn uses(&mut self, feature: &str, probability: f64) -> bool {
        assert!(FEATURES.contains(&feature), "{feature} is not listed");
        self.dice.chance(probability) && !self.is_skipped(feature)
    }

    fn is_skipped(&self, name: &str) -> bool {
        self.skipped.iter().any(|skipped| skipped == name) || self.is_guest && NOT_FOR_GUESTS.contains(&name)
    }

    fn begin_request(&mut self) {
        self.dice.request = self.dice.fresh_numbers(1);
    }

    fn request(&self, style: &'static str, exchanges: Exchanges) -> Request {
        let (number, site) = (self.dice.request, self.dice.holdings.site.into());
        let is_forwarded = self.is_guest;
        Request {
            number,
            site,
            is_forwarded,
            style,
            exchanges,
            has_id: false,
            always_stamps: false,
            bound: Bound::None,
        }
    }

    fn statement(&mut self, only_reads: bool) -> Statement {
        loop {
            let kind = KINDS.choose_weighted(&mut self.dice.random, |kind| kind.weights[self.mix as usize]);
            let kind = kind.expect("the weights are valid");
            let statement = (kind.make)(&mut self.dice).filter(|_| !self.is_skipped(kind.name));
            if let Some(statement) = statement.filter(|statement| !only_reads || statement.effect == Effect::Reads) {
                return Statement { kind: kind.name, ..statement };
            }
        }
    }

    fn add_settings(&mut self, statements: &mut Vec<Statement>, latest: &Position) -> Bound {
        if self.dice.chance(0.03) {
            // Short enough to race with the commit.
            let text = format!("SET statement_timeout = {}", self.dice.between(1, 40));
            let reference_text = Some("SET statement_timeout = 0".into());
            statements.insert(0, Statement { kind: "timeout", reference_text, ..Statement::plain(text) });
        }
        if self.dice.chance(0.03) {
            statements.insert(0, set("max_lag", self.dice.pick(&["0", "100ms"]).unwrap_or_default()));
        }
        if self.uses("time-zone", 0.05) {
            // Every node has plans for this text, from sessions in other zones.
            let zone = self.dice.pick(&["UTC", "Asia/Kolkata", "Europe/Amsterdam"]).unwrap_or_default();
            let shown =
                "SELECT at, at::text FROM (SELECT timestamptz '2024-03-30 12:00' + interval '1 day') later (at)";
            let texts = [format!("SELECT set_config('TimeZone', '{zone}', true)"), shown.into()];
            statements.splice(..0, texts.map(|text| Statement { kind: "time-zone", ..Statement::plain(text) }));
        }
        let last = statements.len() - 1;
        if self.uses("after", 0.04) {
            statements.insert(0, set("after", latest));
        } else if self.uses("late-after", 0.03) {
            // It is in force for one statement, which need be neither the first nor the last.
            statements.insert(last, set("after", latest));
            statements.extend([Statement::plain("RESET tidemark.after"), Statement::plain("SELECT 1")]);
        } else if statements.iter().all(|statement| statement.effect == Effect::Reads) && self.uses("at", 0.04) {
            statements.insert(0, set("at", latest));
            return Bound::Exactly(latest.clone());
        } else {
            return Bound::None;
        }
        Bound::AtLeast(latest.clone())
    }

    fn frame(&mut self, mut statements: Vec<Statement>, bound: Bound) -> Request {
        let effect = statements.iter().map(|statement| statement.effect).max();
        // A guest's must be sure to run at its site.
        let always_stamps = effect == Some(Effect::Writes) || self.is_guest && effect > Some(Effect::Reads);
        if always_stamps {
            statements.push(statements::stamp(&mut self.dice));
        }
        let has_id = self.dice.chance(0.3);
        // Otherwise the client sets the id ahead of the first exchange.
        if has_id && self.dice.chance(0.4) {
            let (id, text) = (format!("r{}", self.dice.request), "SELECT set_config('tidemark.request_id', $1, false)");
            let statement = match self.dice.chance(0.5) {
                true => set("request_id", &id),
                false => Statement::new(Effect::Reads, text, [id.into()]),
            };
            statements.insert(0, Statement { kind: "id-in-request", ..statement });
        }
        let is_read_only = effect == Some(Effect::Reads) && self.dice.chance(0.5);
        let begin = Statement::plain(if is_read_only { "BEGIN READ ONLY" } else { "BEGIN" });
        let (style, exchanges) = self.choose_style(statements, begin, bound == Bound::None);
        Request { has_id, always_stamps, bound, ..self.request(style, exchanges) }
    }

    fn choose_style(
        &mut self,
        statements: Vec<Statement>,
        begin: Statement,
        may_add_portal: bool,
    ) -> (&'static str, Exchanges) {
        let end = Statement::plain(if self.dice.chance(0.05) { "ROLLBACK" } else { "COMMIT" });
        let in_block = |statements| [vec![begin.clone()], statements, vec![end.clone()]].concat();
        let is_mostly_one_piece = self.mix == Mix::Bookings && self.dice.chance(0.8);
        let style = self.dice.between(0, if is_mostly_one_piece { 4 } else { 11 });
        let may_add_portal = may_add_portal && !begin.text.ends_with("ONLY");
        // PostgreSQL does not change a table that an open portal uses, and an id must come before the first query.
        let may_add_portal =
            may_add_portal && statements.iter().all(|one| !["ddl", "id-in-request"].contains(&one.kind));
        match style {
            10 if may_add_portal && self.uses("portal", 1.0) => ("portal", self.beside_portal(statements)),
            9 if may_add_portal && self.uses("cursor", 0.3) => ("cursor", self.beside_cursor(statements)),
            8 if self.uses("savepoint", 0.7) => {
                let statements = in_block(self.with_savepoints(statements, true));
                ("savepoints", statements.into_iter().map(|one| self.alone(one)).collect())
            }
            5 if self.uses("savepoint", 0.3) => {
                ("savepoints-in-string", vec![vec![Action::Query(in_block(self.with_savepoints(statements, false)))]])
            }
            7..=10 => ("block", in_block(statements).into_iter().map(|one| self.alone(one)).collect()),
            5 => ("block-in-string", vec![vec![Action::Query(in_block(statements))]]),
            _ if style < 2 || statements.iter().any(is_copy) => ("string", vec![vec![Action::Query(statements)]]),
            6 => ("flushes", self.with_flushes(statements)),
            11 if may_add_portal && self.uses("row-limit-on-writes", 0.3) => ("row-limit", self.cut_short(statements)),
            11 => ("block-in-pipeline", vec![self.pipeline(in_block(statements))]),
            _ => ("pipeline", vec![self.pipeline(statements)]),
        }
    }

    fn bind(&mut self, portal: &'static str, statement: Statement) -> Action {
        // A statement that has its values written into it is not worth keeping.
        // Nor is one whose parameters change their types: PostgreSQL would keep the first.
        // It would keep the moment of a local time too.
        let is_prepared = self.dice.chance(0.7)
            && !["ddl", "retyped-column", "time-zone"].contains(&statement.kind)
            && !statement.text.starts_with("SET");
        let wants_binary = self.dice.chance(0.3) && statement.remember_as.is_none();
        Action::Bind { portal, statement, is_prepared, wants_binary }
    }

    fn extended(&mut self, statement: Statement) -> Vec<Action> {
        vec![self.bind("", statement), Action::Execute { portal: "", row_limit: 0 }]
    }

    fn pipeline(&mut self, statements: Vec<Statement>) -> Vec<Action> {
        statements.into_iter().flat_map(|statement| self.extended(statement)).chain([Action::Sync]).collect()
    }

    fn alone(&mut self, statement: Statement) -> Vec<Action> {
        match is_copy(&statement) || self.dice.chance(0.5) {
            true => vec![Action::Query(vec![statement])],
            false => self.pipeline(vec![statement]),
        }
    }

    /// No BEGIN, but the client reads each answer before it sends the Sync that commits.
    fn with_flushes(&mut self, statements: Vec<Statement>) -> Exchanges {
        let flushed = statements.into_iter().map(|statement| [self.extended(statement), vec![Action::Flush]].concat());
        flushed.chain([vec![Action::Sync]]).collect()
    }

    /// A block that fetches a few more rows from one portal after each of its other statements.
    fn beside_portal(&mut self, statements: Vec<Statement>) -> Exchanges {
        let listing = statements::listing(&mut self.dice);
        let mut exchanges = vec![self.alone(Statement::plain("BEGIN")), vec![self.bind("p", listing), Action::Sync]];
        for statement in statements {
            exchanges.push(self.alone(statement));
            let row_limit = self.dice.between(1, 8) as i32;
            exchanges.push(vec![Action::Execute { portal: "p", row_limit }, Action::Sync]);
        }
        exchanges.push(self.alone(Statement::plain("COMMIT")));
        exchanges
    }

    /// The same with a cursor that is declared in SQL.
    fn beside_cursor(&mut self, statements: Vec<Statement>) -> Exchanges {
        let listing = statements::listing(&mut self.dice);
        let declare = Statement { text: format!("DECLARE c SCROLL CURSOR FOR {}", listing.text), ..listing };
        let mut all = vec![Statement::plain("BEGIN"), declare];
        for statement in statements {
            let step = self.dice.pick(&["FETCH 5", "FETCH BACKWARD 2", "MOVE 3", "FETCH LAST"]).unwrap_or_default();
            all.extend([statement, Statement::plain(format!("{step} FROM c"))]);
        }
        all.push(Statement::plain("COMMIT"));
        all.into_iter().map(|statement| vec![Action::Query(vec![statement])]).collect()
    }

    /// Nests some of the statements in savepoints, which are released, rolled back or left open. The stamp stays outside.
    fn with_savepoints(&mut self, statements: Vec<Statement>, may_catch: bool) -> Vec<Statement> {
        let (mut all, mut depth) = (Vec::new(), 0);
        for statement in statements {
            if !KINDS.iter().any(|kind| kind.name == statement.kind) {
                all.push(statement);
                depth = 0;
                continue;
            }
            all.push(Statement::plain(format!("SAVEPOINT s{depth}")));
            let (step, level) = (self.dice.between(0, 3), self.dice.between(0, depth));
            all.push(Statement { is_caught: may_catch && step < 2, ..statement });
            all.extend(match step {
                0 | 1 => Some(Statement::plain(format!("ROLLBACK TO s{level}"))),
                2 => Some(Statement::plain(format!("RELEASE s{level}"))),
                _ => None,
            });
            depth = [level + 1, level + 1, level, depth + 1][step as usize];
        }
        all
    }

    /// A pipeline that starts by fetching only some of the rows of a query that writes.
    fn cut_short(&mut self, statements: Vec<Statement>) -> Exchanges {
        let statement = statements::writes_for_each_row(&mut self.dice);
        let fetch = Action::Execute { portal: "p", row_limit: self.dice.between(1, 8) as i32 };
        vec![[vec![self.bind("p", statement), fetch], self.pipeline(statements)].concat()]
    }
}

/// PostgreSQL accepts a setting with a dot in its name, and ignores it.
fn set(name: &'static str, value: &str) -> Statement {
    Statement { kind: name, ..Statement::plain(format!("SET tidemark.{name} = '{value}'")) }
}

fn is_copy(statement: &Statement) -> bool {
    statement.text.starts_with("COPY")
}
