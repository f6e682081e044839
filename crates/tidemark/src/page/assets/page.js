// Logs in, asks for an overview every second while the page can be seen, and has it drawn.

import { PORTS_ON_MAP_MAX, drawGrid, updateGrid } from "./grid.js";
import { drawMap, updateMap } from "./map.js";
import * as panels from "./panels.js";
import { find } from "./text.js";

const INTERVAL_MS = 1000;
const HISTORY_LENGTH = 90;

const figuresSoFar = [];
const controls = { inject, isBusy: false, outcome: "" };
let plan, overview, chosen;

const isTiled = () => plan.order.length > PORTS_ON_MAP_MAX;

class LoggedOut extends Error {}

async function ask(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.pageKey)}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(body ? 90_000 : 10_000),
  });
  if (response.status === 401) throw new LoggedOut();
  if (!response.ok) throw new Error(await response.text());
  return response;
}

async function refresh() {
  if (!plan) {
    plan = await (await ask("plan")).json();
    chosen = plan.order[0];
    // The map must be on show to be measured.
    find("main").hidden = false;
    if (isTiled()) drawGrid(plan.order, choose);
    else drawMap(plan.picture, choose);
  }
  overview = await (await ask("overview")).json();
  // A rate takes two readings, so the first may have none.
  if (figuresSoFar.length === 1 && !figuresSoFar[0].committed_per_second) figuresSoFar.pop();
  if (figuresSoFar.push(overview.figures) > HISTORY_LENGTH) figuresSoFar.shift();
  find("main").hidden = false;
  find("main").classList.remove("stale");
  panels.showHealth(overview);
  panels.showFigures(figuresSoFar);
  panels.showTroubles(plan, overview);
  panels.showMismatches(overview);
  panels.showLanes(overview);
  panels.showHotRows(overview);
  choose(chosen);
}

function choose(name) {
  chosen = name;
  if (isTiled()) {
    updateGrid(plan, overview, chosen);
    panels.showOldestCopies(overview, chosen);
  } else {
    updateMap(overview, chosen);
    panels.showCopies(overview, chosen);
  }
  panels.showPort(plan, overview, chosen, controls);
}

async function inject(fault) {
  controls.isBusy = true;
  choose(chosen);
  const ran = ask("fault", fault).then(async (response) => `$ ${await response.text()}`);
  controls.outcome = await ran.catch((error) => error.message);
  controls.isBusy = false;
  choose(chosen);
}

async function look() {
  find("#look").disabled = true;
  const shown = ask("top").then(async (response) => panels.showTop(await response.json()));
  await shown.catch((error) => (find("#top").textContent = error.message));
  find("#look").disabled = false;
}

/** Resolves once the user has given a key. */
function logIn() {
  find("#login-error").textContent = sessionStorage.pageKey ? "That key is not this page's." : "";
  find("main").hidden = find("#health").hidden = true;
  find("#login").hidden = false;
  return new Promise((resolve) => {
    find("#login").onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.pageKey = find("#key").value.trim();
      find("#key").value = "";
      find("#login").hidden = true;
      resolve();
    };
  });
}

function takeKeyFromAddress() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (!key) return;
  sessionStorage.pageKey = key;
  history.replaceState(null, "", location.pathname);
}

takeKeyFromAddress();
window.onhashchange = () => location.reload();
find("#look").onclick = look;
find("#copies").onpointerdown = (event) => choose(event.target.closest("tr")?.dataset.site ?? chosen);
for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, INTERVAL_MS));
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof LoggedOut) {
      await logIn();
      continue;
    }
    find("main").classList.add("stale");
    panels.setHealth("bad", `Not live: ${error.message}`);
  }
  await pause;
}
