# extra-live-query-restarts-all: a 4,097th live query made the client restart all the others without end

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** In 12 s with no write there were up to 74 streams, and no error.

**Cause.** The replica refused the whole edit, the client dropped its connection for that, and the next connection's first line reset the back-off.

**Fix.** The extra subscription gets an `error` event with `too_large`, and the edit succeeds. Only an event resets the client's back-off. Among all clients, a stream now keeps its place from its start to its end: it used to hold one only while it waited.

**Test.** "one live query too many is refused, and disturbs no other" in clients/typescript/test/links.test.ts, and `TestAStreamKeepsItsPlaceFromItsStartToItsEnd` in acceptance/calls.

**An independent try at breaking it.** 4,300 live queries, and then 100 exchanged; one stream served them, and just the 204 extra were refused.
