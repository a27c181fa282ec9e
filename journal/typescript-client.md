# The TypeScript client, and the OpenAPI file

No speed was measured for either. Each choice below was built one way only.

**64-bit integers.** `JSON.parse` rounds them, and in Node 20 a reviver cannot see the digits. So a pass over the text marks the
integers that a number cannot hold, and only when the text has 16 digits in a row. Giving every INTEGER as a `bigint` would make the
types uniform, but then `row.count + 1` throws, in every app, for the sake of values that few have. A parser from npm would have
been the client's only dependency.

**A refusal does not mean that nothing was saved.** The API promises that of one request. With retries, the first try may have been
saved and its answer lost, and the last be refused. So an error's `maybeSaved` looks at every try, and the error carries the
request id with which to settle the matter.

**What the tests found.** A live query survived `kill -9` and died of SIGTERM. A stopping server cancelled its requests' contexts,
which came out as `timeout`, and no client should retry that. It now answers `catching_up`.

**The OpenAPI file is kept by hand, and held by a test.** Generating it from the Go types would miss those that have their own JSON
forms, such as values, ids and one-or-a-list, and those are the ones that matter. The test fails for a route that is on one side only, for
a field in a real answer that is not described, and for a described request field that the server has not accepted in some call. It
did not notice a request field that the server gained and the file lacked, so the schemas are now [generated](generated-api-types.md).
