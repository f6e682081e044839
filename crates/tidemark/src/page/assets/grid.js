// Stands in for the map and the table of all lags when there are too many ports to read either: a tile for each port.

import { caption, element, find } from "./text.js";

export const PORTS_ON_MAP_MAX = 24;

export function drawGrid(names, choose) {
  const tile = (name) => {
    const made = element("button.tile", element("strong", name), element("span.dots"), element("span.hint"));
    made.dataset.site = name;
    made.onclick = () => choose(name);
    return made;
  };
  const key = element(
    "p.hint.modes",
    "Dots are nodes, and green leads. Labels: commits a second, write p99. Of the chosen port's rows:",
    element("span.lazy", "lazy holder"),
    element("span.eager", "eager peer"),
  );
  find("#map").classList.add("tiled");
  find("#map").append(element("div.tiles", names.toSorted().map(tile)), key);
  find("#copies-hint").textContent = "by owner, oldest first: at the chosen port, and then at those with the oldest copies.";
}

export function updateGrid(plan, { sites, troubles }, chosen) {
  const byName = new Map(sites.map((site) => [site.name, site]));
  const holders = new Set(byName.get(chosen).status?.streams.map((stream) => stream.holder));
  const peers = new Set(plan.backedges.filter(([writer]) => writer === chosen).map(([, holder]) => holder));
  for (const tile of document.querySelectorAll("#map .tile")) {
    const { name, nodes, figures } = byName.get(tile.dataset.site);
    tile.classList.toggle("chosen", name === chosen);
    tile.classList.toggle("lazy", holders.has(name));
    tile.classList.toggle("eager", peers.has(name));
    tile.classList.toggle("troubled", troubles.some((trouble) => trouble.site === name));
    tile.querySelector(".dots").replaceChildren(...nodes.map((node) => element(`i.${node.state}`)));
    tile.querySelector(".hint").textContent = caption(figures);
  }
}
