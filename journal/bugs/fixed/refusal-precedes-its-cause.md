# refusal-precedes-its-cause: a client was told that a key was taken, and its next read had no such row

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** Four clients inserted one key at a replica with a slow disk, which was taking a backlog. The losers got `constraint`, queried for the row, and got none.

**Cause.** A refusal can rest on an earlier write of the same save. Only a success waited for that save to show, and a large save is shown in the background.

**Fix.** A refusal waits as well, unless the save has failed.

**Test.** `TestTheRowThatAWriteWasRefusedForShowsAtOnce`, in internal/node.

**Cost.** A refusal takes as long as a success.

**Attempts to break it.** An independent check ran the first case again, and then with request ids, slow statements and libSQL's clients among the rivals. After each of 186 refusals the next read had the row.
