# output-replaces-damaged-backup: `value get` and `propose` replace a backup whose first bytes are damaged

**Status:** open.

**Found by** a review of what [the rule for a value's last copy](../custody-of-values.md) leaves out.

**How it showed.** One bit of an export's first byte was flipped. `value get` and `propose grant --out` were each given its name, and each replaced it.

**Cause.** This is what is left of [unrecognised-backup-is-replaced](unrecognised-backup-is-replaced.md). `replaceOutput` in internal/cli/files.go knows a plain export only by its first 14 bytes. rowfiles.go calls it too, which was not tried.

**What was tried.** No fix has been built.

**Left to try.** Refuse to replace any file unless told to, which breaks scripts that write one name twice. Or know an export by its records as well as its first bytes. `propose` could replace only a proposal, but a value can be any bytes.

**Test.** `TestBugNoOutputReplacesABackupWhoseFirstBytesAreDamaged` in internal/cli runs both commands, and is expected to fail.
