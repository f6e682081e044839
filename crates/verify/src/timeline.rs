//! Draws a run as SVG: for each site, what its clients got and how old their reads were, under the faults.

use std::collections::BTreeMap;

use crate::judge::Verdict;
use crate::record::{Attempt, MILLISECOND, Outcome, Record, SECOND, SiteIndex, Time};

const LEFT: f64 = 90.0;
const TOP: f64 = 190.0;
const PLOT_WIDTH: f64 = 1_400.0;
const BARS_HEIGHT: f64 = 80.0;
const NODE_HEIGHT: f64 = 11.0;
const LANE_GAP: f64 = 22.0;
const BARS: u64 = 350;
/// The lag that reaches the top of a lane.
const LAG_MAX_MS: f64 = 5_000.0;
const ANOMALY_MARKS_MAX: usize = 200;

const OUTCOMES: [(&str, &str); 5] = [
    ("write", "#2a7f62"),
    ("read", "#9ecae1"),
    ("conflict", "#c9c9c9"),
    ("refused", "#f0a030"),
    ("unknown", "#7b3294"),
];
const STATES: [(&str, &str); 4] =
    [("node down", "#333333"), ("cut off", "#d6604d"), ("returning", "#b8a9d9"), ("slow", "#e6c800")];
const LAG: (&str, &str) = ("oldest read, 0 to 5 s", "#08306b");
const ANOMALY: (&str, &str) = ("anomaly", "#e00000");

pub fn draw(record: &Record, verdict: &Verdict) -> String {
    let ends = record.attempts.iter().map(|attempt| attempt.end).chain(record.phases.iter().map(|phase| phase.end));
    let mut canvas = Canvas { record, end: ends.max().unwrap_or(0).max(SECOND), shapes: Vec::new() };
    let lane_height = |site| BARS_HEIGHT + record.layout.nodes_of(site).len() as f64 * NODE_HEIGHT + LANE_GAP;
    let lane_top = |site| TOP + (0..site).map(lane_height).sum::<f64>();
    let bottom = lane_top(record.layout.sites.len()) - LANE_GAP + 6.0;

    canvas.heading(verdict);
    canvas.phases(bottom);
    for site in 0..record.layout.sites.len() {
        canvas.outcomes(site, lane_top(site));
        canvas.nodes(site, lane_top(site) + BARS_HEIGHT + 2.0);
    }
    for anomaly in verdict.anomalies.iter().take(ANOMALY_MARKS_MAX) {
        canvas.rectangle((canvas.x(anomaly.time), TOP - 6.0), (1.5, bottom - TOP + 6.0), ANOMALY.1);
    }
    let step = (canvas.end / SECOND / 20).max(1).next_multiple_of(5);
    for second in (0..=canvas.end / SECOND).step_by(step as usize) {
        canvas.rectangle((canvas.x(second * SECOND), bottom), (1.0, 5.0), "#666666");
        canvas.text((canvas.x(second * SECOND) - 4.0, bottom + 18.0), 12, &format!("{second} s"));
    }
    let (width, height, shapes) = (LEFT + PLOT_WIDTH + 90.0, bottom + 30.0, canvas.shapes.join("\n"));
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' font-family='sans-serif'>\n\
         <rect width='{width}' height='{height}' fill='white'/>\n{shapes}\n</svg>\n"
    )
}

struct Canvas<'a> {
    record: &'a Record,
    end: Time,
    shapes: Vec<String>,
}

