//! The transactions: their text as `pgbench -M prepared` sends it, and their random arguments.

use clap::ValueEnum;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::stepwise::Step;
use super::{Freight, POOL_KINDS, VOYAGES};

/// Zipf exponents. The busiest voyage gets about an eighth of its port's traffic.
const VOYAGE_SKEW: f64 = 1.01;
const POOL_SKEW: f64 = 1.5;
/// The sizes of wide writes are spread evenly on a logarithmic scale, from this to all the voyages.
const BULK_ROWS_MIN: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Quote,
    Book,
    /// In the mixed style, a booking that also returns the exact room at its first call.
    #[value(skip)]
    Exact,
    /// In the mixed style, a booking that also replans its voyage.
    #[value(skip)]
    Span,
    Cancel,
    Replan,
    Lease,
    /// A wide write, which moves from ten to two thousand voyages to other berths. The standard mix has none.
    Bulk,
}

/// How an application sends its bookings. The rest of the mix is the same in every style.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Style {
    /// One call of `book`
    #[default]
    Function,
    /// It also returns the exact room at its first call
    Exact,
    /// It also returns the least room at its three calls
    Wide,
    /// Most are plain, 3 in 28 are exact, and 1 in 28 also replans
    Mixed,
    /// The statements of `book`, one at a time between BEGIN and COMMIT
    Careful,
    /// That block loads whole rows, and writes back the value that it computed
    Orm,
    /// The same, with FOR UPDATE on the sailing that it changes
    Locking,
}

/// What the user may change about the traffic.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Empty for the standard mix.
    pub mix: Vec<(Kind, f64)>,
    pub skew: Option<f64>,
    pub style: Style,
}

/// Makes up one site's transactions.
pub struct Generator {
    /// The kinds that the site runs, with their text.
    pub statements: Vec<(Kind, String)>,
    pub style: Style,
    /// The statements that stand in for a booking's, if the style is stepwise.
    pub steps: Vec<(Step, String)>,
    mix: WeightedIndex<f64>,
    voyages: WeightedIndex<f64>,
    pool_kinds: WeightedIndex<f64>,
    partners: i64,
    groups: i64,
    top_capacity: i64,
}

pub struct Transaction {
    /// An index into [`Generator::statements`].
    pub statement: usize,
    pub parameters: Vec<i64>,
    pub route: Route,
}

/// The voyage that a transaction is about, and where it calls. A lease makes no use of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Route {
    pub voyage: i64,
    /// Indexes into the site's partners, counted from 1 as in SQL.
    pub calls: [i64; 3],
}

impl Kind {
    pub const ALL: [Self; 8] =
        [Self::Quote, Self::Book, Self::Exact, Self::Span, Self::Cancel, Self::Replan, Self::Lease, Self::Bulk];

    pub fn name(self) -> &'static str {
        match self {
            Self::Quote => "quote",
            Self::Book => "book",
            Self::Exact => "exact",
            Self::Span => "span",
            Self::Cancel => "cancel",
            Self::Replan => "replan",
            Self::Lease => "lease",
            Self::Bulk => "bulk",
        }
    }

    pub fn books(self) -> bool {
        matches!(self, Self::Book | Self::Exact | Self::Span)
    }

    pub fn replans(self) -> bool {
        matches!(self, Self::Replan | Self::Span)
    }

    fn standard_percent(self) -> f64 {
        match self {
            Self::Quote => 45.0,
            Self::Book => 28.0,
            Self::Exact | Self::Span | Self::Bulk => 0.0,
            Self::Cancel => 20.0,
            Self::Replan => 4.0,
            Self::Lease => 3.0,
        }
    }
}

impl Style {
    pub fn is_stepwise(self) -> bool {
        matches!(self, Self::Careful | Self::Orm | Self::Locking)
    }
}

