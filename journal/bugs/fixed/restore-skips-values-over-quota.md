# restore-skips-values-over-quota: a restore left out the values beyond the default quota, and gave exit 0

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** 15 of 18 values came back.

**Cause.** No export carries the quota, and the import counted a refusal as success.

**Fix.** No quota applies to a device's own values or its own backup. Any other value that a quota keeps out fails the import, which takes `--value-quota`.

**Test.** `TestAQuotaKeepsNothingOutOfARestoreAndFailsAnyOtherImport`.

**Cost.** An import that used to skip such values now ends with an error, having saved the rest.

**An independent try at breaking it.** 2.7 MB were restored under a quota of 1 MiB; all came back.
