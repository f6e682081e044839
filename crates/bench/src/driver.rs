//! One machine's way through a benchmark: the schema, the load, the runs and the checks, in step with any others.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;
use tidemark_harness::{Control, Endpoints};
use tokio::time::Instant;

use crate::admin::Admin;
use crate::fleet::{Fleet, Measured};
use crate::freight::Freight;
use crate::freight::invariants::Account;
use crate::freight::plans::MachineTime;
use crate::meeting::Meeting;
use crate::phases::Phase;
use crate::report::Report;
use crate::tally::Ledger;
use crate::worker::messages::Schedule;
use crate::{Options, faults, hosts};

/// Time for every worker to hear of a run before it starts: on this machine, and on others.
const NOTICE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

pub struct Driver<'a> {
    options: &'a Options,
    freight: Arc<Freight>,
    endpoints_file: &'a Path,
    endpoints: Endpoints,
    admin: Admin,
    meeting: Meeting,
    /// Those that this machine loads, drives and checks.
    sites: Vec<String>,
    seed: u64,
    ledgers: BTreeMap<String, Ledger>,
    results: Results,
}

/// Only the first host has the runs, and the other hosts' phases.
#[derive(Default, Serialize)]
pub struct Results {
    options: Value,
    load: Option<Load>,
    phases: Vec<Phase>,
    pub runs: Vec<Report>,
    /// Whether the invariants were checked after the last run.
    is_checked: bool,
    pub violations: Vec<String>,
}

#[derive(Serialize)]
struct Load {
    rows: u64,
    seconds: f64,
}

impl<'a> Driver<'a> {
    pub async fn join(options: &'a Options, freight: Arc<Freight>, endpoints_file: &'a Path) -> Result<Self> {
        let endpoints = Endpoints::read(endpoints_file)?;
        let admin = Admin::new(&endpoints)?;
        let sites = match &options.host {
            Some(host) => hosts::sites_of(host, &options.hosts, &options.sites, &freight.topology, &endpoints)?,
            None => options.sites.clone(),
        };
        let mut meeting = Meeting::open(options, &freight.topology).await?;
        // Small enough for any reader of the JSON to keep it exact.
        let seed = meeting.share(options.seed.unwrap_or_else(|| rand::random::<u32>().into())).await?;
        let mut results = Results { options: serde_json::to_value(options)?, ..Results::default() };
        results.options["seed"] = seed.into();
        let ledgers = BTreeMap::new();
        Ok(Self { options, freight, endpoints_file, endpoints, admin, meeting, sites, seed, ledgers, results })
    }

    pub async fn measure(mut self) -> Result<Results> {
        let options = self.options;
        let bookings_before = if options.no_load {
            let counts = self.admin.count_bookings(&self.sites).await?;
            self.finish("count").await?;
            counts
        } else {
            self.load().await?;
            vec![self.freight.initial_bookings(); self.sites.len()]
        };
        // Drivers of the other sites may be running already, and then nothing stands still to be checked.
        let has_all = options.sites.len() == self.freight.topology.sites.len();
        if (!options.no_load && has_all) || options.seconds == 0 {
            self.check(&bookings_before).await?;
        }
        if options.seconds > 0 && self.results.violations.is_empty() {
            let mut fleet = Fleet::start(options, &self.sites, &self.freight, &self.endpoints, self.seed).await?;
            let terminals = self.meeting.gather(fleet.terminals).await?.into_values().sum::<usize>();
            let terminals = self.meeting.share(terminals).await?;
            ensure!(terminals > 0, "no site has any transaction to run; see --mix and --sites");
            for &rate in &options.rate {
                eprintln!("connecting {terminals} terminals");
                fleet.connect().await?;
                self.finish("connect").await?;
                self.run_at(rate, &mut fleet).await?;
            }
            drop(fleet);
            self.check(&bookings_before).await?;
        }
        Ok(self.results)
    }

