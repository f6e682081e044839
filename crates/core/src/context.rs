//! What all the parts of a node go by. It is replaced as a whole, and only when the site adopts a step of a change of
//! placement, a leader brings another [`Conduct`], or an operator makes an [`Appointment`].

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_base::{
    Appointment, Executor, Fragment, Holding, MemoryPool, Mode, NodeId, PerWorkload, Placement, PlacementSpec, Plan,
    Rank, SiteId, Stage, Workload,
};
use tidemark_wire::change::{Change, Step};
use tidemark_wire::conduct::Conduct;

use crate::{Notary, Sender, Tuning};

#[derive(Clone)]
pub(crate) struct Context {
    /// During a change, a mixture of the old plan and the new.
    pub plan: Arc<Plan>,
    /// The one of those two that reads and clocks go by.
    pub base_plan: Arc<Plan>,
    /// Its [`Plan::longest_usual_link`], which takes a look at every edge.
    pub longest_link: Duration,
    /// The site's [`Placement::marked_writers`] under `plan`, rising, which takes a look at all that it holds.
    pub marked_writers: Arc<[SiteId]>,
    /// The last change of placement that the site has learned of, and the step of it that it has adopted.
    pub change: Option<(Arc<Change>, Step)>,
    /// From the cluster file that this node was started with.
    configured: Arc<Plan>,
    conduct_in_file: Arc<Conduct>,
    /// Those that the site has logged, in order. Both plans have their heirs.
    appointments: Arc<[Appointment]>,
    /// Whether this is an admin site only by one of them.
    is_appointed: bool,
    /// Shared by all the contexts of a node.
    stage_plans: Arc<Mutex<Option<StagePlans>>>,
    pub site: SiteId,
    pub tuning: Tuning,
    pub executor: Arc<dyn Executor>,
    /// With the node that it signs for.
    pub notary: Option<(NodeId, Arc<dyn Notary>)>,
    /// The memory of large statements, from when they start until what they wrote is in the store.
    pub memory: PerWorkload<Arc<MemoryPool>>,
}

/// The plans of an unfinished change, as far as they have been needed. A large one takes so long to work out that the other
/// sites take this one for silent, and fall back a stage. If that step cost as much again, the change would never end.
struct StagePlans {
    change: Arc<Change>,
    old: Arc<Plan>,
    new: Arc<Plan>,
    mixed: BTreeMap<Stage, Arc<Plan>>,
}

/// Whose share of the node a request uses.
pub(crate) fn user_of(sender: Option<Sender>) -> u64 {
    sender.map_or(u64::MAX, |sender| sender.role.into())
}

/// A site that has yet to join, or has been removed, has none.
fn marked_writers(plan: &Plan, site: SiteId) -> Arc<[SiteId]> {
    plan.placement.has_site(site).then(|| plan.placement.marked_writers(site)).into_iter().flatten().collect()
}

impl Context {
    pub fn new(plan: Arc<Plan>, site: SiteId, tuning: Tuning, executor: Arc<dyn Executor>) -> Self {
        let memory = PerWorkload { read: Workload::Read, write: Workload::Write }.map(|it| {
            MemoryPool::with_overdraft(tuning.limits.memory_pool_bytes[it], tuning.limits.statement_memory_max[it])
        });
        Self {
            base_plan: plan.clone(),
            longest_link: plan.longest_usual_link(),
            marked_writers: marked_writers(&plan, site),
            configured: plan.clone(),
            conduct_in_file: Arc::new(Conduct::of(&plan)),
            plan,
            change: None,
            appointments: Arc::default(),
            is_appointed: false,
            stage_plans: Arc::default(),
            site,
            tuning,
            executor,
            notary: None,
            memory,
        }
    }

    /// The pool for large statements, as one role sees it.
    pub fn memory_of(&self, sender: Option<Sender>, workload: Workload) -> Arc<MemoryPool> {
        self.memory[workload].share(user_of(sender))
    }

    /// The context of a site whose log begins with `placement`, or that has no log yet. If this node was started with a
    /// later file, it borrows that one's times and settings until it has caught up with the change.
    pub fn beginning_with(&self, placement: Option<&PlacementSpec>) -> Arc<Self> {
        let plan = match placement.filter(|&spec| spec != self.configured.placement.spec()) {
            Some(spec) => Arc::new(self.configured.with_placement(Placement::new(spec.clone()), &self.configured)),
            None => self.configured.clone(),
        };
        let (longest_link, marked_writers) = (plan.longest_usual_link(), marked_writers(&plan, self.site));
        Arc::new(Self { base_plan: plan.clone(), longest_link, marked_writers, plan, change: None, ..self.clone() })
    }

