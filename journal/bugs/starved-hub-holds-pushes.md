# starved-hub-holds-pushes: a hub that was starved takes up to 800 MB while it catches up, where its bound is 500

**Status:** open.

**How it showed.** While [hub-stays-behind](fixed/hub-stays-behind.md) was being fixed. A hub with 2,015 phones took 707, 792 and 778 MB after 45 s of starvation at the peak, and about 460 MB once it was level. It had taken 1 GB.

**Cause.** A deferred phone still has its credit. So it goes on pushing its own writes and listing all others, and the hub keeps up to 55,000 pushed operations that wait for their parents, and millions of entries. How the 300 MB divide between those, and garbage, was not measured.

**What is left to try.** Drop a deferred list, and count its further entries without keeping them. The pushes are worth more: in one trace they were nine tenths of what the hub admitted.

**Test.** `TestBugAHubKeepsAllThatItsDeferredPhonesPush` in internal/sync/engine/bug_starved_hub_test.go is expected to fail. It shows that what waits grows with the time of the stall.
