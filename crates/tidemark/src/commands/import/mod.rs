//! `tidemark import`: brings in what `pg_dump` has written. docs/moving.md is its manual.
//!
//! Nothing is changed until the whole file has been read and its schema has been tried. Then come the tables with their keys and
//! indexes, in one transaction; the sequences; the rows, as [`load`] sends them; the foreign keys; and each refresh of a view.
//! Each of those has a request id and a note in the progress file, so an import that is run again repeats none.

mod dump;
mod hazards;
mod references;
mod rehearsal;

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use tidemark_harness::{Endpoints, Topology, Writer};
use tidemark_sql::ConstraintParts;
use tidemark_sql::setting::{RESTORING, SCOPE, TEXT_KEYS_NAME_OWNERS, TRUST_EXISTING_ROWS};
use tidemark_sql::{literal, qualified_name};
use tokio::runtime::Runtime;

use self::dump::{ForeignKey, Key, Kind, Spread, Statement};
use self::references::Finding;
use super::load::destination::Destination;
use super::load::ids::{self, IdColumn};
use super::load::{self, ALREADY_COMMITTED, CannotResume, Job, Origin, Progress, digest_of};
use crate::local::FolderArgument;
use crate::output::say;

#[derive(clap::Args)]
pub struct Arguments {
    /// What pg_dump has written, in its plain format
    dump: PathBuf,
    #[command(flatten)]
    folder: FolderArgument,
    /// A table whose rows belong to the sites or groups that this column names. Give it once for each such table
    #[arg(long, value_name = "TABLE=COLUMN", value_parser = table_and_column)]
    owner_column: Vec<(String, String)>,
    /// The admin site that is to own the other tables, unless the cluster file gives them a home [default: the first]
    #[arg(long, value_name = "SITE")]
    home: Option<String>,
    /// Change nothing. List all that is not supported, with what to write instead
    #[arg(long)]
    dry_run: bool,
    /// Connections to each site
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    connections: u8,
    /// Where to note what has been imported, until all has [default: DUMP.progress]
    #[arg(long, value_name = "FILE")]
    progress: Option<PathBuf>,
}

/// A statement, and the line or the option that it comes from.
struct Step {
    origin: String,
    text: String,
}

impl Step {
    fn of(statement: &Statement) -> Self {
        Self { origin: format!("line {}", statement.line), text: statement.text.clone() }
    }
}

struct Import {
    arguments: Arguments,
    endpoints: Endpoints,
    topology: Topology,
    home: String,
    statements: Vec<Statement>,
    settings: Vec<Step>,
    before_rows: Vec<Step>,
    after_rows: Vec<Step>,
    runtime: Runtime,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (began, import) = (Instant::now(), Import::prepare(arguments)?);
    let counts = Vec::from_iter(import.statements.iter().filter_map(rows_in).map(|(_, count)| count));
    let (tables, rows) = (counts.len(), counts.iter().sum::<u64>());
    if import.arguments.dry_run {
        import.rehearse()?;
        say!("The schema can be imported. The file has {rows} rows for {tables} tables. Nothing has been changed.");
        return Ok(());
    }
    let (Arguments { dump, progress, .. }, folder) = (&import.arguments, import.arguments.folder.open()?);
    let path = progress.clone().unwrap_or_else(|| dump.with_added_extension("progress"));
    let begin_again = format!("To begin again, drop what has been imported, and remove {}.", path.display());
    let purpose = format!("import {} {}", import.home, digest_of(joined(&import.before_rows).as_bytes()));
    let progress =
        Arc::new(Progress::open(&path, &purpose, &folder).map_err(|error| match error.is::<CannotResume>() {
            true => anyhow!("an earlier run had another schema or other options.\n{begin_again}"),
            false => anyhow!("{error:#}; see --progress"),
        })?);
    // Once the schema may have been made, a second try would only find that its tables exist.
    let rehearsal = progress.request_id("rehearsal");
    if !progress.is_done(&rehearsal) {
        import.rehearse().or_else(|error| progress.finish().and(Err(error)))?;
        progress.note_done(&rehearsal)?;
    }
    import.carry_out(&progress).map_err(|error| {
        let advice = if error.is::<CannotResume>() { &begin_again } else { "Run the same command again to go on." };
        anyhow!("{}: {error:#}\n{advice}", dump.display())
    })?;
    progress.finish()?;
    say!("Imported {rows} rows into {tables} tables in {:.1} s.", began.elapsed().as_secs_f64());
    Ok(())
}

