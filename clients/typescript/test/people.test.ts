// People, and who is out of touch.

import assert from "node:assert/strict";

import { failureOf, test } from "./helpers.js";
import { Replica } from "./replica.js";

test("a person is found, invited again and moved, and has been in touch", async (t) => {
  const hub = await Replica.found(t), phone = await hub.enrol(), { key } = phone;
  await phone.db.query("SELECT 1");
  assert.deepEqual(await hub.db.person(key), { acts_as: key, devices: [key], doubtful: [] });
  assert.ok((await hub.db.invite({ as: key, name: "laptop" })).ticket);

  const move = { key, from: "north", to: "south", cancel_unsent: true };
  assert.deepEqual((await hub.db.dryRun({ move })).grants.map((g) => `${g.scope} ${g.status}`), ["north revoked", "south live"]);
  await hub.db.move(move);
  assert.equal((await failureOf(hub.db.move(move))).code, "not_found");

  assert.deepEqual(await hub.db.gatherContacts(), []);
  const sql = "SELECT scope, last_contact > 0 AS seen FROM tidewatch_grants JOIN tidewatch_contacts USING (key) WHERE status = 'live'";
  assert.deepEqual((await hub.db.query(sql)).rows, [{ scope: "south", seen: 1 }]);
});
