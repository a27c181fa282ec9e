# confirmed-answer-changes: a device that cannot know of a term can still change a procedure's answer, with no force

**Status:** open.

**Found by.** The model check of the handover, and an independent reading of the promises.

**How it showed.** In three ways, each of which gives one task twice.

- Two superiors who are apart each make a group's first appointment.
- A superior who has not heard of a term revokes its decider or its witness.
- A disk is rolled back, nobody notices, and that device votes in a handover that the witness takes no part in.

**Cause.** Two quorums must meet in a device that remembers. Before the first term there is no quorum. A revocation needs none, so that a thief cannot put it off. A disk that is rolled back looks like one that was switched off.

**What was tried.** [Three further ways are closed](../answers-stand.md): a revocation by a device that knows the term, a repair, and the vote of a device whose owner has accepted an old disk. The rest was only reasoned.

- *Have the schema name one first appointer.* That is new syntax, and its loss would leave a group with nobody.
- *Ask for the flag on every revocation of the deciders' role.* The role's grant may be as unknown as the term, and the flag would become a habit.
- *Need the witness in every handover.* A lost witness would then always take `--force`, which gives the same risk a flag and protects nobody.

**Test.** `TestBugTwoFirstAppointmentsGiveATaskTwice` in internal/testing/acceptance/claims is expected to fail.
