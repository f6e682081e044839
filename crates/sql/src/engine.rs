//! The way in: from a statement's text to its answer.
//!
//! The caches are never invalidated. Each use of a plan reads the catalog keys that it depends on, through the
//! transaction's own [`Access`], and compiles again if one has changed. So a plan is right for whichever position it
//! runs at. While the catalog stays the same, those reads are only noted.
//! A plan that rests on [statistics](crate::sampling) is also made again once those have worn out.

mod linking;

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use tidemark_base::{Access, CatalogUses, FunctionUses, Stop};
use tidemark_value::{Context, Shape, SqlState, Type, Value, Zone};

use crate::catalog::{Catalog, Dependency, Function};
use crate::compile::{Compiled, Late, compile_attached, compile_statement, failing_routine, trigger_callee};
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Action, Callee, Plan, Routine};
use crate::sampling::{Guesses, Oracle, Statistics};
use crate::{Answer, Description, Draws, Error, Grantee, Group, run};

const CACHE_BYTES_MAX: u64 = 32 << 20;
/// Few, because an entry that is larger than a shard is never kept.
const CACHE_SHARDS: usize = 4;
/// What an entry costs besides its expressions and its text.
const ENTRY_BYTES: usize = 2048;

/// Compiles and runs statements, and keeps a bounded cache of their plans. One serves a whole node, from any thread.
pub struct Engine {
    plans: Cache<OwnedPlanKey, Arc<Plan>, Size>,
    /// Apart from the plans, so that a call with literals in it, which is new text each time, compiles only itself.
    routines: Cache<Callee, Arc<Routine>, Size>,
    /// The plans that other nodes have chosen, for replays. Each text comes after a hash of its guesses.
    replayed: Cache<OwnedPlanKey, Arc<Plan>, Size>,
    /// The last plan of each step, with the shapes that the records had.
    late_steps: Cache<LateKey, (Vec<Shape>, Arc<Plan>), Size>,
    pub(crate) statistics: Statistics,
    pub(crate) recent_schemas: Arc<crate::system::RecentSchemas>,
    pub(crate) id_columns: parking_lot::Mutex<Option<Arc<run::IdColumns>>>,
    founder: String,
}

/// What a session adds to a statement.
#[derive(Default)]
pub struct Caller<'run> {
    /// Set for a client that fetches this many rows at first, and may never ask for the rest. All the rows are computed at
    /// once, so a query that would write after the last of those gets `0A000`.
    pub rows_max: Option<u32>,
    /// Its place in its transaction, by which [`crate::take_changed_rows`] names it.
    pub call_number: u64,
    /// Without it, `nextval` moves its counter as part of the transaction.
    pub draws: Option<&'run mut Draws>,
    /// Set for a role whose rights are [limited](crate::Rights::is_limited).
    pub grantee: Option<&'run Grantee>,
    /// The most that its role may do. None is the node itself, which may do anything.
    pub level: Option<Group>,
    /// Whether a query's rows may be left on this node's disk, if they are many.
    pub may_spool: bool,
    pub portion: crate::Portion<'run>,
    /// If they are set, the statement is planned by these. Otherwise they are set to what it was planned by, if that is anything.
    pub guesses: Option<&'run mut Option<Box<Guesses>>>,
    /// What [`Engine::check_inferred`] has just found.
    pub plan: Option<FoundPlan>,
    /// Whether the session's [counters](crate::counters) apply. The answer says what they have shown, if it `may_be_replayed`.
    pub has_counters: bool,
    pub may_be_replayed: bool,
    /// What they showed when the client was answered.
    pub shown: Option<&'run crate::counters::Shown>,
    /// For a statement that DDL runs: it is told the code of the error that `RAISE` has given, for the handlers around that DDL.
    pub raised: Option<&'run mut Option<SqlState>>,
}

/// A statement's plan, which holds for the run that has found it.
pub struct FoundPlan(Arc<Plan>);

/// The id of a [step](Late), and whether it runs under a `DO`.
type LateKey = (u64, bool);

type OwnedPlanKey = (Box<str>, Box<[Type]>);

/// Looks a plan up without copying its text.
#[derive(Hash)]
struct PlanKey<'key>(&'key str, &'key [Type]);

