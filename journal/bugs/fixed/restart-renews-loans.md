# restart-renews-loans: each restart of a replica let a liar have its quota of branches stored again

**Status:** fixed.

**How it showed.** A member offered an invalid operation with a thousand cancelled branches behind it. After three starts the replica held three quotas of them.

**Cause.** The loans of [branch-flood](branch-flood.md) were counted only in memory, and the log does not say who brought an operation.

**Fix.** The accounts are saved in the file `loans`, before the commit that saves a new loan, and are read at the start. Loans that the log has lost since are left out.
If the file cannot be read or written, the replica says so in its log and goes on.

**Test.** `TestARestartDoesNotRenewALiarsQuota` in internal/sync/engine/ancestors_test.go is the reproduction, and now passes. `TestARestartRemembersWhatALiarHasHadStored` in
internal/node/flood_test.go does the same to a real node. It fails without the fix with "the replica holds 24 of the branches".

**Cost.** A new file, of 64 bytes a loan. A save that takes in cancelled branches of a forked key makes two more fsyncs.

**Attempts to break it.** An independent check ran a real node whose `loans` had a flipped bit, was cut short, or could not be written for want of space. It warned, started, and went on
saving. Short runs showed [short-runs-never-raise-quota](short-runs-never-raise-quota.md). The file is written whole in each save that adds a loan, so a thief with
many forked keys can make those saves slower, by up to 16 KB for each key. That was only read.
