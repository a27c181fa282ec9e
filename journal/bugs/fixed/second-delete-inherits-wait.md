# second-delete-inherits-wait: a photo was erased at once if its row had been deleted once before

**Status:** fixed.

**Found by** an independent try at breaking [leaver-keeps-own-values](leaver-keeps-own-values.md). d1b82ab3 has it too.

**How it showed.** A row was deleted, entered again, and much later deleted by a thief. The author had been closed since the first deletion, and erased the photo two seconds after the second (P179).

**Cause.** A wait ended only if a census found the row, which had come and gone within one backlog.

**Fix.** Any write of the handle since the last census ends the wait. The position of that census is saved with the waits. [A row that returns with no write](cancelled-delete-leaves-its-wait.md) is still missed.

**Test.** `TestARowThatComesAndGoesUnseenBeginsTheWaitAfresh`, in internal/testing/acceptance/values.

**Cost.** One more field in `values/erasure`, which earlier builds ignore.

**An independent try at breaking it.** A killed author, one that had left the group, and a column that was cleared and set again; the photo was kept each time.
