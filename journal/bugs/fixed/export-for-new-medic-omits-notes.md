# export-for-new-medic-omits-notes: an export left out confidential values in silence

**Status:** fixed.

**Found by.** An independent check of carrying files.

**How it showed.** A phone exported with `--confidential` for a medic who was enrolled after the phone last synced. The file had the rows and not the notes, and the command said that it had all that the medic may read.

**Cause.** Clearance goes by the exporter's log, and nothing counted what was withheld.

**Fix.** The export counts those values, and the command says to import a file from the reader first, after which the notes go. Clearance still goes by the log: credentials that a reader chooses leave out the revocation of its grant. The first report's command now needs `--for`.

**Test.** `TestAnExportCountsTheConfidentialValuesThatItWithholds` in internal/api, and the script `export_reader` in internal/cli.

**Cost.** A second trip, in that case.
