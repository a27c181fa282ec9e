# later-policy-cancels-marked-work: a change of one table's policy cancelled work in a group that an earlier change of another's had kept

**Status:** fixed.

**Found by.** An independent check of the rules for rows and schemas, on real processes.

**How it showed.** A founder tightened the policy of `tasks`, and kept a task of the north that it forbids. A second founder heard of that from a phone of the south, and changed the policy of `notes`.
The task was then cancelled everywhere, with no warning, against P127 and P78.

**Cause.** A policy change judges by all the policies in its past, but in a group it keeps only what it marks itself. Its drafter marked the heads that it held, though it knew that the earlier change's marks had not come.

**Fix.** `checkEarlierMarks` in ledger/migrate.go refuses the change, its dry run and its proposal until those marks have come, and names the group.
To repeat the marks would have needed no refusal, but one that never came would then have kept every later policy out of force in that group.

**Test.** `TestAPolicyChangeWaitsForWhatTheLastOneKept` in internal/core/ledger/policy_test.go fails without the fix, since the task is cancelled.

**Cost.** A founder must sync the groups first, even if the earlier change forbids nothing there. If a marked operation is lost for good, one policy change must be made with `--give-up-lost-work`.

**Attempts to break it.** An independent check, on real processes, had the marked write revoked or barred before a second founder fetched it, over a link and in a file. The refusal never lasted. But `--accept-old-disk` waives the check for the whole run, also for changes that arrive later, and the kept task was then cancelled with no warning.