impl Import {
    fn prepare(arguments: Arguments) -> anyhow::Result<Self> {
        let folder = arguments.folder.open()?;
        let (endpoints, topology, path) = (folder.endpoints()?, folder.topology()?, &arguments.dump);
        let home = arguments.home.as_ref().or(topology.admin_sites.first()).context("there is no admin site")?.clone();
        let admin_sites = topology.admin_sites.join(", ");
        ensure!(topology.admin_sites.contains(&home), "--home must be one of the admin sites: {admin_sites}");
        let columns = arguments.owner_column.iter().cloned().collect();
        let spread = Spread { columns, owners: topology.owners().cloned().collect() };
        ensure!(spread.columns.len() == arguments.owner_column.len(), "--owner-column names a table twice");
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let statements = dump::read(BufReader::with_capacity(1 << 20, &file), &spread)
            .and_then(|statements| require_parents(&statements).map(|()| statements))
            .with_context(|| path.display().to_string())?;

        let steps = |is_wanted: fn(&Kind) -> bool| {
            let wanted = statements.iter().filter(move |statement| is_wanted(&statement.kind));
            wanted.map(Step::of)
        };
        // A site can prove a foreign key only with copies of the parents, so they are checked in the file where that can tell.
        let ours = [(SCOPE, "all"), (TEXT_KEYS_NAME_OWNERS, "off"), (TRUST_EXISTING_ROWS, "on")];
        let ours = ours.map(|(name, value)| Step { origin: "import".into(), text: format!("SET {name} = '{value}'") });
        let owners = spread.columns.iter().map(|(table, column)| Step {
            origin: "--owner-column".into(),
            text: format!("ALTER TABLE {table} SET (tidemark.owner_column = {})", literal(column)),
        });
        let settings = steps(|kind| matches!(kind, Kind::Setting)).chain(ours).collect();
        let before_rows =
            steps(|kind| matches!(kind, Kind::Schema | Kind::Table { .. } | Kind::View(_))).chain(owners).collect();
        let (dump, mut after_rows) =
            (references::Dump { file: &file, statements: &statements, spread: &spread }, Vec::new());
        for statement in &statements {
            let Kind::Late(key) = &statement.kind else { continue };
            let mut step = Step::of(statement);
            let finding =
                key.as_ref().map(|key| dump.check(key)).transpose().with_context(|| path.display().to_string())?;
            let set =
                |name: &str, value: &str| Step { origin: step.origin.clone(), text: format!("SET {name} = {value}") };
            if finding == Some(Finding::CannotTell) && key.as_ref().is_some_and(|key| key.is_valid) {
                let (off, on) = (set(TRUST_EXISTING_ROWS, "off"), set(TRUST_EXISTING_ROWS, "on"));
                after_rows.extend([off, std::mem::replace(&mut step, on)]);
            } else if finding == Some(Finding::KeepsToOwners)
                && let Some(ConstraintParts { table, name, .. }) = ConstraintParts::of(&step.text)
            {
                // Rows that are taken on trust may refer to any owner's. A restore's refer only to those that it lists.
                let (on, off) = (set(RESTORING, "on"), set(RESTORING, "off"));
                let text = format!(
                    "SELECT tidemark.restore_crossings({}, {}, '{{}}', '{{}}')",
                    literal(&table),
                    literal(&name)
                );
                let listed = Step { origin: step.origin.clone(), text };
                after_rows.extend([on, std::mem::replace(&mut step, off), listed]);
            }
            after_rows.push(step);
        }
        let runtime = Runtime::new()?;
        Ok(Self { arguments, endpoints, topology, home, statements, settings, before_rows, after_rows, runtime })
    }

    fn rehearse(&self) -> anyhow::Result<()> {
        let home = self.endpoints.direct(&self.home)?;
        self.runtime.block_on(async {
            let (mut site, mut counters) = (home.connect(0).await.context("cannot connect")?, Vec::new());
            hazards::require_none(&mut site, &self.statements).await?;
            for statement in &self.statements {
                // No rollback undoes a `setval` of a sequence that is there already.
                if let Kind::Counter { sequence, .. } = &statement.kind
                    && site
                        .query(&format!("SELECT 1 WHERE to_regclass({}) IS NOT NULL", literal(sequence)))
                        .await?
                        .value()
                        .is_none()
                {
                    counters.push(Step::of(statement));
                }
            }
            let steps = self.settings.iter().chain(&self.before_rows).chain(&counters).chain(&self.after_rows);
            rehearsal::rehearse(&mut site, steps.chain(&self.refreshes())).await
        })
    }

