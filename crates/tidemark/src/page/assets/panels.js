// Everything beside and below the map. Each function draws one panel afresh from an overview.

import { count, duration, element, find, list, percent, shape, sum } from "./text.js";

/** The age at which a read comes with a warning. */
const LATE_MS = 2000;
const SLOW_MS = 300;
const OLDEST_PORTS_SHOWN = 5;

/** The refusals that name no site. */
const LOCAL_REFUSALS = {
  "53T01": "Shed, because a port has more work than it can do",
  57014: "Ran out of time, or were cancelled",
  40001: "Must be retried: an answer given before COMMIT no longer held",
};

export function showHealth({ sites, troubles, figures }) {
  const nodes = sites.flatMap((site) => site.nodes);
  const serving = nodes.filter((node) => node.state === "leader" || node.state === "follower").length;
  const isRefusing = sum(figures.refused_per_second) > figures.committed_per_second / 100;
  const otherwise = isRefusing ? "Some work is refused" : "All ports are well";
  if (sites.some((site) => site.mismatches.length)) {
    return setHealth("bad", `Copies differ · ${serving} of ${nodes.length} nodes serve`);
  }
  const ports = troubles.length ? `Trouble at ${troubles.length} of ${sites.length} ports` : otherwise;
  const level = troubles.length ? "bad" : isRefusing || serving < nodes.length ? "warn" : "";
  setHealth(level, `${ports} · ${serving} of ${nodes.length} nodes serve`);
}

export function setHealth(className, textContent) {
  Object.assign(find("#health"), { className, textContent, hidden: false });
}

/** `history` holds the figures of recent overviews, oldest first. */
export function showFigures(history) {
  const tile = (label, format, valueOf, isBad = false) => {
    const values = history.map(valueOf);
    const name = isBad && values.at(-1) > 0 ? "div.card.bad" : "div.card";
    return element(name, element("span.hint", label), element("strong", format(values.at(-1))), sparkline(values));
  };
  find("#figures").replaceChildren(
    tile("Committed a second", count, (figures) => figures.committed_per_second),
    tile("Refused a second", count, (figures) => sum(figures.refused_per_second), true),
    tile("Write p99", duration, (figures) => figures.write_p99_ms),
    tile("Read p99", duration, (figures) => figures.read_p99_ms),
  );
}

export function showTroubles(plan, { troubles, figures, sites }) {
  const effect = ({ sqlstate, what, why }) =>
    element(
      "div.effect",
      sqlstate ? element("code", sqlstate) : element("code.works", "OK"),
      element("span", what),
      element("span.hint", why),
    );
  const isBypassing = ({ writer, holder }) => {
    const streams = sites.find((site) => site.name === writer).status?.streams ?? [];
    return streams.some((stream) => stream.holder === holder && stream.bypassing && stream.reachable);
  };
  const blocks = troubles.map(({ site, title, effects, advice }) => {
    const detours = plan.relays.filter((route) => route.through.includes(site) && isBypassing(route));
    const detour = detours.length > 0 && {
      what: `${detours.length} lazy ${detours.length > 1 ? "streams go" : "stream goes"} around ${site}`,
      why: "So the ports below it in the tree stay fresh.",
    };
    const lines = [...effects, detour].filter(Boolean).map(effect);
    return element("div.trouble", element("h3", title), advice ? [...lines, element("p.hint", `${advice}.`)] : lines);
  });
  for (const [sqlstate, rate] of Object.entries(figures.refused_per_second)) {
    if (!LOCAL_REFUSALS[sqlstate] && troubles.length) continue;
    const what = LOCAL_REFUSALS[sqlstate] ?? `Refused for lack of ${list(Object.keys(figures.blamed_per_second)) || "space"}`;
    const where = sites.filter((site) => site.figures.refused_per_second[sqlstate]).map((site) => site.name);
    blocks.push(effect({ sqlstate, what, why: `${count(rate)} a second, at ${list(where)}.` }));
  }
  const calm = "Nothing. A write is refused only if a port that it needs is out of reach, or its own is overloaded.";
  find("#troubles").replaceChildren(...(blocks.length ? blocks : [element("p.hint", calm)]));
}

