// The console in headless Chromium, against a demo, worked only through its own buttons.
//
// SCREENSHOTS=DIR also saves a picture of each step; docs/console.png is one of them.

import assert from "node:assert/strict";
import { execFile, execSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const binary = fileURLToPath(new URL("../../target/release/quorate", import.meta.url));
const dir = mkdtempSync(join(tmpdir(), "quorate-console-"));
const surprises = [];
let demo, browser, page, nodes;

before(async () => {
  demo = spawn(binary, ["demo", "--dir", dir, "--port", "0", "--catch-up-budget", "8"], { stdio: ["ignore", "pipe", "inherit"] });
  await once(demo.stdout, "readable");
  nodes = JSON.parse(readFileSync(join(dir, "cluster.json"))).nodes;
  browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim() });
  page = await open(0);
});

after(async () => {
  await browser?.close();
  if (demo.kill()) await once(demo, "exit");
  rmSync(dir, { recursive: true });
});

async function open(node) {
  const origin = `http://${nodes[node].endpoint}`;
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, colorScheme: "dark" });
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => surprises.push(error));
  page.on("request", (request) => request.url().startsWith(origin) || surprises.push(request.url()));
  await page.goto(origin);
  return page;
}

const put = (...words) => promisify(execFile)(binary, ["put", "--dir", dir, ...words]);
const press = (group, name) => page.locator(`fieldset[name="${group}"]`).getByRole("button", { name }).click();
const see = (selector, hasText, on = page) => on.locator(selector, { hasText }).first().waitFor({ state: "attached" });
const region = (name) => `[data-region="${name}"]`;

