# close-after-halt: closing a halted connection ran SQLite on a half-changed heap

**Status:** fixed.

**Who found it.** CI, once, in the checker's `TestScenarios`. The same commit had passed before.

**How it showed.** A replica panicked in SQLite's allocator, `_tlsf_remove_free_block`, while a write's connection was being closed. The panic passed through a save.

**Cause.** A statement that runs on for 20 ms after its time is up is [halted](../../sqlite-on-the-writer.md): its memory is taken away, and the next load faults.
A queued write has only milliseconds, so on a crowded machine an ordinary write is halted wherever its thread happened to lose the processor. The connection
was then marked broken and closed. But closing runs SQLite, unless the driver sees that SQLite's stack pointer is astray, and the many functions that need no
stack never move that pointer. After a halt in one of those, such as between freeing a parameter's text and forgetting it, closing freed the text again.

A copy of SQLite that checks each load, store and free showed this. Under halts at random moments it reported second frees while closing, and nothing else.
Without halts it reported nothing, in the checker's scenarios and in the tests of the store and of acceptance. Another copy halted writes at a random store
among those where the stack pointer is at rest. Closing then panicked after 154 of 43,145 halts, mostly in the allocator while the schema was freed, as in CI.
With the fix it did after none of 45,721. Real halts seldom fall there: 16,170 at random moments caused no panic, which nearly cleared the halter of suspicion.

**Same mistake elsewhere.** A halt while a statement was only compiled, to describe it or to learn whether it reads groups, left its transaction open. The next
statement then ran on the half-changed connection.

The small databases in memory, in which a schema, a row's words or a function is tried, are still closed by the driver after a panic. They are never halted.
A panic there comes between two calls, when the heap is full but whole, or from a full stack or a callback, and then the stack pointer is astray.

**Fix.** Nothing enters SQLite after a panic has unwound it. `pages.Conn.Guard` is the one place that halts and recovers. After a panic it runs no more work, and
`Close` closes the files and unmaps the memory by itself. A transaction whose connection is broken is aborted.

**Tests.** `TestNothingEntersSQLiteAfterAHalt` in internal/store/pages, and `TestAPanicWhileDescribingAbortsTheTransaction` in internal/store/sandbox.

**Cost.** None.

The panic also showed [another bug](panic-stalls-saves.md).
