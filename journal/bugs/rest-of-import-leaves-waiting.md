# rest-of-import-leaves-waiting: a first import that was cut short is not finished by a file with the rest

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. The fix of [imported-folder-vouches-for-part](imported-folder-vouches-for-part.md) caused it.

**How it showed.** A first import was cut short at 303 of 604 operations. The rest was carried over with `holdings` and `export --except`, as operating.md says under "With no network". That import ended well, and a `stale` read had all 600 rows. But `sql` and `serve` still said that the folder had only a part. A whole file ends the wait.

**Cause.** `noteImported` in internal/node/fill.go ends the filling only for a file that has the genesis, which such a file leaves out. api.md says that the wait lasts until an import has ended well.

**What was tried.** Nothing has been built. A file does not say for whose holdings it was made, so the rest cannot be told from any other few operations. The refusal could at least name a whole file as the remedy.

**Test.** `TestBugTheRestOfAFirstImportDoesNotFinishIt` in bug_rest_of_import_leaves_waiting_test.go is expected to fail, with "it does not answer".
