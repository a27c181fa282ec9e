# retired-granter-locks-out: those whom a coordinator had enrolled were refused by other groups' devices once it left

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A founder retired a coordinator with the default cut. A volunteer whom that had enrolled in its group was live, but a device of another group refused it the root, since the coordinator's grant was revoked.

**Cause.** An outsider holds none of the group, so it cannot follow the coordinator's chain back from the revocation's mark. It took every credential that uses a revoked grant as cancelled. The seq cannot decide that, since a thief can sign another operation with the same one. Nor may the volunteer show the chain, which has the group's rows.

**Fix.** A revocation in the root lists the aliases of the grants and withdrawals that it keeps in groups, beside those of the notices. A credential counts if every standing revocation of the grant that it uses lists or marks it. If the coordinator's own grant was in the group, the outsider has only a notice. So a revocation in a group may now have such a list too, and the volunteer shows that revocation with its credentials.

**Test.** `TestAGrantThatIsShownCountsIfEveryRevocationOfItsMakerKeepsIt` in internal/core/ledger/keptnotices_test.go fails without the fix, since nobody is let in. It also has a back-dated puppet and a tighter second cut. The tests beside it have a withdrawal, a mark with no list, and a revocation in a group.

**Cost.** A revocation in a group may have a list, which was malformed before. A volunteer can show that revocation only once it has synced its own group. A revocation has 16 more bytes for each such operation, and tells every member how many there are. A revoker who cannot pay for them, or has more than 16,384 to list, leaves them out and warns: see [unlisted-notice-lapses](unlisted-notice-lapses.md).

**Attempts to break it.** An independent check's retirements by `replace`, a proposal, a stopped replica and two cuts held, but a volunteer who had not synced since its coordinator's revocation in a group was still refused. The list also let in a revoked volunteer whose notice had lapsed with the coordinator, and took the time to revoke a thief with grants in 6,000 groups from 13 s to 64 s, during which the revoker's writes waited for over half a minute.
