# cut-join-without-discovery: after a cut join, a replica without discovery never dialled the inviter

**Status:** fixed.

**How it showed.** A join was cut before anything had arrived. `serve --no-discovery` then waited for ever.

**Cause.** The inviter's addresses in `joined.json` went only to discovery, and an added address is saved only once its peer is known as a member.

**Fix.** Until the device holds its own grant, those addresses count as added at each start.

**Test.** `TestACutJoinGoesOnWithoutDiscovery` in dialling_test.go is the first reproduction, and now passes. It fails without the fix with "the inviter is serving, and is never dialled".

**Cost.** None known.

**Attempts to break it.** An independent check ran its test and first reproduction again, and read the cases of a cut after the genesis, an address that is also given, and a revoked joiner. Nothing was found.