#[derive(Clone)]
struct Size;

impl Engine {
    pub fn new() -> Self {
        Self::with_founder("tidemark")
    }

    /// The founder is the administrator who is not in the catalog: no role may have that name.
    pub fn with_founder(founder: &str) -> Self {
        Self {
            plans: cache(),
            routines: cache(),
            replayed: cache(),
            late_steps: cache(),
            statistics: Statistics::new(),
            recent_schemas: Arc::default(),
            id_columns: Default::default(),
            founder: founder.to_owned(),
        }
    }

    /// Sets the search path for the statements that follow on this `access`. No `role` is the founder.
    #[inline]
    pub fn set_search_path(
        &self,
        setting: Option<&str>,
        role: Option<&str>,
        access: &mut dyn Access,
    ) -> Result<(), Stop> {
        crate::catalog::set_session_search_path(setting, role.unwrap_or(&self.founder), access)
    }

    /// Compiles one statement, or finds its plan. A parameter that is `Unknown` in `declared`, or past its end, has
    /// its type inferred. This reads only the catalog.
    pub fn describe(&self, text: &str, declared: &[Type], access: &mut dyn Access) -> Result<Arc<Description>> {
        Ok(self.plan(text, declared, access)?.description.clone())
    }

    /// Whether the types that are now inferred from those `declared` still `fit` a statement that has these `types`. If it does not
    /// compile, they do. A plan remembers a yes for as long as it holds itself, so this usually finds just the plan that is needed next.
    pub fn check_inferred(
        &self,
        text: &str,
        types: &[Type],
        declared: &[Type],
        fit: impl FnOnce(&[Type]) -> bool,
        access: &mut dyn Access,
    ) -> Result<(Option<FoundPlan>, bool), Stop> {
        let plan = Error::apart(self.cached_plan(text, types, access))?.ok().flatten();
        if plan.as_ref().is_some_and(|plan| plan.inferred_from.get().is_some_and(|it| **it == *declared)) {
            return Ok((plan.map(FoundPlan), true));
        }
        let Ok(inferring) = Error::apart(self.plan(text, declared, access))? else { return Ok((None, true)) };
        let is_fit = fit(&inferring.description.parameters);
        if let Some(plan) = plan.as_ref().filter(|it| is_fit && it.dependencies.all() == inferring.dependencies.all()) {
            plan.inferred_from.get_or_init(|| declared.into());
        }
        Ok((plan.map(FoundPlan), is_fit))
    }

    /// Fails if `grantee` lacks a privilege that the statement needs, or may not call one of the functions that it names.
    pub fn check_privileges(
        &self,
        text: &str,
        declared: &[Type],
        grantee: &Grantee,
        access: &mut dyn Access,
    ) -> Result {
        Ok(grantee.check(self.plan(text, declared, access)?.all_requirements())?)
    }

