//! `tidemark demo`: a tour of the freight cluster. Every answer that it shows comes from the running nodes, and it
//! fails if one is not what the text says.

mod outages;
mod traffic;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

use crate::local::{Folder, Launch, Running, change_faults, stop_all, until_interrupted};
use crate::output::say;
use crate::page;
use crate::source::Source;
use crate::sql::{Connection, PATIENCE, is_refusal};

/// The port that books, and the ports that its voyage calls at. It holds copies of their berth plans.
const HOME: &str = "SGSIN";
const CALLS: [&str; 3] = ["NLRTM", "AEJEA", "LKCMB"];
/// Holds a copy of the home port's bookings.
const PARTNER: &str = "CNSZX";
const SLOTS: u32 = 100;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder for the demo's cluster. A second demo there restarts it, and keeps its data
    #[arg(long, value_name = "DIR", default_value = "tidemark-demo")]
    dir: PathBuf,

    /// Stop the cluster at the end, rather than leave it running for you to try
    #[arg(long)]
    stop: bool,

    /// Only send the light load, until `down` stops it.
    #[arg(long, hide = true)]
    until_down: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.until_down {
        return traffic::run(&Folder::at(&arguments.dir)?).await;
    }
    until_interrupted(async {
        say!("Tidemark Freight has 14 ports, 20 to 150 ms apart. Each runs 3 nodes, which are processes here.\n");
        let running = start(arguments.dir).await?;
        let page = page::start_in_background(&running.folder)?;
        say!("Watch it live at {page}\n");
        let tour = Tour::load(&running).await?;
        traffic::start_in_background(&running.folder)?;
        let position = tour.book_a_slot().await?;
        tour.read_the_copy(&position).await?;
        tour.sell_it_twice().await?;
        tour.cut_a_port_off().await?;
        tour.heal().await?;
        tour.carry().await?;
        if arguments.stop {
            say!("\nThat was the tour. Stopping the cluster.");
            return Ok(());
        }
        tour.hand_over(&page);
        running.let_go()
    })
    .await
}

async fn start(dir: PathBuf) -> anyhow::Result<Running> {
    let folder = Folder::at(&dir)?;
    if folder.has_cluster() {
        stop_all(&folder, Some(&folder.lock()?))?;
        change_faults(&folder, &folder.roster()?, |faults| faults.cuts.clear()).await?;
    }
    let (cluster, schema) = (Some(Source::freight_cluster()), Some(Source::freight_schema()));
    Launch {
        dir,
        cluster,
        schema,
        memory_mib: Some(32),
        owner_pid: None,
        tls: false,
        keeps_ports: false,
        patience: 5 * PATIENCE,
    }
    .start()
    .await
}

struct Tour<'a> {
    running: &'a Running,
    home: Connection,
    voyage: u32,
}

impl<'a> Tour<'a> {
    /// Gives every port a voyage that no earlier demo has used.
    async fn load(running: &'a Running) -> anyhow::Result<Self> {
        let roster = &running.roster;
        let home = Connection::open(&roster.dsn(HOME)).await?;
        let next = format!(
            "SELECT coalesce(max(voyage), 0) + 1 FROM berth_plans WHERE port = '{HOME}' AND voyage < {}",
            traffic::VOYAGES.start
        );
        let voyage: u32 = home.value(&next).await?.parse()?;
        let mut positions = Vec::new();
        for port in roster.cluster.sites.iter().map(|site| &site.name) {
            let slots: Vec<_> = (1..=SLOTS).map(|slot| format!("('{port}', {voyage}, {slot}, false)")).collect();
            let rows = format!(
                "INSERT INTO berth_plans VALUES ('{port}', {voyage}, 1, true, 1) ON CONFLICT DO NOTHING;
                 INSERT INTO sailings VALUES ('{port}', {voyage}, {SLOTS}, {SLOTS}) ON CONFLICT DO NOTHING;
                 INSERT INTO slots VALUES {} ON CONFLICT DO NOTHING",
                slots.join(", "),
            );
            let connection = Connection::open(&roster.dsn(port)).await?;
            connection.run(&rows).await.with_context(|| format!("cannot load {port}"))?;
            positions.push(connection.value("SHOW tidemark.position").await?);
        }
        home.run(&format!("SET tidemark.after = '{}'", positions.iter().max().expect("there are ports"))).await?;
        home.value(&next).await?;
        say!("Every port now has voyage {voyage}, with an open berth and {SLOTS} free slots.");
        Ok(Self { running, home, voyage })
    }

    /// Returns the booking's position.
    async fn book_a_slot(&self) -> anyhow::Result<String> {
        say!("\n1. Singapore sells slot 1. The booking reads local copies of three other ports' berth plans.\n");
        expect(HOME, &self.home, &self.booking(1, 1001), "booked").await?;
        let position = self.home.value("SHOW tidemark.position").await?;
        match self.home.value("SHOW tidemark.waited_for").await?.as_str() {
            "" => say!("\n   It waited for no other port."),
            ports => say!("\n   Of the 13 other ports, it waited for {ports}."),
        }
        say!("   Its position in the one serial order is {position}.");
        Ok(position)
    }

