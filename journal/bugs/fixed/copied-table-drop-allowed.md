# copied-table-drop-allowed: a table could be copied and dropped, which discarded its policies and offline writes

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** With a member offline, the founder rebuilt `tasks` by way of `tasks_v2` or `temporary_tasks`, in a script without `BEGIN`, in two transactions, or through a `WITH`. The member's saved row vanished, and its next write was forbidden.

**Cause.** A copy was known only by a short list of names, or by an `INSERT ... SELECT` in the same transaction that named the table outside a `WITH`.

**Fix.** Any table that an insert names counts as its source. A newer table is also taken for a copy if it has most of the other's columns, and either a name that includes the other's, or no policy while the other has some (`looksLikeCopy` in internal/store/sandbox/define.go).

**Test.** `TestATableThatHasBeenCopiedCannotBeDropped` in copied_tables_test.go.

**Cost.** Some tables that are not copied must be dropped by a migration. It remains a guess: a copy from an earlier transaction is missed if most of its columns have new names, or if it has an unrelated name and policies of its own.

**Attempts to break it.** An independent check looked for innocent drops that are now refused. `tags (id, name)` is, if a newer table without a policy has those two columns, and so is `post` beside `post_comment`. A migration plans the first of those drops, as the message says. Another independent check found that a copy through a view, into columns with new names, was missed even within one transaction.
