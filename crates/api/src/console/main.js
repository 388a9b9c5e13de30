// Polls this node, and draws. The group whose log is shown is kept in the address, after the #.

import { firstPage, results } from "./data.js";
import { demoPanel } from "./demo.js";
import { el, pill, show } from "./dom.js";
import { SLOTS_SHOWN, groupLog, hotGroups, hotTable } from "./groups.js";
import { Model } from "./model.js";
import { nodeTable } from "./nodes.js";
import { map, regionTable, troubles, verdict } from "./regions.js";
import { TOP_ROWS, topView } from "./top.js";

const POLL_MS = 1000;
/** Each poll asks every node, so a large cluster is polled less often. */
const POLL_MS_PER_NODE = 4;
const TIMEOUT_MS = 10000;

const model = new Model();
let status = null;
/** Shown until somebody picks a group. */
let firstHot = null;

async function call(path, body) {
  const post = body && { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  // With the origin spelled out, this also works if the page's address holds a password.
  const response = await fetch(location.origin + path, { ...post, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) {
    const isJson = response.headers.get("content-type") === "application/json";
    throw new Error(isJson ? (await response.json()).error.message : await response.text());
  }
  return response.json();
}

async function refreshStatus() {
  status = await call("/admin/status");
  const regions = model.digest(status, performance.now());
  const hot = hotGroups(regions);
  firstHot ??= hot[0] && { group: hot[0].group, name: hot[0].root };
  show("verdict", verdict(regions));
  show("via", `as seen from ${status.via}`);
  show("map", map(regions));
  show("regions", regionTable(regions));
  show("troubles", troubles(regions));
  show("nodes", nodeTable(regions));
  show("hot", hotTable(hot));
}

async function refreshLog() {
  const picked = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const { group, name } = /^[0-9a-f]{32}$/.test(picked.group) ? picked : (firstHot ?? {});
  const log = group && (await call(`/admin/log/${group}?limit=${SLOTS_SHOWN}`));
  show("log", groupLog(log, name, status.regions));
}

async function refreshDemo() {
  const state = await call("/console/demo", { request: "state" });
  document.getElementById("demo").hidden = !state;
  if (state) show("demo", demoPanel(state, status.regions, status.via));
}

async function poll() {
  const began = performance.now();
  try {
    if (!document.hidden) await Promise.all([refreshStatus(), status && refreshLog(), status && refreshDemo()]);
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    show("verdict", pill("bad", `This node does not answer, so these figures are old. Try another's console (${error.message})`));
  }
  setTimeout(poll, began + pollInterval() - performance.now());
}

function pollInterval() {
  const nodes = status?.regions.flatMap((region) => region.nodes).length ?? 0;
  return Math.max(POLL_MS, nodes * POLL_MS_PER_NODE);
}

/** It shows keys, and so can be refused while the rest of the page works. */
async function pollTop() {
  if (!document.hidden) show("top", await call(`/admin/top?rows=${TOP_ROWS}`).then(topView, (error) => el("p", { class: "quiet" }, error.message)));
  setTimeout(pollTop, 2 * pollInterval());
}

/** Runs what a person asked for, and shows why if it fails. */
function act(action) {
  show("complaint");
  action().catch((error) => show("complaint", error.message));
}

document.getElementById("demo").addEventListener("click", ({ target }) =>
  act(async () => {
    await Promise.all(JSON.parse(target.dataset.requests ?? "[]").map((request) => call("/console/demo", request)));
    await refreshDemo();
  }));

document.getElementById("find").addEventListener("submit", (event) => {
  event.preventDefault();
  const { project, namespace, key } = Object.fromEntries(new FormData(event.target));
  const [kind, name] = key.split("/");
  act(async () => {
    const group = name ? await call(`/console/group?${new URLSearchParams({ project, namespace, kind, name })}`) : key;
    location.hash = new URLSearchParams({ group, name: name ? `${kind}/${name}` : key });
  });
});

const browser = document.getElementById("browse");
let asked = null, page = null;

/** Only the answer to the latest question is shown. */
async function browse(question) {
  asked = question;
  show("data", el("p", { class: "quiet" }, "Reading…"));
  const answer = await question.catch((error) => error);
  if (asked === question) show("data", answer instanceof Error ? el("p", { class: "bad", role: "alert" }, answer.message) : results((page = answer)));
}

browser.addEventListener("submit", (event) => {
  event.preventDefault();
  browse(firstPage(call, Object.fromEntries(new FormData(browser))));
});

document.getElementById("data").addEventListener("click", ({ target: { dataset } }) => {
  if ("next" in dataset) browse(page.next());
  if (!dataset.gql) return;
  browser.elements.gql.value = dataset.gql;
  browser.requestSubmit();
});

addEventListener("hashchange", () => act(refreshLog));
poll();
pollTop();
