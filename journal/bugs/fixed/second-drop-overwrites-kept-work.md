# second-drop-overwrites-kept-work: a second drop of a group overwrote the file in which the first had kept the only copy of a write

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [drop-deletes-cancelled-work](drop-deletes-cancelled-work.md), on real processes.

**How it showed.** A hub set aside a cancelled write and a later one of its own. It fetched the group again, which brought back only its own, and dropped it again. The cancelled write was then nowhere.

**Cause.** The file was named by its last operation.

**Fix.** It is named by a hash of all its operations.

**Test.** `TestASecondDropKeepsWhatTheFirstSetAside` in drop_test.go, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check dropped a group six times, with a kill and a new fetch after each, while three members' writes were cancelled in turn. The files that were set aside brought all three back.
