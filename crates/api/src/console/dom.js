// Building the page. Text is only ever set as text, so a key cannot smuggle in markup.

const SVG_TAGS = new Set(["svg", "g", "line", "circle", "rect", "text", "path"]);

/** An element. Attributes and children that are false or absent are left out. */
export function el(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  const present = (value) => value !== false && value != null;
  for (const [name, value] of Object.entries(attributes)) {
    if (present(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(present));
  return element;
}

/** Makes an element hold these children. What has not changed stays, and keeps its focus. */
export function show(id, ...children) {
  patchChildren(document.getElementById(id), el("div", {}, children));
}

function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((child, index) => (old.childNodes[index] ? patch(old.childNodes[index], child) : old.append(child)));
}

function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || !(old instanceof Element)) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  patchChildren(old, fresh);
}

export function table(headings, rows) {
  const head = el("tr", {}, headings.map((heading) => el("th", { scope: "col" }, heading)));
  return el("table", {}, el("thead", {}, head), el("tbody", {}, rows));
}

export const quiet = (...text) => el("span", { class: "quiet" }, text);
export const pill = (tone, text) => el("span", { class: `pill ${tone}` }, text);
export const count = (number) => Math.round(number).toLocaleString("en");
export const millis = (ms) => (ms == null ? "–" : ms < 10 ? ms.toFixed(1) : count(ms));
