//! `tidemark top`
//!
//! It reads each site's `pg_stat_activity` and `pg_stat_statements` as any client would, so the admin token gives no sight of statements.

pub mod statements;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::output::{note, say};
use crate::sql::Connection;
use crate::survey::Roster;
use crate::watched::WatchedArguments;

/// A node that hangs takes connections and says nothing, so the next is tried beside it.
const NEXT_NODE_AFTER: Duration = Duration::from_millis(250);
const SITE_TIME_MAX: Duration = Duration::from_secs(5);
const SHOWN_MAX: usize = 40;
const QUERY_LETTERS_MAX: usize = 80;
const READS_MAX: usize = 5;
const PAGE_LETTERS_MAX: usize = 300;

const HEADING: [&str; 9] = ["pid", "node", "role", "from", "application", "state", "for", "waits for", "statement"];

/// A node of an earlier release has no `wait_read`.
const LIST: &str = "SELECT row_to_json(a) FROM (
    SELECT node, pid, usename, application_name, client_addr, state, wait_event_type, wait_event, wait_sites, query,
        row_to_json(s) ->> 'wait_read' AS wait_read, row_to_json(s) ->> 'wait_hint' AS wait_hint,
        pg_blocking_pids(pid) AS blocked_by,
        extract(epoch FROM now() - CASE state WHEN 'active' THEN query_start ELSE coalesce(xact_start, state_change) END)
            AS seconds
    FROM pg_stat_activity s WHERE pid IS DISTINCT FROM pg_backend_pid()) a";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    watched: WatchedArguments,

    /// Show only this site, and the writes that have been forwarded to it. May be given more than once
    #[arg(long = "site", value_name = "SITE")]
    sites: Vec<String>,

    /// Show every connection, idle ones too, and more of each statement
    #[arg(long)]
    all: bool,

    /// Show the statements that have taken the most time since the nodes started, in place of the connections
    #[arg(long, conflicts_with_all = ["cancel", "terminate"])]
    statements: bool,

    /// Print as JSON
    #[arg(long)]
    json: bool,

    /// Cancel the statement that this connection is running. Its client may send another
    #[arg(long, value_name = "PID", conflicts_with_all = ["all", "json", "terminate"])]
    cancel: Option<i32>,

    /// Cancel its statement, roll back its transaction and close the connection
    #[arg(long, value_name = "PID", conflicts_with_all = ["all", "json"])]
    terminate: Option<i32>,
}

/// What the sites have answered.
pub struct Survey<T> {
    pub rows: Vec<T>,
    /// The nodes that could not be asked.
    pub unasked: BTreeSet<String>,
    failures: Vec<String>,
}

/// A row of [`LIST`].
#[derive(Deserialize, Serialize)]
struct Client {
    #[serde(default)]
    site: String,
    node: String,
    /// None stands for a node that did not answer.
    pid: Option<i32>,
    usename: Option<String>,
    application_name: Option<String>,
    client_addr: Option<String>,
    state: Option<String>,
    /// The age of its statement; or else of its open transaction; or else how long it has been idle.
    seconds: Option<f64>,
    wait_event_type: Option<String>,
    wait_event: Option<String>,
    wait_sites: Option<Vec<String>>,
    wait_read: Option<String>,
    wait_hint: Option<String>,
    blocked_by: Option<Vec<i32>>,
    query: Option<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let roster = arguments.watched.read()?.roster;
    let mut sites = roster.site_names();
    if let Some(unknown) = arguments.sites.iter().find(|site| !sites.contains(site)) {
        bail!("there is no site `{unknown}`; the sites are {}", sites.join(", "));
    }
    sites.retain(|site| arguments.sites.is_empty() || arguments.sites.contains(site));
    if arguments.statements {
        return show_statements(&roster, &sites, &arguments).await;
    }
    let survey = list(&roster, &sites).await;
    let (missing, Survey { rows: mut clients, unasked, .. }) = (survey.missing(), survey);

