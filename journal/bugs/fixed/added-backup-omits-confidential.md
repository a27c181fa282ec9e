# added-backup-omits-confidential: a file that added to a backup left out confidential values in silence

**Status:** fixed.

**Found by.** An independent try at breaking [the fix of exports](forged-holdings-get-other-group.md).

**How it showed.** `export --except held.json --for anyone` exited with 0 and lacked every note, with or without `--confidential`.

**Cause.** That reader had no role, and values were counted as withheld only with the flag.

**Fix.** Such a file is refused without the flag and has the values with it, as a backup does. Every partial export counts what it withholds.

**Test.** `TestAFileThatAddsToABackupTreatsConfidentialValuesAsABackupDoes` in internal/api.

**Cost.** None.
