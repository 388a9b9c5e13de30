// Who makes the load, and where calls' time goes: an answer of /admin/top.

import { count, el, millis, quiet, table } from "./dom.js";

export const TOP_ROWS = 5;

const figure = (number) => (number === 0 ? "0" : millis(number));
const percent = (share) => `${count(100 * share)}%`;
const time = ({ ms, spent }) => [`${millis(ms)} ms `, quiet(spent.slice(0, 3).map(([wait, ms]) => `${wait} ${millis(ms)}`).join(", "))];
const mean = (calls) => [figure(calls.rate), calls.rate > 0 ? time(calls.time) : "–"];
const disk = (times) => (times ? [`${millis(times[0])} ms `, quiet(`up to ${millis(times[1])}`)] : "–");

function part(name, headings, rows) {
  const row = (cells) => el("tr", {}, cells.map((content) => el("td", {}, content)));
  return rows.length > 0 && el("div", { class: "scrolls", "data-top": name }, table(headings, rows.map(row)));
}

function loads(name, heading, rows) {
  const link = ({ name, group }) => [el("a", { href: `#${new URLSearchParams({ group: group.id, name })}` }, name), " ", quiet(group.project)];
  const cells = (it) => [it.group ? link(it) : it.name, percent(it.share), figure(it.cpu_ms), figure(it.reads), figure(it.writes), it.node];
  return part(name, [heading, "Share", "CPU ms/s", "Reads/s", "Writes/s", "Mostly at"], rows.map(cells));
}

export function topView(top) {
  const headings = ["Busy", "Late", "Reads/s", "Mean read", "Commits/s", "Mean commit"];
  const process = (it) => [it.name, percent(it.busy), percent(it.late), ...mean(it.reads), ...mean(it.commits)];
  const call = (it) => [it.what, it.root, time(it.time), it.outcome, [it.at, it.node && ` › ${it.node}`], el("span", { title: it.traceparent }, it.id)];
  return [
    top.findings.length > 0 ? el("ul", { class: "warn" }, top.findings.map((it) => el("li", {}, it))) : el("p", { class: "quiet" }, "Nothing stands out."),
    top.silent.length > 0 && el("p", { class: "quiet" }, `Without ${top.silent.map(([node]) => node).join(", ")}: ${top.silent[0][1]}`),
    el("div", { class: "pairs" },
      loads("groups", "Group", top.groups), loads("shapes", "Shape", top.shapes), loads("projects", "Project", top.projects), loads("shards", "Shard", top.shards)),
    part("nodes", ["Node", ...headings, "Sync", "Cold read"], top.nodes.map((it) => [...process(it), disk(it.sync_ms), disk(it.cold_read_ms)])),
    part("gateways", ["Gateway", ...headings], top.gateways.map(process)),
    part("slowest", ["Slowest call", "Root", "Took", "Outcome", "At", "Id"], top.slowest.map(call)),
  ];
}
