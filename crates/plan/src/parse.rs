//! Reads a cluster file. Every error says what to do, and where.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;
use tidemark_base::{AcceptedWrites, Ids, LayoutId};
use toml::{Spanned, Value};

use crate::graph::Graph;
use crate::{Address, Cluster, Copies, NodeAddresses, Nodes, Site};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct FileError {
    /// Counted from 1.
    pub line: usize,
    pub message: String,
}

impl Cluster {
    pub fn parse(text: &str) -> Result<Self, FileError> {
        read(text).map_err(|Mistake { at, message }| {
            let line = 1 + text.bytes().take(at).filter(|&byte| byte == b'\n').count();
            FileError { line, message }
        })
    }
}

const SITES_MAX: usize = 1000;
const GROUPS_MAX: usize = 10_000;
const TABLES_MAX: usize = 1000;
/// Leaves room above the highest id for all the names that a file may have.
const ID_MAX: u16 = 50_000;
const NODES_MAX: usize = 9;
const NAME_BYTES_MAX: usize = 63;
const ROUND_TRIP_MS_MAX: f64 = 10_000.0;

/// As a holder, every site. As an owner, every site that has no line of its own.
const ALL: &str = "*";

type Name = Spanned<String>;
type Section<T> = BTreeMap<Name, T>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    sites: Section<Value>,
    load: Section<f64>,
    links: Section<Section<f64>>,
    groups: Section<Vec<Name>>,
    retired: Section<Name>,
    standby: Section<Name>,
    accepts_writes: Section<Vec<Name>>,
    copies: Section<Section<Vec<Name>>>,
    report_copies: Section<Section<Vec<Name>>>,
    home_copies: Section<Section<Vec<Name>>>,
    settings: Section<Value>,
    backup: Option<Spanned<crate::backup::BackupSection>>,
    ids: IdSection,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct IdSection {
    cluster: Option<Name>,
    restored: Option<crate::Restored>,
    placement: u32,
    owners: Section<u16>,
    tables: Section<u16>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LongForm {
    client: String,
    peer: String,
    admin: String,
}

/// An error at a byte offset.
struct Mistake {
    at: usize,
    message: String,
}

fn mistake<T>(span: Range<usize>, message: impl Into<String>) -> Result<T, Mistake> {
    Err(Mistake { at: span.start, message: message.into() })
}

fn read(text: &str) -> Result<Cluster, Mistake> {
    let file: File = toml::from_str(text).or_else(|error| mistake(error.span().unwrap_or(0..0), error.message()))?;
    let mut cluster = Cluster { sites: read_sites(&file)?, ..Cluster::default() };
    let sites = SiteNames(cluster.sites.iter().zip(0..).map(|(site, index)| (site.name.clone(), index)).collect());
    read_load(&file, &sites, &mut cluster)?;
    cluster.round_trips = read_links(&file, &sites)?;
    cluster.groups = read_groups(&file, &sites)?;
    cluster.heirs = read_retired(&file, &sites, &cluster)?;
    cluster.standbys = read_standbys(&file, &sites, &cluster)?;
    cluster.copies = read_copies(&file.copies, &sites, &cluster)?;
    cluster.report_copies = read_copies(&file.report_copies, &sites, &cluster)?;
    read_home_copies(&file, &sites, &mut cluster)?;
    cluster.ids.owners = read_ids(&file.ids.owners, Ids::FIRST_OWNER, ID_MAX)?;
    cluster.ids.tables = read_ids(&file.ids.tables, Ids::FIRST_TABLE, u16::MAX - 1)?;
    cluster.placement_number = file.ids.placement;
    file.ids.cluster.iter().try_for_each(check_name)?;
    cluster.id = file.ids.cluster.as_ref().map(|id| id.get_ref().clone());
    for (key, value) in in_file_order(&file.settings) {
        read_setting(key.get_ref(), value, &mut cluster).or_else(|message| mistake(key.span(), message))?;
    }
    cluster.settings.accepts_writes = read_accepted_writes(&file, &sites, &cluster)?;
    cluster.restored = file.ids.restored;
    let backup =
        file.backup.map(|it| it.get_ref().read().or_else(|why| mistake(it.span(), format!("[backup]: {why}"))));
    cluster.settings.backup = backup.transpose()?;
    Ok(cluster)
}

/// Each site's index in the file.
struct SiteNames(BTreeMap<String, usize>);

impl SiteNames {
    fn index(&self, name: &Name) -> Result<usize, Mistake> {
        match self.0.get(name.get_ref()) {
            Some(&index) => Ok(index),
            None => mistake(name.span(), format!("`{name}` is not a site; correct it, or add it under [sites]")),
        }
    }

    fn distinct(&self, names: &[Name]) -> Result<BTreeSet<String>, Mistake> {
        let mut seen = BTreeSet::new();
        for name in names {
            self.index(name)?;
            if !seen.insert(name.get_ref().clone()) {
                return mistake(name.span(), format!("`{name}` is in this list twice; remove one"));
            }
        }
        Ok(seen)
    }
}

fn read_sites(file: &File) -> Result<Vec<Site>, Mistake> {
    if file.sites.is_empty() {
        return mistake(0..0, "there are no sites; add a [sites] section with a line such as `SGSIN = 3`");
    }
    check_count(&file.sites, SITES_MAX, "sites")?;
    let mut sites = Vec::new();
    let mut taken = BTreeSet::new();
    for (name, value) in in_file_order(&file.sites) {
        check_name(name)?;
        let nodes = read_nodes(value).or_else(|message| mistake(name.span(), format!("site {name}: {message}")))?;
        if let Nodes::Listed(listed) = &nodes
            && let Some(twice) = listed.iter().flat_map(NodeAddresses::all).find(|&one| !taken.insert(one.clone()))
        {
            return mistake(name.span(), format!("{twice} is used twice; give each node three ports of its own"));
        }
        sites.push(Site { name: name.get_ref().clone(), nodes, load: 1.0 });
    }
    for (name, _) in in_file_order(&file.sites) {
        if let Some((site, number)) = name.get_ref().rsplit_once('-')
            && let Some(site) = sites.iter().find(|other| other.name == site)
            && number.parse().is_ok_and(|number| (1..=site.nodes.count()).contains(&number))
        {
            return mistake(name.span(), format!("`{name}` is the name of a node of {}; rename the site", site.name));
        }
    }
    Ok(sites)
}

fn read_nodes(value: &Value) -> Result<Nodes, String> {
    let check = |count: i64| match (1..=NODES_MAX as i64).contains(&count) {
        true => Ok(count as u8),
        false => Err(format!("a site has 1 to {NODES_MAX} nodes, not {count}; 3 survive the loss of one, 5 of two")),
    };
    match value {
        Value::Integer(count) => check(*count).map(Nodes::Count),
        Value::Array(nodes) => {
            check(nodes.len() as i64)?;
            nodes.iter().map(read_addresses).collect::<Result<_, _>>().map(Nodes::Listed)
        }
        _ => Err("give a whole number of nodes, or a list of their addresses".into()),
    }
}

fn read_addresses(value: &Value) -> Result<NodeAddresses, String> {
    if let Value::String(client) = value {
        return NodeAddresses::derived_from(client.parse::<Address>()?)
            .ok_or_else(|| format!("{client} leaves no room for the peer and admin ports; choose a lower port"));
    }
    let long: LongForm = value.clone().try_into().map_err(|error| {
        format!("{}; a node is \"host:port\" or {{ client = ..., peer = ..., admin = ... }}", error.message())
    })?;
    Ok(NodeAddresses { client: long.client.parse()?, peer: long.peer.parse()?, admin: long.admin.parse()? })
}

/// A site that `[load]` leaves out counts as an average one.
fn read_load(file: &File, sites: &SiteNames, cluster: &mut Cluster) -> Result<(), Mistake> {
    let mut loads = vec![None; cluster.sites.len()];
    for (name, &load) in in_file_order(&file.load) {
        if !(0.0..=1e12).contains(&load) {
            return mistake(
                name.span(),
                format!("{name} has a load of {load}; give its part of the traffic, 0 or more"),
            );
        }
        loads[sites.index(name)?] = Some(load);
    }
    let average = if file.load.is_empty() { 1.0 } else { file.load.values().sum::<f64>() / file.load.len() as f64 };
    for (site, load) in cluster.sites.iter_mut().zip(loads) {
        site.load = load.unwrap_or(average);
    }
    Ok(())
}

fn read_links(file: &File, sites: &SiteNames) -> Result<Vec<Vec<Duration>>, Mistake> {
    let names = in_file_order(&file.sites);
    let mut trips = vec![vec![None; names.len()]; names.len()];
    for (from, links) in in_file_order(&file.links) {
        let one = sites.index(from)?;
        for (to, &ms) in in_file_order(links) {
            let other = sites.index(to)?;
            if one == other {
                return mistake(to.span(), format!("{from} has a link to itself; remove it"));
            }
            if !(0.0..=ROUND_TRIP_MS_MAX).contains(&ms) {
                let message = format!("{from} to {to} is {ms}; give a round trip of 0 to {ROUND_TRIP_MS_MAX} ms");
                return mistake(to.span(), message);
            }
            let trip = Duration::from_micros((ms * 1000.0).round() as u64);
            if trips[one][other].is_some_and(|earlier| earlier != trip) {
                return mistake(to.span(), format!("{from} to {to} already has another round trip; keep one of them"));
            }
            (trips[one][other], trips[other][one]) = (Some(trip), Some(trip));
        }
    }
    for (one, (from, _)) in names.iter().enumerate() {
        if let Some(other) = (one + 1..names.len()).find(|&other| trips[one][other].is_none()) {
            let to = names[other].0;
            let span = file.links.get_key_value(*from).map_or(from.span(), |(row, _)| row.span());
            let advice = format!("add its round trip in ms under [links], as in `{from} = {{ {to} = 50 }}`");
            return mistake(span, format!("there is no link between {from} and {to}; {advice}"));
        }
    }
    Ok(trips.into_iter().map(|row| row.into_iter().map(Option::unwrap_or_default).collect()).collect())
}

fn read_groups(file: &File, sites: &SiteNames) -> Result<BTreeMap<String, BTreeSet<String>>, Mistake> {
    check_count(&file.groups, GROUPS_MAX, "groups")?;
    let mut groups = BTreeMap::new();
    for (name, members) in in_file_order(&file.groups) {
        check_name(name)?;
        if sites.0.contains_key(name.get_ref()) {
            return mistake(name.span(), format!("`{name}` is both a site and a group; rename the group"));
        }
        if members.is_empty() {
            return mistake(name.span(), format!("group {name} has no members; list its sites, or remove it"));
        }
        groups.insert(name.get_ref().clone(), sites.distinct(members)?);
    }
    Ok(groups)
}

/// Each line names a site that `tidemark retire` has removed, and its heir.
fn read_retired(file: &File, sites: &SiteNames, cluster: &Cluster) -> Result<BTreeMap<String, String>, Mistake> {
    check_count(&file.retired, SITES_MAX, "retired sites")?;
    let mut heirs = BTreeMap::new();
    for (name, heir) in in_file_order(&file.retired) {
        check_name(name)?;
        if sites.0.contains_key(name.get_ref()) || cluster.groups.contains_key(name.get_ref()) {
            return mistake(name.span(), format!("`{name}` is retired, so no site or group can have that name"));
        }
        sites.index(heir)?;
        heirs.insert(name.get_ref().clone(), heir.get_ref().clone());
    }
    Ok(heirs)
}

/// `cluster` has its groups by now, and its `copies` too if these are the report copies.
fn read_copies(tables: &Section<Section<Vec<Name>>>, sites: &SiteNames, cluster: &Cluster) -> Result<Copies, Mistake> {
    check_count(tables, TABLES_MAX, "tables")?;
    let mut copies = Copies::new();
    for (table, owners) in in_file_order(tables) {
        let of_table = copies.entry(table.get_ref().clone()).or_default();
        for (owner, holders) in in_file_order(owners) {
            if owner.get_ref() == ALL {
                let has_no_line = |site: &&String| !owners.contains_key(site.as_str());
                for site in sites.0.keys().chain(cluster.heirs.keys()).filter(has_no_line) {
                    of_table.insert(site.clone(), read_holders(table, site, false, holders, sites, cluster)?);
                }
                continue;
            }
            check_owner(owner, sites, cluster)?;
            let owner = owner.get_ref();
            of_table.insert(owner.clone(), read_holders(table, owner, true, holders, sites, cluster)?);
        }
    }
    Ok(copies)
}

fn read_standbys(file: &File, sites: &SiteNames, cluster: &Cluster) -> Result<BTreeMap<String, String>, Mistake> {
    for (owner, standby) in in_file_order(&file.standby) {
        if !cluster.groups.contains_key(owner.get_ref()) && !cluster.heirs.contains_key(owner.get_ref()) {
            sites.index(owner)?;
        }
        sites.index(standby)?;
        if cluster.writers(owner.get_ref()).contains(&standby.get_ref()) {
            return mistake(standby.span(), format!("{standby} writes {owner}'s rows; let another site stand by"));
        }
    }
    Ok(file.standby.iter().map(|(owner, standby)| (owner.get_ref().clone(), standby.get_ref().clone())).collect())
}

/// The lines are as under `[copies]`, but may name an owner's own writers, since a site can become one.
fn read_accepted_writes(file: &File, sites: &SiteNames, cluster: &Cluster) -> Result<Option<AcceptedWrites>, Mistake> {
    let mut accepted = AcceptedWrites::new();
    for (owner, senders) in in_file_order(&file.accepts_writes) {
        let senders = expand(senders, sites, cluster)?;
        if owner.get_ref() == ALL {
            let owners = sites.0.keys().chain(cluster.heirs.keys());
            for owner in owners.filter(|owner| !file.accepts_writes.contains_key(owner.as_str())) {
                accepted.insert(owner.clone(), senders.clone());
            }
        } else {
            check_owner(owner, sites, cluster)?;
            accepted.insert(owner.get_ref().clone(), senders);
        }
    }
    Ok(cluster.without_idle_senders(accepted))
}

fn check_owner(owner: &Name, sites: &SiteNames, cluster: &Cluster) -> Result<(), Mistake> {
    if cluster.writers(owner.get_ref()).iter().all(|&writer| sites.0.contains_key(writer)) {
        return Ok(());
    }
    mistake(owner.span(), format!("`{owner}` is not a site or a group; correct it, or add it to [sites] or [groups]"))
}

/// A group stands for its members, and [`ALL`] for every site.
fn expand(names: &[Name], sites: &SiteNames, cluster: &Cluster) -> Result<BTreeSet<String>, Mistake> {
    let (mut all, mut named) = (BTreeSet::new(), Vec::new());
    for name in names {
        match cluster.groups.get(name.get_ref()) {
            Some(members) => all.extend(members.iter().cloned()),
            None if name.get_ref() == ALL => all.extend(sites.0.keys().cloned()),
            None => named.push(name.clone()),
        }
    }
    all.extend(sites.distinct(&named)?);
    Ok(all)
}

/// Those that already hold the rows are left out, unless the line names both them and the owner, which is a mistake.
fn read_holders(
    table: &Name,
    owner: &String,
    is_owner_named: bool,
    holders: &[Name],
    sites: &SiteNames,
    cluster: &Cluster,
) -> Result<BTreeSet<String>, Mistake> {
    let copied = cluster.copies.get(table.get_ref()).and_then(|owners| owners.get(owner));
    let writers = cluster.writers(owner);
    let holds = |site: &String| writers.contains(&site) || copied.is_some_and(|copied| copied.contains(site));
    if let Some(holder) = holders.iter().find(|holder| is_owner_named && holds(holder.get_ref())) {
        return mistake(
            holder.span(),
            format!("{holder} already holds {owner}'s rows of {table}; remove it from this list"),
        );
    }
    Ok(expand(holders, sites, cluster)?.into_iter().filter(|site| !holds(site)).collect())
}

/// Each table has one line: its home, and the sites with a real copy. Every other site gets a report copy.
fn read_home_copies(file: &File, sites: &SiteNames, cluster: &mut Cluster) -> Result<(), Mistake> {
    check_count(&file.home_copies, TABLES_MAX, "tables")?;
    for (table, lines) in in_file_order(&file.home_copies) {
        let name = table.get_ref();
        let [(home, holders)] = in_file_order(lines)[..] else {
            return mistake(
                table.span(),
                format!("{table} has one home; give it one line, `HOME = [sites with a copy]`"),
            );
        };
        if cluster.copies.contains_key(name) || cluster.report_copies.contains_key(name) {
            return mistake(table.span(), format!("{table} is listed with owners too; remove one of the sections"));
        }
        if !cluster.heirs.contains_key(home.get_ref()) {
            sites.index(home)?;
        }
        let home = home.get_ref().clone();
        let writer = cluster.heirs.get(&home).unwrap_or(&home);
        if holders.iter().any(|holder| holder.get_ref() == writer) {
            return mistake(table.span(), format!("{writer} is the home of {table}; remove it from the list"));
        }
        let copies = read_holders(table, &home, true, holders, sites, cluster)?;
        let others = sites.0.keys().filter(|site| *site != writer && !copies.contains(*site)).cloned().collect();
        cluster.report_copies.insert(name.clone(), [(home.clone(), others)].into());
        cluster.copies.insert(name.clone(), [(home.clone(), copies)].into());
        cluster.homes.insert(name.clone(), home);
    }
    Ok(())
}

/// The names need not be in the cluster any more.
fn read_ids(section: &Section<u16>, first: u16, last: u16) -> Result<BTreeMap<String, u16>, Mistake> {
    let mut taken = BTreeSet::new();
    for (name, &id) in in_file_order(section) {
        if !(first..=last).contains(&id) || id == LayoutId::HOME.0 || !taken.insert(id) {
            let advice = "put [ids] back as `tidemark up` or `tidemark deploy` wrote it";
            return mistake(
                name.span(),
                format!("{name} has the id {id}, which is taken or not from {first} to {last}; {advice}"),
            );
        }
    }
    Ok(section.iter().map(|(name, &id)| (name.get_ref().clone(), id)).collect())
}

fn read_setting(key: &str, value: &Value, cluster: &mut Cluster) -> Result<(), String> {
    let wrong = |error: toml::de::Error| format!("setting `{key}`: {}", error.message());
    let mut protocol = toml::Table::try_from(&cluster.settings).expect("settings are a table");
    match key {
        "plan" => cluster.goal = value.clone().try_into().map_err(wrong)?,
        "order" => cluster.order = Some(read_order(value.clone().try_into().map_err(wrong)?, cluster)?),
        _ if crate::feeds::KEYS.contains(&key) => {
            crate::feeds::read(key, value, cluster.settings.feeds.get_or_insert_default())?
        }
        _ if protocol.contains_key(key) => {
            protocol.insert(key.into(), value.clone());
            cluster.settings =
                tidemark_base::Settings { feeds: cluster.settings.feeds, ..protocol.try_into().map_err(wrong)? };
            let has_copies =
                |table: &&String| cluster.copies.contains_key(*table) || cluster.report_copies.contains_key(*table);
            let (awaited, stale) = (&cluster.settings.await_holders, cluster.settings.allow_stale.clone());
            for (name, tables) in
                [("late_tables", &cluster.settings.late_tables), ("allow_stale", &stale.unwrap_or_default())]
            {
                if let Some(table) = awaited.union(tables).find(|table| !has_copies(table)) {
                    return Err(format!("`{key}` names `{table}`, which has no [copies] section; correct the name"));
                }
                if let Some(table) = awaited.intersection(tables).next() {
                    return Err(format!("`{table}` is under both `await_holders` and `{name}`; remove it from one"));
                }
            }
            if cluster.settings.outages == tidemark_base::OutagePolicy::Carry
                && cluster.settings.lane_policy() == tidemark_base::LanePolicy::Off
            {
                return Err("`outages = \"carry\"` needs two lanes; remove it, or else `lanes = \"off\"`, \
                            `fences = \"own\"` and `leave_behind = false`"
                    .into());
            }
            if let Some(site) = cluster.settings.admin_sites.iter().find(|site| cluster.site(site).is_none()) {
                return Err(format!("`admin_sites` names `{site}`, which is not under [sites]; correct the name"));
            }
        }
        _ => {
            let known = protocol
                .keys()
                .map(String::as_str)
                .chain(crate::feeds::KEYS)
                .chain(["order", "plan"])
                .collect::<Vec<_>>()
                .join(", ");
            return Err(format!("there is no setting `{key}`; the settings are {known}"));
        }
    }
    Ok(())
}

fn read_order(order: Vec<String>, cluster: &Cluster) -> Result<Vec<String>, String> {
    if order.len() != cluster.sites.len() || !cluster.sites.iter().all(|site| order.contains(&site.name)) {
        return Err("`order` must list every site once; remove it to let the planner choose".into());
    }
    if let Some((writer, holder)) = Graph::new(cluster).needless_backedge(cluster, &order) {
        return Err(format!("`order` makes {writer} wait for {holder} on no cycle; put {writer} before {holder}"));
    }
    Ok(order)
}

/// Names become folders, and words on the command line.
fn check_name(name: &Name) -> Result<(), Mistake> {
    let text = name.get_ref();
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    if !is_plain || text.is_empty() || text.len() > NAME_BYTES_MAX || text.starts_with('-') {
        let advice = format!("use up to {NAME_BYTES_MAX} letters, digits, `_` and `-`, and do not start with `-`");
        return mistake(name.span(), format!("`{name}` cannot be a name; {advice}"));
    }
    if text == "rest" {
        return mistake(name.span(), "`rest` means all other nodes in `tidemark fault partition`; choose another name");
    }
    Ok(())
}

fn check_count<T>(section: &Section<T>, count_max: usize, things: &str) -> Result<(), Mistake> {
    match in_file_order(section).get(count_max) {
        Some((name, _)) => mistake(name.span(), format!("there are too many {things}; the limit is {count_max}")),
        None => Ok(()),
    }
}

fn in_file_order<T>(section: &Section<T>) -> Vec<(&Name, &T)> {
    let mut entries: Vec<_> = section.iter().collect();
    entries.sort_by_key(|(name, _)| name.span().start);
    entries
}
