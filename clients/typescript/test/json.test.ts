import assert from "node:assert/strict";
import { test } from "node:test";

import { decode, decodeValues, encode, real, toISOTime } from "../src/json.js";

test("digits and escapes inside strings are left alone", () => {
  const values = ['9007199254740993', '"9007199254740993', "\\", 9007199254740993n, '\\"', '{"blob":"AA=="}', -9007199254740993n];
  assert.deepEqual(decode(encode(values)), values);
});

test("only integers that a number cannot hold become bigints", () => {
  assert.deepEqual(decode("[9007199254740991,9007199254740992,9007199254740992.0,0.12345678901234567,1e+21,-9e999]"),
    // biome-ignore lint/correctness/noPrecisionLoss: decode must round this fraction as the literal is rounded.
    [9007199254740991, 9007199254740992n, 2 ** 53, 0.12345678901234567, 1e21, -Infinity]);
});

test("a string of millions of escapes decodes", () => {
  const values = ["\n".repeat(5_000_000), 2n ** 62n];
  assert.deepEqual(decode(encode(values)), values);
});

test("what would arrive changed is refused", () => {
  for (const value of [NaN, 2n ** 63n, -(2n ** 63n) - 1n, "\ud800", undefined, () => 1]) {
    assert.throws(() => encode([value]), { code: "bad_request" });
  }
});

test("a list or an object keeps the type of each number, and hides no hole", () => {
  assert.equal(encode({ params: [1, 0.5, 1e-7, "a", null, true], after: undefined }), '{"params":[1,0.5,1e-7,"a",null,true]}');
  assert.equal(encode({ params: [2 ** 53, Infinity] }), '{"params":[9.007199254740992e+15,9e999]}');
  for (const value of [Array(1), { "\ud800": 1 }, { params: [new Date(0)] }]) assert.throws(() => encode(value), { code: "bad_request" });
});

test("a date is refused wherever it is, and an invalid one has no text", () => {
  for (const value of [new Date(0), { args: { since: new Date(0) } }, { row: [new Date(0)] }]) assert.throws(() => encode(value), { code: "bad_request" });
  assert.throws(() => toISOTime(new Date("14:00")), { code: "bad_request" });
  assert.equal(toISOTime(new Date(0)), "1970-01-01T00:00:00.000Z");
});

test("with reals, a whole REAL keeps its type on the way back", () => {
  const json = '[2.0,2,-7.0,1.5,1e+21,9007199254740993,"2.0"]', values = decode<unknown[]>(json, { reals: true });
  assert.deepEqual(values, [real(2), 2, real(-7), 1.5, real(1e21), 9007199254740993n, "2.0"]);
  assert.equal(encode(values), '[2.0,2,-7.0,1.5e+0,1e+21,9007199254740993,"2.0"]');
  assert.deepEqual(decode(json), [2, 2, -7, 1.5, 1e21, 9007199254740993n, "2.0"]);
});

test("a column that is called blob is no blob", () => {
  assert.deepEqual(decodeValues('{"blob":"text","photo":{"blob":"AA=="}}'), { blob: "text", photo: Uint8Array.of(0) });
  assert.deepEqual(decodeValues('["a",{"blob":"AA=="}]'), ["a", Uint8Array.of(0)]);
  assert.throws(() => decodeValues("9007199254740993"), { code: "bad_request" });
});
