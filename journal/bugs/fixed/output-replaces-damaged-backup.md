# output-replaces-damaged-backup: `value get` and `propose` replace a backup whose first bytes are damaged

**Status:** fixed.

**Found by** a review of what [the rule for a value's last copy](../../custody-of-values.md) leaves out.

**How it showed.** One bit of an export's first byte was flipped. `value get` and `propose grant --out` were each given its name, and each replaced it.

**Cause.** This is what is left of [unrecognised-backup-is-replaced](unrecognised-backup-is-replaced.md). `replaceOutput` in internal/cli/files.go knows a plain export only by its first 14 bytes. rowfiles.go calls it too, which was not tried.

**Fix.** A file is left alone if it has any one mark of a backup: the first bytes, a sound first frame, the end mark, or a line of age's header or armour. So is a file that is larger than any value.
`export --sqlite` already replaced only a SQLite database.

**Test.** `TestNoOutputReplacesABackupWhoseFirstBytesAreDamaged`, in internal/cli: a flipped bit, a cut as well, 256 zeroed bytes, and an encrypted backup.

**Cost.** The commands read up to 32 MiB of the file that they replace. A backup that has lost both its first frame and its end mark is still not recognised.

**Rejected.** Refusing to replace any file, which breaks scripts that write one name twice.

**An independent try at breaking it.** Zeroed 512 bytes, and cut off the first 100; the file was left alone. A small backup with 4,096 zeroed bytes, end mark included, was replaced, as the fix's cost says.
