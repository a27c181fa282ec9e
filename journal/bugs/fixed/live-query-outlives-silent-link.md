# live-query-outlives-silent-link: a live query showed old rows, with no sign, after its connection had died unclosed

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** After 50 s the query still counted 0, while the same client read the new row. `useQuery` also showed old rows with no error while `serve` was down.

**Cause.** An idle stream carried nothing, the client had no limit on silence, and a subscriber was not told of a break.

**Fix.** A client that asks gets an empty line every 10 s. The TypeScript client gives a stream up after 30 s of silence, and any other call after five minutes. At any break, `subscribe` yields the last rows again with `error` set and `synced` false, and `useQuery` passes that on.

**Test.** "a live query says that its link has gone silent…" in clients/typescript/test/links.test.ts, and `TestOnlyAClientThatAsksGetsHeartbeats` in internal/api.

**Cost.** One byte every 10 s on each stream. Against an earlier build, an idle stream reconnects every 30 s.

**What else was considered.** An earlier build refuses an unknown parameter in the URL, and a new header from another origin. So the client asks in `Accept`.

**An independent try at breaking it.** A proxy that fell silent, under a live query and a stream of changes; both resumed after 30 s and missed nothing. Against d1b82ab3 an idle query shows a passing error after 30 s.
