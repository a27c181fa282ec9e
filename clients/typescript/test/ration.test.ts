import assert from "node:assert/strict";
import { test } from "node:test";

import { Ration } from "../src/worker/ration.js";

const minute = 60_000;

for (const absent of [1, 3, 8]) {
  test(`${absent} absent peers are each called again, seldom, and leave room for another`, () => {
    const ration = new Ration(), attempts: number[] = [], lastCalled = Array<number>(absent).fill(0);
    for (let now = 0; now < 60 * minute; now += 2000) {
      for (let peer = 0; peer < absent; peer++) {
        if (ration.begin(`absent ${peer}`, now)) attempts.push(lastCalled[peer] = now);
        assert.ok(now - lastCalled[peer]! <= (absent === 1 ? 1.5 : 5) * minute);
      }
      assert.ok(attempts.filter((at) => now - at < 5 * minute).length <= 10);
      const succeed = ration.begin("present", now);
      assert.ok(succeed);
      succeed();
    }
  });
}

for (const absent of [11, 25, 60]) {
  test(`a peer that is there has its turn among ${absent} absent ones`, () => {
    const ration = new Ration();
    for (let now = 0, isFound = false; !isFound; now += 2000) {
      assert.ok(now <= Math.floor(absent / 10) * 5 * minute);
      for (let peer = 0; peer < absent; peer++) ration.begin(`absent ${peer}`, now);
      isFound = ration.begin("present", now) !== undefined;
    }
  });
}
