# delete-revives-lapsed-application: deleting one row added an old amount to another

**Status:** fixed.

**Found by.** An independent check of rules 3, on real processes. Release d1b82ab3 has it too.

**How it showed.** A thief's delete stranded 50, which was applied to another row. The revocation put the 50 back in its own row. When that row was deleted later, the other gained the 50 again (P149).

**Cause.** An application counts whenever its write is in no row, whatever took the write away.

**Fix.** The deleter first dismisses each such write, and a dismissal of rules 3 now ends the applications that it has seen. That serves rules 2 as well.
To have the fold ask whether the write was removed on purpose was weighed. But that answer changes with witnesses and rivals that touch no row, so the fold would not know when to ask again.

**Test.** `TestDeletingARowAppliesNoWriteThatHadReturnedToIt`, under rules 2 and 3.

**Cost.** One operation for each such write, and a refusal if the deleter may not make that write. A deleter that lacks the settlement dismisses nothing, so the write then counts where it was applied.

**An independent try at breaking it.** Eight ways of removing the row, by cascade, REPLACE, a UNIQUE rival, and delete with reinsert; the other row never gained the amount, on either device.
