// Asks the server for its view of the cluster every two seconds, and shows it.

import { call, forgetToken, hasToken, metrics, setToken } from "./api.js";
import { byId, holderOf, html, labelsOf, show, span, table } from "./dom.js";
import { drawFamily } from "./graph.js";
import { addScrape, latencyTable } from "./latencies.js";
import { showOverview } from "./overview.js";

const INTERVAL_MS = 2000;
const SESSIONS_LISTED = 50;
const SESSIONS_DRAWN = 300;

function showServers({ servers, gone, shards }) {
  const ledBy = (name) => shards.filter((it) => it.leader === name).map((it) => it.shard).join(" ");
  const rows = [
    ...gone.map(({ name, address }) => [name, span("bad", "gone"), address, ""]),
    ...servers.map(({ name, address }) => [name, span("good", "up"), address, ledBy(name)]),
  ];
  if (ledBy(null)) rows.push([span("bad", "no leader"), "", "", ledBy(null)]);
  show("servers", table(["Server", "State", "Address", "Shards"], rows, "No server is a member."));
}

async function refreshCluster() {
  const [cluster, overview, scrape] =
    await Promise.all([call("cluster/status"), call("cluster/overview"), metrics()]);
  showServers(cluster);
  showOverview(overview);
  addScrape(scrape);
  show("calls", latencyTable("call"));
  show("store", latencyTable("store_request"));
  const { live, known } = overview.hosts;
  const [members, seen] = [cluster.servers.length, cluster.servers.length + cluster.gone.length];
  show(
    "summary",
    cluster.ready ? span("good", "Ready. ") : span("bad", "Not ready. "),
    span(members < seen ? "bad" : "", `${members} of ${seen} servers up, `),
    span(live < known ? "bad" : "", `${live} of ${known} hosts up. `),
    span("note", `As ${cluster.server} sees it.`),
  );
}

async function refreshGraph() {
  const session = location.hash.slice(1);
  if (!session) return show("graph");
  const drawn = await call("graph", { session, limit: SESSIONS_DRAWN })
    .then((page) => drawFamily(page, session))
    .catch((error) => [span("bad", error.message)]);
  if (session === location.hash.slice(1)) show("graph", ...drawn);
}

async function listSessions(labels) {
  try {
    const { sessions, next } = await call("list", { labels, limit: SESSIONS_LISTED });
    const link = ({ session }) => html("a", { href: `#${session}` }, session);
    const rows = sessions.map((it) => [link(it), it.base, it.position, holderOf(it), labelsOf(it)]);
    const found = table(["Session", "Base", "Position", "State", "Labels"], rows, "No sessions.");
    show("sessions", found, span("note", next ? "There are more. Find them by a label." : ""));
  } catch (error) {
    show("sessions", span("bad", error.message));
  }
}

function showParts() {
  byId("sign-in").hidden = hasToken();
  byId("forget").hidden = document.querySelector("main").hidden = !hasToken();
}

async function refresh() {
  if (!hasToken()) return;
  try {
    await refreshCluster();
    await refreshGraph();
  } catch (error) {
    if (error.kind === "denied") forgetToken();
    const stale = hasToken() ? "; what is below is out of date" : "";
    show("summary", span("bad", `Error: ${error.message}${stale}.`));
    showParts();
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
  if (value.length) listSessions({ [name]: value.join("=") });
  else if (name) location.hash = name;
  else listSessions({});
});
byId("forget").addEventListener("click", () => {
  forgetToken();
  location.reload();
});
addEventListener("hashchange", refreshGraph);

showParts();
if (hasToken()) listSessions({});
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((wake) => setTimeout(wake, INTERVAL_MS));
}
