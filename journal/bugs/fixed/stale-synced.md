# stale-synced: synced stayed true after the only peer had refused the device

**Status:** fixed.

**How it showed.** On a quiet link, a phone went on answering with `"synced": true` until something else woke it.

**Cause.** The node looks at its peers once a second while it is synced. A look that it skipped was never made up for.

**Fix.** A skipped look asks for a step when the second is up. A refusal, a new list or a change of a peer's rights is looked at in the same step.

**Test.** `TestADeviceWhoseGrantFallsHearsOfItAndIsNoLongerSynced` in groups_rights_test.go. It fails without the fix with "it did not come about within 8s that the phone
is not synced". The first reproduction now passes.

**Cost.** One more step, a second after the last.

**Attempts to break it.** An independent check ran the random stories of [last-revocation-unheard](last-revocation-unheard.md). In each, `synced` ended once the phone had lost its last grant.
