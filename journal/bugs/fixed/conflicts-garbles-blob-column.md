# conflicts-garbles-blob-column: `conflicts()` threw once a conflict had written a column called `blob`

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** The call threw `InvalidCharacterError`, so no conflict was listed.

**Cause.** The decoder took any object with a field `blob` or `bigint` for a value, and a conflict has objects whose keys are columns.

**Fix.** The decoder works from the top down, and revives only the values of such objects. Its mark for a large integer is no possible name.

**Test.** "a conflict may have written columns that are called blob and bigint" in clients/typescript/test/client.test.ts.

**An independent try at breaking it.** Counters and columns called `blob`, `amounts` and `__proto__`, with a blob for a key and large integers, in conflicts and histories; all decoded rightly.
