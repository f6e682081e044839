//! What one seed is made of. Each draws its own subset of everything, as a few things at full strength reach states that
//! a little of everything never does.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{FencePolicy, OutagePolicy, Placement, PlacementSpec, Plan, Retirement, Stage};
use tidemark_core::Tuning;

use crate::dice::Dice;
use crate::nemesis::{Faults, Kind};
use crate::network::Weather;
use crate::retiring::Departure;
use crate::topology;
use crate::troubles::AFTERMATH;
use crate::workload::Habits;

#[derive(Clone, Debug)]
pub struct Mix {
    /// The plan with which the run ends.
    pub plan: Arc<Plan>,
    /// Other plans that the cluster may have on its way there. If there are any, it is founded with the first.
    pub earlier_plans: Vec<Arc<Plan>>,
    /// The longest time between two requests for a change of placement. Zero for none.
    pub(crate) change_gap_max: Duration,
    /// The site that is retired, if any. `plan` is replaced by the one without it when that is over.
    pub(crate) departure: Option<Departure>,
    pub tuning: Tuning,
    /// How long work and faults are drawn for.
    pub length: Duration,
    /// The room on each disk, if that is limited.
    pub disk_bytes: Option<u64>,
    theme: Theme,
    pub(crate) habits: Habits,
    /// Whether the nodes run SQL, for clients with sessions.
    pub(crate) has_sql: bool,
    /// Whether those clients meet everything else too: see [`Self::with_everything`].
    pub(crate) has_everything: bool,
    /// Whether they make unique indexes, and the nodes build all indexes.
    pub(crate) has_unique_indexes: bool,
    pub(crate) has_counters: bool,
    /// Whether there are no sessions but those that a script opens.
    pub(crate) has_scripted_sql: bool,
    pub(crate) has_upgrade: bool,
    pub(crate) faults: Faults,
    pub weather: Weather,
    pub sync_time: Duration,
    pub(crate) apply_time: Duration,
    /// The chance that an input waits for others before the node is polled.
    pub batching: f64,
    /// The chance that old versions are collected after a batch.
    pub collection: f64,
    /// See [`tidemark_core::Load::cycle`].
    pub cycle: Duration,
    /// Without these, work takes no time.
    pub costs: Option<crate::Costs>,
}

/// Some states need several unlikely things at once. A share of the seeds is spent on arranging those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Theme {
    Anything,
    /// Sites are cut off for longer than their streams and their old versions are kept, several at a time.
    Outages,
    /// The members of a site restart again and again, while messages from their earlier runs are still on the way.
    Restarts,
    /// A few rows are written all the time, and read round every cycle, so that fences stand and clocks are held.
    HotRows,
    /// Sites have two lanes, and most transactions suit them: they write one table, and read others' summaries.
    Lanes,
    /// Disks misbehave in every way, while logs are kept so short that nodes need snapshots.
    Disks,
}

impl Mix {
    /// For scripts: the real bounds and timers, perfect clocks, and no work or fault but those that the script makes.
    pub fn quiet(plan: Plan) -> Self {
        Self {
            plan: Arc::new(plan),
            earlier_plans: Vec::new(),
            change_gap_max: Duration::ZERO,
            departure: None,
            tuning: Tuning::default(),
            length: Duration::ZERO,
            disk_bytes: None,
            theme: Theme::Anything,
            habits: Habits::default(),
            has_sql: false,
            has_everything: false,
            has_unique_indexes: false,
            has_counters: false,
            has_scripted_sql: false,
            has_upgrade: false,
            faults: Faults::default(),
            weather: Weather::default(),
            sync_time: Duration::from_millis(1),
            apply_time: Duration::from_micros(200),
            batching: 0.5,
            collection: 0.02,
            cycle: Duration::ZERO,
            costs: None,
        }
    }

    pub fn has_wall_jumps(&self) -> bool {
        self.faults.wall_jumps > 0.0
    }

