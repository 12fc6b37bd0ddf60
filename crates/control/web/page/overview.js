// Shows how full the cluster is, who uses it, who waits, and which leases were lately lost.

import { html, show, span, table } from "./dom.js";

const HOST_STYLES = { up: "good", full: "warn", draining: "warn" };
/** After these, every write of the lease is saved. */
const HARMLESS = ["expired", "drained"];

const words = (name) => name.replaceAll("_", " ");
const number = (count) => count.toLocaleString("en");
const gibibytes = (bytes) => (bytes / 2 ** 30).toFixed(0);
const date = (seconds) => new Date(1000 * seconds).toLocaleString();
const teamOf = ({ namespace }) => namespace ?? span("note", "none");

function share(used, size) {
  const meter = html("meter", { value: used, max: Math.max(size, 1), high: 0.9 * size, optimum: 0 });
  return html("span", {}, meter, " ", span("whole", `${number(used)} of ${number(size)}`));
}

function backlog({ calls, leases, longest_seconds: seconds }) {
  if (calls === 0) return "none";
  const [many, wanted] = [`${number(calls)} call${calls > 1 ? "s" : ""}`, number(leases)];
  return span("warn", `${many} for ${wanted}, the oldest for ${seconds.toFixed(0)} s`);
}

function showHosts({ known, listed }) {
  const memory = ({ memory_bytes: all, available_memory_bytes: available }) =>
    all ? `${gibibytes(available)} of ${gibibytes(all)} GiB` : "";
  const state = (it) => span(HOST_STYLES[it.state] ?? "bad", words(it.state));
  const load = (it) => (it.state === "down" ? "" : share(it.leases, it.capacity));
  const rows = listed.map((it) => [it.name, state(it), it.machine, load(it), memory(it)]);
  const rest = `These are the ${listed.length} of ${number(known)} that are in trouble or fullest.`;
  show(
    "hosts",
    table(["Host", "State", "Machine", "Leases", "Memory available"], rows, "No host is heard."),
    span("note", known > listed.length ? rest : ""),
  );
}

function showTeams(teams) {
  const leases = (it) => (it.leases === null ? number(it.used) : share(it.used, it.leases));
  const rows = teams.map((it) => [teamOf(it), leases(it), it.weight, backlog(it.waiting)]);
  show("teams", table(["Namespace", "Leases", "Weight", "Waiting"], rows, "Nobody has a lease."));
}

function showEndings({ endings, endings_since: since }) {
  const cause = (it) => span(HARMLESS.includes(it.cause) ? "warn" : "bad", words(it.cause));
  const rows = endings.map((it) => [it.lease, cause(it), it.host, it.namespace ?? "", date(it.time)]);
  const gaps = since
    ? span("note", `Those before ${date(since)} may be missing.`)
    : span("warn", "Some may be missing, since a server is out of touch.");
  show("endings", table(["Lease", "Cause", "Host", "Namespace", "Time"], rows, "None is known. "), gaps);
}

export function showOverview(overview) {
  const { capacity, used, kept, waiting, hosts, teams } = overview;
  const row = [share(used, capacity), number(kept), backlog(waiting)];
  show("capacity", table(["Leases", "Kept for forks", "Waiting"], [row]));
  showTeams(teams);
  showEndings(overview);
  showHosts(hosts);
}