/** Waits first, so that the timelines have something to show. */
async function screenshot(name, seconds = 0) {
  if (!process.env.SCREENSHOTS) return;
  await page.waitForTimeout(seconds * 1000);
  await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

test("five regions, their leases and their round trips", async () => {
  await see("#verdict", "All five regions are serving");
  await see(region("eu-east"), "held");
  await page.locator(".trip.up").nth(9).waitFor();
  const measured = parseInt(await page.locator('[data-link="us-west eu-east"]').textContent());
  assert.ok(!(measured < 150), `a round trip of 150 ms is shown as ${measured}`);
});

test("load shows as latency against the floor, a hot group and its log", async () => {
  await press("Load", "Mail");
  await press("Load", "Shared calendar");
  await see(region("us-west"), /\d+ \/ [\d,]+ floor \d+/);
  await see("#hot a", "Calendar/");
  for (const { region } of nodes) await see(`[data-replica="${region}"] .slot.applied`);
  await see("[data-replica]", "leader");
  await see(region("eu-west"), /\d{3}(up to date|[\d.]+ failing)/);
  await screenshot("load", 40);
});

test("a region goes dark, and its own console works without a majority", async () => {
  await press("eu-west", "Dark");
  await see("#verdict", "Serving with 4 of 5 regions");
  await see(region("eu-west"), "not answering");
  await see('[data-link="us-east eu-west"]', "×");
  await see('[data-replica="eu-west"]', "does not answer");
  const inside = await open(3);
  await see("#verdict", "No majority from here: 1 of 5", inside);
  await see(region("eu-west"), "none", inside);
  await see(region("eu-west"), "failing", inside);
  await inside.close();
  await screenshot("dark", 12);
});

test("it comes back, and catches up", async () => {
  // Connections that outlast a short darkness deliver all that was missed, and leave nothing to catch up on.
  await press("eu-west", "Kill");
  await see('fieldset[name="eu-west"] button', "Start");
  // Eighteen seconds' worth of the catch-up budget, so that the progress can be seen.
  const large = (number) => put(`Missed/${number}`, `text=x${randomBytes(60_000).toString("base64")}`);
  for (const first of [1, 101, 201]) await Promise.all(Array.from({ length: 100 }, (_, index) => large(first + index)));
  await press("Network", "Heal");
  await press("eu-west", "Start");
  await see(region("eu-west"), /[\d,]+ stale/);
  await screenshot("catching-up");
  await press("Load", "Mail");
  await press("Load", "Shared calendar");
  await see(region("eu-west"), /up to date[\d.]+ MB fetched/);
  await see(region("eu-west"), "held");
  await see("#verdict", "All five regions are serving");
  await page.waitForFunction(() => document.querySelectorAll("[data-replica] .slot.applied").length === 5 * 18);
});

test("a group is found by its key, which is never taken for markup", async () => {
  await put("User/<i>ada", "unread=1");
  await page.getByLabel("Root key").fill("User/<i>ada");
  await page.getByRole("button", { name: "Show log" }).click();
  await see("#log b", "User/<i>ada");
  await see('[data-replica="eu-east"] .applied-to', /^1$/);
});

test("the costliest group and its query are named, as text, and lead to its log", async () => {
  await put("Reader/<b>bo/Letter/1", "n=1");
  const gql = "SELECT * FROM `<i>Letter` WHERE __key__ HAS ANCESTOR KEY(Reader, '<b>bo') AND n > 0";
  const body = JSON.stringify({ gqlQuery: { queryString: gql, allowLiterals: true } });
  const read = () => fetch(`http://${nodes[1].endpoint}/v1/projects/demo:runQuery`, { method: "POST", headers: { "content-type": "application/json" }, body }).then((it) => it.text());
  // The view covers only the last seconds, so the reads go on for however long it takes to show them.
  let isSeen = false;
  const reading = (async () => {
    while (!isSeen) await Promise.all(Array.from({ length: 8 }, read));
  })();
  try {
    await see('[data-top="shapes"] td', /^query of <i>Letter where n > \?/);
    await see('[data-top="projects"] td', /^demo$/);
    await see('[data-top="shards"] td', nodes[1].name);
    await see('[data-top="nodes"] td', "eu-east-1");
    // The rows change places, so the link is found and followed in one step.
    await page.waitForFunction(() => {
      const link = [...document.querySelectorAll('[data-top="groups"] a')].find((it) => it.textContent === "Reader/<b>bo");
      link?.click();
      return link;
    });
    assert.equal(await page.locator("#top :is(b, i)").count(), 0);
    await see("#log b", "Reader/<b>bo");
    if (process.env.SCREENSHOTS) await page.locator("#top").screenshot({ path: join(process.env.SCREENSHOTS, "top.png") });
  } finally {
    isSeen = true;
    await reading;
  }
});

test("nodes show their disks", () => see('[data-node="eu-east-1"]', /ready[\d,]+[\d.]+ [kM]?B[\d.]+ [MGT]B$/));

test("data is browsed page by page, and stored text stays text", async () => {
  const run = async (gql) => {
    await page.getByLabel("GQL").fill(gql);
    await page.getByRole("button", { name: "Run" }).click();
  };
  await put("User/<i>ada/Note/it's`", "<b>=<img src=x onerror=alert(1)>");
  await run("SELECT * WHERE __key__ HAS ANCESTOR KEY(User, '<i>ada')");
  await see("#data td", '"<img src=x onerror=alert(1)>"');
  assert.equal(await page.locator("#data :is(img, b, i)").count(), 0);
  await page.getByRole("button", { name: "Note/it's`" }).click();
  await see("#data", /^Key<b>User[^U]*$/);

  await Promise.all(Array.from({ length: 60 }, (_, index) => put(`Book/1/Page/${index + 1}`, `n=${index + 1}`)));
  const pages = "FROM Page WHERE __key__ HAS ANCESTOR KEY(Book, 1)";
  await run(`SELECT * ${pages} ORDER BY n DESC`);
  await page.getByRole("button", { name: "Next page" }).click();
  await see("#data tbody", /^Book\/1\/Page\/1010.*Page\/11$/);
  await run(`SELECT SUM(n) ${pages}`);
  await see("#data td", /^1830$/);
  await run("SELECT * FROM __property__");
  await see("#data th", /^Page\.n$/);
  await run("SELECT FROM");
  await see("#data .bad", "column 8");
});

test("a slow region loses its lease, and its links show why", async () => {
  await press("eu-east", "Slow");
  await see(region("eu-east"), /slow\s*none/);
  await see('.trip.slow[data-link="us-east eu-east"]', /^[5-9]\d\d$/);
  await press("eu-east", "Slow");
  await see(region("eu-east"), "held");
});

test("a node is killed and started", async () => {
  await press("us-west", "Kill");
  await see(region("us-west"), "not answering");
  await press("us-west", "Start");
  await see(region("us-west"), "serving");
});

test("another site can neither press the buttons nor frame them", async () => {
  const target = `http://${nodes[0].endpoint}`;
  const site = createServer((_, response) => response.end(`<!doctype html><iframe src="${target}/"></iframe>`));
  await once(site.listen(0, "127.0.0.1"), "listening");
  const other = await browser.newPage();
  await other.goto(`http://127.0.0.1:${site.address().port}/`);
  await other.evaluate(async (url) => {
    const post = { method: "POST", body: JSON.stringify({ request: "inject", fault: "kill", node: "eu-east-1" }) };
    await fetch(url, { ...post, mode: "no-cors" });
    await fetch(url, { ...post, headers: { "content-type": "application/json" } }).catch(() => {});
  }, `${target}/console/demo`);
  assert.notEqual(other.frames()[1].url(), `${target}/`);
  assert.equal(JSON.parse(readFileSync(join(dir, "cluster.json"))).nodes[4].pid, nodes[4].pid);
  await other.close();
  site.close();
});

test("the alert rules and the dashboard name only metrics that exist", async () => {
  const metrics = await (await fetch(`http://${nodes[0].endpoint}/metrics`)).text();
  const rules = ["alerts.yaml", "dashboard.json"].map((file) => readFileSync(new URL(`../../deploy/${file}`, import.meta.url))).join();
  for (const [name] of rules.matchAll(/quorate_\w+|event="\w+"/g)) assert.match(metrics, new RegExp(`\\b${name}[ {}]`));
});

test("no script failed, and nothing came from elsewhere", () => assert.deepEqual(surprises, []));
