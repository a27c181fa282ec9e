# unforeseen-joint-bar: what concurrent policy changes bar together was not foreseen

**Status:** fixed.

**How it showed.** Seed 71148 of the random scenarios failed in 3 of 8 runs with "a barrier was foreseen to have another effect than it has when staged". That check is the test's own, and the product has no such panic.
A wrong forecast costs only time: the copy is brought to the true verdicts before anything is shown, or is dropped. With the check made a log line, the three runs of six that met a wrong forecast agreed with the model after every batch.
So writes could wait for a large change, as they did before [stalled-writes](stalled-writes.md) was fixed.

**Cause.** That fix foresaw only what a policy change bars by itself, and added it to what was cancelled already. Concurrent changes can bar a write together that each permits, and a further one can lift such a bar.

The seed fixes the history, but not its later orders of delivery, and the forecast is wrong only in some of those. A crash within a batch draws a random number for each call to the disk, from the source that also picks the orders.
The number of writes to tables.db differs between runs. With the draws for crashes taken out, four runs reached the last order in the same random state. Why that number differs was not traced. The test's draws were left as they are.

**Fix.** The ledger foresees a policy change with the code that judges it once it is staged, run on copies of the versions and the bars (`barsWith` in `ledger/foresee.go`).

**Test.** `TestWhatConcurrentPolicyChangesBarTogetherIsForeseen` in internal/core/ledger/foresee_test.go, which draws nothing at random. It fails without the fix both for the bar and for its lifting, first with "DROP POLICY y ON shelters: the write is foreseen to be barred: false". The seed then passed 12 runs of 12.

**Cost.** Foreseeing a policy change now does the same work as judging it, and merges the schema's versions once more. That was not timed.

**Attempts to break it.** An independent check delivered four concurrent policy changes in all 24 orders, with and without a restart before each, and compared the forecast for two writes with the verdict that followed. All 384 agreed. By reading, the node never foresees more than one operation at a time, as `Foresee` now requires of policy changes. Marks that come late were not tried.
