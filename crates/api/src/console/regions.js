// The verdict, the map of links, and the table of regions.

import { count, el, millis, pill, quiet, table } from "./dom.js";
import { HISTORY_MS, roundTrip } from "./model.js";

/** By the number of regions, and then in the order of the configuration, which for the demo puts America on the left. */
const PLACES = {
  1: [[210, 169]],
  3: [[340, 270], [210, 60], [80, 270]],
  5: [[210, 42], [52, 138], [110, 296], [368, 138], [310, 296]],
  7: [[210, 40], [78, 92], [44, 206], [342, 92], [284, 298], [136, 298], [376, 206]],
};
/** The right end of the latency bars, and the top of the timelines. */
const BAR_MS = 250;
const TIMELINE_MS = 1000;
const WORDS = { 3: "three", 5: "five", 7: "seven" };
const MAX_TROUBLES = 8;

export function verdict(regions) {
  const serving = regions.filter((region) => region.serves).length;
  const troubles = regions.filter((region) => region.tone !== "good");
  const names = troubles.map((region) => `${region.name}: ${region.word}`).join(" · ");
  if (2 * serving < regions.length) {
    return pill("bad", `No majority from here: ${serving} of ${regions.length} regions. Only snapshot reads are answered`);
  }
  if (troubles.length) return pill("warn", `Serving with ${serving} of ${regions.length} regions · ${names}`);
  const cut = pairs(regions).filter(({ tone }) => tone !== "up");
  if (cut.length) {
    return pill("warn", `Serving · no healthy link: ${cut.map(({ a, b }) => `${a.name} to ${b.name}`).join(", ")}`);
  }
  return pill("good", regions.length === 1 ? "The only node is serving" : `All ${WORDS[regions.length]} regions are serving`);
}

/** A link is as good as the worse of its two ends says. */
function assess(a, b) {
  const worse = (...ends) => (ends.includes(null) ? null : Math.max(...ends));
  const healthy = worse(roundTrip(a, b.name), roundTrip(b, a.name));
  if (healthy != null) return { tone: "up", text: count(healthy) };
  const open = (from, to) => roundTrip(from, to.name) ?? roundTrip(from, to.name, "unhealthy_round_trip_ms");
  const unhealthy = worse(open(a, b), open(b, a));
  if (unhealthy != null) return { tone: "slow", text: count(unhealthy) };
  return a.nodes.length + b.nodes.length > 0 ? { tone: "down", text: "×" } : { tone: "unknown", text: "?" };
}

function pairs(regions) {
  const places = PLACES[regions.length];
  const pair = (a, b, from, to) => ({ a, b, from, to, ...assess(a, b) });
  return regions.flatMap((a, i) => regions.slice(i + 1).map((b, j) => pair(a, b, places[i], places[i + 1 + j])));
}

export function map(regions) {
  const links = pairs(regions);
  const line = (link) => {
    const [[x1, y1], [x2, y2]] = [link.from, link.to];
    return el("line", { class: `link ${link.tone}`, x1, y1, x2, y2 });
  };
  const label = (link) => {
    const [x, y] = link.from.map((start, axis) => (start + link.to[axis]) / 2);
    return el("g", { class: `trip ${link.tone}`, "data-link": `${link.a.name} ${link.b.name}`, transform: `translate(${x} ${y})` },
      el("rect", { x: -17, y: -10, width: 34, height: 20, rx: 10 }),
      el("text", {}, link.text));
  };
  const place = (region, index) =>
    el("g", { class: `place ${region.tone}`, transform: `translate(${PLACES[regions.length][index].join(" ")})` },
      el("circle", { r: 38 }),
      el("text", {}, region.name));
  const picture = { viewBox: "0 0 420 338", role: "img", "aria-label": "The regions and their links" };
  return el("svg", picture, links.map(line), links.map(label), regions.map(place));
}

export function regionTable(regions) {
  const headings = ["Region", "Lease", "Commit p50 / p99, ms", "Commit p99, last minute", "Read p50 / p99", "Commits / reads a second", "Catch-up"];
  return table(headings, regions.map(regionRow));
}

function regionRow(region) {
  const { commits, reads } = region;
  const name = el("th", { scope: "row" }, el("div", {}, region.name), pill(region.tone, region.word));
  const figures = region.nodes.length === 0
    ? el("td", { colspan: 6, class: "quiet" }, "No answer from its nodes. If they are up, their own console still works.")
    : [
        lease(region.leased),
        [`${millis(commits.p50)} / ${millis(commits.p99)} `, quiet(`floor ${millis(region.floor)}`), latencyBar(region)],
        timeline(region.timeline),
        `${millis(reads.p50)} / ${millis(reads.p99)}`,
        [`${count(commits.rate)} / ${count(reads.rate)}`, region.failures > 0 && el("div", { class: "bad" }, `${region.failures.toFixed(1)} failing`)],
        catchUp(region.catchUp),
      ].map((content) => el("td", {}, content));
  return el("tr", { "data-region": region.name }, name, figures);
}

function lease(share) {
  const title = "With a lease, current reads need no WAN message";
  if (share >= 1) return el("span", { class: "good", title }, "held");
  return el("span", { class: "warn", title }, share > 0 ? `${Math.floor(100 * share)}%` : "none");
}

function latencyBar({ commits, floor }) {
  const width = (ms) => (170 * Math.min(ms ?? 0, BAR_MS)) / BAR_MS;
  const bar = (kind, ms) => el("rect", { class: kind, y: 3, height: 6, rx: 3, width: width(ms) });
  return el("svg", { class: "bar", width: 170, height: 12, "aria-hidden": true },
    bar("track", BAR_MS), bar("p99", commits.p99), bar("p50", commits.p50),
    floor != null && el("rect", { class: "floor", x: width(floor) - 1, width: 2, height: 12 }));
}

/** On a square-root scale, so that a stall does not flatten the ordinary. */
function timeline(points) {
  const column = ({ age, p99 }) => {
    const height = 32 * Math.sqrt(Math.min(p99, TIMELINE_MS) / TIMELINE_MS);
    const x = 148 * (1 - age / HISTORY_MS);
    return el("rect", { class: p99 > 400 ? "stall" : "p99", x, y: 32 - height, width: 2, height });
  };
  return el("svg", { class: "bar", width: 150, height: 33, "aria-hidden": true },
    el("rect", { class: "track", y: 32, width: 150, height: 1 }),
    points.filter((point) => point.p99 != null).map(column));
}

function catchUp({ stale, backlog, fetched, secondsLeft }) {
  if (stale === 0) return ["up to date", fetched > 1e5 && el("div", { class: "quiet" }, `${(fetched / 1e6).toFixed(1)} MB fetched`)];
  return [
    el("div", { class: "warn" }, `${count(stale)} stale`, secondsLeft > 0 && `, ${count(Math.ceil(secondsLeft))} s left`),
    el("progress", { max: backlog, value: backlog - stale }),
  ];
}

/** What single nodes have to say, for whoever must go and look at one. */
export function troubles(regions) {
  const members = regions.flatMap((region) => region.members);
  const complaint = ({ status }) => (status ? status.not_ready : "does not answer");
  const troubled = members.filter(complaint);
  const more = troubled.length - MAX_TROUBLES;
  return troubled.length > 0 && el("ul", {},
    troubled.slice(0, MAX_TROUBLES).map((member) => el("li", {}, el("b", {}, member.name), " ", complaint(member))),
    more > 0 && el("li", {}, `and ${more} more: see quorate status`));
}
