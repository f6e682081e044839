//! What a simulated client asks for, in which way it sends that, and what it is told.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidemark_base::{Mode, NodeId, Placement, Position, SiteId};
use tidemark_session::protocol::Frame;

use super::statement::{BOUND, FIRST_SLOT, Key, Statement, TABLES, numbers};
use super::wire;
use crate::dice::Dice;

/// A transaction, with every attempt at it. It is known by its index among all requests.
#[derive(Debug)]
pub struct Request {
    /// The site whose rows it writes.
    pub site: SiteId,
    /// Whether it was drawn for a client at another.
    pub is_forwarded: bool,
    pub statements: Vec<Statement>,
    pub style: Style,
    /// Whether it has a receipt among its statements.
    pub writes: bool,
    pub rolls_back: bool,
    /// Whether it follows a block that has lost.
    pub is_retry: bool,
    /// The number of the request whose id it goes under: its own, unless it misuses another's.
    pub request_id: Option<usize>,
    /// `tidemark.after` is set just before the statement with this index, and reset just after it.
    pub after: Option<(usize, Position)>,
    pub timeout: Option<Duration>,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Style {
    /// Whether it has BEGIN and COMMIT.
    pub is_block: bool,
    /// Whether the client waits for each answer before it sends the next statement.
    pub is_interactive: bool,
    /// Prepared statements in the extended protocol, or else query strings.
    pub is_prepared: bool,
}

#[derive(Debug)]
pub struct Attempt {
    pub node: NodeId,
    pub began: Duration,
    /// When its client had the last answer, or lost its connection.
    pub ended: Option<Duration>,
    /// The position of its connection's last transaction.
    pub previous: Position,
    /// The highest position of a write that its site had acknowledged when it began.
    pub site_had_acknowledged: Position,
    /// Each statement's rows and command tag.
    pub answers: Vec<String>,
    pub warnings: Vec<String>,
    pub was_cancelled: bool,
    /// Whether the simulator had it refused as overload.
    pub was_shed: bool,
    /// Whether any request that its session made of the leader came to nothing.
    pub was_turned_away: bool,
    /// Whether its session had to sleep, as it does to wait for memory, or its site's leader found none for a run meanwhile.
    pub was_short_of_memory: bool,
    pub told: Told,
}

impl Attempt {
    pub fn span(&self) -> Range<Duration> {
        self.began..self.ended.unwrap_or(Duration::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Told {
    /// So far, or for good if the connection was lost.
    Nothing,
    /// With its position, unless the connection was lost before `SHOW` answered.
    Committed(Option<Position>),
    RolledBack,
    Error {
        code: String,
        message: String,
    },
}

/// The messages that a client sends before it waits for ReadyForQuery.
pub struct Exchange {
    pub frames: Vec<Frame>,
    /// Whether the transaction has ended once this has succeeded.
    pub ends_transaction: bool,
    /// Set if its frames can be made only once the statement before it has been answered.
    pub is_written_back: bool,
}

/// How one seed's clients behave.
pub struct Habits {
    pub clients_per_site: usize,
    pub pause_max: Duration,
    keys: usize,
    read_only: f64,
    interactive: f64,
    named: f64,
    ddl: f64,
    demanding: f64,
    pub impatient: f64,
    /// Whether tables are made anew and indexed too, and a site may be lost.
    pub has_everything: bool,
    /// Whether indexes may be unique, and statements read through them and give rows equal values.
    pub has_unique_indexes: bool,
    /// Whether half of the requests run under `tidemark.counters`.
    pub has_counters: bool,
}

impl Habits {
    pub fn draw(dice: &mut Dice, sites: usize) -> Self {
        Self {
            clients_per_site: if sites > 5 { 1 } else { dice.pick(&[2, 4]) },
            pause_max: Duration::from_millis(dice.pick(&[20, 100])),
            keys: dice.pick(&[1, 3, 8]),
            read_only: dice.pick(&[0.3, 0.6]),
            interactive: dice.pick(&[0.1, 0.5]),
            named: dice.pick(&[0.2, 0.9]),
            ddl: dice.pick(&[0.0, 0.02]),
            demanding: dice.pick(&[0.02, 0.3]),
            impatient: dice.pick(&[0.0, 0.1]),
            has_everything: false,
            has_unique_indexes: false,
            has_counters: false,
        }
    }
}

/// Draws the requests of one client.
pub struct Drawing<'a> {
    pub dice: &'a mut Dice,
    pub habits: &'a Habits,
    pub placement: &'a Placement,
    pub site: SiteId,
}

impl Drawing<'_> {
    /// `known` is a position that some site has acknowledged.
    pub fn request(&mut self, number: usize, is_reader: bool, known: Position) -> Request {
        let writes = !is_reader && !self.dice.chance(self.habits.read_only);
        if self.habits.has_counters && self.dice.chance(0.5) {
            return self.request_with_counters(number, writes);
        }
        let mut statements: Vec<_> = (0..self.dice.within(1..=3)).map(|_| self.statement(writes)).collect();
        if writes {
            let receipt = Statement::Receipt { site: self.placement.site_name(self.site).into(), request: number };
            statements.insert(self.dice.below(statements.len() + 1), receipt);
        }
        let Self { dice, habits, site, .. } = self;
        if habits.has_everything && writes && dice.chance(habits.ddl + 0.01) {
            let table = dice.pick(&TABLES);
            let change = match dice.below(4) {
                0 => vec![Statement::DropTable(table), Statement::CreateTable(table)],
                1 => vec![Statement::DropIndex(table)],
                _ => vec![Statement::CreateIndex(table)],
            };
            statements.splice(..0, change);
        }
        if habits.has_unique_indexes && writes && dice.chance(0.04) {
            let change = [Statement::CreateUnique, Statement::CreateUnique, Statement::DropUnique];
            let first = statements.iter().take_while(|statement| statement.changes_schema()).count();
            let at = first + dice.below(statements.len() - first + 1);
            statements.insert(at, dice.pick(&change)(dice.pick(&TABLES)));
        }
        let is_interactive = dice.chance(habits.interactive);
        let style =
            Style { is_block: is_interactive || dice.chance(0.2), is_interactive, is_prepared: dice.chance(0.5) };
        Request {
            rolls_back: style.is_block && dice.chance(0.1),
            request_id: dice.chance(habits.named).then_some(number),
            after: dice.chance(habits.demanding).then(|| (dice.below(statements.len()), known)),
            timeout: dice.chance(habits.impatient).then(|| dice.millis(1..=300)),
            style,
            ..Request::new(*site, statements, writes)
        }
    }

    fn request_with_counters(&mut self, number: usize, writes: bool) -> Request {
        let (is_interactive, mut statements) = (self.dice.chance(0.8), Vec::new());
        for _ in 0..self.dice.within(1..=3) {
            let table = self.dice.pick(&TABLES);
            let (any, own) = (self.key(table, |mode| mode != Mode::Report), self.key(table, Mode::is_writable));
            // Other requests mostly add, so this keeps the numbers about their bound.
            let (amount, for_update) = (self.dice.below(12) as i64 - 9, self.dice.chance(0.3));
            let showing = match self.dice.below(if writes { 20 } else { 7 }) {
                0..4 => Statement::Look { key: any, for_update: false },
                4..6 => Statement::LookAtAll { table, owner: any.owner },
                6 => Statement::IsAbove(any, self.dice.pick(&[0, BOUND, 30])),
                7 => Statement::Delete(own.clone()),
                8 => Statement::Add { key: own.clone(), amount: 1, shows_result: false },
                9..12 => Statement::Shift(own.clone(), amount),
                _ => Statement::Look { key: own.clone(), for_update },
            };
            let shows_own = matches!(&showing, Statement::Look { key, .. } | Statement::Shift(key, _) if *key == own);
            statements.push(showing);
            statements.extend((shows_own && writes && is_interactive).then_some(Statement::WriteBack(own, amount)));
        }
        let site = self.placement.site_name(self.site).into();
        statements.extend(writes.then_some(Statement::Receipt { site, request: number }));
        Request {
            request_id: self.dice.chance(self.habits.named).then_some(number),
            style: Style { is_block: true, is_interactive, is_prepared: self.dice.chance(0.5) },
            ..Request::new(self.site, statements, writes)
        }
    }

    fn statement(&mut self, may_write: bool) -> Statement {
        // A write that reads a report copy is refused, so few try.
        let may_read_reports = !may_write || self.dice.chance(0.05);
        let is_readable = |mode| may_read_reports || mode != Mode::Report;
        let table = self.dice.pick(&TABLES);
        if self.habits.has_unique_indexes && self.dice.chance(0.3) {
            let values = 4 * self.habits.keys;
            let (n, width) = (self.dice.below(values) as i64, self.dice.pick(&[0, 5, 1000]));
            return match may_write && self.dice.chance(0.7) {
                true => Statement::Set(self.key(table, Mode::is_writable), n),
                false => Statement::Find { table, owner: self.key(table, is_readable).owner, from: n, to: n + width },
            };
        }
        match self.dice.below(if may_write { 100 } else { 35 }) {
            _ if may_write && self.dice.chance(self.habits.ddl) => Statement::SetBonus(self.dice.below(100) as i64),
            0 if self.dice.chance(0.3) => Statement::Compute,
            1 => Statement::DivideByZero,
            0..10 => Statement::Sum(table),
            10..22 => Statement::IsAbove(self.key(table, is_readable), self.dice.pick(&[0, 10, 30])),
            22..35 => Statement::Get(self.key(table, is_readable)),
            35..42 => Statement::GetForUpdate(self.key(table, Mode::is_writable)),
            42..47 => Statement::Delete(self.key(table, Mode::is_writable)),
            47..75 => {
                let (amount, shows_result) = (self.dice.below(20) as i64, self.dice.chance(0.5));
                Statement::Add { key: self.key(table, Mode::is_writable), amount, shows_result }
            }
            _ => Statement::Book {
                slot: self.key("slots", Mode::is_writable),
                berth_owner: self.key("berths", is_readable).owner,
            },
        }
    }

    fn key(&mut self, table: &'static str, is_fit: impl Fn(Mode) -> bool) -> Key {
        let owners: Vec<_> = held(self.placement, self.site, table).filter(|&(_, mode)| is_fit(mode)).collect();
        let first = if self.habits.has_everything && table == "slots" { FIRST_SLOT } else { 0 };
        Key { table, owner: self.dice.pick(&owners).0.into(), id: first + self.dice.below(self.habits.keys) as u8 }
    }
}

/// The owners whose rows of `table` a site holds, and how.
pub fn held<'a>(placement: &'a Placement, site: SiteId, table: &str) -> impl Iterator<Item = (&'a str, Mode)> {
    let wanted = placement.layout(table);
    let holdings = placement.has_site(site).then(|| placement.holdings(site));
    let of_table = holdings.into_iter().flatten().filter(move |&(layout, ..)| layout == wanted);
    of_table.map(|(_, owner, holding)| (placement.owner_name(owner), holding.mode))
}

impl Request {
    /// One query string, with no settings.
    pub fn new(site: SiteId, statements: Vec<Statement>, writes: bool) -> Self {
        let style = Style { is_block: false, is_interactive: false, is_prepared: false };
        let (request_id, after, timeout, attempts) = Default::default();
        Self {
            site,
            is_forwarded: false,
            statements,
            style,
            writes,
            rolls_back: false,
            is_retry: false,
            request_id,
            after,
            timeout,
            attempts,
        }
    }

