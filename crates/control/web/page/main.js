// Asks the server for its view of the cluster every two seconds, and shows it.

import { call, forgetToken, hasToken, metrics, setToken } from "./api.js";
import { byId, holderOf, html, labelsOf, show, span, table } from "./dom.js";
import { drawFamily } from "./graph.js";
import { addScrape, latencyTable } from "./latencies.js";
import { showOverview } from "./overview.js";

const INTERVAL_MS = 2000;
const SESSIONS_LISTED = 50;
const SESSIONS_DRAWN = 300;

/** The labels that were last searched for. */
let wanted = {};

const notShown = (error) => span("bad", `This cannot be shown: ${error.message}.`);

function showServers({ servers, gone, shards }) {
  const ledBy = (name) => shards.filter((it) => it.leader === name).map((it) => it.shard).join(" ");
  const state = (silent) => (silent ? span("bad", "silent") : span("good", "up"));
  const rows = [
    ...gone.map(({ name, address }) => [name, span("bad", "gone"), address, ""]),
    ...servers.map(({ name, address, silent }) => [name, state(silent), address, ledBy(name)]),
  ];
  if (ledBy(null)) rows.push([span("bad", "no leader"), "", "", ledBy(null)]);
  show("servers", table(["Server", "State", "Address", "Shards"], rows, "No server is a member."));
  const describe = (it) => html("p", {}, span("bad", `Shard ${it.shard} is damaged: `), it.damage);
  show("damage", ...shards.filter((it) => it.damage).map(describe));
}

/** What keeps the cluster from taking sessions, if anything. A cause comes before its effects. */
function obstacle({ ready, lost_store: hasLostStore, shards }, hosts) {
  if (hasLostStore) return "the store is failing or out of reach";
  if (shards.some((it) => it.damage)) return "a shard is damaged";
  if (shards.some((it) => !it.leader)) return "a shard has no leader";
  if (!ready) return "this server is not a member";
  if (hosts?.ready === 0) return "no host takes sessions";
  return null;
}

function showSummary(cluster, hosts) {
  const up = cluster.servers.filter((it) => !it.silent).length;
  const seen = cluster.servers.length + cluster.gone.length;
  const cause = obstacle(cluster, hosts);
  show(
    "summary",
    cause ? span("bad", `Not ready: ${cause}. `) : span("good", "Ready. "),
    span(up < seen ? "bad" : "", `${up} of ${seen} servers up, `),
    hosts
      ? span(hosts.live < hosts.known ? "bad" : "", `${hosts.live} of ${hosts.known} hosts up. `)
      : span("bad", "and the rest is out of date. "),
    span("note", `As ${cluster.server} sees it.`),
  );
}

/** These two calls are open to teams, so only they judge the server and the token. */
async function refreshCluster() {
  try {
    const cluster = await call("cluster/status");
    showServers(cluster);
    // A team's first overview needs the store.
    const overview = await call("cluster/overview").catch((error) => {
      if (!cluster.lost_store) throw error;
    });
    if (overview) showOverview(overview);
    showSummary(cluster, overview?.hosts);
  } catch (error) {
    if (error.kind === "denied") forgetToken();
    const cause = error.kind === "unanswered" ? "this server does not answer" : error.message;
    const stale = hasToken() ? "; what is below is out of date" : "";
    show("summary", span("bad", `Error: ${cause}${stale}.`));
    showParts();
  }
}

async function refreshLatencies() {
  try {
    addScrape(await metrics());
    show("calls", latencyTable("call"));
    show("store", latencyTable("store_request"));
  } catch (error) {
    for (const id of ["calls", "store"]) {
      show(id, error.kind === "denied" ? span("note", "This token may not see them.") : notShown(error));
    }
  }
}

async function refreshGraph() {
  const session = location.hash.slice(1);
  if (!session) return show("graph");
  const unknown = "No session has this id. Search for a session's id, or for a label as name=value.";
  const explain = (error) =>
    ["invalid", "not_found"].includes(error.kind) ? span("bad", unknown) : notShown(error);
  const drawn = await call("graph", { session, limit: SESSIONS_DRAWN })
    .then((page) => drawFamily(page, session))
    .catch((error) => [explain(error)]);
  if (session === location.hash.slice(1)) show("graph", ...drawn);
}

/** Only a user's choice scrolls the page, and no refresh does. */
async function revealGraph() {
  show("graph");
  await refreshGraph();
  byId("graph").scrollIntoView({ block: "nearest" });
}

function listSessions({ sessions, next }) {
  const link = ({ session }) => html("a", { href: `#${session}` }, session);
  const row = (it) => [link(it), it.base, it.position, holderOf(it), labelsOf(it).join(" ")];
  return [
    table(["Session", "Base", "Position", "State", "Labels"], sessions.map(row), "No sessions."),
    span("note", next ? "There are more. Find them by a label." : ""),
  ];
}

async function refreshSessions() {
  const labels = wanted;
  const listed = await call("list", { labels, limit: SESSIONS_LISTED })
    .then(listSessions)
    .catch((error) => [notShown(error)]);
  if (labels === wanted) show("sessions", ...listed);
}

function showParts() {
  byId("sign-in").hidden = hasToken();
  byId("forget").hidden = document.querySelector("main").hidden = !hasToken();
}

async function keepFresh(refresh) {
  while (hasToken()) {
    if (!document.hidden) await refresh();
    await new Promise((wake) => setTimeout(wake, INTERVAL_MS));
  }
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("sign-in", () => {
  setToken(byId("token").value.trim());
  location.reload();
});
onSubmit("find", () => {
  const [name, ...value] = byId("query").value.trim().split("=");
  if (name && !value.length) {
    if (location.hash === `#${name}`) revealGraph();
    location.hash = name;
  } else {
    history.replaceState(null, "", location.pathname + location.search);
    show("graph");
    wanted = value.length ? { [name]: value.join("=") } : {};
    show("sessions", span("note", "Searching…"));
    refreshSessions();
  }
});
byId("forget").addEventListener("click", () => {
  forgetToken();
  location.reload();
});
addEventListener("hashchange", revealGraph);

showParts();
// Each part has its own loop, so that one that is refused or kept waiting holds up no other.
[refreshCluster, refreshLatencies, refreshSessions, refreshGraph].forEach(keepFresh);
