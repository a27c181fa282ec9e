# paused-test-loses-port: a test failed now and then when another took its paused replica's port

**Status:** fixed.

**Found by.** Two authors of fixes, in whole runs of the tests on a busy machine.

**How it showed.** `TestAnEmptyDiskThatWasFilledInOneGroupStillWaitsForTheOthers` failed 4 times in 376 runs, 30 at a time. Another test that pauses a replica hung once.

**Cause.** A fault of the tests. Their replicas listened on ports that the system chose. Any connection could take one during a pause, so that the replica resumed on another, while a restored peer rightly waited for the address that it had been given.

**Fix.** The tests of the root package and of internal/node take ports from a range that the system never chooses from (internal/testing/ports). No limit, seed or assertion changed.

**Test.** That test. With the change it failed once in 757 runs by 40 processes that shared the range, and never in 1,600 runs by processes that each had a network namespace.

**Cost.** None known.

**Attempts to break it.** None yet.
