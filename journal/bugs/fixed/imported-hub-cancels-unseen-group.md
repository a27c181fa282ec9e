# imported-hub-cancels-unseen-group: a device that got its first copy in a file from one group took every other group for empty

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A second founder imported a northern member's export, and had never had anything of the south. `revoke --keep-all` of a southerner, or a stricter policy, went through with no warning, and cancelled the south's settled rows everywhere.

**Cause.** A first import counted as a fetch of every followed group, since a file did not say which groups its writer lacked.

**Fix.** The end mark names the groups that the writer did not follow, had not fetched, or might not give. A first import does not count for those, so such a change is refused as it is after a first download from that member. A file or a peer that brings the group ends that.

**Test.** `TestAFirstFileDoesNotFetchAGroupThatItsWriterLacked` in drop_test.go fails without the fix, since the revocation succeeds.

**Cost.** Format: a fifth kind of note in an export. A lacked group that is really empty counts as fetched only after a link to one of its followers, a file from one that has its opening, or with `--accept-old-disk`.

**Attempts to break it.** An independent check found that a second file does end the refusals, and that a first file from a founder with empty groups brings none. But after a first file that lacked a group, each later empty group blocks revocations and stricter policies, even one that the device opens itself. This fix caused that.