    fn carry_out(&self, progress: &Arc<Progress>) -> anyhow::Result<()> {
        self.once(progress, &joined(&self.before_rows)).context("cannot make the schema")?;
        let (mut home, mut given_ids) = (self.writer()?, Vec::new());
        for (table, _) in self.statements.iter().filter_map(rows_in).filter(|(_, count)| *count > 0) {
            if self.id_column(&mut home, table)?.is_some() {
                // As a restore's, so that the rows' versions start at 1.
                let accept =
                    format!("SET LOCAL tidemark.restoring = on; ALTER TABLE {table} SET (tidemark.accepts_ids = on)");
                self.once(progress, &accept)?;
                given_ids.push(table);
            }
        }
        for Statement { line, text, kind } in &self.statements {
            let Kind::Counter { sequence, value, is_called } = kind else { continue };
            self.set_counter(progress, text, sequence, is_called.then_some(*value))
                .with_context(|| format!("line {line}"))?;
        }
        for Statement { text, kind, .. } in &self.statements {
            let &Kind::Rows { ref table, ref columns, start, first_line, count: count @ 1.. } = kind else { continue };
            let destination = self.runtime.block_on(Destination::ask(&mut home, table))?;
            let job = Job {
                statement: text.clone(),
                table: table.clone(),
                file: File::open(&self.arguments.dump)?,
                origin: Origin::Dump { start, first_line, owner: destination.owner_among(columns, table)? },
                connections: self.arguments.connections,
                column_types: None,
                allows_deletions: false,
            };
            load::send_file(job, &self.endpoints, &self.topology, progress).with_context(|| table.clone())?;
            say!("{table}: {count} rows");
        }
        self.once(progress, &joined(&self.after_rows)).context("cannot add the foreign keys and the comments")?;
        given_ids.into_iter().try_for_each(|table| {
            // In PostgreSQL too, a sequence may have been behind its table's ids.
            let refuse_ids = format!("ALTER TABLE {table} SET (tidemark.accepts_ids = off)");
            let pass = |ids: &IdColumn| self.runtime.block_on(ids.pass_stored(&self.endpoints, &self.topology));
            self.id_column(&mut home, table)?
                .iter()
                .try_for_each(pass)
                .and_then(|()| self.once_by(self.writer()?.unhurried(), progress, &refuse_ids))
                .with_context(|| format!("cannot make sure that new ids in {table} will differ from the file's"))
        })?;
        self.refreshes().iter().try_for_each(|Step { origin, text }| {
            self.once(progress, text).with_context(|| format!("{origin}: cannot refresh the view"))
        })
    }

    fn refreshes(&self) -> Vec<Step> {
        self.statements.iter().filter(|statement| matches!(statement.kind, Kind::Refresh)).map(Step::of).collect()
    }

    fn id_column(&self, home: &mut Writer, table: &str) -> anyhow::Result<Option<IdColumn>> {
        self.runtime.block_on(async { Destination::ask(home, table).await?.id_column(home, table).await })
    }

    /// Other sites may have blocks of the sequence that begin before its `last` value.
    fn set_counter(&self, progress: &Progress, call: &str, sequence: &str, last: Option<i64>) -> anyhow::Result<()> {
        self.once(progress, call)?;
        let passed = progress.request_id(&format!("past {call}"));
        let Some(last) = last.filter(|_| !progress.is_done(&passed)) else { return Ok(()) };
        self.runtime.block_on(ids::pass(sequence, Some((last, last)), &self.endpoints, &self.topology))?;
        progress.note_done(&passed)
    }

    /// Runs `sql` at the home as one transaction, unless an earlier run has.
    fn once(&self, progress: &Progress, sql: &str) -> anyhow::Result<()> {
        self.once_by(self.writer()?, progress, sql)
    }

    fn writer(&self) -> anyhow::Result<Writer> {
        Ok(Writer::new(self.endpoints.direct(&self.home)?, 0))
    }

    fn once_by(&self, mut home: Writer, progress: &Progress, sql: &str) -> anyhow::Result<()> {
        let request_id = progress.request_id(sql);
        if sql.is_empty() {
            return Ok(());
        }
        if progress.is_done(&request_id) {
            return self.runtime.block_on(progress.require_kept(&mut home, &request_id, None));
        }
        match self.runtime.block_on(home.write(&request_id, &(joined(&self.settings) + sql), &[])) {
            Err(failure) if failure.code() != ALREADY_COMMITTED => Err(failure.into()),
            _ => progress.note_done(&request_id),
        }
    }
}

/// Refuses a dump that leaves out the rows of a table that others refer to.
fn require_parents(statements: &[Statement]) -> anyhow::Result<()> {
    let count = |name: &str| statements.iter().filter_map(rows_in).find(|(table, _)| *table == name).map(|it| it.1);
    for Statement { line, kind, .. } in statements {
        if let Kind::Late(Some(ForeignKey {
            child: Key { table: child, .. }, parent: Key { table: parent, .. }, ..
        })) = kind
        {
            ensure!(
                count(child).unwrap_or(0) == 0 || count(parent).is_some(),
                "line {line}: {child} refers to {parent}, whose rows the file lacks; dump both, or take this key out"
            );
        }
    }
    Ok(())
}

fn rows_in(statement: &Statement) -> Option<(&str, u64)> {
    if let Kind::Rows { table, count, .. } = &statement.kind { Some((table, *count)) } else { None }
}

/// A statement may end in a comment.
fn joined(steps: &[Step]) -> String {
    steps.iter().flat_map(|step| [&step.text, "\n;"]).collect()
}

fn table_and_column(text: &str) -> anyhow::Result<(String, String)> {
    let (table, column) = text.rsplit_once('=').context("write it as in bookings=port")?;
    Ok((qualified_name(table)?, column.to_owned()))
}
