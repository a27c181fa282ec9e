# planted-grant-of-another-scope: a planted grant of another role or scope was still used before a top-up

**Status:** fixed.

**How it showed.** A thief gave a volunteer a coordinator's grant, or a volunteer's in another scope. She was topped up by her own coordinator, but went on to the thief's grant. A restored device that fetched a higher planted grant first used that at once.

**Cause.** Grants were reordered only among those of one role and scope.

**Fix.** Top-ups of a device's first grant go before strangers' grants of any role or scope. The grant that its chain began with goes before any that includes it, since the device would have used that one if it had held it (`ledger/cite.go`).

**Test.** `TestATopUpIsUsedBeforeAPlantedGrantOfAnotherRoleOrScope` and `TestARestoredDeviceKeepsToItsOwnGrantThoughAHigherOneComesFirst` in internal/core/ledger/planted_test.go. Each fails without the fix with "uses ..., want ...". The story "planted from another group" in check/story now passes.

**Cost.** None known.

**Attempts to break it.** An independent check planted five roles and scopes, each with and without a second grant like the volunteer's own, had her lead top her up, and restarted. The top-up was used in all ten. What remains is [planted-grant-chosen](planted-grant-chosen.md).
