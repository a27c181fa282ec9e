# The standard raise

**The problem.** Nine open bugs had been fixed under a later rules number, and stayed open because a database kept its number until its founders raised it by hand.
So every build carried three writers. The oldest was 1,700 lines, and each later fix needed a refusal for the numbers that lacked it.

**The rule.** A build writes only under its own rules, and raises an old database by itself. The raise is one operation that is a function of the database's id, signed by a key that anyone can derive.
[The protocol](../docs/protocol/README.md#the-standard-raise) has its fields. It bars nothing, so a liar gains nothing by sending it.

| option | product lines deleted | offline devices' unsent writes | verdict |
| --- | --- | --- | --- |
| A founder's device raises, and others write under the old rules meanwhile | 0 | kept | The bugs stay while a founder is away, and several founders must still sign |
| The same, but others refuse to write meanwhile | about 1,700 | kept | A phone that upgrades while it is cut off cannot write |
| **The standard raise** | about 1,700, for 100 added | kept | Chosen |
| Found a new database from the old rows | about 1,700, and 3,000 more move to a converter | lost, since they belong to another database | An old backup holds only operations, and old work could no longer be revoked |

**What it costs.** Builds with different numbers no longer sync, since the earlier would take the raise for a lie. A link now closes if the peer's number is lower, so a later number needs no new wire version.
Any build could have taken the standard raise to any number for valid, and reported `upgrade_needed`. But then any member could stop every device, by a raise to a number that no build has.
A raise can no longer bar the concurrent writes that use a hole. No number had used that, and a raise that everything is concurrent with would cancel honest work.
The raise itself costs nothing that shows. With 200,000 rows from caf34bae, the first start at bfa06186 took 2.8 s of processor time, nearly all of it to rebuild the tables in their new format. caf34bae takes 2.9 s to rebuild its own. Each is one run on a busy machine.

## What the trial had wrong

- **Each check of a seal needs the exception.** The first trial missed the check that is made ahead of the parents, and a new device banned its honest peer. The exception is now in `Founders.CheckSeal`, which every such check calls.
- **The trial raised in the save that brought an old genesis.** All the old history then arrives after a version of the schema that it has not seen, and none of it is *ordinary* to the ledger.
  A node now raises before a write, at a start and after an import, and otherwise takes the raise from its peer in the order of that peer's log.
- **The trial failed a start whose raise could not be saved.** A folder on a full disk must still answer.
- **The trial deleted the guard for applications of rules 2,** as part of the old writer. It is the present writer's guard for old data: without it, entering a key takes an applied value out of another row.
- **A founder's raise to an unknown number** made the catalog's number look high enough, though no write descends from that raise. What is due is now decided by the raises that are held.
- **The raise changed the comment that `migrate` checks,** so a schema that was printed before an upgrade was refused after it. The comment now leaves standard raises out.
- **The raise sorts before nearly all versions,** so a merge dropped a `UNIQUE` that a founder had dropped later anyway, and raised an alert for it. A drop by a founder now ends the alert.
- **An inviter asked the present rules where a ticket's grant would be,** and so after an upgrade no longer waited for the group in which the first release may have spent that ticket. Two tests that had to be rewritten showed it.

## Three finds about upgrades

| find | cause | fix |
| --- | --- | --- |
| A raise changed which writes a deleted row's history marks as having won | The history chose its method by the present rules | The row's own inserts choose it. The recorded folders of 4376b9f1 fail without that |
| A grant with a name, retried after an upgrade from d1b82ab3, gave the grant's id where the first answer had the name's | The id is worked out at each retry, and caf34bae changed how. Both releases store the same bytes | The migration from log 10 notes that version in the journal. A folder that caf34bae has opened has lost that knowledge, and answers as caf34bae did. The same retry also changed once the name's group was dropped |
| Seed 91830065 of the random histories under rules 1 had a new row's counter 500 too high | The fold and the slow model agreed, and the writer of rules 1 was wrong. A liar's row at the greatest time was hidden by a `UNIQUE`, and the insert under its key got no cause, and so kept the hidden count | That writer is gone. `TestANewRowInheritsNoCountFromAHiddenRowOfRules1` keeps the seed |

## Tests

Some 150 tests wrote under rules 1 or 2 through a replica. They are replaced in two ways, since they asked two questions.

**Does what a release signed keep its meaning?** caf34bae's own tests of rows, schemas, members and groups, and its scripts, were run in a checkout of that commit with a tap on the replica. The tap saved each log and each query that a test made.
A second pass replayed each log with that build, kept the queries whose answers the replay gave again, and added every table, view, grant and conflict at the end. `internal/testing/released/record/histories.patch` is the tap and that pass.
That gave 549 histories under rules 1 and 329 under rules 2, of up to 150 operations each, and 754 under rules 3 with only their hashes. `TestWhatAReleaseSignedKeepsItsMeaning` replays them with and without the raise.
The raise changed the answers of one history, in which it drops a `UNIQUE` as it should. 26 histories under rules 1 were left out as too large, and so were the queries of past views.

**Does the present writer treat old rows rightly?** `acceptance.Backdate` signs a test's story again under an earlier number, without the fields that the number lacks, and the test goes on with the upgraded twins.
It cannot make a cause or a source, so those come from forgers and from the recorded histories. Each random history under rules 1, 2 and 3 is raised in the end, and then takes honest writes that the slow model judges.

The other ways were to keep the old writers as test code, which deletes nothing, or to run the released binary in each test, which needs git and a second build.
