# starved-hub-chokes-on-its-phones: a starved hub fetched from its phones, seven times slower than after a crash

**Status:** fixed.

An independent check of the limits found this with three hubs of 2,015 phones. It is [hub-stays-behind](hub-stays-behind.md) on real processes, and that page has the cause, the fix and the tests.
