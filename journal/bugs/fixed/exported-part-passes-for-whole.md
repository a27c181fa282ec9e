# exported-part-passes-for-whole: a part of a group that is exported and imported counts as the whole

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. It is older than the fix of [narrowed-folder-refuses-commands](narrowed-folder-refuses-commands.md), which has let `export` without `serve` do it too.

**How it showed.** A device had 240 of the north's 600 rows when its download was cut off, and went on with `--follow south`. Its export was imported into an empty folder, which answered with the 240. Another half-filled device linked to that, and answered with 240 and `"synced": true`. Without the export and import, both wait.

**Cause.** A narrowed folder may export, and the file has the groups that it leaves out, parts included. `noteImported` in internal/node/fill.go made a first file a final source of every group of which it has something.

**Fix.** The file's end mark names the groups of which the exporter held only a part, and the root if it was itself waiting to be filled. An import begins the download of those groups, and does not complete it.

**Test.** `TestAPartThatIsExportedAndImportedCompletesNoDownload` in filling_by_file_test.go fails without the fix with "want [[200]]". `TestAFileThatIsOlderOrIsItselfAPartFinishesNoDownload` has a half-filled exporter.

**Cost.** Format: the end mark of an export may have notes. Availability: an empty folder that imports a part of a group that it follows waits for a peer, a file with the rest, or `--accept-old-disk`. A folder that was already filled names the group as unsynced until a peer has completed it.

**Attempts to break it.** An independent check got a part with no note from a damaged log: [cut-log-export-passes-for-whole](cut-log-export-passes-for-whole.md).