    /// Has every node start with its wall clock seconds or an hour off, each time anew.
    pub fn start_with_wrong_clocks(&mut self) {
        self.faults.wall_jumps = 1.0;
    }

    /// Whether this seed is one of those that are spent on misbehaving disks.
    pub fn is_about_disks(seed: u64) -> bool {
        seed % 5 == 4
    }

    /// Whether this mix is one of those that are spent on the late lane.
    pub fn is_about_lanes(&self) -> bool {
        self.theme == Theme::Lanes
    }

    pub fn changes_schema_often(&self) -> bool {
        self.habits.ddl > 0.01
    }

    /// Whether this seed is run a second time, with SQL clients.
    pub fn has_sql_run(seed: u64) -> bool {
        seed % 7 == 3
    }

    /// The same cluster and faults, with SQL clients instead of the usual ones.
    pub fn with_sql(mut self) -> Self {
        // The schema alone is more rows than some seeds allow.
        self.tuning.limits.transaction_rows_max = Tuning::default().limits.transaction_rows_max;
        Self { has_sql: true, habits: Habits::default(), ..self }
    }

    /// For a mix with SQL clients. Half of their requests run under `tidemark.counters`.
    pub fn with_counters(self) -> Self {
        Self { has_counters: true, ..self }
    }

    /// For scripts that send SQL of their own. They judge the answers themselves, and do not [finish](crate::Simulation::finish).
    pub fn with_scripted_sql(self) -> Self {
        Self { has_scripted_sql: true, ..self.with_sql() }
    }

    /// Whether this seed is run a second time, with changes of placement.
    pub fn has_reshaping_run(seed: u64) -> bool {
        seed % 7 == 5
    }

    /// Has the cluster begin with `first`, so that it must be changed to end with its plan.
    pub fn founded_with(self, first: Plan) -> Self {
        // A site that is to join knows by the number that its file is not the one that the others began with.
        let placement = Placement::new(PlacementSpec { number: 1, ..self.plan.placement.spec().clone() });
        let plan = Arc::new(Plan { placement, ..Plan::clone(&self.plan) });
        Self { plan, earlier_plans: vec![Arc::new(first)], ..self }
    }

    /// The same workload and faults, while an operator changes the placement. A change takes seconds, and a large cluster's
    /// seconds are dear, so only small ones get many.
    pub fn with_reshaping(self, seed: u64) -> Self {
        let (dice, sites) = (&mut Dice::new(seed.rotate_left(32)), self.plan.placement.site_count());
        let mut draw = |may_lack_site: bool| {
            if self.has_sql && !self.has_everything {
                return topology::draw_reordered(dice, self.theme, &self.plan);
            }
            let lacks_site = may_lack_site && sites > 2 && dice.chance(0.4);
            topology::draw_earlier(dice, self.theme, &self.plan, lacks_site)
        };
        let (first, second) = (draw(true), draw(false));
        let mut mix = self.founded_with(first);
        mix.earlier_plans.push(Arc::new(second));
        mix.tuning.upkeep.window =
            mix.plans().map(|plan| topology::healthy_lag_max(plan)).fold(mix.tuning.upkeep.window, Duration::max);
        mix.tuning.upkeep.fill_rows_per_second = dice.pick(&[mix.tuning.upkeep.fill_rows_per_second, 300]);
        // A plan travels whole, and that of a large cluster is larger than the least entry that a seed draws.
        mix.tuning.sizes.entry_bytes = mix.tuning.sizes.entry_bytes.max(20 * sites * sites);
        mix.change_gap_max = dice.millis(300..=3000);
        mix.length += Duration::from_secs(if sites > 5 { 2 } else { 8 });
        // The operator who mends a site's disks waits for it to serve, which a site that is to join does not.
        mix.faults.may_exceed_minority &= mix.earlier_plans[0].placement.site_count() == sites;
        mix
    }