    async fn read_the_copy(&self, position: &str) -> anyhow::Result<()> {
        say!("\n2. The booking reaches Shenzhen, which keeps a copy. We ask for a view at or after that position.\n");
        let partner = Connection::open(&self.running.roster.dsn(PARTNER)).await?;
        let after = format!("SET tidemark.after = '{position}'");
        partner.run(&after).await?;
        say!("   {PARTNER}=> {after};");
        let read =
            format!("SELECT customer FROM bookings WHERE port = '{HOME}' AND voyage = {} AND slot = 1", self.voyage);
        expect(PARTNER, &partner, &read, "1001").await?;
        say!("\n   That view was {} ms behind the present.", partner.value("SHOW tidemark.lag_ms").await?);
        Ok(())
    }

    async fn sell_it_twice(&self) -> anyhow::Result<()> {
        say!("\n3. Another customer wants the same slot.\n");
        expect(HOME, &self.home, &self.booking(1, 1002), "slot taken").await
    }

    async fn cut_a_port_off(&self) -> anyhow::Result<()> {
        let (roster, lost) = (&self.running.roster, CALLS[0]);
        say!(
            "\n4. Rotterdam is cut off. It may have closed the berth since, so a booking that calls there is refused.\n"
        );
        self.cut_off(lost).await?;

        let booking = self.booking(2, 1003);
        say!("   {HOME}=> {booking};");
        match self.home.attempt(&booking).await {
            Err(error) if is_refusal(&error) => {
                let refusal = error.as_db_error().expect("a refusal comes from the server");
                say!("   ERROR {}: {}", refusal.code().code(), refusal.message());
            }
            outcome => bail!("the booking should have been refused, but gave {outcome:?}"),
        }

        say!("\n   Reads go on, and say how old they are.\n");
        let reader = Connection::open(&roster.dsn(HOME)).await?;
        let read = format!("SELECT open FROM berth_plans WHERE port = '{lost}' AND voyage = {}", self.voyage);
        expect(HOME, &reader, &read, "t").await?;
        say!("   {HOME}=> SHOW tidemark.lag_ms;\n   {}", reader.value("SHOW tidemark.lag_ms").await?);
        Ok(())
    }

    async fn heal(&self) -> anyhow::Result<()> {
        say!("\n5. The link comes back. The refused booking left no trace, so its slot can still be sold.\n");
        say!("   $ tidemark fault heal");
        change_faults(&self.running.folder, &self.running.roster, |faults| faults.cuts.clear()).await?;
        expect(HOME, &self.home, &self.booking(2, 1003), "booked").await?;
        let free = format!("SELECT free FROM sailings WHERE port = '{HOME}' AND voyage = {}", self.voyage);
        expect(HOME, &self.home, &free, &(SLOTS - 2).to_string()).await
    }

    async fn carry(&self) -> anyhow::Result<()> {
        let Running { folder, roster, .. } = self.running;
        say!("\n6. A cluster can choose to sell on instead. We set `outages = \"carry\"`, while the bookings run.\n");
        say!("   $ tidemark apply {}", outages::FILE);
        outages::apply_carry(folder).await?;
        let witnesses = outages::await_witnesses(roster, CALLS[0]).await?;
        say!("\n   Before Rotterdam changes a plan, it now tells its witnesses: {}.", witnesses.join(", "));
        say!(
            "   It is cut off again. They vouch that it was not changing this berth, so the same booking goes through.\n"
        );
        self.cut_off(CALLS[0]).await?;
        expect(HOME, &self.home, &self.booking(3, 1004), "booked").await?;
        say!("\n   $ tidemark fault heal");
        change_faults(folder, roster, |faults| faults.cuts.clear()).await
    }

    async fn cut_off(&self, lost: &str) -> anyhow::Result<()> {
        let Running { folder, roster, .. } = self.running;
        say!("   $ tidemark fault partition {lost} rest");
        let (inside, outside): (BTreeSet<_>, _) =
            roster.cluster.sites.iter().map(|site| site.name.clone()).partition(|site| site == lost);
        change_faults(folder, roster, |faults| faults.cut(&[inside, outside], false, false)).await?;
        tokio::time::sleep(Duration::from_secs(2)).await;
        Ok(())
    }

    fn hand_over(&self, page: &str) {
        let Running { folder, roster, .. } = self.running;
        say!("\nYour turn. The cluster is still running, with a light load for the next hour. Book slot 4:\n");
        say!("   psql {} \\\n        -c \"{}\"\n", roster.dsn(HOME), self.booking(4, 1005));
        say!("   {}", folder.command("status"));
        say!("   {}", folder.command(&format!("fault kill {HOME}-1")));
        say!("   {}    # when you are done", folder.command("down"));
        say!("\nThe live page has a map, and buttons that cut ports off and kill nodes:\n\n   {page}");
    }

    fn booking(&self, slot: u32, customer: u32) -> String {
        format!("SELECT book('{HOME}', {}, {slot}, {customer}, '{{{}}}')", self.voyage, CALLS.join(","))
    }
}

/// Shows a statement and its answer, much as psql would.
async fn expect(port: &str, connection: &Connection, sql: &str, expected: &str) -> anyhow::Result<()> {
    say!("   {port}=> {sql};");
    let start = Instant::now();
    let answer = connection.value(sql).await?;
    say!("   {answer}    ({} ms)", start.elapsed().as_millis());
    ensure!(answer == expected, "the answer should have been `{expected}`");
    Ok(())
}
