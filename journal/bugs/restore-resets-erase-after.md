# restore-resets-erase-after: a restore from an export puts the wait for erasure back to 14 days

**Status:** open.

**Found by** a review of what [the rule for a value's last copy](../custody-of-values.md) leaves out.

**How it showed.** A hub with a wait of 9,000 hours was restored from its key and an export. Its folder then had a wait of 336 hours. So it would erase a deleted row's value while its owner still counted on a revocation to bring both back.

**Cause.** The settings are only in the folder's `values/erasure` and its copy. An export has none, so `Settings.or` in internal/values takes the defaults.

**What was tried.** No fix has been built.

**Left to try.** Put the settings in a backup, and adopt them when a device restores its own. That changes the format, and a forged file must not be able to shorten the wait. Or have a restored folder erase nothing until it is given a wait, as one with damaged settings does.

**Test.** `TestBugARestoreDoesNotShortenTheWaitForErasure` in internal/testing/acceptance/values is expected to fail. It reads the folder's setting, and does not wait for the erasure.