    /// The same transaction as a new request, with this `number`.
    pub fn retry(&self, number: usize) -> Self {
        let renumber = |statement: &Statement| match statement {
            Statement::Receipt { site, .. } => Statement::Receipt { site: site.clone(), request: number },
            other => other.clone(),
        };
        let statements = self.statements.iter().map(renumber).collect();
        Self { statements, request_id: self.request_id.map(|_| number), attempts: Vec::new(), is_retry: true, ..*self }
    }

    pub fn has_counters(&self) -> bool {
        self.statements.iter().any(Statement::uses_counter)
    }

    /// What is judged of an attempt's `answers`.
    pub fn relied_on(&self, answers: &[String]) -> Vec<String> {
        let before = [""].into_iter().chain(answers.iter().map(String::as_str));
        let judged = answers.iter().zip(before).enumerate();
        let judge = |(at, (answer, before)): (usize, (&String, &str))| {
            self.statements.get(at).map_or_else(|| answer.clone(), |it| it.relied_on(answer, before))
        };
        judged.map(judge).collect()
    }

    /// The frames of the [`Statement::WriteBack`] that follows these `answers`.
    pub fn write_back(&self, answers: &[String]) -> Vec<Frame> {
        let Statement::WriteBack(key, amount) = &self.statements[answers.len()] else { unreachable!("it is next") };
        let shown = answers.last().and_then(|answer| numbers(answer).next()).unwrap_or(0);
        vec![wire::query(&Statement::WriteBack(key.clone(), shown + amount).literal_sql())]
    }

