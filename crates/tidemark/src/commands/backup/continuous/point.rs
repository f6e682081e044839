//! Turns what the operator has asked for into one position of one cluster's history, or says why it cannot be had.

use anyhow::{Context, anyhow, bail};
use jiff::Timestamp;
use tidemark_archive::{Bucket, Choice, Inventory};
use tidemark_base::{Format, Position, Tick};

use crate::output::note;

/// Positions that are further ahead of the wall clocks do not tell the time.
const LEAD_SECONDS_MAX: u64 = 2;

pub struct Point {
    pub history: String,
    /// See [`tidemark_plan::Restored::generation`].
    pub generation: u16,
    /// See [`tidemark_plan::Restored::age`].
    pub age: u64,
    pub choice: Choice,
    /// See [`tidemark_plan::Restored::ends`].
    pub ends: Vec<String>,
}

impl Point {
    pub fn find(
        bucket: &Bucket,
        history: Option<&str>,
        until: Option<&str>,
        without: &[String],
        with_sequences: bool,
    ) -> anyhow::Result<Self> {
        let is_time = until.is_some_and(|it| it.parse::<Position>().is_err());
        let (until, histories, url) = (until.map(parse).transpose()?, bucket.histories()?, bucket.url());
        let history = match (history, &histories[..]) {
            (_, []) => bail!("{url} has no continuous backup"),
            (None, [only]) => only,
            (Some(wanted), _) if histories.iter().any(|it| it == wanted) => wanted,
            _ => bail!("say which of the clusters in {url} to restore:{}", describe(bucket, &histories)?),
        };
        let mut inventory = Inventory::take(bucket, history)?;
        let position = until.map_or_else(|| inventory.end(without), Ok).context("nothing was restored")?;
        let mut choice = inventory.choose_sound(position, without).map_err(|error| {
            let earlier = inventory.last_choice(position, without).map(|it| it.position);
            let advice = earlier.map(|it| format!("\nAn earlier point can be restored: --until {}", shown(it)));
            anyhow!("cannot restore to {}: {error:#}{}", shown(position), advice.unwrap_or_default())
        })?;
        let lead = if is_time { inventory.lead_over_clocks(&choice)?.as_secs() } else { 0 };
        if lead > LEAD_SECONDS_MAX {
            bail!(
                "this cluster's positions were {lead} s ahead of a site's clock, so they do not tell the time; give --until a position"
            );
        }
        if is_time {
            let refusal =
                || format!("cannot restore to that time; give --until a position, such as {}", shown(position));
            choice = inventory.choose_as_time(choice, without).with_context(refusal)?;
            tell_of_trailing_clocks(&choice, position);
        }
        if until.is_none() {
            warn_of_laggards(&inventory, position);
        }
        let ends = if with_sequences { inventory.ends_after(&choice) } else { Vec::new() };
        inventory.extend(&mut choice, &ends);
        let now = Tick(Timestamp::now().as_microsecond().try_into()?);
        let age = now.0.saturating_sub(inventory.beginning()?.unwrap_or(position.tick).0);
        Ok(Self { history: history.into(), generation: histories.len().try_into()?, age, choice, ends })
    }
}

pub fn shown(position: Position) -> String {
    match i64::try_from(position.tick.0).ok().and_then(|micros| Timestamp::from_microsecond(micros).ok()) {
        Some(time) => format!("{position} ({time:.3})"),
        None => position.to_string(),
    }
}

fn parse(text: &str) -> anyhow::Result<Position> {
    let time = || Some(Position::end_of(Tick(text.parse::<Timestamp>().ok()?.as_microsecond().try_into().ok()?)));
    let position = text.parse().ok().or_else(time);
    position.context("--until takes a time with its offset, such as '2030-01-31 14:05:00Z', or a position")
}

fn tell_of_trailing_clocks(choice: &Choice, asked: Position) {
    if choice.position < asked {
        note!("note: a site's clock trailed, so the restore ends earlier, before what that committed after the time.");
    } else if !choice.belated.is_empty() {
        note!(
            "note: {} commits below that time's position came after the time, and are left out.",
            choice.belated.len()
        );
    }
    if choice.format < Format::ELEVEN {
        note!(
            "warning: commits in {} have no dates, so the restore may have some from just after the time.",
            choice.format
        );
    }
}

/// One site that stopped saving long ago takes all the others back with it.
fn warn_of_laggards(inventory: &Inventory, position: Position) {
    let newest = inventory.stretches().map(|(.., end)| end).fold(position, Position::max);
    let behind = newest.tick.since(position.tick).as_secs();
    if let Some((site, ..)) = inventory.stretches().find(|&(.., end)| end == position && behind >= 10) {
        note!("warning: other sites have saved {behind} s more than {site}; --without {site} keeps that.");
    }
}

fn describe(bucket: &Bucket, histories: &[String]) -> anyhow::Result<String> {
    let line = |history: &String| {
        let end = Inventory::take(bucket, history)?.stretches().map(|(.., end)| end).max();
        Ok(format!("\n  --history {history}    last saved {}", end.map_or("nothing".into(), shown)))
    };
    histories.iter().map(line).collect()
}
