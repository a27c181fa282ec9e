# bystander-silences-disputed-cut: confirming a cut's bystanders dropped its dispute

**Status:** fixed.

**Found by.** An independent check of the fix of [planted-grant-chosen](planted-grant-chosen.md), which caused it. No release had it.

**How it showed.** `revoke --since --yes` raised no `disputed_cut` if the cut had a bystander, so the owner's late honest work was cancelled with no alert.

**Cause.** The only way to confirm was to give `tips` in place of `since`, and only a cut by time has a dispute.

**Fix.** `cancel_bystanders` confirms any cut, and `--yes` sets it.

**Test.** internal/cli/testdata/bystanders.txtar.

**Cost.** One more field of a revocation.

**An independent try at breaking it.** Unconfirmed cuts, with and without --json; both were refused. The dispute itself was not tried.
