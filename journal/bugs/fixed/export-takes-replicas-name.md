# export-takes-replicas-name: `export` could take a name in the folder that the replica had yet to use

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** A backup named `ops.log.part-000001` was deleted at the next start, and one named `encryption` kept the folder from opening.

**Cause.** Only files that existed were protected.

**Fix.** Every name that a replica may use is refused in its folder.

**Test.** internal/cli/testdata/backup_is_kept.txtar.

**Cost.** None.

**What a later check showed.** The name of an encryption's draft was still allowed, and the next command deleted the export. Those names are now refused too.

**An independent try at breaking it.** Unused names through a symbolic link to the folder; refused.

**An independent try at breaking it.** Nineteen names in the folder, also in another case and through a link; all were refused or survived, but for `ops.log~encrypted`, which the next command deleted.
