# strangers-open-the-gate: 256 strangers ended a restored replica's wait in the middle of its backlog

**Status:** fixed.

**How it showed.** If strangers called before a remembered peer had connected, the replica gave up on that peer while it was delivering.

**Cause.** The gate tracked the first 256 keys, and never forgot one. A later peer got a new record at each review, so its progress was never seen.

**Fix.** A member, a remembered peer or one that has delivered takes the place of the idlest stranger.

**Test.** `TestStrangersCannotEndTheWaitForAPeerThatDelivers` in internal/node/waits_test.go, which is the first reproduction. It fails without the fix with "the replica
takes writes, while its peer is delivering".

**Cost.** None known.

**Attempts to break it.** An independent check read which record gives way when the table is full. A stranger displaces a member only if no stranger is tracked, and only once it has
delivered. Only the first reproduction and the tests were run.
