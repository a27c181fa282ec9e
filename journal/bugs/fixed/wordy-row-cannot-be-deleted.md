# wordy-row-cannot-be-deleted: a row just within its full-text budgets can be neither deleted nor shortened

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [fulltext-row-stops-every-replica](fulltext-row-stops-every-replica.md), on real processes.

**How it showed.** A table had four indexes of 31 prefixes each, and a member who had not heard of them wrote 54,000 different words. On a busy machine, deleting or emptying that row ended with `timeout`.

**Cause.** The budget bounds memory and not time. A client's statement does each index's work on its private copy, within its ten seconds, although the fold does that work again.

**Fix.** A transaction's private index keeps its stale copy of a long row, and lists the rowid. The copy is replaced just before a statement that names the index, and such a statement's own writes do not wait.
The new texts still have their trial. And an update now indexes its row once, where it did so twice, in the fold too.

To let every row wait would be simpler, but one search would then pay for all the earlier statements of a large transaction.

**Test.** `TestADeleteDoesNotRedoTheIndexingOfAWordyRow` counts the work, since the timeout depends on the machine. `TestASearchFindsNoStaleCopyOfALongRow` guards the waiting.

**Cost.** A client's write to an indexed table makes a few more lookups. A search that follows such a delete on the same private copy does the work then, and can time out. The fold still takes as long as the row needs.

**An independent try at breaking it.** Eight transactions that delete, shorten, rekey or replace a row of 20,000 words, some with savepoints, and then search through a view; every search was right. The first case passes, though its delete took 16 s on a busy machine.
