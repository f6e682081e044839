//! An engine on rows in memory, used as a client would use it.

use tidemark_base::{ClusterView, Scope, Stop};
use tidemark_sql::setting::SCOPE;
use tidemark_sql::{
    Answer, Caller, Draws, Engine, Error, Guesses, UnbuiltPart, Validation, ValidationStep, split, unbuilt_indexes,
};
use tidemark_value::{Context, SqlError, Timestamp, Type, Value, sqlstate, wire};

use crate::memory::{HOME, Memory};

pub struct Database {
    pub engine: Engine,
    pub memory: Memory,
    /// Unless it is set, migrations run under 'all' and the rest under 'held'.
    pub scope: Option<Scope>,
    pub settings: Vec<(String, String)>,
    /// What a session would have fetched for the statements.
    pub draws: Option<Draws>,
    /// Unless it is `None`, it is the next statement's [`Caller::guesses`].
    pub guesses: Option<Option<Box<Guesses>>>,
    /// See [`Context::transaction`].
    pub transaction: Option<u64>,
    statements: i64,
}

impl Database {
    pub fn new(setup: &str) -> Self {
        let mut database = Self {
            engine: Engine::new(),
            memory: Memory::new(),
            scope: None,
            settings: vec![],
            draws: None,
            guesses: None,
            transaction: None,
            statements: 0,
        };
        database.run(setup).unwrap();
        database
    }

    /// Runs a query string as one transaction, after any validations that it needs, and returns the last answer.
    pub fn run(&mut self, query: &str) -> Result<Option<Answer>, SqlError> {
        let mut validations = Vec::new();
        let outcome = loop {
            match self.run_or_begin_trials(query) {
                Ok(Some(answer)) if !answer.unvalidated.is_empty() => validations.extend(answer.unvalidated),
                outcome => break outcome,
            }
            self.build_indexes(usize::MAX);
        };
        validations.iter().for_each(|validation| self.take(validation, ValidationStep::End));
        outcome
    }

    /// The same, but if a statement needs validations, it begins them in place of the transaction.
    pub fn run_or_begin_trials(&mut self, query: &str) -> Result<Option<Answer>, SqlError> {
        self.transaction(|database| {
            let mut last = None;
            for statement in split(query)? {
                let answer = last.insert(database.execute(statement.text, &[])?);
                if !answer.unvalidated.is_empty() {
                    database.memory.roll_back();
                    answer.unvalidated.iter().for_each(|validation| database.take(validation, ValidationStep::Begin));
                    break;
                }
            }
            database.engine.check_deferred(|_| Ok(None), &mut context(), &mut database.memory)?;
            Ok(last)
        })
    }

    pub fn take(&mut self, validation: &Validation, step: ValidationStep) {
        self.transaction(|database| validation.take(step, &mut database.memory)).unwrap();
    }

    pub fn run_at(&mut self, site: &str, query: &str) {
        self.move_to(site);
        self.run(query).unwrap();
        self.move_to(HOME);
    }

    pub fn move_to(&mut self, site: &str) {
        self.memory.site = self.memory.placement().site_named(site).unwrap();
    }

    /// Does what each site's nodes do in the background, for at most `steps` of each index and owner.
    pub fn build_indexes(&mut self, steps: usize) {
        let home = self.memory.site;
        for site in self.memory.placement().sites() {
            self.memory.site = site;
            for UnbuiltPart { index, owner, .. } in unbuilt_indexes(&mut self.memory).unwrap() {
                let step = |rows: &str| {
                    format!("SELECT rows_built FROM tidemark.build_index('{index}', '{owner}', {rows}, 1)")
                };
                let mut rows = self.answer(&step("-1"));
                for _ in 0..steps {
                    rows = self.answer(&step(&rows));
                    if rows.is_empty() {
                        break;
                    }
                }
            }
        }
        self.memory.site = home;
    }

    /// The rows, as `a,b;c,d`, or the SQLSTATE.
    pub fn answer(&mut self, query: &str) -> String {
        self.run(query).map_or_else(|error| error.code.to_string(), |answer| brief(&answer.unwrap().rows))
    }

    /// The same, for one statement whose parameters come as text with no types, as pgbench sends them.
    pub fn answer_with(&mut self, text: &str, parameters: &[&str]) -> String {
        let answer = self.transaction(|database| database.execute(text, parameters));
        answer.map_or_else(|error| error.code.to_string(), |answer| brief(&answer.rows))
    }

    pub fn execute(&mut self, text: &str, parameters: &[&str]) -> Result<Answer, Error> {
        let types = self.engine.describe(text, &[], &mut self.memory)?.parameters.clone();
        let read = |(&of, text): (&Type, &&str)| wire::read_text(of, text);
        let values = types.iter().zip(parameters).map(read).collect::<Result<Vec<_>, _>>()?;
        // Row ids come from the statement's time.
        let mut context = context();
        context.statement_began.0 += self.statements;
        (self.statements, context.transaction) = (self.statements + 1, self.transaction);
        let is_migration = ["DROP", "ALTER"].iter().any(|verb| text.trim_start().starts_with(verb));
        let scope = self.scope.unwrap_or(if is_migration { Scope::All } else { Scope::Held });
        let scope = (scope != Scope::All).then(|| (SCOPE.to_owned(), scope.as_str().to_owned()));
        context.session.settings = Some(Vec::from_iter(self.settings.iter().cloned().chain(scope)).into());
        let caller = Caller {
            draws: self.draws.as_mut(),
            guesses: self.guesses.as_mut(),
            has_counters: true,
            ..Caller::default()
        };
        self.engine.execute_portal(text, &types, &values, caller, &mut context, &mut self.memory)
    }

    pub fn transaction<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, SqlError> {
        (self.memory.rows_read, self.memory.owners_read) = (0, vec![]);
        let outcome = work(self);
        match outcome {
            Ok(_) => self.memory.commit(),
            Err(_) => self.memory.roll_back(),
        }
        outcome.map_err(|error| match error {
            Error::Sql(error) => error,
            Error::Stop(Stop::NotHeld(_)) => SqlError::new(sqlstate::NO_COPY_HELD, "not held"),
            Error::Stop(Stop::NotOwned(_)) => SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, "not owned"),
            Error::Stop(Stop::OutOfTime) => SqlError::new(sqlstate::QUERY_CANCELED, "out of time"),
            Error::Stop(stop) => panic!("memory never gives {stop:?}"),
        })
    }
}

pub fn context() -> Context {
    let mut context = Context::new(Timestamp::from_unix_micros(1_800_000_000_000_000), 7);
    context.session.settings = Some(vec![(SCOPE.to_owned(), "held".to_owned())].into());
    context
}

pub fn brief(rows: &[Vec<Value>]) -> String {
    let row = |row: &Vec<Value>| row.iter().map(Value::to_string).collect::<Vec<_>>().join(",");
    rows.iter().map(row).collect::<Vec<_>>().join(";")
}