    /// Whether this seed is run a second time, with forwarded writes.
    pub fn has_forwarding_run(seed: u64) -> bool {
        seed % 14 == 8
    }

    /// Whether this seed is run a second time, with a retirement.
    pub fn has_retiring_run(seed: u64) -> bool {
        seed % 14 == 1
    }

    /// The same workload and faults, while an operator retires a site. It is lost in two seeds of three.
    pub fn with_retirement(self, seed: u64) -> Self {
        self.with_departure(seed, None)
    }

    fn with_departure(mut self, seed: u64, amid: Option<Stage>) -> Self {
        let (dice, placement) = (&mut Dice::new(seed.rotate_left(24)), &self.plan.placement);
        let mut sites = Vec::from_iter(placement.sites());
        dice.shuffle(&mut sites);
        // One that has yet to join can neither be retired nor inherit.
        sites.sort_by_key(|&site| amid.is_some() && !self.earlier_plans[0].placement.has_site(site));
        let [site, heir] = [0, 1].map(|index| placement.site_name(sites[index]).to_owned());
        let last = topology::draw_without(dice, self.theme, &self.plan, &site, &heir);
        self.tuning.upkeep.window = self.tuning.upkeep.window.max(topology::healthy_lag_max(&last));
        self.tuning.sizes.entry_bytes = self.tuning.sizes.entry_bytes.max(20 * sites.len() * sites.len()).max(600);
        let (is_lost, at) = (dice.chance(0.67) || amid.is_some(), dice.up_to(self.length));
        let (first, retirement) = (self.plan.clone(), Retirement::of(&site, &heir, last.clone()));
        self.departure = Some(Departure {
            retirement,
            site: sites[0],
            heir: sites[1],
            first,
            last: Arc::new(last),
            is_lost,
            at,
            amid,
        });
        self.length += Duration::from_secs(if sites.len() > 5 { 2 } else { 5 });
        (self.faults.may_exceed_minority, self.faults.has_finale) = (false, false);
        self
    }

    /// SQL clients, who make their first schema under faults and go on changing it, while disks misbehave and an operator
    /// changes the placement. In four seeds of five the operator then retires a site.
    pub fn with_everything(self, seed: u64) -> Self {
        self.with_everything_and(seed, None)
    }

    /// The same, but a site is always lost, and if possible while a change of placement is under way.
    pub fn with_everything_and_sudden_loss(self, seed: u64) -> Self {
        self.with_everything_and(seed, Some(draw_stage(seed)))
    }

    /// Such a loss, with the usual clients.
    pub fn with_sudden_loss(self, seed: u64) -> Self {
        self.with_reshaping(seed).with_departure(seed, Some(draw_stage(seed)))
    }

    /// For a mix that has everything else. The clients make unique indexes too, and the nodes build all indexes.
    pub fn with_unique_indexes(self) -> Self {
        Self { has_unique_indexes: true, ..self }
    }

    fn with_everything_and(self, seed: u64, amid: Option<Stage>) -> Self {
        use Kind::*;
        let dice = &mut Dice::new(seed.rotate_left(16));
        let mut mix = Self { has_everything: true, ..self.with_sql() }.with_reshaping(seed);
        let of_disks =
            [OldDisk, EmptyDisk, TornLog, DamagedStore, DamagedLog, UnreadableLog, DiskHang, DiskFull, WriteError];
        mix.faults.kinds.extend([dice.pick(&of_disks), dice.pick(&of_disks)]);
        // A change needs every site, so without lulls few would get anywhere before the heal.
        mix.faults.gap_max = mix.faults.gap_max.max(Duration::from_millis(dice.pick(&[0, 2000, 4000])));
        if dice.chance(0.2) && amid.is_none() {
            return mix;
        }
        mix = mix.with_departure(seed, amid);
        mix.length += Duration::from_secs(3);
        mix
    }

