// Puts the live state on the plan's picture.

import { count, duration, find, shape } from "./text.js";

const all = (selector) => document.querySelectorAll(`#map ${selector}`);

export function drawMap(picture, choose) {
  find("#map").append(new DOMParser().parseFromString(picture, "image/svg+xml").documentElement);
  find("#map .legend > :last-child").append(" The green one leads. Below: commits a second, and write p99.");
  for (const site of all(".site")) {
    const name = site.dataset.site;
    site.append(shape("text", { class: "caption", y: 46 }));
    site.setAttribute("tabindex", 0);
    site.setAttribute("role", "button");
    site.onclick = () => choose(name);
    site.onkeydown = (event) => event.key === "Enter" && choose(name);
    site.onmouseenter = site.onfocus = () => pickOutEdges(name);
    site.onmouseleave = site.onblur = () => pickOutEdges(null);
  }
}

export function updateMap({ sites, troubles }, chosen) {
  const byName = new Map(sites.map((site) => [site.name, site]));
  for (const group of all(".site")) {
    const { name, nodes, figures } = byName.get(group.dataset.site);
    group.classList.toggle("chosen", name === chosen);
    group.classList.toggle("troubled", troubles.some((trouble) => trouble.site === name));
    group.querySelectorAll(".node").forEach((dot, index) => dot.setAttribute("class", `node ${nodes[index].state}`));
    const p99 = figures.write_p99_ms === null ? "" : ` · ${duration(figures.write_p99_ms)}`;
    const rate = figures.committed_per_second;
    group.querySelector(".caption").textContent = rate > 0 ? `${count(rate)}/s${p99}` : "";
  }
  for (const edge of all(".edge[data-from]")) {
    edge.classList.toggle("broken", isBroken(byName.get(edge.dataset.from), byName.get(edge.dataset.to)));
  }
}

/** A tree edge may only relay, and then neither end has a stream to report on. */
function isBroken(from, to) {
  const stream = from.status?.streams.find((stream) => stream.holder === to.name);
  const isLost = (site) =>
    site.status?.role !== "leader" ||
    (site.status.streams.length > 0 && site.status.streams.every((stream) => !stream.reachable));
  return stream ? !stream.reachable : isLost(from) || isLost(to);
}

function pickOutEdges(name) {
  for (const edge of all(".edge[data-from]")) {
    edge.classList.toggle("faint", name !== null && edge.dataset.from !== name && edge.dataset.to !== name);
  }
}
