# since-keeps-the-thiefs-work: a zero or future time for `since` silently kept everything

**Status:** fixed.

**How it showed.** `revoke --since 0001-01-01T00:00:00Z`, or a local time with `Z` added, cancelled nothing and gave no warning.

**Cause.** The API took Go's zero time for "not given", and only some of the command's forms were checked for the future.

**Fix.** The API tells an absent time from any that is given. The replica refuses one that is over a minute ahead of its clock, for every client, and the command refuses any that has not come. On a terminal, `--keep-all` is no longer turned into a time if that would bring back a suspended key's work. Nor is it if the dry run that would show this fails, which an independent check found by reading. `TestKeepingAllBecomesATimeOnlyIfThatChangesNothing` in internal/cli/action_test.go holds both, and failed in the second case before.

**Test.** `TestACutInTheFutureIsRefused` in proposal_test.go, and internal/cli/testdata/proposals.txtar for the zero time. The first fails without the fix with "the dry run gives the error <nil>". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran a dry run and a proposal with a time two minutes ahead, and in the years 2400, 9999 and beyond. All were refused. The command line was not tried.
