//! How drivers on several machines keep in step and pool their figures.
//!
//! Each runs its own command line, and takes no orders: only times, numbers and tallies cross. All make the same calls
//! in the same order, and each call returns once the first host has heard from every other. A driver that is alone
//! meets nobody. One that fails closes its connection, which fails the rest at their next call.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Options;
use crate::freight::plans::{ClockOffset, MachineTime};
use crate::phases::Phase;
use crate::worker::messages::{receive, send};

/// How long after the earliest driver the latest may be started.
const ARRIVE_WITHIN: Duration = Duration::from_secs(300);
const CALL_AGAIN: Duration = Duration::from_millis(200);
const HELLO_BYTES_MAX: u64 = 1 << 20;
/// The quickest exchange each way bounds the difference of two clocks.
const CLOCK_EXCHANGES: usize = 8;
/// The options that may differ between machines.
const OWN_OPTIONS: [&str; 5] = ["host", "cluster", "endpoints", "json", "workers"];

pub struct Meeting {
    host: String,
    is_first: bool,
    /// At the first host, one to each other. Elsewhere, one to the first.
    links: Vec<Link>,
    phase_began: Instant,
}

struct Link {
    host: String,
    stream: BufReader<TcpStream>,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    host: String,
    terms: BTreeMap<String, Value>,
}

impl Meeting {
    /// Waits for all of `--hosts`, and fails unless they were given the same options and `topology`.
    pub async fn open(options: &Options, topology: &impl Serialize) -> Result<Self> {
        let host = options.host.clone().unwrap_or_default();
        let is_first = options.hosts.first().is_none_or(|first| *first == host);
        let mut terms: BTreeMap<String, Value> = serde_json::from_value(serde_json::to_value(options)?)?;
        terms.retain(|name, _| !OWN_OPTIONS.contains(&name.as_str()));
        terms.insert("cluster file".into(), serde_json::to_string(topology)?.into());
        let hello = Hello { host: host.clone(), terms };
        let links = match &options.hosts[..] {
            [] | [_] => Vec::new(),
            [first, others @ ..] if is_first => admit((first, options.meeting_port), others, &hello).await?,
            [first, ..] => vec![call((first, options.meeting_port), &hello).await?],
        };
        let mut meeting = Self { host, is_first, links, phase_began: Instant::now() };
        meeting.share(()).await?;
        meeting.phase_began = Instant::now();
        Ok(meeting)
    }

    pub fn is_first(&self) -> bool {
        self.is_first
    }

    pub fn is_alone(&self) -> bool {
        self.links.is_empty()
    }

    /// All get the first host's value.
    pub async fn share<T: Serialize + DeserializeOwned>(&mut self, own: T) -> Result<T> {
        if !self.is_first {
            return self.links[0].receive().await;
        }
        for link in &mut self.links {
            link.send(&own).await?;
        }
        Ok(own)
    }

    /// The first host gets every host's value, and each other only its own.
    pub async fn gather<T: Serialize + DeserializeOwned>(&mut self, own: T) -> Result<BTreeMap<String, T>> {
        let mut all = BTreeMap::new();
        for link in &mut self.links {
            if self.is_first {
                all.insert(link.host.clone(), link.receive().await?);
            } else {
                link.send(&own).await?;
            }
        }
        all.insert(self.host.clone(), own);
        Ok(all)
    }

    /// Waits until all have finished the phase. The next begins then.
    pub async fn finish(&mut self, name: &str) -> Result<Phase> {
        let took = self.phase_began.elapsed();
        let began = (SystemTime::now() - took).duration_since(SystemTime::UNIX_EPOCH)?.as_secs_f64();
        let seconds = self.gather(took.as_secs_f64()).await?;
        self.share(()).await?;
        self.phase_began = Instant::now();
        Ok(Phase { name: name.to_owned(), began, seconds })
    }

    /// How far the first host's clock is ahead of this one's.
    pub async fn compare_clocks(&mut self) -> Result<ClockOffset> {
        if self.is_first {
            for link in &mut self.links {
                link.send(&()).await?;
                for _ in 0..CLOCK_EXCHANGES {
                    link.receive::<()>().await?;
                    link.send(&MachineTime::now()).await?;
                }
            }
            return Ok(ClockOffset::NONE);
        }
        let (link, mut offset) = (&mut self.links[0], ClockOffset::UNKNOWN);
        link.receive::<()>().await?;
        for _ in 0..CLOCK_EXCHANGES {
            let asked = MachineTime::now();
            link.send(&()).await?;
            let told = link.receive().await?;
            offset.narrow(asked..MachineTime::now(), told);
        }
        Ok(offset)
    }
}

impl Link {
    async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        send(&mut self.stream, message).await.with_context(|| self.lost())
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        receive(&mut self.stream).await.with_context(|| self.lost())
    }

    fn lost(&self) -> String {
        format!("the driver at {} has stopped; its own output says why", self.host)
    }
}

async fn admit(address: (&str, u16), others: &[String], own: &Hello) -> Result<Vec<Link>> {
    let cannot_listen = || format!("cannot listen on {}:{}; see --host and --meeting-port", address.0, address.1);
    let listener = TcpListener::bind(address).await.with_context(cannot_listen)?;
    eprintln!("waiting for {} other drivers", others.len());
    let (mut missing, mut links, mut greetings) = (others.to_vec(), Vec::new(), JoinSet::new());
    let deadline = tokio::time::Instant::now() + ARRIVE_WITHIN;
    let mut odd_one = None;
    while !missing.is_empty() {
        tokio::select! {
            accepted = listener.accept() => drop(greetings.spawn(greet(accepted?.0))),
            Some(greeted) = greetings.join_next() => {
                // Whatever else calls this port is no reason to stop.
                let Ok((Hello { host, terms }, stream)) = greeted? else { continue };
                let difference = own.terms.iter().find(|(name, value)| terms.get(*name) != Some(value));
                odd_one = odd_one.or(difference.map(|(name, _)| (host.clone(), name.replace('_', "-"))));
                ensure!(missing.contains(&host), "two drivers have --host {host}");
                missing.retain(|other| *other != host);
                links.push(Link { host, stream });
            }
            () = tokio::time::sleep_until(deadline) => bail!("no driver has called from {}", missing.join(", ")),
        }
    }
    // Only now, so that none is left calling a host that has gone.
    if let Some((host, option)) = odd_one {
        bail!("the driver at {host} differs in its {option}; give all the same command");
    }
    Ok(links)
}

async fn greet(stream: TcpStream) -> Result<(Hello, BufReader<TcpStream>)> {
    stream.set_nodelay(true)?;
    let mut stream = BufReader::new(stream);
    let hello = receive(&mut (&mut stream).take(HELLO_BYTES_MAX)).await?;
    Ok((hello, stream))
}

async fn call(address: (&str, u16), hello: &Hello) -> Result<Link> {
    let deadline = Instant::now() + ARRIVE_WITHIN;
    let stream = loop {
        match timeout(ARRIVE_WITHIN, TcpStream::connect(address)).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(stream) => break stream,
            Err(error) if Instant::now() > deadline => {
                bail!("no driver listens on {}:{}: {error}", address.0, address.1)
            }
            Err(_) => tokio::time::sleep(CALL_AGAIN).await,
        }
    };
    stream.set_nodelay(true)?;
    let mut link = Link { host: address.0.to_owned(), stream: BufReader::new(stream) };
    link.send(hello).await?;
    Ok(link)
}