    /// First, one that has every name.
    pub(crate) fn plans(&self) -> impl Iterator<Item = &Arc<Plan>> {
        let (first, last) = self.departure.as_ref().map(|it| (&it.first, &it.last)).unzip();
        [first.unwrap_or(&self.plan)].into_iter().chain(last).chain(&self.earlier_plans)
    }

    pub(crate) fn placements(&self) -> Vec<&Placement> {
        self.plans().map(|plan| &plan.placement).collect()
    }

    /// Whether snapshots are often held up here, while some members keep more log than others.
    pub fn favours_late_snapshots(&self) -> bool {
        self.faults.kinds.contains(&Kind::LateSnapshot)
            && self.faults.long_logs > 0.0
            && self.tuning.sizes.log_bytes_max <= 1000
    }

    pub fn draw(seed: u64) -> Self {
        Self::draw_sized(seed, false)
    }

    /// With `is_even`, every site has two nodes or four. Otherwise it has one, three or five.
    pub(crate) fn draw_sized(seed: u64, is_even: bool) -> Self {
        Self::draw_themed(seed, is_even, None)
    }

    /// Sites have two lanes and witnesses, and are often lost. Half of the seeds also have changes of placement or a retirement.
    pub(crate) fn draw_carrying(seed: u64) -> Self {
        let (mut mix, dice) =
            (Self::draw_themed(seed, false, Some(Theme::Lanes)), &mut Dice::new(seed.rotate_left(40)));
        mix.faults.kinds.extend([Kind::SiteCut, Kind::SiteCut, Kind::Outage]);
        (mix.faults.calm, mix.faults.length_max) = (dice.millis(1000..=2500), dice.millis(1500..=4000));
        mix.length += Duration::from_secs(2);
        let mut mix = match seed % 8 {
            4 => mix.with_reshaping(seed),
            5 => mix.with_retirement(seed),
            6 => mix.with_everything(seed),
            7 => mix.with_sudden_loss(seed),
            _ => mix,
        };
        let carry = |plan: &mut Plan| {
            (plan.settings.outages, plan.settings.fences) = (OutagePolicy::Carry, FencePolicy::Adaptive);
        };
        mix.earlier_plans.iter_mut().chain([&mut mix.plan]).map(Arc::make_mut).for_each(carry);
        if let Some(Departure { first, last, retirement, .. }) = &mut mix.departure {
            [Arc::make_mut(first), Arc::make_mut(last), &mut retirement.last].into_iter().for_each(carry);
        }
        mix
    }

    /// Any mix but those about disks, with bad lines among its faults.
    pub(crate) fn draw_with_bad_lines(seed: u64) -> Self {
        let dice = &mut Dice::new(seed.rotate_left(48));
        let theme = dice.pick(&[Theme::Anything, Theme::HotRows, Theme::Lanes, Theme::Lanes, Theme::Outages]);
        let mut mix = Self::draw_themed(seed, false, Some(theme));
        mix.faults.kinds.truncate(dice.below(4));
        mix.faults.kinds.extend([Kind::ThinLine, Kind::ThinLine, Kind::LongLine, Kind::SlowHandshakes]);
        mix.faults.kinds.extend([Kind::Jitter, Kind::LinkCuts]);
        mix.faults.checks_amplification = true;
        mix
    }

    /// Any workload, with the real bounds and timers, and with no fault at all.
    pub(crate) fn draw_calm(seed: u64) -> Self {
        let drawn = Self::draw(seed);
        let mut tuning = Tuning::default();
        tuning.upkeep.window = tuning.upkeep.window.max(topology::healthy_lag_max(&drawn.plan));
        tuning.clocks.mark_interval = drawn.tuning.clocks.mark_interval;
        let weather = Weather { jitter: drawn.weather.jitter, ..Weather::default() };
        let mix = Self { tuning, weather, disk_bytes: None, length: drawn.length + AFTERMATH, ..drawn };
        let mix = match seed % 6 {
            0 => mix,
            1 => mix.with_reshaping(seed),
            2 => mix.with_sql().with_counters(),
            3 => mix.with_sql().with_forwarding(),
            4 => mix.with_everything(seed).with_forwarding(),
            _ => mix.with_everything(seed).with_unique_indexes(),
        };
        let Faults { wall_skew_max, drift_ppm_max, .. } = mix.faults;
        Self { faults: Faults { wall_skew_max, drift_ppm_max, ..Faults::default() }, ..mix }
    }