export function showMismatches({ sites }) {
  const found = [...new Set(sites.flatMap((site) => site.mismatches))];
  find("#mismatches").hidden = !found.length;
  find("#mismatches").replaceChildren(
    element("div.trouble", element("h3", "Copies differ"), found.map((words) => element("p", words))),
    element("p.hint", "The runbook's section of that name says what to do."),
  );
}

export function showLanes({ sites, local_write_share: share }) {
  const withTwo = sites.filter((site) => site.status?.lanes.has_late_lane);
  const lanes = withTwo.map((site) => site.status.lanes);
  const tables = lanes.flatMap((it) => it.late_tables);
  const describe = (name) => (tables.some((it) => it.name === name && it.has_summary) ? `${name} (with a summary)` : name);
  const late = [...new Set(tables.map((table) => table.name))].sort().map(describe);
  const where = withTwo.length === sites.length ? "every port" : list(withTwo.map((site) => site.name));
  const state = withTwo.length
    ? `Two lanes at ${where}, the early one ${duration(Math.max(...lanes.map((it) => it.lead_ms)))} ahead. Late tables: ${list(late) || "none"}.`
    : "One lane. A write waits for the ports that hold its rows across a backedge, if there are any.";
  const local = share === null ? "Nothing has been written." : [element("strong", percent(share)), " of writes were local."];
  find("#lanes").replaceChildren(element("p", local), element("p.hint", state));
}

/** `controls` has `inject`, `isBusy` and the last `outcome`. */
export function showPort(plan, { sites, faults }, name, controls) {
  const { nodes, status } = sites.find((site) => site.name === name);
  const [isCut, slowMs] = [faults.cuts.length > 0, faults.slow_ms[name]];
  // Replacing the buttons every second would take the focus from them, and lose clicks.
  const drawn = JSON.stringify([name, nodes, status?.lanes.has_late_lane, isCut, slowMs, controls]);
  if (find("#port").dataset.drawn === drawn) return;
  find("#port").dataset.drawn = drawn;

  const button = (label, fault, isUndo = false) =>
    plan.can_inject_faults &&
    Object.assign(element(isUndo ? "button.undo" : "button", label), {
      disabled: controls.isBusy,
      onclick: () => controls.inject(fault),
    });
  const node = ({ name: target, state, is_disk_full }) =>
    element(
      "div.line",
      element("span", target, element(`span.state.${state}`, state + (is_disk_full ? ", disk full" : ""))),
      state === "paused" && button("Resume", { fault: "resume", target }, true),
      state !== "paused" && state !== "stopped" && button("Pause", { fault: "pause", target }),
      state === "stopped" ? button("Start", { fault: "start", target }, true) : button("Kill", { fault: "kill", target }),
    );
  const network = element(
    "div.line",
    element("span", "The whole port"),
    slowMs
      ? button(`End ${slowMs} ms delay`, { fault: "slow", target: name, ms: 0 }, true)
      : button(`Slow by ${SLOW_MS} ms`, { fault: "slow", target: name, ms: SLOW_MS }),
    isCut ? button("Heal", { fault: "heal" }, true) : button("Cut off", { fault: "cut", target: name }),
  );
  find("#port").replaceChildren(
    element("h2", name, " ", element("span.hint", "click a port to see another")),
    element("p", describePlace(plan, name, status?.lanes.has_late_lane)),
    element("div", nodes.map(node), plan.can_inject_faults && network),
    controls.outcome && element("output", controls.outcome),
  );
}

export function showHotRows({ hot_rows: rows }) {
  const line = ({ row, writes_per_second: rate }) => {
    const bar = element("i");
    bar.style.width = `${(100 * rate) / rows[0].writes_per_second}%`;
    return element("div.hot", Object.assign(element("span", row), { title: row }), bar, element("span", count(rate)));
  };
  const none = element("p.hint", "No row has been written in the last few seconds.");
  find("#hot-rows").replaceChildren(...(rows.length ? rows.map(line) : [none]));
}

export function showTop({ connections, statements, not_asked: unasked }) {
  const table = ([heading, ...rows], none) => {
    if (!rows.length) return element("p.hint", none);
    const line = (tag) => (cells) => element("tr", cells.map((cell) => element(tag, cell)));
    return element("div.scroll", element("table", element("thead", line("th")(heading)), element("tbody", rows.map(line("td")))));
  };
  const missing = unasked.length ? ` ${list(unasked)} could not be asked.` : "";
  const note = element("p.hint", `As of ${new Date().toLocaleTimeString()}.${missing} To stop one, run tidemark top --cancel PID.`);
  find("#top").replaceChildren(table(connections, "No statement is running."), table(statements, "None has run."), note);
}

