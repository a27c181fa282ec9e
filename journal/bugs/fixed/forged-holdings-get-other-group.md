# forged-holdings-get-other-group: edited holdings got another group's rows from `export --except`

**Status:** fixed.

**Found by.** An independent check of what leaves a group.

**How it showed.** A member of the south put a northern key in his holdings, or took the key out, and the export had the north.

**Cause.** The reader was whoever the unsigned holdings named.

**Fix.** The owner names the reader: `--for`, `for=` or `Holdings.Key`, which JSON never sets. Holdings that name another device are refused. The first report's commands give no `--for`, so they are now refused for honest holdings too; the test has the same forgeries under the new rule.

**Test.** `TestNoHoldingsGetMoreThanTheDeviceThatTheOwnerNames` in internal/api, and the script `export_reader` in internal/cli.

**Cost.** One more argument.