impl Traffic {
    fn weight(&self, kind: Kind) -> f64 {
        let bookings = self.weight_in_mix(Kind::Book);
        match (self.style, kind) {
            (Style::Mixed, Kind::Book) => bookings * 24.0 / 28.0,
            (Style::Mixed, Kind::Exact) => bookings * 3.0 / 28.0,
            (Style::Mixed, Kind::Span) => bookings / 28.0,
            _ => self.weight_in_mix(kind),
        }
    }

    fn weight_in_mix(&self, kind: Kind) -> f64 {
        if self.mix.is_empty() {
            return kind.standard_percent();
        }
        self.mix.iter().filter(|(named, _)| *named == kind).map(|(_, weight)| weight).sum()
    }
}

impl Generator {
    /// `None` if the mix leaves the site nothing to run.
    pub fn new(freight: &Freight, site: &str, traffic: &Traffic) -> Option<Self> {
        let (partners, groups) = (freight.partners(site), freight.topology.groups_of(site));
        let runs = |kind: &Kind| traffic.weight(*kind) > 0.0 && (*kind != Kind::Lease || !groups.is_empty());
        let kinds = || Kind::ALL.into_iter().filter(runs);
        Some(Self {
            statements: kinds().map(|kind| (kind, text(kind, traffic.style, site, &partners, &groups))).collect(),
            style: traffic.style,
            steps: Step::all(traffic.style).map(|step| (step, step.text(traffic.style, site, &partners))).collect(),
            mix: WeightedIndex::new(kinds().map(|kind| traffic.weight(kind))).ok()?,
            voyages: zipf(VOYAGES, traffic.skew.unwrap_or(VOYAGE_SKEW)),
            pool_kinds: zipf(POOL_KINDS, traffic.skew.unwrap_or(POOL_SKEW)),
            partners: partners.len() as i64,
            groups: groups.len() as i64,
            top_capacity: freight.top_capacity,
        })
    }

    pub fn draw(&self, random: &mut impl Rng) -> Transaction {
        let statement = random.sample(&self.mix);
        let voyage = random.sample(&self.voyages) as i64 + 1;
        let slot = random.random_range(1..=self.top_capacity / voyage + 1);
        let first = random.random_range(1..=self.partners);
        let second = first % self.partners + 1;
        let third = second % self.partners + 1;
        let parameters = match self.statements[statement].0 {
            Kind::Quote => vec![voyage, first, second, third],
            Kind::Book | Kind::Exact | Kind::Span => {
                vec![voyage, slot, random.random_range(1..=1_000_000), first, second, third]
            }
            Kind::Cancel => vec![voyage, slot],
            Kind::Replan => vec![voyage, first, random.random_range(1..=100)],
            Kind::Bulk => {
                let count = (BULK_ROWS_MIN * (VOYAGES as f64 / BULK_ROWS_MIN).powf(random.random())) as i64;
                let first = random.random_range(1..=VOYAGES - count + 1);
                vec![first, first + count - 1]
            }
            Kind::Lease => {
                let kind = random.sample(&self.pool_kinds) as i64 + 1;
                vec![random.random_range(1..=self.groups), kind, random.random_range(0..=1) * 2 - 1]
            }
        };
        Transaction { statement, parameters, route: Route { voyage, calls: [first, second, third] } }
    }
}

fn text(kind: Kind, style: Style, site: &str, partners: &[String], groups: &[String]) -> String {
    let calls = |at| format!("ARRAY[{}, {}, {}]", pick(partners, at), pick(partners, at + 1), pick(partners, at + 2));
    let (book, onward) = (format!("SELECT book('{site}', $1, $2, $3, {})", calls(4)), pick(partners, 4));
    let exact = || format!("{book}, (SELECT free FROM sailings WHERE port = {onward} AND voyage = $1);");
    match kind {
        Kind::Quote => format!("SELECT quote('{site}', $1, {});", calls(2)),
        Kind::Book if style == Style::Exact => exact(),
        Kind::Book if style == Style::Wide => {
            format!("{book}, (SELECT min(free) FROM sailings WHERE port = ANY ({}) AND voyage = $1);", calls(4))
        }
        Kind::Book => format!("{book};"),
        Kind::Exact => exact(),
        Kind::Span => format!("{book}, replan('{site}', $1, {onward}, true);"),
        Kind::Cancel => format!("SELECT cancel('{site}', $1, $2);"),
        Kind::Replan => format!("SELECT replan('{site}', $1, {}, $3 > 1);", pick(partners, 2)),
        Kind::Bulk => {
            format!(
                "UPDATE berth_plans SET berth = (berth + 1) % 24 WHERE port = '{site}' AND voyage BETWEEN $1 AND $2;"
            )
        }
        Kind::Lease => format!("SELECT lease('{site}', {}, $2, $3);", pick(groups, 1)),
    }
}