    if let Some(pid) = arguments.cancel.or(arguments.terminate) {
        clients.retain(|client| client.pid == Some(pid));
        return match &clients[..] {
            [client] => stop(&roster, client, pid, arguments.terminate.is_some()).await,
            [] if unasked.is_empty() => bail!("no connection has the pid {pid}"),
            [] => bail!("no connection with the pid {pid} was found, but {missing} could not be asked"),
            _ => bail!("several sites have a connection with the pid {pid}; choose one with --site"),
        };
    }
    clients.extend(guests_of(&roster, &sites).await);
    let connected = clients.len();
    clients.retain(|client| arguments.all || !client.is_idle());
    if arguments.json {
        say!("{}", printable_json(&format!("{:#}", json!({ "connections": clients, "not_asked": unasked }))));
    } else {
        show(&clients, connected, arguments.all);
    }
    ensure!(unasked.is_empty(), "could not ask {missing}, so any connections there are missing");
    Ok(())
}

async fn show_statements(roster: &Roster, sites: &[String], arguments: &Arguments) -> anyhow::Result<()> {
    let survey = statements::list(roster, sites).await;
    if arguments.json {
        say!("{}", printable_json(&format!("{:#}", json!({ "statements": survey.rows, "not_asked": survey.unasked }))));
    } else {
        let (rows_max, letters_max) = limits(arguments.all);
        print_table(&statements::HEADING, survey.rows.iter().take(rows_max).map(|it| it.cells(letters_max)));
    }
    ensure!(survey.unasked.is_empty(), "could not ask {}, so any statements there are missing", survey.missing());
    Ok(())
}

/// Both of the command's tables, each with its heading first, for the live page.
pub async fn tables(roster: &Roster) -> serde_json::Value {
    let sites = roster.site_names();
    let (clients, statements) = tokio::join!(list(roster, &sites), statements::list(roster, &sites));
    let busy =
        clients.rows.iter().filter(|client| !client.is_idle()).map(|client| json!(client.cells(PAGE_LETTERS_MAX)));
    let costly = statements.rows.iter().map(|statement| json!(statement.cells(PAGE_LETTERS_MAX)));
    json!({
        "connections": Vec::from_iter([json!(HEADING)].into_iter().chain(busy.take(SHOWN_MAX))),
        "statements": Vec::from_iter([json!(statements::HEADING)].into_iter().chain(costly.take(SHOWN_MAX))),
        "not_asked": &clients.unasked | &statements.unasked,
    })
}

/// The oldest work comes first.
async fn list(roster: &Roster, sites: &[String]) -> Survey<Client> {
    let mut survey = ask_sites(roster, sites, LIST, |site, row, unasked| {
        let client = Client { site: site.into(), ..serde_json::from_str(row)? };
        unasked.extend(client.pid.is_none().then(|| client.node.clone()));
        Ok(Some(client).filter(|client| client.pid.is_some()))
    })
    .await;
    survey.rows.sort_by(|one, other| one.is_idle().cmp(&other.is_idle()).then(other.age().total_cmp(&one.age())));
    survey
}

/// The other sites' clients whose transactions have been forwarded to one of these `sites`. Only their own nodes know who they are.
async fn guests_of(roster: &Roster, sites: &[String]) -> Vec<Client> {
    let mut senders = roster.site_names();
    senders
        .retain(|it| !sites.contains(it) && roster.cluster.write_destinations(it).iter().any(|to| sites.contains(to)));
    let mut survey = list(roster, &senders).await;
    if !survey.unasked.is_empty() {
        note!("warning: any writes that {} have forwarded are missing", survey.missing());
    }
    let is_here = |client: &Client| client.wait_sites.iter().flatten().any(|site| sites.contains(site));
    survey.rows.retain(|client| client.wait_event.as_deref() == Some("Owner") && is_here(client));
    survey.rows
}

