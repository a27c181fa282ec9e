# old-disk-flag-cancels-marked-work: a founder who ran with --accept-old-disk cancelled work that a policy change had kept

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [later-policy-cancels-marked-work](later-policy-cancels-marked-work.md), on real processes.

**How it showed.** A founder had been started with `--accept-old-disk`, after a restore. It later heard of another's policy change without the task that this kept in the north, and changed a policy itself. The task was cancelled with no warning, against P127 and P78.

**Cause.** That flag also waived the wait for marked work, and did so for the whole run.

**Fix.** The waiver has an option of its own, `--give-up-lost-work`, which covers only the changes that the folder holds at the start.

**Test.** `TestOnlyItsOwnOptionGivesUpWorkThatAPolicyChangeHasKept` in groups_test.go and `TestAPolicyChangeWaitsForWhatTheLastOneKept` in internal/core/ledger/policy_test.go fail without the fix.

**Cost.** One more option.

**Attempts to break it.** An independent check started a founder with each flag before the change came, and with the new one after it, and then without it. Only the run with the new flag that began after the change could alter a policy.