/// The SQL for the one of `names` that a parameter chooses.
pub(super) fn pick(names: &[String], parameter: u8) -> String {
    format!("('{{{}}}'::text[])[${parameter}]", names.join(","))
}

/// Draws a rank, less one.
fn zipf(count: i64, exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-exponent))).expect("the first weight is 1")
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn share(traffic: &Traffic, matches: impl Fn(Kind, &[i64]) -> bool) -> f64 {
        let generator = Generator::new(&crate::freight::standard(6_000_000), "CNSHA", traffic).unwrap();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let drawn = (0..100_000).map(|_| generator.draw(&mut random));
        drawn.filter(|drawn| matches(generator.statements[drawn.statement].0, &drawn.parameters)).count() as f64 / 1e5
    }

    #[test]
    fn the_mix_and_the_skew_are_as_documented_unless_overridden() {
        let busiest = |kind, parameters: &[i64]| kind != Kind::Lease && parameters[0] == 1;
        assert!((share(&Traffic::default(), |kind, _| kind == Kind::Book) - 0.28).abs() < 0.01);
        assert!((share(&Traffic::default(), busiest) - 0.123).abs() < 0.01);
        assert!(share(&Traffic { skew: Some(0.0), ..Traffic::default() }, busiest) < 0.001);
        assert_eq!(
            share(&Traffic { mix: vec![(Kind::Lease, 1.0)], ..Traffic::default() }, |kind, _| kind == Kind::Lease),
            1.0
        );
    }

    #[test]
    fn the_mixed_style_divides_the_weight_of_bookings() {
        let mixed = Traffic { style: Style::Mixed, ..Traffic::default() };
        for (expected, wanted) in [(0.24, Kind::Book), (0.03, Kind::Exact), (0.01, Kind::Span), (0.45, Kind::Quote)] {
            assert!((share(&mixed, |kind, _| kind == wanted) / expected - 1.0).abs() < 0.1, "{wanted:?}");
        }
        assert_eq!(share(&Traffic::default(), |kind, _| matches!(kind, Kind::Exact | Kind::Span)), 0.0);
    }

    #[test]
    fn wide_writes_are_of_tens_to_thousands_of_voyages() {
        let bulk = Traffic { mix: vec![(Kind::Bulk, 1.0)], ..Traffic::default() };
        let of_size = |sizes: std::ops::Range<i64>| {
            share(&bulk, |_, range| range[0] >= 1 && range[1] <= VOYAGES && sizes.contains(&(range[1] - range[0] + 1)))
        };
        assert_eq!(of_size(10..2001), 1.0);
        assert!(of_size(10..100) > 0.4 && of_size(1000..2001) > 0.1);
        assert_eq!(share(&Traffic::default(), |kind, _| kind == Kind::Bulk), 0.0);
    }

    #[test]
    fn a_port_names_its_partners_in_file_order_and_leases_only_in_a_group() {
        let generator = Generator::new(&crate::freight::standard(1), "ZADUR", &Traffic::default()).unwrap();
        let (_, last) = generator.statements.last().unwrap();
        assert_eq!(last, "SELECT replan('ZADUR', $1, ('{NLRTM,ESVLC,BRSSZ}'::text[])[$2], $3 > 1);");
    }
}