    fn draw_themed(seed: u64, is_even: bool, wanted: Option<Theme>) -> Self {
        let dice = &mut Dice::new(seed);
        let others = [Theme::Anything, Theme::Anything, Theme::HotRows, Theme::Lanes, Theme::Outages, Theme::Restarts];
        let theme = Some(dice.pick(&others)).filter(|_| !Self::is_about_disks(seed)).unwrap_or(Theme::Disks);
        let theme = wanted.unwrap_or(theme);
        let plan = topology::draw(dice, theme, is_even);
        Self::draw_for(dice, theme, plan)
    }

    /// Fifty sites with two lanes. Odd seeds have witnesses.
    pub(crate) fn draw_world(seed: u64) -> Self {
        let dice = &mut Dice::new(seed);
        let mut plan = topology::draw_world(dice);
        if seed % 2 == 1 {
            (plan.settings.outages, plan.settings.fences) = (OutagePolicy::Carry, FencePolicy::Adaptive);
        }
        Self::draw_for(dice, Theme::Lanes, plan)
    }

    fn draw_for(dice: &mut Dice, theme: Theme, plan: Plan) -> Self {
        let sites = plan.placement.site_count();
        let mut mix = Self {
            costs: None,
            has_upgrade: false,
            tuning: draw_tuning(dice, &plan),
            length: if sites > 8 { dice.millis(3000..=5000) } else { dice.millis(3000..=12_000) },
            disk_bytes: None,
            theme,
            habits: Habits::draw(dice),
            has_sql: false,
            has_everything: false,
            has_unique_indexes: false,
            has_counters: false,
            has_scripted_sql: false,
            faults: draw_faults(dice),
            weather: draw_weather(dice),
            sync_time: Duration::from_micros(dice.pick(&[200, 1000, 4000, 15_000])),
            apply_time: Duration::from_micros(dice.pick(&[50, 500, 8000])),
            batching: dice.pick(&[0.0, 0.3, 1.0]),
            collection: dice.pick(&[0.005, 0.03, 0.2]),
            cycle: Duration::ZERO,
            plan: Arc::new(plan),
            earlier_plans: Vec::new(),
            change_gap_max: Duration::ZERO,
            departure: None,
        };
        // No draw is spent on this, so that every earlier seed keeps its faults.
        if sites >= mix.tuning.clocks.many_sites && mix.batching == 1.0 {
            mix.cycle = Duration::from_millis(20);
        }
        match theme {
            Theme::Anything => {}
            Theme::Outages => mix.arrange_outages(dice),
            Theme::Restarts => mix.arrange_restarts(dice),
            Theme::Disks => mix.arrange_disks(dice),
            Theme::Lanes => mix.habits.favour_lanes(dice),
            Theme::HotRows => mix.arrange_hot_rows(dice),
        }
        mix.tuning.upkeep.compare_rows_per_second = dice.pick(&[0, 5000, 20_000]);
        mix.tuning.upkeep.compare_interval = dice.millis(100..=3000);
        mix.tuning.upkeep.compare_step_rows = dice.pick(&[mix.tuning.upkeep.compare_step_rows, 32, 3]);
        mix
    }

