// Builds elements and formats numbers. Text never passes through HTML: a row's key is whatever a client wrote.

export const find = (selector) => document.querySelector(selector);

/** `element("td.late", "text")`: a tag with its classes, then children. Null and false ones are left out. */
export function element(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...children.flat().filter((child) => child !== null && child !== false));
  return made;
}

export function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

export const sum = (numbers) => Object.values(numbers).reduce((total, number) => total + number, 0);

export const count = (number) =>
  (number || 0).toLocaleString("en-US", { maximumFractionDigits: number < 10 ? 1 : 0 });

export function duration(ms) {
  if (ms === null) return "–";
  if (ms < 1000) return `${count(ms)} ms`;
  return ms < 600_000 ? `${count(ms / 1000)} s` : `${count(ms / 60_000)} min`;
}

export const percent = (share) => (share === null ? "–" : `${(100 * share).toFixed(1)}%`);

export const list = (names) => new Intl.ListFormat("en-GB").format(names);

/** A port's commits a second and its write p99. */
export function caption({ committed_per_second: rate, write_p99_ms: p99 }) {
  return rate > 0 ? `${count(rate)}/s${p99 === null ? "" : ` · ${duration(p99)}`}` : "";
}
