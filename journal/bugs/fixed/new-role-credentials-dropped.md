# new-role-credentials-dropped: the holder of a new role stayed refused by a device that had not heard of the role when they linked

**Status:** fixed.

**Found by.** An independent check of groups and access, by reading and then on real processes.

**How it showed.** A device was off while the founder created a role, and gave it to a device of another group. The two then linked. The first fetched the new schema, but went on refusing the second, which lacked its root write after 90 s.

**Cause.** Credentials that showed no grant were thrown away, and a reader shows each only once on a link. These showed none until the schema had arrived.

**Fix.** The sender sets such credentials aside, and weighs them again whenever access may have changed. Until they show a grant they decide nothing, not even the words of a refusal. Each look is charged to the peer's key as waste, and none is made while it is in debt.

**Test.** `TestCredentialsForARoleThatIsNotKnownYetCountOnceItIs` in internal/testing/sim fails without the fix with "the medic has not been let in".

**Cost.** Memory: a link, even a stranger's, may hold another 64 operations and 1 MiB.

**Attempts to break it.** An independent check let in the holder of a new role that another new role had granted, and then revoked it. It held. Thirty strangers then each showed 64 junk credentials to a hub that made 250 grants in a minute. They were told of no operation, and a join took half a second. The hub peaked at 155 MB and used 9 s of processor time, against 73 MB and 3 s before the fix.
