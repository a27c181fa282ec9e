// Runs one script of the lab's benchmark "calls", from standard input, and prints a query's rows.

import { text } from "node:stream/consumers";
import { fromFolder } from "../src/node.js";

const [folder, batchRows] = [String(process.argv[2]), Number(process.argv[3])];
const { sql, params } = JSON.parse(await text(process.stdin)) as { sql: string; params: (string | number)[][] | null };
const db = await fromFolder(folder);
await db.query("SELECT 1"); // Node loads its HTTP client at the first call.
const began = performance.now();
for (let first = 0; params && first < params.length; first += batchRows) {
  await db.transaction(params.slice(first, first + batchRows).map((params) => ({ sql, params })));
}
const rows = params ? [] : (await db.query(sql, [], { arrays: true })).rows;
console.log(JSON.stringify({ ms: performance.now() - began, rows }));
