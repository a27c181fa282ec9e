# cancelled-grant-unheard: a device whose grant fell with its granter's never heard of it

**Status:** fixed.

**How it showed.** The phone went on showing the thief's rows and taking writes, all of which were cancelled everywhere else. It was told only that no grant to its key
was known.

**Cause.** Cancelled grants are not in memory, and were found only through the key's last operation in the root. The phone's credentials would have shown the grant, but
were kept only if they made a member, and gave nothing if the sender had never taken the grant.

**Fix.** A sender keeps credentials that show a former member. One that it does not hold is judged by the grants that it uses, and lets its grantee read up to whatever
ended those, as its maker may. A reader also shows its credentials when its list ends early or leaves out its group, so it hears of an ending in that group too.

**Test.** `TestAVolunteerHearsThatItsGrantInAGroupIsCancelled`, `TestAMemberHearsThatItsOtherGrantFellInItsGroup` and
`TestADeviceWhoseGrantFallsHearsOfItAndIsNoLongerSynced` in groups_rights_test.go. They fail without the fix with "it did not come about within 20s that the phone hears",
or the like. Both first reproductions now pass.

**Cost.** A revoked key's puppet can read what the key itself can: up to the revocation.

**Attempts to break it.** An independent check had a revoked coordinator sign a grant to a fresh key, and show that, after five histories of revocations. In four the puppet could read too far:
see [reads-past-standing-revocation](reads-past-standing-revocation.md). Credentials that claim another group were only read, and are refused.