    /// For the head of a trace.
    pub(crate) fn describe(&self) -> String {
        let Self { plan, tuning, length, habits, faults, weather, sync_time, .. } = self;
        let Plan { placement, relays, lags, settings, .. } = &**plan;
        let owners: Vec<_> = placement.owners().map(|owner| placement.owner_name(owner)).collect();
        format!(
            "{:?}\nowners {owners:?}\nrelays {relays:?}\nlags {lags:?}\n{settings:?}\n{tuning:?}\n{habits:?}\n{faults:?}\n\
             {weather:?}\nsyncs take {sync_time:?}; the heal is at {length:?}\nfounded with {:?}",
            placement.spec(),
            self.earlier_plans.first().map(|plan| (plan.placement.spec(), &plan.settings))
        )
    }

    fn arrange_outages(&mut self, dice: &mut Dice) {
        self.length = Duration::from_secs(14);
        self.tuning.sizes.stream_bytes_max = dice.pick(&[300, 1500]);
        self.tuning.upkeep.window = topology::healthy_lag_max(&self.plan).max(Duration::from_millis(400));
        self.collection = 0.2;
        self.habits.favour_wide_reads(dice);
        self.faults.kinds.truncate(1);
        self.faults.kinds.extend([Kind::Outage; 4]);
        (self.faults.gap_max, self.faults.length_max) = (dice.millis(700..=2000), Duration::from_secs(4));
    }

    fn arrange_hot_rows(&mut self, dice: &mut Dice) {
        self.length = self.length.min(Duration::from_secs(8));
        self.habits.favour_hot_rows(dice);
        self.faults.kinds.push(Kind::SlowSite);
    }

    fn arrange_disks(&mut self, dice: &mut Dice) {
        use Kind::*;
        let losses = [OldDisk, EmptyDisk, TornLog, DamagedStore, DamagedLog, UnreadableLog, ForeignDisk];
        let plots = [Replacements, DamagedLeader, LateSnapshot, LateSnapshot, HalfFilled];
        let of_disks = [&losses[..], &plots, &[DiskHang, LongHang, Quota, WriteError, DiskFull]].concat();
        let others = [Crash, SitePower, Pause, NodeCut, Ambush, SlowDisk, HandOver, GracefulStop];
        let share = dice.pick(&[0.1, 0.4]);
        self.faults.kinds =
            [vec![dice.pick(&of_disks); 2], dice.some(&of_disks, share), dice.some(&others, 0.25)].concat();
        self.length = dice.millis(8000..=14_000);
        (self.faults.gap_max, self.faults.length_max) = (dice.millis(400..=3000), dice.millis(500..=4000));
        self.faults.spite = dice.pick(&[0.0, 0.0, 0.05, 0.2]);
        self.tuning.sizes.log_bytes_max = dice.pick(&[1000, 1000, 20_000, self.tuning.sizes.log_bytes_max]);
        self.tuning.sizes.flush_bytes = dice.pick(&[1000, 1000, 30_000]);
        (self.faults.may_exceed_minority, self.faults.has_finale) = (dice.chance(0.6), true);
        self.faults.long_logs = dice.pick(&[0.0, 0.4]);
        if self.faults.kinds[0] == LateSnapshot {
            (self.tuning.sizes.log_bytes_max, self.tuning.sizes.flush_bytes, self.faults.long_logs) = (1000, 1000, 0.5);
        }
        if dice.chance(0.5) {
            self.weather = Weather::default();
        }
        if dice.chance(0.15) {
            // Room for what is kept for a member that is down, but not for one that is there and does not catch up.
            (self.disk_bytes, self.tuning.sizes.reserve_bytes) = (Some(250_000), 25_000);
            (self.tuning.sizes.log_bytes_max, self.tuning.sizes.flush_bytes, self.faults.long_logs) =
                (60_000, 60_000, 0.0);
            self.faults.kinds = vec![LongHang, LongHang, dice.pick(&of_disks)];
            (self.faults.gap_max, self.faults.length_max) = (Duration::from_secs(9), Duration::from_secs(4));
        }
    }

