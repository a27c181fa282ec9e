# repeated-join-evicts: a member that repeated its join cost a fellow its link each time

**Status:** fixed.

**How it showed.** At an inviter whose slots were full, a key was promised a slot, displaced another member, and hung up. As soon as the slot was filled it could do so again.

**Cause.** The fix of [roomful-cannot-join](roomful-cannot-join.md) promises a slot after every successful join, and a join may be repeated for ever with a spent ticket.

**Fix.** A key that has displaced another by such a promise cannot do so again for a minute (`Mesh.takePromise`). The promise is kept until then, so a device whose first link was cut still gets in.

**Test.** `TestARepeatedJoinDisplacesOnlyOneFellow` in internal/transport/slots_test.go. It fails without the fix with "the same key displaced a second fellow at once".

**Cost.** A second join at a full inviter may wait for a minute. Each key of a ticket can still displace one peer a minute.

**Attempts to break it.** An independent check ran its test with the race detector, and read the promises' bookkeeping. A key has one promise however often it joins, so it cannot flush the others', and the record of favours is emptied after a minute. Nothing was found.
