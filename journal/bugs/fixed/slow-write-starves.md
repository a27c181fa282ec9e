# slow-write-starves: a member who kept adding to a counter kept a slow write from ever being saved

**Status:** fixed.

**How it showed.** A transaction of 200 ms that deleted a row was sent whole, while another device kept adding to that row. It failed with "database
is locked". So would any bulk change to rows that are busy.

**Cause.** The fix of [unseen-overwrite](unseen-overwrite.md) ran an overtaken write again up to 8 times, and each run could be overtaken as the first
was.

**Fix.** The third run is within a save, as a quick write's only run is, so nothing can overtake it (`runAndStage` in internal/node/write.go).

**Test.** `TestAMemberWhoKeepsWritingCannotStarveASlowWrite` in intent_test.go fails without the fix with "database is locked".

**Cost.** During that run, which may take 10 s, the replica saves and shows nothing that arrives, revocations included. It goes on relaying row
changes while its window has room.

**Attempts to break it.** An independent check sent a slow write with a schema change, a recount and a request id, while a member added to the
counter 187 times, and then sent it again. It was saved once, and both devices had the same hash. A revocation or a `Close` during the last run was not tried.
