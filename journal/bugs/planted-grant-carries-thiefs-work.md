# planted-grant-carries-thiefs-work: retiring a member on whom a thief had planted a grant has every replica store the thief's cancelled work

**Status:** open.

**Found by.** An independent check that attacked the second fixes to revocations, on real processes.

**How it showed.** A stolen coordinator wrote 50 rows and then made a grant to an honest volunteer. Only the founder held those when a lead revoked the thief. The founder later revoked the volunteer, and a bystander came to store all 51 operations, with no warning, which P118 rules out. They stay cancelled, and no row is wrong.

**Cause.** A revocation ends its key's cancelled grants too, so that none comes back, and has as parents the operations that made them. That is also the cause of [revocations-carry-branches](revocations-carry-branches.md).

**What was tried.** Only reasoned. To leave such a grant out would let the revoked key back in if the thief's revocation were withdrawn or fell, which is worse. To refuse would let a thief put off any junior's revocation. A revocation would have to name a grant without descending from it, which changes the format and the rules of liveness.

**Tried again** under rules 2, with membership in the root, accepted grants and explicit cuts. The test fails as before. To leave out a cancelled grant that the member never accepted looked possible, and is not: acceptance binds only an honest device, and whoever has the revoked key would use that grant if it came back.

**Tried a third time,** by building it. A planner that leaves out every grant whose maker is a leftover passes the test below. It fails five earlier tests, and in three of those the revoked key is a member again,
among them `TestARevocationEndsAGrantThatItRevives`, where the revocation itself brings the grant back. So that was taken out. Three other ways were reasoned:

- *A second revocation for the leftover grants, which peers take only once such a grant is in their history.* The revoker's next write has that revocation as its prev, and carries the thief's work in all the same.
- *A revocation that ends every grant to the key which does not descend from the revocation.* It needs no parent. But liveness would then ask whether one operation is in another's past, which can take a walk of the whole log, and a thief's revocation would cancel honest top-ups that it has never seen.
- *Naming a grant by its id, role and scope.* This is sound. It takes a new field in the body, grants that are revoked before they are made, and a rule for a claim that proves false. That is a large change to liveness, for a fault that shows no wrong row.

[Named branches](../named-branches.md) now bound the harm: one revoker with an allowance carries in at most 16 branches of the thief's, each within the thief's allowance.

**Test.** `TestBugRetiringAMemberCarriesTheWorkOfAThiefWhoPlantedAGrantOnIt` in internal/core/ledger/bug_planted_grant_carries_thiefs_work_test.go is expected to fail.
