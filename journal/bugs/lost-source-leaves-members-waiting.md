# lost-source-leaves-members-waiting: if the last whole copy of a group was lost during a download, its members never answered

**Status:** fixed.

**Found by.** The outside check at ac814dc: `run -seed 12003 -groups -discovery -replicas 4 -deliveries 0 -faults "empty disk,old disk"`, which broke `recovers` and `converges`.

**How it showed.** The two members of the south had their disks replaced within 1.3 s of each other. Both then answered `catching_up`, with "it has only a part of the database", until the run ended 110 s later.

**Cause.** A download was completed only by a source as good as the one that began it, and a folder did not record who that was. So it could not tell a source that was lost from one that was away.
In the record, the south's head is on one member's disk when that is wiped, and on both at the end. The wiped member had fetched it back from the other, whose download it had begun, and each waited for the other.

**Fix.** A folder records the keys that have offered something of an unfinished download. If all are linked, and it has had all that they have for 5 s, and the same holds of their sources and so on, then nothing more can come. The download is then complete, and the replica logs a warning.
`Standing` has a count for that, which works as the rounds do. The code is in internal/node/exhaustion.go.
A source that is absent is still waited for without end, since it may be merely away. The refusal now names it, beside `--accept-old-disk`. A part that came from a file has no source that could come back, and waits as before.

**Test.** `TestMembersWhoseOnlySourceHasLostItsDiskAnswer` in filling_test.go fails without the fix with "it does not answer". It also holds that they wait until the source is back. `TestAPartFromAFileIsNotFilledByItsOwnEcho` holds the other side. The first run now holds.
The test of the open bug had a source that never came back. No replica can tell that from `TestTwoEmptyDisksDoNotVouchForEachOther`, in which it must wait.

**Cost.** Protocol: one more number in `Standing`. Folder: two lists in `catching-up.json`.
A whole copy may still exist on a device that is away, and that no member remembers or is given. The members then answer from less than it has, as they would if both disks had been wiped a moment earlier.

**Attempts to break it.** A tester broke it. A member that had begun a new device's download was restored from its key while the founder, which had every row, was switched off. Both answered with a quarter of the rows as `synced`, and the member forked its key; before the fix both waited. It did not fire for a source that had moved to another group, or in 12 random rounds of cut links and kills.