    fn arrange_restarts(&mut self, dice: &mut Dice) {
        let kinds = [Kind::Crash, Kind::OldDisk, Kind::EmptyDisk, Kind::Ambush, Kind::SitePower, Kind::Pause];
        self.faults.kinds = [&dice.some(&kinds, 0.6)[..], &[Kind::NodeCut, Kind::FalseAlarm, Kind::SlowDisk]].concat();
        (self.faults.gap_max, self.faults.length_max) = (dice.millis(200..=1000), dice.millis(100..=1200));
        self.faults.spite = dice.pick(&[0.05, 0.15, 0.4]);
        self.weather.duplication = dice.pick(&[0.02, 0.3]);
        self.weather.straggling = dice.pick(&[0.01, 0.1, 0.3]);
    }
}

fn draw_stage(seed: u64) -> Stage {
    use Stage::*;
    Dice::new(seed.rotate_left(8))
        .pick(&[Announce, Clear, Fill, Fence, Fence, Switch, Switch, Switch, Settled, Settled])
}

fn draw_tuning(dice: &mut Dice, plan: &Plan) -> Tuning {
    let sites = plan.placement.site_count();
    let usual = Tuning::default();
    let millis = Duration::from_millis;
    let mut tuning = usual.clone();
    tuning.timeouts.election = dice.pick(&[usual.timeouts.election, millis(200)]);
    tuning.timeouts.wait_max = dice.pick(&[usual.timeouts.wait_max, usual.timeouts.wait_max, millis(700)]);
    // Idle marks are most of a run's cost.
    tuning.clocks.mark_interval = millis(if sites > 5 { 50 } else { dice.pick(&[10, 25, 25, 50]) });
    tuning.clocks.entry_interval = dice.pick(&[usual.clocks.entry_interval, millis(5), millis(10)]);
    tuning.clocks.choice_interval = dice.pick(&[usual.clocks.choice_interval, millis(200)]);
    tuning.timeouts.stall = dice.pick(&[usual.timeouts.stall, millis(250)]);
    tuning.timeouts.trail_max = dice.pick(&[usual.timeouts.trail_max, millis(800)]);
    // A copy that trails by more than the window counts as stalled, however well it is.
    tuning.upkeep.window =
        dice.pick(&[usual.upkeep.window, millis(1500), millis(600)]).max(topology::healthy_lag_max(plan));
    tuning.limits.serial_units_max =
        dice.pick(&[usual.limits.serial_units_max, usual.limits.serial_units_max, 2000, 200]);
    tuning.limits.always_prefetches = dice.chance(0.15);
    // Few runs have clients enough for the thrifty quorum to come on by itself.
    tuning.clocks.overlap_min = dice.pick(&[usual.clocks.overlap_min, 0.05, 0.0]);
    tuning.limits.exclusive_time_max = dice.pick(&[usual.limits.exclusive_time_max, millis(100)]);
    tuning.leases.queue_max = dice.pick(&[millis(3000), millis(500)]);
    tuning.leases.place_max = dice.pick(&[usual.leases.place_max, millis(100)]);
    tuning.leases.lease_max = dice.pick(&[usual.leases.lease_max, millis(60)]);
    tuning.limits.transaction_rows_max = dice.pick(&[usual.limits.transaction_rows_max, 6]);
    tuning.limits.requests_max = dice.pick(&[usual.limits.requests_max, usual.limits.requests_max, 8]);
    tuning.limits.prefetch_from_work = dice.pick(&[usual.limits.prefetch_from_work, Duration::from_micros(3)]);
    tuning.limits.prefetch_from = dice.pick(&[usual.limits.prefetch_from, 4]);
    tuning.clocks.interest_max = dice.pick(&[usual.clocks.interest_max, millis(1000), millis(100)]);
    tuning.sizes.log_bytes_max = dice.pick(&[usual.sizes.log_bytes_max, 20_000, 1000]);
    tuning.sizes.flush_bytes = dice.pick(&[usual.sizes.flush_bytes, 10_000, 1000]);
    tuning.timeouts.snapshot_timeout = dice.pick(&[usual.timeouts.snapshot_timeout, millis(400)]);
    tuning.sizes.stream_bytes_max = dice.pick(&[usual.sizes.stream_bytes_max, 5000, 500]);
    tuning.sizes.packet_bytes = dice.pick(&[usual.sizes.packet_bytes, 2000, 200]);
    tuning.sizes.in_flight_bytes_max = dice.pick(&[usual.sizes.in_flight_bytes_max, 20_000, 4000]);
    tuning.sizes.piece_bytes = dice.pick(&[usual.sizes.piece_bytes, 1500, 1500, 500]);
    tuning.sizes.uninstalled_bytes_max = dice.pick(&[usual.sizes.uninstalled_bytes_max, 1000]);
    tuning.sizes.entry_bytes = dice.pick(&[usual.sizes.entry_bytes, 300]);
    tuning.sizes.backlog_bytes_max = dice.pick(&[usual.sizes.backlog_bytes_max, usual.sizes.backlog_bytes_max, 8000]);
    tuning.sizes.recent_bytes = dice.pick(&[usual.sizes.recent_bytes, 3000, 0]);
    tuning.sizes.step_versions_max = dice.pick(&[usual.sizes.step_versions_max, 4, 1]);
    tuning.sizes.page_bytes = dice.pick(&[usual.sizes.page_bytes, 60, 1]);
    tuning.upkeep.feed_age_max = dice.pick(&[usual.upkeep.feed_age_max, usual.upkeep.feed_age_max, millis(2000)]);
    tuning.upkeep.feed_bytes_max = dice.pick(&[usual.upkeep.feed_bytes_max, usual.upkeep.feed_bytes_max, 2000]);
    tuning.limits.memory_pool_bytes =
        dice.pick(&[usual.limits.memory_pool_bytes, usual.limits.memory_pool_bytes.map(|_| 2000)]);
    // No draw is spent on this, so that every earlier seed keeps its faults.
    tuning.clocks.head_start_from = 1 + sites % 2;
    tuning.clocks.many_sites = 5;
    tuning
}