export function showCopies({ sites }, chosen) {
  const groups = sites.flatMap(copiesAt).filter((copy) => copy.mode === "group");
  const owners = [...sites.map((site) => site.name), ...new Set(groups.map((copy) => copy.owner).sort())];
  const cell = (site, owner) => {
    const copies = copiesAt(site).filter((copy) => copy.owner === owner);
    if (owner === site.name || !copies.length) return element(owner === site.name ? "td.own" : "td");
    const { mode, lag_ms } = copies.reduce((worst, copy) => (copy.lag_ms > worst.lag_ms ? copy : worst));
    const made = lag_ms > LATE_MS ? element("td.late", duration(lag_ms)) : element(`td.${mode}`, lag_ms);
    made.title = copies.map((copy) => `${copy.table ?? "other tables"}: ${copy.mode}, ${copy.lag_ms} ms`).join("\n");
    return made;
  };
  const row = (site) => {
    const leader = site.nodes.findIndex((node) => node.state === "leader");
    const facts = [leader < 0 ? "none" : `node ${leader + 1}`, count(sum(site.figures.refused_per_second))];
    facts.push(percent(site.status?.lanes.recent_local_share ?? null));
    const cells = [facts.map((fact) => element("td.plain", fact)), owners.map((owner) => cell(site, owner))];
    const made = element(site.name === chosen ? "tr.chosen" : "tr", element("th", site.name), ...cells);
    made.dataset.site = site.name;
    return made;
  };
  const heads = ["", "leader", "refused/s", "local", ...owners].map((head) => element("th", head));
  find("#copies").replaceChildren(element("thead", element("tr", heads)), element("tbody", sites.map(row)));
}

/** For many ports, each of which holds the rows of only a few. */
export function showOldestCopies({ sites }, chosen) {
  const oldestFirst = (site) => {
    const copies = copiesAt(site).filter((copy) => copy.owner !== site.name).sort((one, other) => other.lag_ms - one.lag_ms);
    return copies.filter((copy) => copy === copies.find((first) => first.owner === copy.owner));
  };
  const rows = sites.map((site) => ({ name: site.name, copies: oldestFirst(site) }));
  const urgency = ({ name, copies }) => (name === chosen ? Number.MAX_VALUE : (copies[0]?.lag_ms ?? 0));
  const chip = ({ owner, mode, lag_ms: lag }) => element(`span.${lag > LATE_MS ? "late" : mode}`, `${owner} ${duration(lag)}`);
  const row = ({ name, copies }) => {
    const made = element(name === chosen ? "tr.chosen" : "tr", element("th", name), element("td.modes.chips", copies.map(chip)));
    made.dataset.site = name;
    return made;
  };
  rows.sort((one, other) => urgency(other) - urgency(one));
  find("#copies").replaceChildren(element("tbody", rows.slice(0, 1 + OLDEST_PORTS_SHOWN).map(row)));
}

function copiesAt(site) {
  return site.status?.copies ?? [];
}

function describePlace(plan, name, hasLateLane) {
  const peers = plan.backedges.filter(([writer]) => writer === name).map(([, holder]) => holder);
  const waits = Object.values(plan.waits_ms).flatMap((owners) => Object.values(owners).map((at) => at[name] ?? 0));
  const place = plan.tree[name] ? `under ${plan.tree[name]} in the tree` : "at the top of the tree";
  const eager = hasLateLane
    ? `A write to rows held at ${list(peers)} needs them within reach, but does not wait for them if it is local.`
    : `A write to rows held at ${list(peers)} waits for them, about ${duration(Math.max(...waits))}.`;
  const wait = peers.length ? eager : "No backedge leaves it, so its writes need no other port's consent.";
  return `Number ${plan.order.indexOf(name) + 1} in the order, ${place}. ${wait}`;
}

function sparkline(values) {
  const top = Math.max(...values, 1e-9);
  const points = values.map((value, index) => `${index / Math.max(values.length - 1, 1)},${1 - value / top}`);
  const picture = shape("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" });
  picture.append(shape("polyline", { points: points.join(" ") }));
  return picture;
}
