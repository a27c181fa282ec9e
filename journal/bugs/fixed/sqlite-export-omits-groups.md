# sqlite-export-omits-groups: `export --sqlite` left out whole groups, and said nothing

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A hub that was narrowed, or had dropped a group, exported a report without those rows. `sql` on the same folder printed a note.

**Cause.** The export never looked at the replica's coverage.

**Fix.** The file's `tidewatch_omitted` has a row `tidewatch_groups` that says which groups are not followed or not synced, and the command prints it.

**Test.** `TestTheSQLiteExportSaysWhichGroupsItLacks` in groups_test.go, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check exported after a drop, with and without `serve`, after a restore and with `peers.json` damaged, and the note named the group. It is missing once a peer with none of the group's rows has made it count as synced (`empty-peer-refetches-dropped-group`).
