# invalid-ancestor-strands-work: a folder that took an invalid operation under d1b82ab3 could not pass on its later writes

**Status:** fixed.

**Found by.** The work on [costly-proof-skips-parent-rule](costly-proof-skips-parent-rule.md).

**How it showed.** The folder opened, showed its honest work and took new writes. But it also went on showing the invalid operation, and every later write descended from it. So other replicas, and a restore from its backup, refused those writes.

**Cause.** An operation's id covers its parents, and an operation with an invalid ancestor can never be held.

**Fix.** A start judges again the children of each proof whose lineage is on a forked chain. Few logs have such a proof, and the others do this once. If a child is invalid, the log is rewritten without it and its descendants, as for a drop, and those go to `expelled.*.ops`.
The device then signs its own among them again, with the same time, grants, receipt and body, on the valid heads that it had at the time. Lives, dots, anchors, grants and cuts get their new names. Every other author of a descendant holds the invalid operation too, and does the same when it is upgraded.

- A new operation is a function of `reissue.json`, so a crash, or a restored copy of the old folder, gives the same id and doubles no count.
- An update to a row that another author inserted names a life that is gone. It is then an orphan, and so belongs to that row once the row is back.
- An operation that needs another author's grant, schema change or [rows](reissue-forgets-others-work.md) waits for that, as does [a policy change](reissued-policy-cancels-seen-work.md). An independent check found the last two missing. A revocation ends at once the grants that are there, and the rest last of all, so a liar's grant that never comes back holds up no row.
- The floor takes the old ids for present. Otherwise a peer on the old release proves that the folder lacks its own write, and it waits for ever.

**What else was weighed.**

| design | why it lost |
| --- | --- |
| Make the operation valid | It changes rules 1 and 2, and lets proofs against puppets carry in any number of branches |
| Write the work again on the present heads | Two copies of a folder would write it twice. A delete would seem to have seen writes that it had not, and so bury their conflicts |
| Sign other authors' work too | Each holder would repeat it, and it would outlast its author's revocation |

**Test.** internal/store/replica/expel_test.go: `TestHonestWorkAfterAnInvalidOperationReachesOthers`, a wait for a schema change, a revocation, and a crash at every call. The first takes the place of a test in internal/core/ledger, which had no key to sign with.
On real processes, two replicas of d1b82ab3 took the operation from a liar and wrote, and were upgraded one after the other. Both and a third then agreed on all the honest rows, `verify` passed, and a restore refused nothing.

**Cost.** One copy of the log, and one rebuild of the tables. The work has new ids, though a retried request still answers with the old one. Work that had to wait may fork its key once.
An author's rows are missing until its device is upgraded, and stay only in the file if that device is gone. The founders must repeat their proposals, and a cut keeps none of the expelled work until it is moved. An export that was made before the upgrade is still refused from the invalid operation on. The alert `expelled_work` says so.

**An independent try at breaking it.** Upgraded two released folders that held an invalid operation and had built on each other's rows; they agreed, verify passed and a retry doubled nothing, but a policy change that was signed again cancelled work that it had seen (reissued-policy-cancels-seen-work), and a child, a UNIQUE row and a settlement left the tables (reissue-forgets-others-work).
