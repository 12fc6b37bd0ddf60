// Builds elements. Strings only ever become text nodes, since users write names and labels.

/** Only a cell with such a word may break words, or a crowded table would break short ones too. */
const LONG_WORD = /\S{20}/;

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const span = (style, text) => html("span", { class: style }, text);

function cell(tag, content) {
  const element = html(tag, {}, content);
  element.classList.toggle("long", LONG_WORD.test(element.textContent));
  return element;
}

export function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return span("note", whenEmpty);
  const row = (tag, cells) => html("tr", {}, ...cells.map((content) => cell(tag, content)));
  return html("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
}

/** Leaves the content alone if it is the same, so that a selection in it lasts. */
export function show(id, ...content) {
  const [old, fresh] = [byId(id), byId(id).cloneNode()];
  fresh.append(...content);
  if (!fresh.isEqualNode(old)) old.replaceChildren(...fresh.childNodes);
}

export const labelsOf = (session) =>
  Object.entries(session.labels).map(([name, value]) => `${name}=${value}`);

export function holderOf({ holder }) {
  if (!holder) return "paused";
  return holder.live ? `on ${holder.host}` : `lapsed on ${holder.host}`;
}
