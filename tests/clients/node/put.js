// Puts entities with incomplete keys until its input ends. See python/test_kills.py.

import assert from "node:assert/strict";
import { Datastore } from "@google-cloud/datastore";

assert(process.env.DATASTORE_EMULATOR_HOST, "the client would dial Google; use tests/clients/run");
const client = new Datastore({ projectId: "demo" });

async function fill(box) {
  while (!process.stdin.readableEnded) {
    const key = client.key(["Box", box, "Message"]);
    await client.save({ key, data: {} });
    console.log(box, key.id);
  }
}

process.stdin.resume();
await Promise.all(process.argv.slice(2).map(fill));
