# namesake-lives-split: two inserts whose lives have one name can split replicas

**Status:** fixed. No release had it, since it needs rules 2.

**Found by.** A random search in which `op.LifeOf` was cut down to twelve names.

**How it showed.** In 31 of 1,500 histories, a fold in small steps ended with another state hash than a fold in one step.
A name has 64 bits, so a member can find two inserts with one name in about 2^32 tries. No real pair was computed.

**Cause.** By the rules, two such inserts are one life. The second can make that life reused, or take the last place from an insert that a `REPLACE` has ended. Either ends some references.
The fold of a divided row took each insert to begin a new life, and did not look at the row's children again.

**Fix.** An insert that has a member's name has the children judged again, in the cases in which a further insert of an undivided row does. The rules are unchanged.
Longer names would also have cured it, at 8 more bytes in every update.

**Cost.** A [united row](../../crowds-of-lives.md) lists no members, so any insert counts as a namesake. That matters only at the key's first reuse, or once the row has had a `REPLACE`.

**Test.** `TestASecondInsertWithALifesNameHidesTheChildrenThatItEnds` in internal/store/tables.

**Attempts to break it.** No independent check has tried. The same 1,500 histories now agree, and so do 1,200 with three names. With twelve names, the searches of package scenario agree with the slow model.
With three, an honest insert sometimes does not show as it was written. That is taken to be because it joins an older life, which would cost a liar 2^64 tries.