    /// The context once the site has adopted `step`, which is of the change that it knows unless another is given.
    pub fn at_step(&self, step: Step, change: Option<Arc<Change>>) -> Arc<Self> {
        let known = || self.change.as_ref().expect("a change comes with the first of its steps").0.clone();
        let change = change.unwrap_or_else(known);
        let mut cached = self.stage_plans.lock().expect("a panic ends the process");
        cached.take_if(|it| (&it.change.old, &it.change.new) != (&change.old, &change.new));
        let (plan, base_plan) = if step.stage == Stage::Settled {
            let plan =
                self.prefer_configured(cached.take().map_or_else(|| Arc::new(change.new.to_plan()), |it| it.new));
            (plan.clone(), plan)
        } else {
            let StagePlans { old, new, mixed, .. } = cached.get_or_insert_with(|| {
                let [old, new] = self.with_edited_admin_sites([change.old.to_plan(), change.new.to_plan()]);
                StagePlans { change: change.clone(), old, new, mixed: BTreeMap::new() }
            });
            // The stages up to the fill have one placement.
            let stage = step.stage.max(Stage::Fill);
            let mixed = mixed.entry(stage).or_insert_with(|| Arc::new(Plan::between(old, new, stage)));
            (mixed.clone(), if stage == Stage::Switch { new.clone() } else { old.clone() })
        };
        let longest_link = base_plan.longest_usual_link();
        Arc::new(Self {
            marked_writers: marked_writers(&plan, self.site),
            plan,
            base_plan,
            longest_link,
            change: Some((change, step)),
            is_appointed: false,
            ..self.clone()
        })
        .with_appointments(&self.appointments)
    }

    /// The plan to which an unfinished change leads.
    pub fn coming_plan(&self) -> Option<Arc<Plan>> {
        let cached = self.stage_plans.lock().expect("a panic ends the process");
        cached.as_ref().filter(|_| self.stage() != Stage::Settled).map(|it| it.new.clone())
    }

    pub fn with_appointments(self: Arc<Self>, appointments: &[Appointment]) -> Arc<Self> {
        if appointments.is_empty() {
            return self;
        }
        let mut next = Self { appointments: appointments.into(), ..Arc::unwrap_or_clone(self) };
        let was_listed = next.plan.may_administer(next.site);
        for appointment in appointments {
            for plan in [&mut next.plan, &mut next.base_plan] {
                if appointment.applies_to(&plan.settings.admin_sites) {
                    Arc::make_mut(plan).settings.admin_sites.insert(appointment.heir.clone());
                }
            }
        }
        next.is_appointed |= !was_listed && next.plan.may_administer(next.site);
        Arc::new(next)
    }

    /// An appointed heir must first remove the lost sites. Until then they may come back, and would believe none of its changes.
    pub fn may_change_catalog(&self) -> bool {
        self.plan.may_administer(self.site) && !self.is_appointed && !self.placement().is_retired(self.site)
    }

    /// See [`crate::ClockTuning::many_sites`].
    pub fn has_many_sites(&self) -> bool {
        self.base_plan.placement.site_count() >= self.tuning.clocks.many_sites
    }

    pub fn step(&self) -> Option<Step> {
        self.change.as_ref().map(|&(_, step)| step)
    }

    pub fn stage(&self) -> Stage {
        self.step().map_or(Stage::Settled, |step| step.stage)
    }

    /// The plan in this node's cluster file, if its site has yet to go by that placement.
    pub fn later_file(&self) -> Option<&Plan> {
        Some(&*self.configured).filter(|it| it.placement.spec().number > self.placement().spec().number)
    }

    pub fn conduct_in_file(&self) -> &Conduct {
        &self.conduct_in_file
    }

    /// The context under `conduct`, if that changes anything. During a change of placement, only its two plans count.
    pub fn going_by(&self, conduct: &Conduct) -> Option<Arc<Self>> {
        let own = Conduct::of(&self.plan);
        (self.stage() == Stage::Settled && own.placement == conduct.placement && own != *conduct).then(|| {
            let plan = Arc::new(Plan { settings: conduct.in_place_of(&self.plan.settings), ..Plan::clone(&self.plan) });
            Arc::new(Self { base_plan: plan.clone(), plan, ..self.clone() })
        })
    }