/// Runs `sql` at all the `sites` at once. `read` gets a site's name and one of its rows, which may name a node that was not asked.
async fn ask_sites<T>(
    roster: &Roster,
    sites: &[String],
    sql: &str,
    read: impl Fn(&str, &str, &mut BTreeSet<String>) -> anyhow::Result<Option<T>>,
) -> Survey<T> {
    let ask = |site: &String| {
        let (roster, site, sql) = (roster.clone(), site.clone(), sql.to_owned());
        async move { (query(&roster, &site, None, &sql).await, site) }
    };
    let mut survey = Survey { rows: Vec::new(), unasked: BTreeSet::new(), failures: Vec::new() };
    for (rows, site) in sites.iter().map(ask).collect::<JoinSet<_>>().join_all().await {
        let read_all = |rows: Vec<String>| rows.iter().map(|row| read(&site, row, &mut survey.unasked)).collect();
        match rows.and_then::<Vec<_>, _>(read_all) {
            Ok(found) => survey.rows.extend(found.into_iter().flatten()),
            Err(error) => {
                survey.failures.push(format!("{site}: {}", printable(&format!("{error:#}"))));
                survey.unasked.extend(roster.members_of(&site).map(|member| member.name.clone()));
            }
        }
    }
    survey
}

impl<T> Survey<T> {
    /// Prints why sites could not be asked, and names the nodes.
    fn missing(&self) -> String {
        self.failures.iter().for_each(|failure| note!("{failure}"));
        printable(&Vec::from_iter(self.unasked.iter().cloned()).join(", "))
    }
}

async fn stop(roster: &Roster, client: &Client, pid: i32, terminates: bool) -> anyhow::Result<()> {
    let is_active = client.state.as_deref() == Some("active");
    ensure!(terminates || is_active, "{pid} is running no statement just now; --terminate closes its connection");
    let (verb, done) = if terminates { ("terminate", "Terminated") } else { ("cancel", "Cancelled the statement of") };
    let sent = query(roster, &client.site, Some(&client.node), &format!("SELECT pg_{verb}_backend({pid})")).await;
    ensure!(sent.map_err(|error| anyhow!(printable(&format!("{error:#}"))))? == ["t"], "{pid} has just disconnected");
    let [_, node, role, .., query] = client.cells(QUERY_LETTERS_MAX);
    say!("{done} {pid} ({role} at {node}): {query}");
    Ok(())
}

/// The one column of `sql`, from whichever of the site's nodes lets us in first. The `preferred` one gets a head start.
async fn query(roster: &Roster, site: &str, preferred: Option<&str>, sql: &str) -> anyhow::Result<Vec<String>> {
    let mut members = Vec::from_iter(roster.members_of(site));
    members.sort_by_key(|member| Some(member.name.as_str()) != preferred);
    let mut logins = JoinSet::new();
    for (member, earlier) in members.into_iter().zip(0..) {
        let dsn = roster.dsn_of([member]);
        logins.spawn(async move {
            sleep(NEXT_NODE_AFTER * earlier).await;
            Connection::open(&dsn).await
        });
    }
    let ask = async move {
        let mut opened = Err(anyhow!("it has no node"));
        while opened.is_err()
            && let Some(login) = logins.join_next().await
        {
            opened = login?;
        }
        drop(logins);
        Ok(opened?.run(sql).await?.into_iter().flatten().collect())
    };
    timeout(SITE_TIME_MAX, ask).await.map_err(|_| anyhow!("no answer within {SITE_TIME_MAX:?}"))?
}

fn show(clients: &[Client], connected: usize, shows_all: bool) {
    let (rows_max, letters_max) = limits(shows_all);
    print_table(&HEADING, clients.iter().take(rows_max).map(|client| client.cells(letters_max).into()));
    show_waited_reads(clients);
    let busy = clients.iter().filter(|client| !client.is_idle()).count();
    let rest = if clients.len().min(rows_max) < connected { " --all shows every one." } else { "" };
    say!("Connections: {busy} at work, {} idle.{rest}", connected - busy);
    if busy > 0 {
        say!("To stop one, add --cancel PID or --terminate PID.");
    }
}

