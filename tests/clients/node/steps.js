// Makes the calls of python/test_dropped_answers.py.

import assert from "node:assert/strict";
import { Datastore } from "@google-cloud/datastore";

assert(process.env.DATASTORE_EMULATOR_HOST, "the client would dial Google; use tests/clients/run");
const client = new Datastore({ projectId: "demo" });
const box = client.key(["Box", process.argv[3]]);
const message = (number) => ({ key: client.key([...box.path, "Message"]), data: { number } });

async function inTransaction(end) {
  const transaction = client.transaction();
  await transaction.run();
  await end(transaction);
}

for (const number of [0, 1, 2]) {
  for (const step of [
    () => client.allocateIds(message(0).key, 1),
    () => client.createQuery("Message").hasAncestor(box).run(),
    () => client.get(box),
    () => client.save(message(number)),
    () => inTransaction((it) => (it.save(message(100 + number)), it.commit())),
    () => inTransaction((it) => it.rollback()),
  ]) {
    await step().catch(console.error);
  }
}