    async fn load(&mut self) -> Result<()> {
        let options = self.options;
        let number = self.meeting.share(options.resume_load.unwrap_or_else(rand::random)).await?;
        if options.endpoints.is_some() {
            eprintln!("if the load is cut short, add --resume-load {number} to the same command within 24 hours");
        }
        let load_id = format!("bench {number} {}", options.records);
        if !options.no_schema {
            if self.meeting.is_first() {
                let (listed, own) = (&self.freight.topology.admin_sites, &options.sites[0]);
                let site = listed.first().filter(|_| !listed.contains(own)).unwrap_or(own);
                self.admin.create_schema(site, &load_id).await?;
            }
            self.finish("schema").await?;
        }
        let began = Instant::now();
        let rows = self.admin.load(&self.freight, &self.sites, &load_id).await?;
        self.finish("load").await?;
        let seconds = began.elapsed().as_secs_f64();
        let rows = self.meeting.gather(rows).await?.into_values().sum();
        eprintln!("loaded {rows} rows in {seconds:.1} s");
        self.results.load = Some(Load { rows, seconds });
        Ok(())
    }

    async fn run_at(&mut self, rate: f64, fleet: &mut Fleet) -> Result<()> {
        let Options { warmup, seconds, .. } = *self.options;
        let offset = self.meeting.compare_clocks().await?;
        let notice = if self.meeting.is_alone() { NOTICE.0 } else { NOTICE.1 };
        let wait = offset.until(self.meeting.share(MachineTime::now().after(notice)).await?);
        let is_in_time = self.meeting.is_first() || !wait.is_zero();
        ensure!(is_in_time, "this driver heard of the run too late to start it with the others");
        let schedule =
            Schedule { start: SystemTime::now() + wait, rate, warmup, seconds, surges: self.options.surge.clone() };
        eprintln!("offering {rate} a second: {warmup} s to warm up, then {seconds} s measured; seed {}", self.seed);
        let control = control(self.endpoints_file)?;
        let faults = if self.meeting.is_first() { &self.options.fault[..] } else { &[] };
        let faults = faults::inject(&control, faults, Instant::now() + wait, warmup);
        let (mut own, faults) = tokio::try_join!(fleet.run(&schedule, self.endpoints_file), faults)?;
        self.finish(&format!("run at {rate}")).await?;

        let offset = offset.spanning(self.meeting.compare_clocks().await?);
        own.clock_doubt = offset.doubt();
        for (site, tally) in &mut own.sites {
            self.ledgers.entry(site.clone()).or_default().add(tally.ledger);
            tally.plans.shift(offset);
        }
        let mut measured = Measured::default();
        self.meeting.gather(own).await?.values().for_each(|part| measured.add(part));
        if self.meeting.is_first() {
            let report = Report::new(&self.freight, &schedule, measured, faults);
            println!("{report}");
            self.results.runs.push(report);
        }
        self.results.is_checked = false;
        self.save()
    }

    async fn check(&mut self, bookings_before: &[i64]) -> Result<()> {
        eprintln!("checking the invariants");
        let account = |(site, &bookings_before): (&String, _)| Account {
            site: site.clone(),
            bookings_before,
            ledger: self.ledgers.get(site).copied().unwrap_or_default(),
        };
        let accounts = self.sites.iter().zip(bookings_before).map(account).collect();
        let own = self.admin.settle(&self.freight, accounts, Duration::from_secs(self.options.settle)).await;
        self.finish("check").await?;
        let all = self.meeting.gather(own).await?.into_values().flatten().collect();
        self.results.violations = self.meeting.share(all).await?;
        self.results.is_checked = true;
        self.save()
    }

    async fn finish(&mut self, name: &str) -> Result<()> {
        let phase = self.meeting.finish(name).await?;
        if phase.seconds.len() > 1 {
            eprintln!("{phase}");
        }
        self.results.phases.push(phase);
        Ok(())
    }

    /// After every step, since a check of many rows is long, and may be interrupted.
    fn save(&self) -> Result<()> {
        let Some(path) = self.options.json.as_ref().filter(|_| self.meeting.is_first()) else { return Ok(()) };
        let json = serde_json::to_string_pretty(&self.results)?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// If `tidemark up` wrote the endpoints, its folder is the one that they are in.
pub fn control(endpoints_file: &Path) -> Result<Control> {
    Ok(Control { dir: std::path::absolute(endpoints_file)?.with_file_name("") })
}
