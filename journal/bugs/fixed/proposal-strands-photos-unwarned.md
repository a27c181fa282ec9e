# proposal-strands-photos-unwarned: a proposal, `revoke --json` and a founder's retirement said nothing of a leaver's only photos

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** The leaver had not synced with a keeper, and its photo was lost with its device (P17).

**Cause.** Only the dry run of a revocation looked at values.

**Fix.** A proposal and `--json` are now [refused as any other way to leave is](retired-keeper-takes-last-copies.md). A retirement is for a key that is stolen or lost, so its dry run warns, as that of a thief's cut does, and the retirement goes ahead. `cosign` and `submit` do not look again.

**Test.** internal/cli/testdata/last_copies.txtar.

**Cost.** The dry run may take 3 s for each retired founder.
