// Making elements, and writing numbers.

// Text is only ever added as text, so nothing that a node says can become markup.
export function html(name, attributes, ...children) {
  return fill(document.createElement(name), attributes, children);
}

export function svg(name, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);
}

// `share`, from 0 to 1, is for the style sheet to turn into a length or a shade.
function fill(element, { share, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  if (share !== undefined) element.style.setProperty("--share", Math.min(1, share || 0));
  element.append(...present(children));
  return element;
}

export function show(id, ...children) {
  document.getElementById(id).replaceChildren(...present(children));
}

const present = (children) => children.flat().filter((child) => child != null && child !== false);

const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const orDash = (format) => (value) => (value == null ? "–" : format(value));

export const exact = orDash((value) => value.toLocaleString("en"));
export const rough = orDash((value) => brief.format(value).replace("K", "k"));
export const millis = orDash((ms) => (ms < 1000 ? `${+ms.toFixed(ms < 10 ? 1 : 0)} ms` : `${rough(ms / 1000)} s`));
export const cores = orDash((value) => `${value.toFixed(2)} cores`);
export const bytes = orDash((value) => {
  const power = Math.min(4, Math.floor(Math.log2(value || 1) / 10));
  const scaled = value / 1024 ** power;
  return `${+scaled.toFixed(scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const counted = (count, noun) => `${exact(count)} ${noun}${count === 1 ? "" : "s"}`;
