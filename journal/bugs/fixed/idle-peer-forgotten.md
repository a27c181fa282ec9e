# idle-peer-forgotten: a quiet replica forgot a peer as soon as it left

**Status:** fixed.

**How it showed.** After ten quiet minutes, a peer whose link ended was forgotten at once, with its added address.

**Cause.** A peer's time was noted only in a review, and an idle replica has none.

**Fix.** It is also noted when the link ends, in `Node.forget`.

**Test.** `TestAPeerThatHasOnlyJustLeftAQuietReplicaIsRemembered` in internal/node is the first reproduction, and now passes. It fails without the fix with "it is remembered: false".

**Cost.** None known.

**Attempts to break it.** An independent check ran its test and first reproduction again, and read the other ways in which a quiet link ends: a pause, a drop and a restart. The first two go through `forget`, and a start counts every saved peer as seen. Nothing was found.
