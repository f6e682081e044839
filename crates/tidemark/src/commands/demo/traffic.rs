//! A light load at every port, so that the live page has something to show. It has voyages of its own, and so leaves
//! the tour's and the visitor's alone.

use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use crate::local::Folder;
use crate::sql::Connection;

pub const VOYAGES: Range<u32> = 9001..9005;
const SLOTS: u32 = 60;
const TERMINALS_PER_PORT: usize = 3;
const PAUSE_MS: Range<u64> = 100..700;
/// A demo that has been forgotten should not keep a laptop warm.
const LIFE: Duration = Duration::from_secs(3600);

struct Port {
    name: String,
    dsn: String,
    /// Whose berth plans it holds, and whose sailings.
    calls: Vec<String>,
    partners: Vec<String>,
}

pub fn start_in_background(folder: &Folder) -> anyhow::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["demo", "--dir"]).arg(&folder.path).arg("--until-down");
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(std::fs::File::create(folder.log_file("traffic"))?);
    command.process_group(0).spawn().context("cannot start the demo's load")?;
    Ok(())
}

pub async fn run(folder: &Folder) -> anyhow::Result<()> {
    let (roster, mut terminals) = (folder.roster()?, JoinSet::new());
    for name in roster.cluster.sites.iter().map(|site| &site.name) {
        let owners_held = |table: &str| {
            let copies = roster.cluster.copies.get(table).into_iter().flatten();
            copies.filter(|(_, holders)| holders.contains(name)).map(|(owner, _)| owner.clone()).collect()
        };
        let (calls, partners) = (owners_held("berth_plans"), owners_held("sailings"));
        let port = Arc::new(Port { name: name.clone(), dsn: roster.dsn(name), calls, partners });
        for _ in 0..TERMINALS_PER_PORT {
            let port = port.clone();
            // The visitor may kill any node, so a terminal connects again whatever went wrong.
            terminals.spawn(async move {
                loop {
                    let _ = port.work().await;
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            });
        }
    }
    tokio::time::sleep(LIFE).await;
    Ok(())
}

impl Port {
    async fn work(&self) -> anyhow::Result<()> {
        let connection = Connection::open(&self.dsn).await?;
        connection.run(&self.rows()).await?;
        loop {
            tokio::time::sleep(Duration::from_millis(rand::random_range(PAUSE_MS))).await;
            match connection.attempt(&self.draw_statement()).await {
                Err(error) if error.as_db_error().is_none() => return Err(error.into()),
                // Refusals are what the page is there to show.
                _ => {}
            }
        }
    }

    fn rows(&self) -> String {
        let port = &self.name;
        let of_voyage = |voyage| {
            let slots: Vec<_> = (1..=SLOTS).map(|slot| format!("('{port}', {voyage}, {slot}, false)")).collect();
            format!(
                "INSERT INTO berth_plans VALUES ('{port}', {voyage}, 1, true, 1) ON CONFLICT DO NOTHING;
                 INSERT INTO sailings VALUES ('{port}', {voyage}, {SLOTS}, {SLOTS}) ON CONFLICT DO NOTHING;
                 INSERT INTO slots VALUES {} ON CONFLICT DO NOTHING;",
                slots.join(", "),
            )
        };
        VOYAGES.map(of_voyage).collect()
    }

    fn draw_statement(&self) -> String {
        let (port, voyage, slot) = (&self.name, rand::random_range(VOYAGES), rand::random_range(1..=SLOTS));
        let any = |ports: &[String]| ports.choose(&mut rand::rng()).unwrap_or(port).clone();
        match rand::random_range(0..100) {
            0..40 => {
                let calls = [any(&self.partners), any(&self.calls), any(&self.calls)].join(",");
                format!("SELECT book('{port}', {voyage}, {slot}, {}, '{{{calls}}}')", rand::random::<u16>())
            }
            40..65 => format!("SELECT cancel('{port}', {voyage}, {slot})"),
            65..67 => format!("SELECT replan('{port}', {voyage}, '{}', true)", any(&self.calls)),
            _ => format!("SELECT quote('{port}', {voyage}, '{{{}}}')", any(&self.partners)),
        }
    }
}