    /// All that the client sends for one attempt, if no error comes. `prepared` has the statements of its connection.
    pub fn exchanges(&self, prepared: &mut BTreeSet<String>) -> VecDeque<Exchange> {
        let mut steps: Vec<Vec<(String, Vec<String>)>> = Vec::new();
        let plain = |text: &str| (text.to_owned(), Vec::new());
        steps.extend(self.style.is_block.then(|| vec![plain("BEGIN")]));
        for (index, statement) in self.statements.iter().enumerate() {
            if matches!(statement, Statement::WriteBack(..)) {
                steps.push(Vec::new());
                continue;
            }
            let sql = if self.style.is_prepared { statement.sql() } else { plain(&statement.literal_sql()) };
            let mut step = match self.after.filter(|&(at, _)| at == index) {
                Some((_, after)) => {
                    vec![plain(&format!("SET tidemark.after = '{after}'")), sql, plain("RESET tidemark.after")]
                }
                None => vec![sql],
            };
            if matches!(statement, Statement::DropTable(_)) {
                step.insert(0, plain("SET tidemark.scope = 'all'"));
                step.push(plain("SET tidemark.scope = 'held'"));
            }
            steps.push(step);
        }
        steps.extend(self.style.is_block.then(|| vec![plain(if self.rolls_back { "ROLLBACK" } else { "COMMIT" })]));
        if self.has_counters() {
            let columns = TABLES.map(|table| format!("{table}.n:{BOUND}")).join(",");
            steps[0].push(plain(&format!("SET LOCAL tidemark.counters = '{columns}'")));
        }
        if let Some(number) = self.request_id {
            steps[0].insert(0, plain(&format!("SET tidemark.request_id = 'request-{number}'")));
        }
        if !self.style.is_interactive {
            steps = vec![steps.concat()];
        }

        let timeout_ms = self.timeout.unwrap_or_default().as_millis();
        let settings = format!("SET tidemark.scope = 'held'; SET statement_timeout = {timeout_ms}");
        let exchange = |frames, ends_transaction| Exchange { frames, ends_transaction, is_written_back: false };
        let mut exchanges = VecDeque::from([exchange(vec![wire::query(&settings)], false)]);
        for (index, step) in steps.iter().enumerate() {
            let frames = match self.style.is_prepared {
                true => wire::pipeline(step, prepared),
                false => vec![wire::query(&step.iter().map(|(text, _)| &text[..]).collect::<Vec<_>>().join("; "))],
            };
            exchanges
                .push_back(Exchange { is_written_back: step.is_empty(), ..exchange(frames, index + 1 == steps.len()) });
        }
        exchanges.push_back(exchange(vec![wire::query("SHOW tidemark.position")], false));
        exchanges
    }
}

impl Told {
    pub fn is_error(&self, wanted: &str) -> bool {
        matches!(self, Self::Error { code, .. } if code == wanted)
    }

    pub fn is_unknown(&self) -> bool {
        *self == Self::Nothing || self.is_error("40003")
    }
}
