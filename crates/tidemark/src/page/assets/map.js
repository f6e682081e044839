// Puts the live state on the plan's picture.

import { caption, find, shape, sum } from "./text.js";

/** Around a port, best first. */
const CAPTION_PLACES = [[0, 47], [0, -39], [80, 4], [-80, 4], [62, 38], [-62, 38], [62, -30], [-62, -30]];
const EDGES_SHOWN_MAX = 16;
const CAPTION_HALF = { width: 48, height: 12 };

/** The port under the pointer, and the one that was last clicked. */
let pointedAt = null;
let clicked = null;

const all = (selector) => document.querySelectorAll(`#map ${selector}`);

export function drawMap(picture, choose) {
  find("#map").append(new DOMParser().parseFromString(picture, "image/svg+xml").documentElement);
  const note = find("#map .legend > :last-child");
  // It fills its line, in whatever font the browser has.
  note.setAttribute("textLength", 956);
  note.append(" Green leads. Labels: commits a second, write p99. Click a port for its edges.");
  const ink = [...all(".edge[data-from]")].flatMap(pointsOn);
  for (const site of all(".site")) {
    const name = site.dataset.site;
    site.append(shape("text", { class: "caption", ...placeCaption(site, ink) }));
    site.setAttribute("tabindex", 0);
    site.setAttribute("role", "button");
    site.onclick = () => choose((clicked = name));
    site.onkeydown = (event) => event.key === "Enter" && choose((clicked = name));
    site.onmouseenter = site.onfocus = () => pointAt(name);
    site.onmouseleave = site.onblur = () => pointAt(null);
  }
  pickOutEdges();
}

export function updateMap({ sites, troubles }, chosen) {
  const byName = new Map(sites.map((site) => [site.name, site]));
  for (const group of all(".site")) {
    const { name, nodes, figures } = byName.get(group.dataset.site);
    group.classList.toggle("chosen", name === chosen);
    group.classList.toggle("troubled", troubles.some((trouble) => trouble.site === name));
    group.querySelectorAll(".node").forEach((dot, index) => dot.setAttribute("class", `node ${nodes[index].state}`));
    group.querySelector(".caption").textContent = caption(figures);
  }
  for (const edge of all(".edge[data-from]")) {
    edge.classList.toggle("broken", isBroken(byName.get(edge.dataset.from), byName.get(edge.dataset.to)));
  }
  pickOutEdges();
}

/** A tree edge may only relay, and then neither end has a stream to report on. */
function isBroken(from, to) {
  const stream = from.status?.streams.find((stream) => stream.holder === to.name);
  const isLost = (site) =>
    site.status?.role !== "leader" ||
    (site.status.streams.length > 0 && site.status.streams.every((stream) => !stream.reachable));
  return stream ? !stream.reachable : isLost(from) || isLost(to);
}

function pointAt(name) {
  pointedAt = name;
  pickOutEdges();
}

/** A small network shows all its edges. A larger one shows its tree, and the other edges of one port at a time. */
function pickOutEdges() {
  const [edges, name] = [all(".edge[data-from]"), pointedAt ?? clicked];
  for (const edge of edges) {
    const isOwn = edge.dataset.from === name || edge.dataset.to === name;
    const isAlwaysShown = edge.matches(".tree") || edges.length <= EDGES_SHOWN_MAX;
    edge.classList.toggle("faint", !isOwn && (pointedAt !== null || !isAlwaysShown));
  }
}

/** Where a port's figures hide the least of the edges, and stay in the picture and clear of other ports. */
function placeCaption(site, ink) {
  const centre = (site) => (({ e: x, f: y }) => ({ x, y }))(site.transform.baseVal[0].matrix);
  const cost = ([right, down], rank) => {
    const [x, y] = [centre(site).x + right, centre(site).y + down - 4];
    const isUnder = (point, margin = 0) =>
      Math.abs(point.x - x) < CAPTION_HALF.width + margin && Math.abs(point.y - y) < CAPTION_HALF.height + margin;
    const isCrowded = [...all(".site")].some((other) => other !== site && isUnder(centre(other), 48));
    const isOutside = x < CAPTION_HALF.width || x > site.ownerSVGElement.viewBox.baseVal.width - CAPTION_HALF.width;
    return isCrowded || isOutside ? 1e6 : rank + sum(ink.filter((point) => isUnder(point)).map((it) => it.weight));
  };
  const costs = CAPTION_PLACES.map(cost);
  const [x, y] = CAPTION_PLACES[costs.indexOf(Math.min(...costs))];
  return { x, y };
}

/** The first point is the arrowhead, which matters most. */
function pointsOn(edge) {
  const [length, step, weight] = [edge.getTotalLength(), 10, edge.matches(".tree") ? 4 : 1];
  return Array.from({ length: Math.ceil(length / step) }, (_, index) => {
    const { x, y } = edge.getPointAtLength(length - index * step);
    return { x, y, weight: index ? weight : 8 * weight };
  });
}
