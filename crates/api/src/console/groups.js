// Hot groups, and one group's log.

import { count, el, quiet, table } from "./dom.js";

export const SLOTS_SHOWN = 18;
const MAX_HOT = 8;

/** Those with the longest queues first. Each is reported by its leader. */
export function hotGroups(regions) {
  const led = (region) => region.nodes.flatMap((node) => node.hot).map((hot) => ({ ...hot, leader: region.name }));
  return regions.flatMap(led).sort((a, b) => b.waiting - a.waiting || a.group.localeCompare(b.group)).slice(0, MAX_HOT);
}

export function hotTable(groups) {
  if (groups.length === 0) return el("p", { class: "quiet" }, "None at the moment.");
  const row = ({ group, root, leader, lease_regions, waiting }) => {
    const link = el("a", { href: `#${new URLSearchParams({ group, name: root ?? "" })}` }, root ?? group.slice(0, 12));
    return el("tr", {}, [link, leader, lease_regions.length, count(waiting)].map((content) => el("td", {}, content)));
  };
  return table(["Group", "Leader", "Lease regions", "Waiting"], groups.map(row));
}

/** `log` is an answer of /admin/log, whose replicas are in the order of `regions`. */
export function groupLog(log, name, regions) {
  if (!log) return el("p", { class: "quiet" }, "Pick a hot group, or name any group by its root key.");
  const heading = el("p", {}, el("b", {}, name || log.group), " ", quiet(`in shard ${log.shard}`));
  const held = log.replicas.flatMap(({ log }) => (log ? [log.applied, ...log.voted] : []));
  const last = Math.max(0, ...held);
  if (last === 0) return [heading, el("p", { class: "quiet" }, "No region that answers has a write to it.")];

  const slots = Array.from({ length: Math.min(last, SLOTS_SHOWN) }, (_, index) => last - index).reverse();
  const entries = new Map(log.slots.map((entry) => [entry.slot, entry]));
  const row = (replica, index) => {
    const region = regions[index].name;
    const roles = [region === log.leader && "leader", log.lease_regions.includes(region) && "lease"].filter(Boolean);
    const cells = replica.log
      ? slots.map((slot) => cell(slot, replica.log, entries.get(slot)))
      : el("td", { colspan: slots.length, class: "absent" }, replica.error);
    return el("tr", { "data-replica": region },
      el("th", { scope: "row" }, region, " ", quiet(roles.join(", "))), cells, el("td", { class: "applied-to" }, replica.log && count(replica.log.applied)));
  };
  const label = (slot, index) => (index === 0 || slot % 5 === 0 ? (slot < 1e4 ? slot : `…${slot % 1e3}`) : "");
  const key = (state, text) => [el("span", { class: `slot ${state}` }), quiet(text)];
  return [
    heading,
    table(["", ...slots.map(label), "Applied"], log.replicas.map(row)),
    el("p", { class: "legend" }, key("applied", "applied, with its number of transactions (L: new lease regions)"), key("voted", "voted for"), key("missing", "not here yet")),
  ];
}

function cell(slot, replica, entry) {
  const state = slot <= replica.applied ? "applied" : replica.voted.includes(slot) ? "voted" : "missing";
  const known = state === "applied" && entry;
  const change = entry?.new_lease_regions ? `, lease regions become ${entry.new_lease_regions.join(", ") || "none"}` : "";
  const title = `Slot ${slot}: ${state}` + (known ? `, ${entry.transactions.length} transactions, ${entry.bytes} bytes${change}` : "");
  return el("td", {}, el("span", { class: `slot ${state}`, title }, known && (entry.new_lease_regions ? "L" : entry.transactions.length)));
}
