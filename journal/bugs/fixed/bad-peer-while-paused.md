# bad-peer-while-paused: a bad address that was added during a pause kept the replica from resuming or starting

**Status:** fixed.

**How it showed.** `AddPeer` took an address with port 0 while the replica was paused. `Resume` then failed, and so did every start, until `peers.json` was deleted.

**Cause.** `AddPeer` checked less than the mesh did when it started, and one bad address failed the whole start.

**Fix.** `AddPeer`, tickets and the mesh all use `transport.ParsePeer`. A remembered address that fails it is forgotten, with a warning.

**Test.** `TestAnAddressAddedWhilePausedCannotKeepAReplicaFromStarting` in dialling_test.go is the first reproduction, made stricter, and now passes. It fails without the fix with "the replica cannot resume".

**Cost.** None known.

**Attempts to break it.** An independent check ran the first reproduction again and read the fix, and found no hole. No new attack was run.