/// The reads that keep the most writes waiting.
fn show_waited_reads(clients: &[Client]) {
    let mut counts = BTreeMap::<_, usize>::new();
    for read in clients.iter().filter_map(|client| client.wait_read.as_ref().zip(client.wait_hint.as_ref())) {
        *counts.entry(read).or_default() += 1;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    for ((read, hint), count) in counts.into_iter().take(READS_MAX) {
        say!("{count} waiting to read {}\n  Hint: {}", printable(read), printable(hint));
    }
}

/// The most rows, and the most letters of a statement.
fn limits(shows_all: bool) -> (usize, usize) {
    if shows_all { (usize::MAX, usize::MAX) } else { (SHOWN_MAX, QUERY_LETTERS_MAX) }
}

/// With no rows it prints nothing.
fn print_table(heading: &[&str], rows: impl Iterator<Item = Vec<String>>) {
    let rows = Vec::from_iter([heading.iter().map(|&it| it.into()).collect()].into_iter().chain(rows));
    let width = |at: usize| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..heading.len() - 1).map(width).chain([0]));
    for row in rows.iter().filter(|_| rows.len() > 1) {
        say!("{}", Vec::from_iter(row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}"))).join("  "));
    }
}

impl Client {
    fn is_idle(&self) -> bool {
        self.state.as_deref() == Some("idle")
    }

    /// A statement may have begun after the one that lists it.
    fn age(&self) -> f64 {
        self.seconds.unwrap_or_default().max(0.0)
    }

    fn cells(&self, query_letters_max: usize) -> [String; 9] {
        let text = |text: &Option<String>| text.clone().unwrap_or_default();
        let wait = [&self.wait_event_type, &self.wait_event].into_iter().flatten().cloned();
        let sites = self.wait_sites.as_ref().map_or(String::new(), |sites| format!(" {}", sites.join(",")));
        let blockers = self.blocked_by.iter().flatten().map(|pid| format!(" {pid}"));
        let cell = |text: String| shortened(&text, QUERY_LETTERS_MAX);
        [
            self.pid.unwrap_or_default().to_string(),
            cell(self.node.clone()),
            cell(text(&self.usename)),
            cell(text(&self.client_addr)),
            cell(text(&self.application_name)),
            cell(text(&self.state)),
            format!("{:.1} s", self.age()),
            cell(Vec::from_iter(wait).join(":") + &sites + &String::from_iter(blockers)),
            shortened(&text(&self.query), query_letters_max),
        ]
    }
}

fn shortened(text: &str, letters_max: usize) -> String {
    let mut text = printable(text);
    if let Some((end, _)) = text.char_indices().nth(letters_max) {
        text.replace_range(end.., "...");
    }
    text
}

/// Clients choose these texts. This puts one on a line, and spells out whatever a terminal would act on.
fn printable(text: &str) -> String {
    let line = Vec::from_iter(text.split_whitespace()).join(" ");
    line.chars().map(|it| if is_plain(it) { it.to_string() } else { it.escape_unicode().to_string() }).collect()
}

/// JSON must escape only the controls below a blank, and terminals obey others too.
fn printable_json(json: &str) -> String {
    let escape = |letter: char| match letter {
        _ if letter == '\n' || is_plain(letter) => letter.to_string(),
        _ => Vec::from_iter(letter.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}"))).concat(),
    };
    json.chars().map(escape).collect()
}

/// False for controls, and for letters that are invisible or turn the direction of writing.
fn is_plain(letter: char) -> bool {
    letter.is_ascii_graphic() || letter.escape_debug().len() == 1
}
