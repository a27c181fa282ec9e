# exported-part-passes-for-whole: a part of a group that is exported and imported counts as the whole

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. It is older than the fix of [narrowed-folder-refuses-commands](narrowed-folder-refuses-commands.md), which has let `export` without `serve` do it too.

**How it showed.** A device had 240 of the north's 600 rows when its download was cut off, and went on with `--follow south`. Its export was imported into an empty folder, which answered with the 240. Another half-filled device linked to that, and answered with 240 and `"synced": true`. Without the export and import, both wait.

**Cause.** A narrowed folder may export, and the file has the groups that it leaves out, parts included. `noteImported` in internal/node/fill.go makes a first file a final source of every group of which it has something.

**What was tried.** Nothing has been built. An export could leave out a part, but that may hold the device's own writes. To mark it in the file would change the format.

**Test.** `TestBugAPartThatIsExportedAndImportedCompletesADownload` in bug_exported_part_passes_for_whole_test.go is expected to fail, with "want [[200]]".