    /// Runs one statement. `types` are the description's `parameters`, and each of `values` is NULL or of its type.
    /// All the statements of one run of a transaction share one `context`.
    pub fn execute(
        &self,
        text: &str,
        types: &[Type],
        values: &[Value],
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer> {
        self.execute_portal(text, types, values, Caller::default(), context, access)
    }

    /// As [`Self::execute`], for a session.
    pub fn execute_portal(
        &self,
        text: &str,
        types: &[Type],
        values: &[Value],
        mut caller: Caller,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer> {
        let plan = match (caller.guesses.as_deref(), caller.plan.take()) {
            (Some(Some(guesses)), _) => self.plan_by(guesses, text, types, access)?,
            (_, Some(FoundPlan(plan))) => plan,
            (_, None) => self.plan(text, types, access)?,
        };
        if let Some(unset @ None) = caller.guesses.take() {
            *unset = (!plan.guesses.0.is_empty()).then(|| Box::new(plan.guesses.clone()));
        }
        if plan.is_by_key
            && let Some(answer) =
                run::by_key::fetch(&plan, values, &caller, context.session.settings.as_deref(), access)?
        {
            return Ok(answer);
        }
        run::run(&plan, self, [values], caller, context, access)
    }

    /// Runs the `insert` of a [`crate::Command::CopyIn`] for each of `rows`, whose values have the `types` that its
    /// description gives as `parameters`.
    pub fn execute_many(
        &self,
        text: &str,
        types: &[Type],
        rows: impl IntoIterator<Item = impl AsRef<[Value]>>,
        caller: Caller,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer> {
        let plan = self.plan(text, types, access)?;
        run::run(&plan, self, rows, caller, context, access)
    }

    /// Makes the checks that the transaction has deferred. It must not commit if this fails.
    ///
    /// `grantee` finds the rights of a role that has only some, which decide what the error may show.
    #[inline]
    pub fn check_deferred(
        &self,
        grantee: impl FnOnce(&mut dyn Access) -> Result<Option<Grantee>>,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result {
        if !run::has_deferred_checks(access) {
            return Ok(());
        }
        let grantee = grantee(access)?;
        let caller = Caller { grantee: grantee.as_ref(), ..Caller::default() };
        self.execute_portal("SET CONSTRAINTS ALL IMMEDIATE", &[], &[], caller, context, access).map(drop)
    }

    /// Empties and drops the temporary tables that ask for that at a commit.
    #[inline]
    pub fn end_transaction(&self, access: &mut dyn Access) -> Result {
        if access.has_temporary_tables() { crate::ddl::temporary::end_transaction(access) } else { Ok(()) }
    }

    /// The tables, and what each function may do, with those that it calls. This reads only the catalog.
    pub fn catalog_uses(&self, access: &mut dyn Access) -> Result<CatalogUses> {
        let all_tables = Catalog::new(access).tables()?;
        let tables =
            all_tables.iter().map(|table| (table.id, table.indexes.iter().map(|it| it.id).collect())).collect();
        let functions = Catalog::new(access).all_functions()?;
        let overloads = functions.chunk_by(|one, other| one.name == other.name).flat_map(|all| all.iter().enumerate());
        let uses_of = |(overload, function): (usize, &Function)| {
            let (mut uses, mut seen) = (FunctionUses::default(), HashSet::new());
            let mut reached = vec![Callee {
                name: function.name.clone(),
                overload,
                inherited_path: None,
                attachment: None,
                is_late: false,
            }];
            // A trigger's function does what it does for each of its tables.
            for table in all_tables.iter().filter(|_| function.inputs().next().is_none()) {
                reached.extend(
                    table
                        .triggers()
                        .iter()
                        .filter(|it| it.function == function.name)
                        .map(|it| trigger_callee(table, it, overload)),
                );
            }
            while let Some(callee) = reached.pop() {
                let routine = self.routine(&callee, None, access)?;
                access.spend(1 + routine.unit.callees.len() as u32)?;
                routine.unit.tables.add_to(&mut uses);
                let inherit = |it: &Callee| Callee { inherited_path: routine.search_path.clone(), ..it.clone() };
                reached.extend(routine.unit.callees.iter().map(inherit).filter(|it| seen.insert(it.clone())));
            }
            Ok(uses)
        };
        let functions: Vec<_> = overloads.map(uses_of).collect::<Result<_>>()?;
        let ids: HashMap<_, _> = all_tables.iter().map(|table| (&table.name, table.id)).collect();
        let sequences = Catalog::new(access).sequences()?.into_iter();
        let counters = sequences.map(|it| (it.counters, it.owned_by.and_then(|(table, _)| ids.get(&table).copied())));
        let others = tidemark_base::Housekeeping::those_with_rows().map(|table| (table, None));
        let others = Vec::from_iter(others.filter(|_| !functions.is_empty()));
        Ok(CatalogUses { tables, functions, hidden: counters.chain(others).collect() })
    }

    /// Runs the triggers of a `TRUNCATE`.
    pub(crate) fn run_compiled(
        &self,
        compiled: Compiled,
        caller: Caller,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer> {
        let plan = Plan { is_for_triggers: true, ..self.link(compiled, None, false, access)? };
        run::run(&plan, self, [[]], caller, context, access)
    }

    /// For the step in a `frame` of slots.
    pub(crate) fn late_plan(
        &self,
        late: &Late,
        frame: &[Value],
        may_define: bool,
        access: &mut dyn Access,
    ) -> Result<Arc<Plan>> {
        let shapes = late.shapes(frame);
        if let Some((known, plan)) = self.late_steps.get(&(late.id, may_define))
            && known == shapes
            && plan.dependencies.hold(access)?
        {
            return Ok(plan);
        }
        let plan = Arc::new(self.link(late.compile(&shapes, frame.len(), access)?, None, may_define, access)?);
        if !plan.dependencies.all().iter().any(Dependency::is_uncommitted) {
            self.late_steps.insert((late.id, may_define), (shapes, plan.clone()));
        }
        Ok(plan)
    }

    pub(crate) fn founder(&self) -> &str {
        &self.founder
    }

    fn cached_plan(&self, text: &str, types: &[Type], access: &mut dyn Access) -> Result<Option<Arc<Plan>>> {
        let Some(plan) = self.plans.get(&PlanKey(text, types)) else { return Ok(None) };
        Ok((plan.dependencies.hold(access)? && !plan.wear.iter().any(|wear| wear.is_worn_out())).then_some(plan))
    }

    pub(crate) fn plan(&self, text: &str, types: &[Type], access: &mut dyn Access) -> Result<Arc<Plan>> {
        if let Some(plan) = self.cached_plan(text, types, access)? {
            return Ok(plan);
        }
        // A plan that is right in only one zone is kept under its name, so that sessions in two zones do not take turns to compile.
        let zone = Zone::in_force();
        let marked = (zone.name() != Zone::UTC.name()).then(|| format!("{}\0{text}", zone.name()));
        if let Some(marked) = &marked
            && let Some(plan) = self.cached_plan(marked, types, access)?
        {
            return Ok(plan);
        }
        let plan = self.compile(None, text, types, access)?;
        let may_hold_password = matches!(plan.action, Action::Role(_));
        if !may_hold_password && !plan.dependencies.all().iter().any(Dependency::is_uncommitted) {
            let is_of_zone = plan.dependencies.all().iter().any(|it| matches!(it, Dependency::TimeZone(_)));
            let text = marked.as_deref().filter(|_| is_of_zone).unwrap_or(text);
            self.plans.insert((text.into(), types.into()), plan.clone());
        }
        Ok(plan)
    }

    /// The plan that any node makes of these `guesses`.
    fn plan_by(&self, guesses: &Guesses, text: &str, types: &[Type], access: &mut dyn Access) -> Result<Arc<Plan>> {
        let marked = format!("{:x} {text}", BuildHasherDefault::<DefaultHasher>::new().hash_one(guesses));
        let cached = [self.plans.get(&PlanKey(text, types)), self.replayed.get(&PlanKey(&marked, types))];
        for plan in cached.into_iter().flatten().filter(|plan| plan.guesses == *guesses) {
            if plan.dependencies.hold(access)? {
                return Ok(plan);
            }
        }
        let plan = self.compile(Some(guesses), text, types, access)?;
        if plan.guesses == *guesses && !plan.dependencies.all().iter().any(Dependency::is_uncommitted) {
            self.replayed.insert((marked.into(), types.into()), plan.clone());
        }
        Ok(plan)
    }

    fn compile(
        &self,
        guesses: Option<&Guesses>,
        text: &str,
        types: &[Type],
        access: &mut dyn Access,
    ) -> Result<Arc<Plan>> {
        let oracle = || Oracle::new(&self.statistics, guesses.map_or(&[], |guesses| guesses.of_unit(0)));
        let mut compiled = compile_statement(text, types, false, oracle(), access)?;
        let is_block = matches!(compiled.action, Action::Do(_));
        if is_block && !compiled.unit.is_dynamic {
            let reached = self.gather(&compiled.unit.callees, None, &HashSet::new(), access)?;
            if !reached.that_may_define().is_empty() {
                compiled = compile_statement(text, types, true, oracle(), access)?;
                compiled
                    .unit
                    .dependencies
                    .extend(reached.routines.iter().flat_map(|it| &it.0.unit.dependencies).cloned());
            }
        }
        let plan = self.link(compiled, guesses, is_block, access)?;
        Ok(Arc::new(Plan { is_by_key: run::by_key::is_by_key(&plan), ..plan }))
    }

    /// The plan for the text of an `EXECUTE`.
    pub(crate) fn executed_plan(
        &self,
        text: &str,
        types: &[Type],
        may_define: bool,
        access: &mut dyn Access,
    ) -> Result<Arc<Plan>> {
        let plan = self.plan(text, types, access)?;
        let is_dynamic = |&at: &usize| plan.routines[at].0.unit.is_dynamic;
        if !may_define || plan.is_dynamic || !plan.routines.iter().flat_map(|it| &it.1).any(is_dynamic) {
            return Ok(plan);
        }
        let compiled = compile_statement(text, types, false, Oracle::new(&self.statistics, &[]), access)?;
        self.link(compiled, None, true, access).map(Arc::new)
    }

    /// It is planned by the `guesses`, if there are any.
    fn routine(&self, callee: &Callee, guesses: Option<&[u8]>, access: &mut dyn Access) -> Result<Arc<Routine>> {
        if let Some(routine) = self.routines.get(callee)
            && guesses
                .map_or_else(|| !routine.unit.wear.iter().any(|it| it.is_worn_out()), |it| routine.unit.guesses == it)
            && Dependency::all_hold(&routine.unit.dependencies, access)?
        {
            return Ok(routine);
        }
        let mut catalog = Catalog::new(access);
        let mut functions = catalog.functions(&callee.name)?;
        let function = functions
            .get_mut(callee.overload)
            .ok_or_else(|| fail(sqlstate::UNDEFINED_FUNCTION, format!("function {} does not exist", callee.name)))?;
        function.search_path = function.search_path.take().or_else(|| callee.inherited_path.as_deref().map(Into::into));
        let mut dependencies = catalog.dependencies.into_iter().collect();
        let oracle = Oracle::new(&self.statistics, guesses.unwrap_or_default());
        let routine = Arc::new(match compile_attached(function, Some(callee), oracle, access, &mut dependencies) {
            Err(Error::Sql(error)) => failing_routine(function, error, dependencies),
            compiled => compiled?,
        });
        if guesses.is_none_or(<[u8]>::is_empty) && !routine.unit.dependencies.iter().any(Dependency::is_uncommitted) {
            self.routines.insert(callee.clone(), routine.clone());
        }
        Ok(routine)
    }
}

impl Default for Engine {
    fn default() -> Self {
        Self::new()
    }
}

impl Equivalent<OwnedPlanKey> for PlanKey<'_> {
    fn equivalent(&self, (text, types): &OwnedPlanKey) -> bool {
        self.0 == &**text && self.1 == &**types
    }
}

impl<Key> Weighter<Key, Arc<Plan>> for Size {
    fn weight(&self, _: &Key, plan: &Arc<Plan>) -> u64 {
        (ENTRY_BYTES + plan.bytes) as u64
    }
}

impl Weighter<LateKey, (Vec<Shape>, Arc<Plan>)> for Size {
    fn weight(&self, id: &LateKey, (shapes, plan): &(Vec<Shape>, Arc<Plan>)) -> u64 {
        let fields = shapes.iter().flat_map(|shape| shape.iter());
        self.weight(id, plan) + fields.map(|field| size_of_val(field) + field.name.len()).sum::<usize>() as u64
    }
}

impl Weighter<Callee, Arc<Routine>> for Size {
    fn weight(&self, _: &Callee, routine: &Arc<Routine>) -> u64 {
        (ENTRY_BYTES + routine.unit.bytes + bytes_of(&routine.unit.dependencies)) as u64
    }
}

fn bytes_of(dependencies: &[Dependency]) -> usize {
    dependencies.iter().map(Dependency::bytes).sum()
}

fn cache<Key: Eq + Hash, Entry: Clone>() -> Cache<Key, Entry, Size>
where
    Size: Weighter<Key, Entry>,
{
    let mut options = OptionsBuilder::new();
    options
        .shards(CACHE_SHARDS)
        .weight_capacity(CACHE_BYTES_MAX)
        .estimated_items_capacity(CACHE_BYTES_MAX as usize / ENTRY_BYTES);
    Cache::with_options(options.build().expect("the options are fixed"), Size, Default::default(), Default::default())
}
