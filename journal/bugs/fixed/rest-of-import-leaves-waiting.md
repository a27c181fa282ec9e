# rest-of-import-leaves-waiting: a first import that was cut short is not finished by a file with the rest

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fix of [imported-folder-vouches-for-part](imported-folder-vouches-for-part.md) caused it.

**How it showed.** A first import was cut short at 303 of 604 operations. The rest was carried over with `holdings` and `export --except`, as operating.md says under "With no network". That import ended well, and a `stale` read had all 600 rows. But `sql` and `serve` still said that the folder had only a part. A whole file ends the wait.

**Cause.** `noteImported` in internal/node/fill.go ended the filling only for a file that has the genesis, which such a file leaves out. api.md says that the wait lasts until an import has ended well.

**Fix.** An exporter that has all that some holdings name puts their digest in the file's end mark. A half-filled folder is filled by a file that has the digest of its own present holdings, if nothing in it is refused.

**Test.** `TestTheRestOfAFirstImportFinishesIt` in filling_by_file_test.go fails without the fix with "it does not answer". `TestAFileThatIsOlderOrIsItselfAPartFinishesNoDownload` holds that other files leave the folder waiting.

**Cost.** Format: the end mark of an export may have notes. If the folder has gained anything since it gave its holdings, it must give them again.

**Attempts to break it.** An independent check reran the first case on real processes, and carried writes both ways with `holdings` and `export --except`, with and without groups. All held.
