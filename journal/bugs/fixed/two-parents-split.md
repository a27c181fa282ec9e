# two-parents-split: two founders each made the parent of a pending foreign key, and the replicas differed

**Status:** fixed.

**How it showed.** A table pointed at a parent that did not exist yet. Two founders who were apart each created it, and wrote children. Once they had the same
operations, they showed different rows and hashes, and one showed children with no parent.

**Cause.** The key goes to the parent whose version sorts first, so on the other founder's replica it changed parents. The fold judges a table's rows again when
its constraints change, but compared only their ids, and the key's id was the same.

**Fix.** The fold compares each key's parent and columns too.

**Test.** `TestReplicasAgreeWhenTwoVersionsGiveAPendingKeyItsParent` in fold_test.go. It fails without the fix with "the replicas differ", for each of three
actions.

**Cost.** None known. As before, a child that only the later parent has a row for is hidden, or reads NULL.

**Attempts to break it.** An independent check ran seven more histories, each twice with CASCADE and twice with SET NULL: grandchildren, parents deleted and entered again before the merge, a parent renamed away, one that got its name by a rename, the tables dropped, the foreign key dropped, and composite keys in opposite orders. The two founders' hashes agreed in all, and so did their children where the table was left. A parent with a key of another type is refused. Groups, restarts and revocations were not tried.