impl Canvas<'_> {
    fn heading(&mut self, verdict: &Verdict) {
        let (seed, attempts, anomalies) =
            (self.record.layout.seed, self.record.attempts.len(), verdict.anomalies.len());
        self.text(
            (10.0, 24.0),
            16,
            &format!("tidemark verify, seed {seed}: {attempts} attempts, {anomalies} anomalies"),
        );
        let mut x = 10.0;
        for (name, colour) in OUTCOMES.into_iter().chain([LAG]).chain(STATES).chain([ANOMALY]) {
            self.rectangle((x, 36.0), (12.0, 12.0), colour);
            self.text((x + 16.0, 46.0), 12, name);
            x += 36.0 + 6.5 * name.len() as f64;
        }
    }

    fn phases(&mut self, bottom: f64) {
        let mut last_name = "";
        for phase in &self.record.phases {
            let (left, right) = (self.x(phase.start), self.x(phase.end));
            if !phase.name.is_empty() {
                self.rectangle((left, TOP - 6.0), (right - left, bottom - TOP + 6.0), "#f6ede4");
            }
            if std::mem::replace(&mut last_name, &phase.name) != phase.name {
                let (y, name) = (TOP - 10.0, escape(&phase.name));
                self.shapes.push(format!(
                    "<text transform='translate({left:.1},{y}) rotate(-40)' font-size='12'>{name}</text>"
                ));
            }
        }
    }

    /// Stacked bars of the attempts that ended in each moment, scaled to the site's busiest, and the line of lag.
    fn outcomes(&mut self, site: SiteIndex, top: f64) {
        let (record, width) = (self.record, self.end.div_ceil(BARS).max(100 * MILLISECOND));
        let mut moments: BTreeMap<Time, ([u32; OUTCOMES.len()], Option<f64>)> = BTreeMap::new();
        for attempt in record.attempts.iter().filter(|attempt| record.layout.nodes[attempt.node].site == site) {
            let (counts, lag_ms) = moments.entry(attempt.end / width * width).or_default();
            counts[bar_of(attempt) as usize] += 1;
            if let Some(view) = attempt.view().filter(|_| !attempt.request.can_write()) {
                *lag_ms = Some(view.lag_ms.max(lag_ms.unwrap_or(0.0)));
            }
        }
        let tallest = moments.values().map(|(counts, _)| counts.iter().sum()).max().unwrap_or(1_u32);
        let (mut line, mut last_point) = (String::new(), None);
        for (&time, (counts, lag_ms)) in &moments {
            let mut y = top + BARS_HEIGHT;
            for (&count, (_, colour)) in counts.iter().zip(OUTCOMES).filter(|(count, _)| **count > 0) {
                let height = BARS_HEIGHT * f64::from(count) / f64::from(tallest);
                y -= height;
                self.rectangle((self.x(time), y), (self.x(width) - LEFT, height), colour);
            }
            if let Some(lag_ms) = lag_ms {
                let pen = if last_point.replace(time).is_some_and(|last| last + width == time) { 'L' } else { 'M' };
                let y = top + BARS_HEIGHT * (1.0 - lag_ms.min(LAG_MAX_MS) / LAG_MAX_MS);
                line += &format!("{pen}{:.1},{y:.1} ", self.x(time + width / 2));
            }
        }
        self.shapes.push(format!("<path d='{line}' fill='none' stroke='{}' stroke-width='1.5'/>", LAG.1));
        self.text((10.0, top + BARS_HEIGHT / 2.0), 14, &record.layout.sites[site]);
        self.text(
            (LEFT + PLOT_WIDTH + 8.0, top + 8.0),
            10,
            &format!("{} a second", u64::from(tallest) * SECOND / width),
        );
    }

    fn nodes(&mut self, site: SiteIndex, top: f64) {
        let record = self.record;
        for (row, node) in record.layout.nodes_of(site).into_iter().enumerate() {
            let y = top + row as f64 * NODE_HEIGHT;
            self.text((10.0, y + 8.0), 9, &record.layout.nodes[node].name);
            self.rectangle((LEFT, y + 4.0), (PLOT_WIDTH, 1.0), "#dddddd");
            for phase in &record.phases {
                let sets = [&phase.faults.down, &phase.faults.cut_off, &phase.faults.returning];
                let slow = (phase.faults.slow == Some(site)).then_some(sets.len());
                if let Some(state) = sets.iter().position(|set| set.contains(&node)).or(slow) {
                    let (left, right) = (self.x(phase.start), self.x(phase.end));
                    self.rectangle((left, y + 1.0), (right - left, NODE_HEIGHT - 4.0), STATES[state].1);
                }
            }
        }
    }

    fn x(&self, time: Time) -> f64 {
        LEFT + PLOT_WIDTH * time as f64 / self.end as f64
    }

    fn rectangle(&mut self, (x, y): (f64, f64), (width, height): (f64, f64), colour: &str) {
        self.shapes
            .push(format!("<rect x='{x:.1}' y='{y:.1}' width='{width:.1}' height='{height:.1}' fill='{colour}'/>"));
    }

    fn text(&mut self, (x, y): (f64, f64), size: u32, text: &str) {
        self.shapes.push(format!("<text x='{x:.1}' y='{y:.1}' font-size='{size}'>{}</text>", escape(text)));
    }
}

/// In the order of [`OUTCOMES`].
enum Bar {
    Write,
    Read,
    /// A refusal that the client brought on itself.
    Conflict,
    Refused,
    Unknown,
}

fn bar_of(attempt: &Attempt) -> Bar {
    const OWN_DOING: [&str; 5] = ["40001", "rollback", "42501", "55T03", "55T05"];
    match &attempt.outcome {
        Outcome::Committed(_) if attempt.wrote() => Bar::Write,
        Outcome::Committed(_) => Bar::Read,
        Outcome::Refused { code, .. } if OWN_DOING.contains(&code.as_str()) => Bar::Conflict,
        Outcome::Refused { .. } => Bar::Refused,
        Outcome::Unknown { .. } => Bar::Unknown,
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
