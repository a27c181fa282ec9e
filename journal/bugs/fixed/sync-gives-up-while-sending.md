# sync-gives-up-while-sending: the command sync failed while its writes were steadily going out

**Status:** fixed.

**How it showed.** On a slow line it failed after 15 s with "nothing has arrived".

**Cause.** Only a change of the position counted as movement.

**Fix.** Acknowledgements count too, and so do the bytes that cross the links which it is waiting for.

**Test.** `TestSyncGoesOnWhileItsWritesAreGoingOut` in internal/cli/sync_test.go. It fails without the fix with "nothing has arrived for 5s". The first reproduction now
passes.

**Cost.** None known.

**Attempts to break it.** An independent check sent one large write through a proxy that reads 12 KB a second. With a `--wait` of 3 s or 8 s, `sync` gave up while the write was still crossing: bytes are counted 64 KB at a time, and those in buffers on the way cannot be seen. That is not mended. With a longer wait it never ended: [sync-never-gives-up](sync-never-gives-up.md).
