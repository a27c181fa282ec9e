# recount-from-join-taken-for-addition: a recount from a join was saved as an addition

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** Two devices each ran `UPDATE stock SET qty = c.qty FROM counts c JOIN sheets ON sheet = id`. Each saved an addition of -60, and both ended at -20 and not 40.

**Cause.** Whether an expression reads the counter is found by compiling it against a row that lacks the counter. Any failure counted as a yes, and the probe also failed for `new` in the `FROM` clause, and for a name that was ambiguous only beside the target.

**Fix.** The probe nests its joins as SQLite does, and spells `new` and `old` there too. A failure counts only if the same probe compiles with the counter. Otherwise the statement is refused.

**Test.** `TestChanges`, in internal/store/sandbox, and `TestARecountFromAQueryOfATriggersRowIsNoAddition`.

**Cost.** None known.

**Attempts to break it.** An independent check ran about 30 additions with joins, table functions, upserts and triggers, beside SQLite and the build before. None was newly refused, and none that was saved gave another count.