    /// A node whose file has the placement in force takes all from it but the site's [`Conduct`] and the stops, so that an
    /// operator can change the rest by restarting with it.
    fn prefer_configured(&self, settled: Arc<Plan>) -> Arc<Plan> {
        let is_same = settled.placement.spec().as_in_file() == *self.configured.placement.spec();
        if !is_same {
            return settled;
        }
        let settings = Conduct::of(&settled).in_place_of(&self.configured.settings);
        let Plan { placement, stops, .. } = Arc::unwrap_or_clone(settled);
        Arc::new(Plan { placement, stops, settings, ..Plan::clone(&self.configured) })
    }

    /// During a change, only an edit of the `admin_sites` is taken from a file that has one of its two placements. If all of those
    /// sites are lost, nothing else can name one that may end the change.
    fn with_edited_admin_sites(&self, mut plans: [Plan; 2]) -> [Arc<Plan>; 2] {
        let Plan { placement, settings, .. } = &*self.configured;
        let is_edited = |it: &Plan| {
            it.placement.spec().as_in_file() == *placement.spec() && it.settings.admin_sites != settings.admin_sites
        };
        if plans.iter().any(is_edited) {
            plans.iter_mut().for_each(|plan| plan.settings.admin_sites.clone_from(&settings.admin_sites));
        }
        plans.map(Arc::new)
    }

    pub fn placement(&self) -> &Placement {
        &self.plan.placement
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.placement().has_site(node.site) && self.placement().nodes(node.site).any(|known| known == node)
    }

    pub fn holding(&self, fragment: Fragment) -> Option<&Holding> {
        self.placement().holding(self.site, fragment)
    }

    /// The other sites to which this one streams its writes to a table's `fragment`.
    pub fn holders_of_rows(&self, fragment: Fragment) -> &[SiteId] {
        self.holding(fragment).filter(|_| !fragment.is_schema()).map_or(&[], |holding| &holding.audience)
    }

    /// Those of them whose writers may read the rows. A copy that is being filled counts from the step before it is used.
    pub fn users_of_rows(&self, fragment: Fragment) -> impl Iterator<Item = SiteId> {
        let is_user = move |&holder: &SiteId| match self.placement().holding(holder, fragment) {
            Some(holding) if holding.mode != Mode::Report => true,
            Some(_) => self.stage() >= Stage::Fence && self.placement().is_user_in_other(holder, fragment),
            None => self.stage() >= Stage::Fence,
        };
        self.holders_of_rows(fragment).iter().copied().filter(is_user)
    }

    /// Whether a holder may read `fragment` by what this site's witnesses say. A holder does so only until it hears of a change
    /// of placement, and this site goes by the old one for longer than that.
    pub fn is_carried(&self, fragment: Fragment) -> bool {
        let placement = &self.base_plan.placement;
        let is_user = |&holder: &SiteId| {
            placement.holding(holder, fragment).is_some_and(|it| matches!(it.mode, Mode::Lazy | Mode::Eager))
        };
        fragment.table.layout >= tidemark_base::LayoutId::PRIVATE
            && placement.holding(self.site, fragment).is_some_and(|holding| holding.audience.iter().any(is_user))
            && placement.writers(fragment.owner).len() == 1
    }

    pub fn rank(&self) -> Rank {
        self.placement().rank(self.site)
    }

    /// Whether `other` comes after this site in the order, so that an edge from it to this site is a backedge.
    pub fn is_above(&self, other: SiteId) -> bool {
        self.placement().is_above(self.site, other)
    }

    /// Whether `other` comes before this site in the order.
    pub fn is_below(&self, other: SiteId) -> bool {
        self.placement().is_above(other, self.site)
    }

    pub fn name(&self, site: SiteId) -> &str {
        self.placement().site_name(site)
    }
}

#[cfg(test)]
pub(crate) mod testing {
    use std::time::Duration;

    use tidemark_base::{Access, Stop, Verdict};

    use super::*;

    struct NoPrograms;

    impl Executor for NoPrograms {
        fn run(&self, _: &[u8], _: &mut dyn Access) -> Result<Verdict, Stop> {
            unreachable!("no request is made")
        }
    }

    /// Its links take no time.
    pub fn plan_of(placement: Placement) -> Plan {
        let (relays, settings, addresses) = Default::default();
        let lags = vec![Duration::ZERO; placement.site_count()];
        Plan {
            placement,
            round_trips: vec![lags.clone(); lags.len()],
            relays,
            lags,
            stops: Vec::new(),
            settings,
            addresses,
        }
    }

    pub fn context_at(site: &str, placement: Placement) -> Arc<Context> {
        let site = placement.site_named(site).unwrap();
        Arc::new(Context::new(Arc::new(plan_of(placement)), site, Tuning::default(), Arc::new(NoPrograms)))
    }
}
