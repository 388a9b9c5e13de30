// What the Node client hands to its caller when a read takes several replies, while the mailbox is being written.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import test from "node:test";
import { Datastore } from "@google-cloud/datastore";

assert(process.env.DATASTORE_EMULATOR_HOST, "the client would dial Google; use tests/clients/run");
const client = new Datastore({ projectId: "demo" });

// Repeats `read` while the first and the last entity are given the same new number again and again.
async function showsOneState(count, body, read) {
  const parent = client.key(["User", randomUUID()]);
  const keys = Array.from({ length: count }, (_, n) => client.key([...parent.path, "Message", n + 1]));
  await client.save(keys.map((key) => ({ key, data: { n: 0, body }, excludeFromIndexes: ["body"] })));
  let isWriting = true;
  const writer = (async () => {
    for (let n = 1; n <= 20; n++) await client.save([keys[0], keys.at(-1)].map((key) => ({ key, data: { n, end: true } })));
  })().finally(() => (isWriting = false));
  while (isWriting) {
    const [found] = await read(parent, keys);
    const ends = found.filter(({ end }) => end).map(({ n }) => n);
    assert.equal(found.length, count);
    assert.equal(ends[0], ends[1]);
  }
  await writer;
}

const messages = (parent) => client.createQuery("Message").hasAncestor(parent);

test("a long query shows one state", () => showsOneState(2500, "", (parent) => client.runQuery(messages(parent))));

test("so does one with a limit", () => showsOneState(2500, "", (parent) => client.runQuery(messages(parent).limit(2500))));

test("a large lookup shows one state", () => showsOneState(5, Buffer.alloc(750_000), (_, keys) => client.get(keys)));

test("a large lookup of several groups returns its note, and shows the program only its entities", async () => {
  const keys = [1, 2, 3, 4, 5, 6].map((number) => client.key(["Album", `${process.pid}-${number}`]));
  for (const key of keys) await client.save({ key, data: { cover: Buffer.alloc(900_000) }, excludeFromIndexes: ["cover"] });
  const [albums] = await client.get(keys);
  assert.deepEqual(albums.map((it) => it[client.KEY].name).sort(), keys.map((it) => it.name));
});