fn draw_faults(dice: &mut Dice) -> Faults {
    let share = dice.pick(&[0.0, 0.15, 0.15, 0.3, 0.3, 0.3, 0.6, 1.0]);
    let mut kinds = dice.some(Kind::ALL, share);
    if kinds.contains(&Kind::Outage) || kinds.contains(&Kind::Flapping) {
        kinds.push(Kind::LinkCuts);
    }
    Faults {
        kinds,
        calm: if dice.chance(0.3) { dice.millis(0..=40) } else { dice.millis(0..=2000) },
        gap_max: Duration::from_millis(dice.pick(&[400, 1500, 1500, 4000])),
        length_max: Duration::from_millis(dice.pick(&[600, 2000, 2000, 6000])),
        spite: if share > 0.0 { dice.pick(&[0.0, 0.0, 0.05, 0.3]) } else { 0.0 },
        scrubbing: dice.pick(&[0.0, 0.01, 0.1]),
        may_exceed_minority: false,
        has_finale: false,
        checks_amplification: false,
        long_logs: 0.0,
        wall_skew_max: Duration::from_millis(dice.pick(&[0, 0, 5, 200])),
        wall_jumps: dice.pick(&[0.0, 0.0, 0.0, 0.0, 0.05, 0.3]),
        drift_ppm_max: dice.pick(&[0, 0, 100, 5000]),
    }
}

fn draw_weather(dice: &mut Dice) -> Weather {
    Weather {
        loss: dice.pick(&[0.0, 0.0, 0.0, 0.002, 0.02, 0.1]),
        duplication: dice.pick(&[0.0, 0.0, 0.01, 0.1]),
        straggling: dice.pick(&[0.0, 0.0, 0.002, 0.03]),
        jitter: Duration::from_millis(dice.pick(&[0, 2, 8, 30])),
        reorders: dice.chance(0.4),
    }
}
