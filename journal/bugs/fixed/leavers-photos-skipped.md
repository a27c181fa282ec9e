# leavers-photos-skipped: the file with a leaver's late work brought its rows and not their photos

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** `import` came before `recut --keep-all`, as the manual says, and skipped the values.

**Cause.** The rows were still cancelled, so they named nothing.

**Fix.** [The rule](../../custody-of-values.md): import takes them, and `export --except` gives the values of cancelled writes.

**Test.** `TestAFileBringsTheValuesOfCancelledWrites`.

**Cost.** A thief's values in such a file stay for one wait, within its quota.

**An independent try at breaking it.** The same, with the author revoked between the two files; the photo came.
