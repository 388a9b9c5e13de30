// Google's unmodified Node client against the demo at DATASTORE_EMULATOR_HOST.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import test from "node:test";
import { Datastore } from "@google-cloud/datastore";

const ABORTED = 10;

assert(process.env.DATASTORE_EMULATOR_HOST, "the client would dial Google; use tests/clients/run");
const client = new Datastore({ projectId: "demo" });

async function newCounter() {
  const key = client.key(["Counter", randomUUID()]);
  await client.save({ key, data: { n: 0 } });
  return key;
}

async function increment(key, meanwhile = () => {}) {
  const transaction = client.transaction();
  await transaction.run();
  const [{ n }] = await transaction.get(key);
  await meanwhile();
  transaction.save({ key, data: { n: n + 1 } });
  await transaction.commit();
  return (await client.get(key))[0].n;
}

test("a transaction commits", async () => {
  assert.equal(await increment(await newCounter()), 1);
});

test("a conflict aborts, and the retry commits", async () => {
  const key = await newCounter();
  await assert.rejects(increment(key, () => client.save({ key, data: { n: 10 } })), { code: ABORTED });
  assert.equal(await increment(key), 11);
});

test("a query is paged by cursors", async () => {
  const parent = await newCounter();
  await client.save([0, 1, 2, 3, 4].map((n) => ({ key: client.key([...parent.path, "Item"]), data: { n } })));
  const query = client.createQuery("Item").hasAncestor(parent).order("n", { descending: true }).limit(2);
  for (const expected of [[4, 3], [2, 1], [0]]) {
    const [items, { endCursor }] = await client.runQuery(query);
    assert.deepEqual(items.map(({ n }) => n), expected);
    query.start(endCursor);
  }
});

// A counter must equal its acknowledged commits, or else that way of beginning a transaction must be refused with advice.
const firstReads = {
  "a get": async (transaction, key) => (await transaction.get(key))[0].n,
  "two gets at once": async (transaction, key) =>
    (await Promise.all([transaction.get(key), transaction.get(client.key([...key.path, "Item", 1]))]))[0][0].n,
  "a query of several batches": async (transaction, key) =>
    (await transaction.runQuery(transaction.createQuery().hasAncestor(key)))[0][0].n,
};

for (const [name, read] of Object.entries(firstReads)) {
  test(`no update is lost if the first read is ${name}`, async () => {
    const key = await newCounter();
    const item = (_, place) => ({ key: client.key([...key.path, "Item", place + 1]), data: {} });
    await client.save(Array.from({ length: 1100 }, item));
    await assert.rejects(read(client.transaction(), key), /Begin the transaction first/);

    let acknowledged = 0;
    const racer = async () => {
      for (let tries = 0; tries < 3; tries++) {
        const transaction = client.transaction();
        await transaction.run();
        transaction.save({ key, data: { n: (await read(transaction, key)) + 1 } });
        await transaction.commit().then(() => acknowledged++, (error) => assert.equal(error.code, ABORTED));
      }
    };
    await Promise.all([racer(), racer(), racer(), racer()]);
    assert(acknowledged > 0);
    assert.equal((await client.get(key))[0].n, acknowledged);
  });
}
