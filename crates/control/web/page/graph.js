// Draws a family: a row for each session, along which its positions run from left to right.

import { holderOf, html, labelsOf, span, svg } from "./dom.js";

const [ROW, LINE, STEP, MARGIN, NOTE_WIDTH] = [30, 16, 64, 20, 640];
const GAP = " \u2003";

// An SVG neither wraps its text nor grows with it, so texts are measured, in the fonts of style.css.
const [ID_FONT, NOTE_FONT] = ["700 13px system-ui, sans-serif", "12px system-ui, sans-serif"];
const ruler = html("canvas", {}).getContext("2d");

function widest(texts, font) {
  ruler.font = font;
  return Math.ceil(Math.max(0, ...texts.map((text) => ruler.measureText(text).width)));
}

/** Cuts a label that is wider than a line into pieces of about that width. */
function piecesOf(label) {
  const length = Math.ceil(([...label].length * NOTE_WIDTH) / widest([label], NOTE_FONT));
  return label.match(new RegExp(`.{1,${length}}`, "gsu"));
}

/** The lines that stand beside a session's row. */
function noteOf(info) {
  if (!info) return ["deleted, or not listed here"];
  const lines = [holderOf(info)];
  for (const label of labelsOf(info)) {
    const joined = lines.at(-1) + GAP + label;
    if (widest([joined], NOTE_FONT) <= NOTE_WIDTH) lines[lines.length - 1] = joined;
    else lines.push(...piecesOf(label));
  }
  return lines;
}

const key = ({ session, position }) => `${session}@${position}`;

/** The positions worth drawing, by session. An edge may start at a session that is not listed. */
function positionsOf({ sessions, edges }) {
  const rows = new Map(sessions.map((it) => [it.session, new Set([it.oldest, it.position])]));
  for (const { session, position } of edges.flatMap((edge) => [edge.from, edge.to])) {
    rows.set(session, (rows.get(session) ?? new Set()).add(position));
  }
  return new Map([...rows].map(([session, all]) => [session, [...all].sort((a, b) => a - b)]));
}

/** Puts each point to the right of everything that it descends from. */
function columnsOf(rows, edges) {
  const before = new Map();
  for (const [session, positions] of rows) {
    const keys = positions.map((position) => key({ session, position }));
    keys.forEach((point, index) => before.set(point, index ? [keys[index - 1]] : []));
  }
  for (const { from, to } of edges) before.get(key(to)).push(key(from));
  const columns = new Map();
  const place = (point) => {
    if (!columns.has(point)) columns.set(point, Math.max(-1, ...before.get(point).map(place)) + 1);
    return columns.get(point);
  };
  [...before.keys()].forEach(place);
  return columns;
}

export function drawFamily(page, chosen) {
  const rows = positionsOf(page);
  const columns = columnsOf(rows, page.edges);
  const known = new Map(page.sessions.map((it) => [it.session, it]));
  const notes = new Map([...rows.keys()].map((session) => [session, noteOf(known.get(session))]));
  const tops = new Map();
  let height = MARGIN;
  for (const [session, lines] of notes) {
    tops.set(session, height);
    height += ROW + (lines.length - 1) * LINE;
  }
  const left = widest([...rows.keys()], ID_FONT) + MARGIN;
  const right = left + (Math.max(0, ...columns.values()) + 1) * STEP;
  const x = (point) => left + columns.get(key(point)) * STEP;
  const y = (point) => tops.get(point.session);

  const drawEdge = ({ from, to, kind }) => {
    const middle = x(to) - STEP / 2;
    const d = `M${x(from)} ${y(from)} C${middle} ${y(from)} ${middle} ${y(to)} ${x(to)} ${y(to)}`;
    return svg("path", { class: kind, d }, svg("title", {}, `${kind}: ${key(from)} → ${key(to)}`));
  };
  const drawRow = ([session, positions]) => {
    const [points, top] = [positions.map((position) => ({ session, position })), tops.get(session)];
    const drawLine = (line, index) =>
      svg("text", { x: right, y: top + 4 + index * LINE, class: "note" }, line);
    return svg(
      "g",
      {},
      svg("text", { y: top + 4, class: session === chosen ? "chosen" : "" }, session),
      svg("line", { x1: x(points[0]), x2: x(points.at(-1)), y1: top, y2: top }),
      ...points.flatMap((point) => [
        svg("circle", { cx: x(point), cy: top, r: 4 }),
        svg("text", { x: x(point) + 5, y: top - 6, class: "note" }, point.position),
      ]),
      ...notes.get(session).map(drawLine),
    );
  };
  const size = { width: right + widest([...notes.values()].flat(), NOTE_FONT) + MARGIN, height };
  const more = page.next ? ` Only the first ${page.sessions.length} sessions are shown.` : "";
  const legend = [span("fork", "━ fork\u2003"), span("merge", "┅ merge\u2003")];
  return [
    html("p", {}, ...legend, span("note", `Numbers are positions.${more}`)),
    svg("svg", { ...size, role: "img" }, ...page.edges.map(drawEdge), ...[...rows].map(drawRow)),
  ];
}
