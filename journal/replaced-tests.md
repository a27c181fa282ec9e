# Fault tests that were changed

When a fault test fails, the system is mended. A test may be replaced only if it was wrong, by one as strict, and someone who did not write the change
checks that. This is that check, for everything since the parent of 439a422. It compared the names of all tests before and after, and read the changes to
the simulator, to the tests of crashes and disks, to the limits and judges of `check`, and to what makes a benchmark `ok`.
The first three sections go up to 38b4a4f, and [the fourth](#from-38b4a4f-to-bf4384f) from there. [The fifth](#the-case-that-failed-at-753c946) is of one later case.

## Weakened: the first sync's tests

52cb618 removed `internal/gossip` with its tests, whose failure cases were to become tests of the new sync. Many did. These did not, or came back with
easier limits. Each was written again for the new engine, with its old workload and limit, on lossless links as before. The times are simulated. The
simulated network now also charges for packet headers, about 7%, which explains none of the misses.

| case | limit | found | now |
| --- | --- | --- | --- |
| A member earns memory with 25,000 operations, and then stalls its list. What it still holds afterwards | 1 MB | **30,689 records, about 10 MB, a minute later.** Four such hold 120,666 | mended in 8ddda70, and restored |
| 600 KB leaves a phone for five readers, behind four that announce nothing | 15 s | **19.7 s.** Behind four slow ones that relay, 8.5 s | mended in 6ff3075, and restored: 12.9 and 13.0 s |
| A phone's uplink with eight readers becomes fast | 4 s | **7.4 s** | mended in 6ff3075, and restored: 3.7 s |
| A joiner takes 20,000 operations from six peers. Duplicates | 2% | **5.8%** | none since the round's last fixes, and restored |
| A phone takes 30,000 operations from twelve peers | 30 s | **34.5 s** | mended in 6ff3075, and restored: 28.9 s |
| The same phone's requests | 60,000 | 35,052 | restored |
| A megabyte leaves a phone for twenty readers | 30 s | 24.9 s | restored |
| Readers that announce nothing are served | 30 s | 8.7 s | restored |
| Ten readers stall, and another needs 8 MB | 7 s | 6.2 s | restored |
| No reader gives up while it waits for its turn | | holds | restored |
| Serving a rejoin delays no live write | 50 ms more | holds | restored |
| Liars who claim a backlog and deliver their own writes keep an honest sender waiting | 30 s | 3.6 s | restored |
| An honest backlog behind a stalled sender | 6 s | 2.1 s | restored |
| 25,000 cancelled operations cross two hops. It had become 28 s, on lossy links | 15 s | 13.5 s | restored, beside the other |
| Branches that a lone forker gets in. Only lower bounds were left | 10 | holds | restored |

All are now in the suite, in `readers_test.go` and `senders_test.go` of `sync/engine`, and in `testing/liar`.

Some limits went with the design that they measured, and were not restored.

- A flood of the shortest messages had to close its link. It no longer does, and the flooders' test excuses it. That test also lost its bound on memory,
  for which `TestThirtyLiarsTakeBoundedMemory` stands in, though only for liars that have earned nothing. The first case above covers the others.
- A rejoin may take 400 ms to its first operation, where 250 were allowed, and a small one 16 KB, where 13 were.
- A postponed revocation was passed on meanwhile. It then waited, until 0157026 had it relayed again.
- The tests of devices restored 127 times, of vouching and of routes have no subject left. Five branches now suspend a key, by design.

## Weakened: the simulator

| change | why it was made | verdict |
| --- | --- | --- |
| e459061: on phones, a fixed bound in place of a clock that stopped during first copies | The heavy attack was to run everywhere | **Far looser.** The bounds were 2 to 29 minutes for runs of under 3, so a stall of minutes would pass. The old rule now applies as well (`carriage.go`), where it did before: under `--phones`, without CUBIC. Of seeds 1 to 160, **101 failed it, with 30.3 s**, and the next worst used 21 s. At da8618e, seed 101 used 47 s. At 83ece8b all 160 pass |
| `TestEveryWriteIsFetchedAboutOnce` became a test of delay alone | The new sync pulls by design | **Looser.** It had allowed 20% duplicates, and they had risen to 34%. Since e1149f2 the bound holds again, and is restored |
| `TestAFastUplinkThatStaysFull` kept seed 5426 while the generator changed | By accident | **It had stopped testing anything.** The seed now gives a phone's line and no heavy chain. The case is now set up directly, in `sync/engine`: 23.9 s of 30 |
| 81a2bdf: the bound allows for the grants that a joiner lacks | One seed needed 45 s for the grants alone, of 47 | Sound: no protocol could have passed. With backlogs on narrow lines, the loose bound is still the only one |
| 81a2bdf: a new link replaces any half-open one to the same host | The transport does so | Sound. The model was wrong, and no check changed |
| Replicas have converged when their live operations agree, and not all that they hold | Leftovers are no longer passed on | Sound. It now compares state hashes too |
| The forgery "after its own revocation" and its planted bug are gone | d923890 dropped that rule | Sound. A forged header takes its place |

## Other changes

| change | why it was made | verdict |
| --- | --- | --- |
| 3a4e37e: `TestASpoiltCopyDoesNotBlockTheTrueOne` is split | The honest copy now comes before the proof of the lie | Acceptable. The race is stricter, and the protocol promises no blame without the full form. But nothing shows that such a liar is charged |
| d513892: the test of endless pulls is shorter, with 5% of slack | Its attack never reached the limit | Sound, and stricter in effect: it now fails if the attack does not land |
| 32579ee: the flood of unwanted operations is longer, and the copies whose parent never comes are 20, not 100 | Both passed with their mechanisms off | Sound. The flood's slack is smaller, and the 20 are few enough to be pushed, which is the attack |
| A backlog leaves a phone "at a quarter of the speed" within 100 s, where 68 was first written | 68 was a guess, and 89 was seen | **Loosened after it failed.** One copy takes 44 s, so nothing shows that 68 was wrong. Since 6ff3075 it takes 55 s, and the limit is 68 again |
| `TestAPhoneWithThirtyPeersKeepsUpAsALeaf` has 1 s, where 800 and 900 ms were first written, and no bound on records served | The first bounds were guesses | Loosened after it failed, but acceptable: 1 s is the benchmark's own bar, and the share of the uplink bounds what is served |
| c3aeb79: a replica that is down counts as not converged | The simulator crashed on it | Sound. The bound is unchanged, and the time that it is down counts against it |
| `sim chaos --mixed` gives 3 seeds in 20 to groups | Groups had no search | Sound. No seed of the test suite changes. To replay an older seed that is 10 to 12 modulo 20, leave out `--mixed` |
| 1b7cd69: four cases that fail run only with `-known-misses` | The suite must pass | Their workloads and limits are the old ones. The suite was less strict until 6ff3075 mended them, and removed the flag |
| 974ccdc: a replica that is behind shows in large batches, and not seldom | The mechanism was replaced | Sound. It is not a fault test |
| 50cd422: with discovery, a benchmark starts after 30 s whatever links there are | It used to give up after 3 minutes | Acceptable. The run is harsher, but too few peers no longer fails it, and shows only in `linked_s` |
| 8765749: in `overload --writers`, the writers without replicas name the real replicas' writes too | They named heads that their replica had covered, which no device would | Sound. Limits, rate and seeds are the same. The real writes now come from a quarter of the replicas, so earlier figures are not comparable |
| 7d4c595: an operation is widespread at four of six links, not three | The rule changed | Sound. It is not a fault test |
| `TestLookupsAgreeWithAPlainList` waited 2 s for the last save, and not 500 ms | Half its seeds now hold operations back | Looser than needed. The other half have 500 ms again |
| `TestADamagedLogWithNoPeerIsServedAsNotSynced` reads the mark of damage | A replica with no peer is never synced now, so the old check could not fail | Sound |
| 68dbf35: cancelled operations that come by file must be stored | The protocol says that an import keeps them | Sound. They must also show as cancelled, and reach no other replica |
| 8f89151: with groups, a replica needs only the history of what it follows | The protocol asks no more | Sound, and it now demands the final hash too |
| 6c47b16, 7f65486: a recount may be left out if its writer held that value during the request | A slow write runs on an earlier snapshot than its parents | Acceptable. The window is no wider than the request. But the documents were changed to match the system, so this is a weaker promise and not only a mended test |
| 426129b: `check` gives a device a new key at three branches | Five suspend it | Sound, as it follows from the design |
| The benchmarks accept a few recounts that write nothing, and compare hashes by group | A recount to the held value changes nothing | Sound. The number is bounded by what chance explains |

The tests of crashes, power loss and damage in `oplog`, `pages` and `node` were only added to. The 30 s of `check`, its seeds and its sizes are as they were.

## From 38b4a4f to bf4384f

This check read every line that was changed or removed in the tests, in `internal/testing`, in `check` and in `lab`. No limit on time, bytes or memory was
raised, and no seed was changed. **One assertion is gone, and the code does not pass it:** the first row.

| change | why it was made | verdict |
| --- | --- | --- |
| 6ff3075: `TestAFullUplinkServesOneReaderAtATime` no longer demands that the line is found to be narrow. `TestALineThatReceivesMuchIsNotNarrow` sends live traffic in place of backlog | Backlog now keeps to a window, and builds no long queue | **Less strict.** With the assertion put back, the test fails: a phone that only serves backlog need not become a leaf any more. One that is filled by live traffic still must, which the second test now demands. That test had also gone from 10 s to 8, and has 10 again |
| 6ff3075: `-known-misses` is gone | The four cases were mended | Sound. They run in the suite with their old workloads and limits of 15, 4, 30 and 68 s, and take 13.0, 3.7, 28.9 and 55.3 s. The case with 100 s went, since that with 68 covers it |
| 6ff3075: the other tests of `uplink` count the readers that are sent bytes, and not the holders of slots | There is now one slot | Sound. A reader must now be seen to spread again and again to keep its slot. Of ten readers that send no receipts, only one was shown to be served, and now all are again |
| 0157026: `TestTwoLargeCascadesThatArriveTogetherAreBothShown` waited for both to be admitted, and not to be found costly | The list that it read was gone | Looser, since it could pass with no speculation. Restored |
| 48b4106: the same test holds the founder's lock while the two are signed | On a slow machine the first was relayed, and the second descended from it | Sound. The test had failed to set up its own case, which is two concurrent cascades. No limit changed |
| 0157026: `TestWritesGoOnWhileABarrierIsPostponed` became `TestABarrierThatIsKeptBackIsRelayedAndHoldsUpNoWrite` | The mechanism was replaced | Sound, and stricter: the barrier must be relayed, and a peer's write shown too |
| 0157026: the test of listing beyond an unsaved revocation takes the horizon from a fake history | The history now works that out | Sound. `costly_test.go` of `history` tests the real one |
| a8454b6: `TestAnOperationIsWidespreadOnceTwoThirdsOfTheLinksHaveListedIt` first lets its links prove prompt | A new link no longer counts | Sound. The rule changed, the assertions are the same, and a new test covers new links. It is not a fault test |
| fe98520: a middling step in `pace_test.go` takes 8 ms, and not 6 | Steps lengthen from 30% of the time, and not from 22% | Sound. It follows a constant that was retuned, and is not a fault test |
| 17f3ae5: `TestAReplicaThatIsBehindShowsInLargeBatches` lags by 8 s, and not 2 | Batches now grow with the lag | Sound. It is not a fault test. Nothing pins their size at a lag of 2 s any more |
| bef32b4: an ancestor's bad signature is found on the way up, and not on the way down | Each is checked once | Sound. It is still found before the operation is admitted, and the link is blamed |
| `TestThirtyLiarsTakeBoundedMemory` and the simulator count mappings as well as the heap | Large arrays left the heap | Sound, and needed. The bound of 32 MB is the same |
| The test of the key cache evicts keys, and no longer has them share a prefix | The cache hashes whole keys | Sound. Collisions are tested in `flat` |
| 865a337: `check` takes a folder that has no database yet to hold nothing, and not to be broken | An emptied replica was stopped before its genesis came | Sound. The judge still holds that disk to all that the replica had shown, answered and acknowledged |
| 33fe482: `check` imports operations one by one, counts those taken, and judges a recount from the attempt that ran | | Stricter in all three |
| c22fab2, a92385e: the benchmarks with groups are linked as discovery would link them, and every machine has the same mix | The old shape was not the product's | No bar changed, but every member now has a hub, so earlier figures are not comparable |
| 4969440, c22fab2: hubs have a raised priority only with `--favour-hubs` | It had been silent | Stricter. The result says whether they were favoured |
| 22b42d7: in `crowd`, the lab keeps to half of the cores | Its collector stopped the replica | Acceptable. No bar or load changed, but the replica has an easier time than in earlier figures |

The tests of crashes and power loss were only added to: for the preallocated log, the tree of merge states, and torn sectors.

## The case that failed at 753c946

This check read the old case, the new one and the protocol. It ran neither case, so the counts of runs are [their author's](checking-from-outside.md#a-case-that-was-a-coin-toss).

| change | why it was made | verdict |
| --- | --- | --- |
| d874af3: `valueTaken` of `check` works out which of two claims to a `UNIQUE` value loses, where it had demanded that the member's does | It failed whenever the member's id was the greater | Sound, and stricter. **The old case was wrong:** [the protocol](../docs/protocol.md#unique) orders claims by depth and then id, and has said "Time plays no part" since c8e5906, before the case was written (6d02f78). No engine that keeps to it could pass reliably. The two writes, the kill and the 30 s are the same. The loser comes from the checker's own depths and the ids, and not from the rows that the engine shows. Both devices' streams and rows are now judged, where only the member's were, and the streams are read up to a later write, so a false or repeated notice fails too |

The ids decide who loses, so one run tries only one side, and would catch an engine in which the later write wins only half the time. The two claims have
one depth, so this case does not try the order by depth.

## Bugs found on the way

Reading the sync protocol for this check found three more. Each is mended, and has a test.

- A `Credit` that crossed a `Start` let an honest sender run past the reader's limit, and be banned for it.
- A reader that connected again went to the front of the line for upload slots. Five such left an honest one 1.7% of a phone's uplink.
- A device that followed only a group which it had lost opened its lists again for ever.

Reading the changes up to bf4384f found two more, which are mended and tested too.

- A walk took its extras from every answer, and not only from the first. A liar could so repeat an operation of its own for ever, and seem to deliver, while
  the honest links that needed the same ancestors left them to it (7cf2bcb).
- Dropped mappings brought on no collection, so work that made little other garbage could pile them up without bound (b06e17e).

No pointer into a mapping was found to outlive it. Besides reading for that, the tests of the store, the sync, the node and the simulator were run once with
every array of 256 bytes or more mapped, and with a mapping made unreadable as soon as its array grew or shrank, but for the log's keys, which snapshots share. None faulted.
All twenty of the simulator's planted bugs were caught at 83ece8b.

## Changes to `check/` that came with the fixes after b834b71

These were made by those who fixed the engine. The author of this section has not read the engine, and held each change to the documents alone.

| change | why it was made | verdict |
| --- | --- | --- |
| The formats' numbers; the attack "version 3" became "version 2" and "version 4" | The formats were raised | Sound, and stricter: the versions on both sides are tried |
| `counters` demands an operation for a recount to the value held, where it had demanded none | [same-recount](bugs/same-recount.md) | Sound: [schema.md](../docs/schema.md#counters) now says so, and P67 always did. It left nothing testing a row that is saved back, so the story "a recount to the value held is a recount" now tests both |
| The judge's `recountsInVain` is gone | The same | Stricter. Every recount must now be in its operation |
| `wire` and `model` follow the new causes, and the rule for a counter's opening | The bugs of retyped rows | They agree with [the protocol](../docs/protocol.md#the-order-of-writes), clause by clause. But the model is no longer the work of someone who has not read the engine, and it would share a mistake in the new rule. The stories of thefts expect rows from the promise instead |
| The liar knows the new messages, and the new fields of `WantAncestors` and `Ancestors` | The wire changed | The layouts agree with the protocol, and no assertion changed. But `WantLost` is a new way to ask for an operation by its id, and no stranger, former member or eavesdropper tried it. They now do. None tries `Confirm` |
| `own-writes` lets a write lose to an ancestor that was cancelled on its replica when it was made | [cancelled-clock-lasts](bugs/cancelled-clock-lasts.md) | **Less strict, in one case.** For an ancestor that its author never saw live, the old rule asked more than is promised. But if the author had seen it before it was cancelled, and it has a fast clock and is revived, it now beats the honest write, and P65 says "always". The fix records that as its cost, and [the results](../docs/promises.md#results) list P65 as broken for it |

Four changes are this section's author's own, and so want another's check.

| change | why it was made | why it is as strict |
| --- | --- | --- |
| `catches-up` lets a read be unsynced within 5 s of a start, if another replica was stopped between the start and the answer, and the read has all that the peers had | `TestLargeTables` failed once, with three such reads. Its first two faults end the only peer just after that has started. A replica that has caught up by then must answer, and must say that it is not synced (P36), but the judge knew of a catch-up only from an earlier synced read. That run's record was not kept, and 78 short runs did not repeat it. With the first read put off until after the kill, the old judge gave that complaint 24 times of a record that the new one passes | With no peer stopped, the rule is as it was. With one stopped, the read is held to all that a synced one is. What now passes is a replica that gives up early, in those seconds, and lacks nothing. The story "a start waits for a peer that is away" demands the whole 5 s of just such a replica, and both of the planted bugs for `catches-up` are still caught |
| In the comparison with SQLite, SQLite's copy of `shifts` is `WITHOUT ROWID` | With the seed 7201, `UPDATE OR IGNORE` moved two rows onto one key. SQLite went by rowid, and the replica by key, so they kept different rows. [schema.md](../docs/schema.md#where-one-device-differs-from-sqlite) says that such a table has no rowid, and that the order is open | The replica's schema, the statements and the seeds are the same, and every row must still be equal. That seed now passes |
| The fault "torn writes" passes over folders | It ended a run with "is a directory" once a replica had made `.tidewatch-scratch` | Every file is torn as before |
| The attack "an operation of another group" is no longer delivered in a file | With the seed 7702 it was, and the judge objected that the replica held it. Since [restore-refuses-second-group](bugs/restore-refuses-second-group.md) an import takes every valid operation, as P104 and P30 ask | It is sent by a peer instead, and must still be on no disk. The story "another group that comes in a file does not show" demands that an imported one changes no row and no hash, though not under load |

## Revocations, grants and proposals

A reviewer who did not make these changes read them.

- `actHonestly` in the ledger's `TestRandomHistories` excuses the founder's write only if the refused parent is by the founder's own key, which the generator forks under grants that no honest founder uses. That is sound, and the older excuse became narrower. `compareMembers` and `foresee` became stricter.
- `TestARevocationByTimeReadsEachOperationOnce` counts allocations where the first reproduction took the time. It compares 5 branches with 100, so it still catches work that grows with them.
- names.txtar gives a key where it gave a name that the device had chosen. The refusal of that name is in lookalikes.txtar.
- The moved reproductions of unmarked-leftovers, backdated-proposal and hidden-marks are stricter than the first ones, which passed on a warning. That of planted-grant-before-top-up checks the grant that is used, which decides the rows that the first one counted.

## Writes, retries and readers

A reviewer who wrote none of these changes read each diff, and ran the first reproductions again.

| change | verdict |
| --- | --- |
| The reproduction of unseen-overwrite became "the same cell" in `TestATransactionIsRefusedIfWhatArrivesClashesWithIt` | As strict. The first asked that the write be kept or its writer told, and stops at the refusal only because it took the commit to succeed. The new one demands the refusal, and the other writer's state hash. The first one's control, a write that arrives after the commit, is in overwritten_test.go |
| The second case of same-recount became "a row saved back" there | As strict for what arrives during the transaction. But that statement still loses to an addition that arrives after the commit, and the new tests demanded so. That is now an open bug, with a test that is expected to fail |
| `TestChanges` of the sandbox, and `counters` of `check`, demand a recount to the held value | Sound. They had pinned the bug. The old expectations are kept for statements that save a row back |
| `check` and the benchmarks no longer excuse a recount that writes nothing | Stricter |
| The reproduction of retry-reruns-sql sizes its slow query to the machine, and that of broken-pipeline-commits-half uses an endless one | As strict. The second also covers cursors |
| A renamed field in box_test.go, and an added `after` in the tour of the API | No assertion changed |
## Changes to the tests of syncing that came with the fixes after b834b71

The author of this section did not make these changes.

| change | verdict |
| --- | --- |
| The reproductions of 21 fixed bugs moved beside the tests of their subjects | As strict. Their conditions, constants and times were compared with the originals line by line, and only names differ |
| `TestBugSlowSeeds` was replaced by `TestBugThievesTakeMostOfAPhonesUplink` | The new test is sound: it failed alike ten times, and holds the same 30 s. But it has no real thief, and the eleven seeds were lost, of which two fail again. They are back, held to 30 s, which nine miss |
| `backfill_test.go` was rewritten, and lost three tests | Sound. Two were about seeming to deliver, on which no link waits any more. Answers that leave a goal out are among the tactics of `TestLiarsThatMixTheirTacticsStallNoHonestLink` |
| "credentials twice" became "credentials too often" | Follows the protocol, which now allows 16, and still demands that the link be closed |
| `mechanisms_test.go` and `wire_test.go` follow the moved code and the new fields | No mechanism was dropped, and some were added |

## Tests of catching up, and of what the status says

A reviewer who did not write these changes read each against the test that it replaced.

| test | verdict |
| --- | --- |
| `foresee`, in the ledger's random histories | Stricter: it has lost an exemption. |
| "credentials too often" | As strict. It sends one more than the protocol now allows, and the link must close. |
| `TestADamagedLogIsFetchedAgain`, `TestARetryDuringARepairDoesNotWriteTwice` | As strict. They relied on the bug to get a replica that answers, and now have its owner say so. The first also demands the wait. |
| `TestEndlessBacklog` | The old times now hold for `synced`. Two cases that answered never now answer after 61 s, as [held-gate](bugs/held-gate.md) demands, and two new ones must never answer. |
| The reproductions in groups_agree_test.go and groups_rights_test.go | Their assertions and limits were compared. One limit had grown from 10 s to 30 s, for an acknowledgement after a group had vanished, and is 10 s again. |
| `TestAFailedSaveOfAProofLeavesTheWindowSound` | It had ceased to fail without its fix, since a later fix covers the same case. A test of the first fix alone was added. |

That reviewer also changed `TestRandomRunsWithGroups`, which is checked under "Changes that the first reviewers of authority and status made". It blamed a synced device for lacking any write that was live at the hub. By reading, that is
wrong if a grant or a barrier was still on its way to the hub, or if the device had given up on a slow hub as it may. Those two cases are now left out. With a list that counts as level
from its start, one of 16 seeds still fails.
## Repairs, restores and drops

Checked by a reviewer who did not write these changes.

| change | why it was made | verdict |
| --- | --- | --- |
| `TestOpensOnADiskThatRefusesEveryChange` no longer counts a Sync whose fsync failed | [doubtful-batch](bugs/doubtful-batch.md) | Sound, and stricter: it tries a failed Sync and a saved one, and a power cut after each. It fails without the fix |
| `TestOwnOperationsAreSalvagedOnANearlyFullDisk` expects a log that opens for reading, and has 200 more bytes of room | [damaged-and-full](bugs/damaged-and-full.md) | Sound. It demands an untouched log, and the room still holds only the device's own operations |
| The OpenAPI test's drop off the network gets 409 | [two-drops](bugs/two-drops.md) | Sound. The 200 is still had, with a peer |
| The test disk has `Uncache` | The same call is in the product | Sound: it forgets only what is neither dirty nor on the disk |
| `TestASeriesBehavesAsOneFile` first syncs the folder | The first part's name was not durable | Sound. `Open` does the same, and no assertion changed |
| `TestARetryDuringARepairDoesNotWriteTwice` accepts an old disk | A cut log now waits for a peer | Sound. It fails without its fix |

The reviewer changed one fixture: `removeCaches` in internal/store/oplog also removes the new `ops.latest`, so that its users still have nothing but the log to go by.
## Changes that came with the fixes to the fold

The author of this section did not write those fixes. The first reproductions were run again, and all 26 pass as they stand.

| change | verdict |
| --- | --- |
| The reproductions moved to fold_test.go and migration_test.go | Sound. Where one allowed a refusal or a fix, the new test demands the one that was chosen. `names-miss-following` lost its variants with a thief and with live links, which the search of full contents covers only as changes of verdict and of what is followed |
| `everything` has `NOT NULL` on `slug`, and not on `kind` | Sound. The old text is now refused, which [generated-not-null](bugs/generated-not-null.md) records as a cost |
| `TestDiffLoosensAndDrops` expects the column's `CHECK` to be repeated | Sound, and still exact |
| `TestWhereSQLiteIsNoGuide` lost `abs` of the least INTEGER | Sound. That now fails as in SQLite, and another test holds it |
| The comparison with SQLite accepts a commit that SQLite refuses after a `REPLACE` | Sound. SQLite's own `foreign_key_check` must be empty, and the results are still compared. The other two changes are to the oracle alone |

One change is this section's author's own. In `TestARewordedCheckDoesNotVouchForJSON`, the row now comes from a device that is offline, since `ALTER CHECK` is
refused over a row that fails it. The last assertion is unchanged.

A second reviewer, who wrote neither, checked that change and one more.

| change | verdict |
| --- | --- |
| `TestARewordedCheckDoesNotVouchForJSON` takes its row from an offline device | As strict. It still fails if a reworded `CHECK` is allowed to vouch for JSON |
| `TestADeviceLosesOneOfTwoGroupsAndDropsIt` waits until the coordinator has the grant that it revokes | As strict. The wait is part of the setting up, and comes before the phone is paused. No assertion or limit changed |

## Stamps and theft

A reviewer who wrote none of the first five changes read them, and ran the first reproductions again.

| change | verdict |
| --- | --- |
| `TestStamp` demands an addition and no lift after a cancelled write | Sound. It had pinned the bugs, and now checks the cause too |
| mistaken-revocation.txt has the supplies come back with a retyped shelter | It holds the new behaviour, which breaks a promise. The old expectation is now the test of [reused-key-inherits-children](bugs/reused-key-inherits-children.md) |
| `writeRow` lets an insert show the old counts of a row that lacked a live insert | Less strict, for that open bug alone, and now says so |
| `own-writes` passes over an ancestor that was cancelled when the write was signed | It was less strict, and is undone now that [revived-write-beats-later](bugs/revived-write-beats-later.md) is fixed |
| Generators, vectors and models follow the new form of a cause | They pass, and the slow model's rule for counters was compared with the fold by search. Their diffs were not read line by line |

The reviewer made two more changes, which are checked under [Inherited counts, and transactions that are too large](#inherited-counts-and-transactions-that-are-too-large).

- `writeRow` excuses each counter by itself. Seed 70259 has a row of which one counter goes on and another starts afresh, as the protocol says.
- The comparison with SQLite took "too large" for a fault whenever the tables were small. With seed 5073, triggers that feed one another write over 10,000 rows from a small table. The refusal is now accepted if SQLite changes that many too.
## Eight tests that were steadied, the new format versions, and the tests of links

A reviewer who did not write these changes read each against the test that it replaced.

| change | verdict |
| --- | --- |
| The tests in network namespaces rewind the child's output after `listening` | As strict. The child is new, so every line that they can now match is its own |
| `TestDiscoveryFromOneAddress` leaves the given peer out of its 30 links | Sound. That peer is extra by design, as docs/protocol.md now says, and each replica has one at most |
| That test runs alone, for the sake of `TestIdleStrangersAreEvicted` and `TestEnrolment` | No assertion or limit changed |
| `TestHeldFramesWaitForCollect` sends twice the bulk | As strict for what it asserts. It would miss a threshold that had drifted by less than that factor, which no promise names |
| `TestAClientsSQLRunsOutsideTheStepsLock` uses a plain insert | As strict. With the lock kept during the SQL, it was seen to fail with "the lock was let go 1 times" |
| `TestTwoLargeCascadesThatArriveTogetherAreBothShown` sets the time of the last write that was heard | As strict about the cascades. It cannot show that a peer's write sets that time, but on a quick machine the founder's own writes hid that before too |
| `TestLookupsAgreeWithAPlainList` gives each fork its own time | Sound. The draws are the same, and the forks are now all distinct |
| `TestASeriesBehavesAsOneFile` syncs the folder first | Sound. `Open` does the same |
| The malformed "version 3" became "version 2" and "version 4", and `tw1` became `tw2` | Stricter: both neighbours of the version are tried, and older tickets, folders and exports have new tests |
| Three answers of scenarios that follow ids | As strict. They are still exact, and differ only in an id or in which of two equals sorts first |
| Two controls lost their marks as known bugs | Stricter. They pass, and now run |
| `TestIncomingSlots` lets a stranger in when the members' slots are full | Sound. It had pinned [a bug](bugs/unknown-member-meets-full-peer.md), and still holds the members to 18 |
| `TestConsoleLink` looks for the token in `api-run`; two fake fetches keep their headers; `Choose` fires `change` | As strict. No assertion changed |

The reviewer changed two tests, and nobody else has checked this yet. "A link leads a page from elsewhere" now demands that an unlisted port on loopback be refused, where it demanded that one be
followed. The page of `TestAPageFromAnotherOriginFollowsFiftyQueries` therefore lists its API, and its assertions are the same.
## The gravest reproductions of lost writes

A second reviewer, who wrote none of these tests, compared the twelve of rank 1 with their originals.

| test | verdict |
| --- | --- |
| `removeCaches` also removes `ops.latest` | Sound. It takes a witness away, so its users demand more of the log alone |
| blame-overflows-on-damage | It had ceased to fail without its fix. It now also begins with `explain`, and fails again. Its limit had grown to 2 minutes, and is 40 s again |
| fold-panics-on-damage, repair-discards-own-writes, repair-strands-write-on-cancelled-parent | The assertions are as strict or stricter. The limits had grown to 2 minutes, and are the originals' again: 40 s, 25 s (its 10 and 15 together) and 15 s, and 25 s |
| export-of-cut-log-replaces-backup | The Go tests hold the refusal, but none held that the command fails and leaves the earlier file alone. backup_after_decay.txtar in internal/cli now does |
| lock-file-removed, start-deletes-foreign-files, restore-refuses-second-group | Stricter: a refusal is demanded, there are more files, and one import must do |
| two-drops | Stricter: three orders, and the last drop must be refused |
| submitted-proposal-counts-as-acknowledged | As strict for a group, and adds a restart and a repair. The variant with a lone founder's proposal in the root was not kept |
| doubtful-batch | Stricter: the write must be neither shown nor answered. The peer is restarted and not killed, which the test in oplog covers |
| passing-read-fault | Stricter: longer faults, and the log must be whole. It opens the log alone, and not a node |

That reviewer's own changes, to the second, third and fourth rows, have not been checked by another.

## Changes by the reviewers of syncing and of apps

Checked by a reviewer who did not write these changes.

| change | verdict |
| --- | --- |
| The API's six tests of memory are left out under the race detector | Sound, at a cost. The two that moved are unchanged, and all six run in the plain stage. Run by themselves under the detector, once, they passed in 80 s with no race. But CI's race stage no longer has many large answers held at once |
| `TestBugSlowSeeds` is back, and also demands 30 s | Sound, and stricter. It has the same eleven seeds, and fails as expected. Stopping at the first miss hides nothing, since it passes only if all do |
| The reproduction of `withdrawn-meets-newcomer` is a case of `TestADeviceWhoseRevocationWasLiftedSyncsWithANewcomer` | Sound. It has the same assertion, and half the time |
| `TestAProofWithOtherEvidenceDoesNotBlockTheTrueOne` has a third case, and counts a write that is not held as not live | Sound. The victim must still hold the proof, and in the two old cases it holds that write from the start |

This section's author added two queries to `TestAnUnreadAnswerIsChargedForItsJSON`, and one case to `TestOnlyWhatWouldLiftEveryRevocationLetsARevokedKeyRead`. Their old assertions are unchanged.
## Changes that the first reviewers of authority and status made

The author of this section made none of them.

| change | verdict |
| --- | --- |
| "Fake marks" in the simulator's groups leaves foreign marks out of the valid revocation, and has a liar deal the invalid one | It had to change, since the old revocation is no longer valid. But it was weaker: no hub had to bear a valid mark in another group, or in one that does not exist, which a grant for `*` still allows. And the liar had the key that had been revoked a second before. A roving lead now makes a valid revocation with all the drawn marks, and the liar has the lead's key. Limits, timing and seed numbers are as they were, though the added grants deal each seed another run. Seeds 1 to 60 pass, 35 of them with this fault |
| `TestRandomRunsWithGroups` excuses a device if a grant or a barrier was on its way to the hub | The reason is sound, but the excuse was too wide: any such operation, even a grant to someone else, excused every missing write. Now a group must be covered both before and after, and grants excuse nothing else. With one barrier under way, the test waits for the hub to have it and then judges. Only two or more excuse the device, as one may have undone another. 48 seeds pass, and a link that counts as caught up from its start is caught |
| It excuses a device that has given up on a slow hub | Sound. That needs both 5 s to have passed and the hub not to have been caught up with, and `synced` promises only some member's operations |
| Proposals in tests are signed with `ForceCosign` or `--force` | As strict. The refusal without force is asserted besides |
| The ledger's random schema changes list spares | Stricter, with the same random draws |
| One answer of concurrent-schemas.txt, and a byte in op_test.go | They follow the new encoding |
| `TestAFailedReadAtTheStartLosesNothing` counts reads atomically (by another author) | As strict. The loop has the same bounds, and fails each read in turn as before |
| `TestADeviceLosesOneOfTwoGroupsAndDropsIt` waits for the coordinator to hear of a grant before it revokes that (by another author) | Sound. Nothing promised that it had heard. The wait comes before the fault, and no assertion changed |

The first two replacements are this author's own, and only add to what is tried and demanded.
## Inherited counts, and transactions that are too large

A reviewer who did not write these changes read each against the test that it replaced.

| change | verdict |
| --- | --- |
| `writeRow` excuses each counter by itself | Sound, since counters are opened and ended one by one. It newly accepts only a mix of the two exact values, in a row that lacked a live insert. Other columns are exact, and the row must still equal the model's. Seed 70259 passes |
| The generator merges, and `writeRow` writes nothing, when no table is left | As strict. They could only panic there, and no draw changes while there is a table. Seeds 70061 and 71234 pass |
| The comparison with SQLite accepts "too large" if SQLite changes over 10,000 rows too | Sound: the old test took a documented limit for a fault. It is a little wider than it need be, as it sums three racing transactions and counts changes that are rolled back. The rows must still be those of a serial order. This was only read, and seed 5073 was not run again |

## The last changes of the reviewers, and two to the outside check

A reviewer who made none of these changes read their diffs. The changed tests were not run again for this.

| change | verdict |
| --- | --- |
| `catches-up` excuses an early unsynced read after another replica was stopped | Sound in its reason, and **less strict** than before. A replica that has caught up and lost its only peer must answer unsynced. But any other replica's stop will do, whether or not that was its only peer. Where the judge cannot tell what the peers had, it still complains. The read must hold all that a synced one must, so no stale answer passes, and the story "a start waits for a peer that is away" does demand the whole wait |
| The fault "torn writes" passes over folders | As strict. Every file is torn as before, and a folder could only stop the run |
| access.test.ts demands that an unlisted port on loopback be refused, and the page `fifty` lists its API | Stricter. The case that was dropped demanded the bug. A listed API must still work, and the stranger must have heard nothing |
| The console's tests share `loseAnAnswer` | The same script, moved |
| "Fake marks" adds a roving lead's valid revocation, and the liar has the lead's key | Stricter in what is tried, with the same limits. The added grants deal each seed another run |
| `TestRandomRunsWithGroups` excuses a device only if two or more barriers were on their way | Stricter for grants and for one barrier. It newly asks that the device's scopes covered the group before the restart too, which is right, since a grant that has just come promises no backlog yet |
| The tests of repairs have limits of 15 to 40 s again, a case that begins with `explain`, and backup_after_decay.txtar | Stricter. No assertion was removed |
| More cases in `TestAColumnsNewDefinitionHoldsOrIsRefused`, `TestAnUnreadAnswerIsChargedForItsJSON` and `TestOnlyWhatWouldLiftEveryRevocationLetsARevokedKeyRead` | Only additions |
| `TestHiddenRowsMayExceedOneResult` is not parallel | The same data and assertions. It has less competition for the processor, but it tests sizes, and is no test of faults or of time |

## The outside check's own four changes

A reviewer who made none of them read the diffs of the last three. The failing seeds were not run again.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `catches-up` excuses an early unsynced read | Yes, by the verdict in the section above, which was not checked again | **Not quite,** as that section says: any other replica's stop will do |
| SQLite's copy of `shifts` is `WITHOUT ROWID` | Yes. It demanded an order of visiting rows that schema.md leaves open | Yes. Only the oracle's table changed, and every row is still compared |
| "Torn writes" passes over folders | Yes. Reading a folder as a file stopped the run before anything was judged | Yes. The same files are torn. Those inside the scratch folder are not, and never were |
| "An operation of another group" goes by a peer, where it went in a file | Yes. Since [restore-refuses-second-group](bugs/restore-refuses-second-group.md) an import must keep it | Yes for peers. **Narrower for files:** the new story demands the same groups, rows and hash, and a clean `verify`, but once and without load or faults. It does not assert that the operation was kept |

## Barriers, traces and very many grants

A reviewer who made none of these changes read each against the test before it, and ran the new tests with their fixes taken out.

| change | verdict |
| --- | --- |
| A story of `TestAFormerMemberReadsOnlyToWhereItLastCeasedToBeOne`, and `TestPreviewAndExplain`, expect an earlier position | Stricter, and right: the old ones expected a former member to read beyond its revocation. The new story with a concurrent lifting still expects that, which is [reads-to-later-revocation](bugs/reads-to-later-revocation.md) |
| `TestAPolicySparesMoreLeftoversThanItCanList` | Stricter. It gained the check of the reproduction, and a restart |
| The reproduction of keep-through-by-arrival is written by an honest device | As strict. Operations without a trace are now a thief's. Its case "a link has not arrived" expects honest work to be cancelled, which is [broken-trace-cancels-work](bugs/broken-trace-cancels-work.md) |
| `TestSavingARevocationTakesNoMoreForMoreGrants` works the revocation out on a copy | The same sizes and bar, and it adds the plan and the forecast. **Less strict in one way:** it does not count the copying, which is under the lock and grows with the grants. The entry says so |
| The first reproduction of proposal-heads signs with a key alone, which is now refused | The reproduction is at fault. With `ForceCosign` in that call, the control keeps the reports, and 1,100 puppets get the clear refusal that it accepts |
| The first reproduction of other-group-renames leaves out the column `asked` | The reproduction is at fault. It passes with that column set to 0, and to 1 |
## The outside check, file by file, since b834b71

The author of this section has not read the engine, and held every change in `check/` to the documents. The first table has the changes of those who fixed the engine, and of the check's earlier keeper.

| file | change | verdict |
| --- | --- | --- |
| judge/start.go, agent/agent.go, record/record.go | `catches-up` excused an early unsynced read after any other replica's stop | **Was less strict.** It is replaced: see below |
| judge/epoch.go | `own-writes` has lost its excuse for cancelled ancestors | The text is that of b834b71 again |
| model/model.go | The order of writes follows anchors, and `Beaten` asks what a revival would do | It agrees with the protocol. But it **was less strict:** the order used to be fixed, so one comparison held for ever, and now only the verdicts of the moment were tried. It is replaced: see below |
| model/model.go | A proof in a group against a grant for `*` is in no hash | It agrees with the protocol. Such a proof must still cancel what it did |
| model/rows.go | Dots, ends and causes replace generations | It agrees with "Keys that are used again" and "Foreign keys", clause by clause. The model is now the work of the rule's author, and would share a mistake in the rule itself. So the stories of thefts expect rows from the promises. It also copied a row's inserts at each new one, and the judge of one eclipse ran out of memory. That is mended. The model does not know of filters, which the checker's schema never has |
| wire/op.go, wire/decode.go | The new fields, and the versions | They agree with the protocol. The decoder still refuses what does not encode back to itself |
| liar/attacks.go | Five attacks on generations became attacks on dots and entries; more wrong versions | As strict, but none tried the limits of anchors, ends or causes. Six now do |
| liar/histories.go, liar/liar.go | "A delete with the greatest generation" became a `REPLACE` | **Wrong.** The insert left out any column that the founders had added, and was then rightly refused, which the judge took for a broken promise. It now sets them |
| liar/groups.go | "An operation of another group" no longer went in a file | **Was narrower.** It is restored: see below |
| liar/message.go, link.go, sender.go, protocol.go, eavesdropper.go | The new messages | As strict. No eavesdropper sent `Heard`, so none was ever sent a notice. They now do. None sends `Confirm` |
| judge/across.go, app/write.go, contract/schema.go | A recount to the value held must be saved | Stricter |
| contract/sqlite.go, local/tear.go | `WITHOUT ROWID`; folders are not torn | As strict, as the section before this one found |
| story/story.go | Two stories are no longer expected to fail | Stricter. Their assertions are unchanged |
| testdata/planted | One patch follows the new rule | Not run. Two others, last-arrival-wins and no-signature-check, no longer applied, and someone else has since brought them up to date |

These changes are the author's own, and so want another's check.

| change | why | why it is as strict |
| --- | --- | --- |
| `catches-up` excuses an early unsynced read only if the replica has lost every peer that follows its groups | A replica that has caught up, and has no link left, must answer and must say that it is not synced. The rule of b834b71 forbade that | Some peer must have been stopped between the start and the answer. So must each other, unless it was running and had not caught up itself. A peer that was down all along excuses nothing. The read must have all that the peers had shown, even if they have since lost it. `TestOnlyTheLossOfEveryPeerExcusesAnEarlyUnsyncedRead` has the cases |
| `own-writes` tries the worst verdicts | See above | A write must beat each ancestor's with nothing else live, and with each of that one's anchors holding in turn |
| "An operation of another group" goes in a file again, under load and faults | An import must keep it, which the rule of b834b71 forbade | The importer must keep it, and every later read and hash there must be as if it had no changes. From a peer, it must still be on no disk. This found [heads-of-unfollowed-groups](bugs/heads-of-unfollowed-groups.md) |
| A disk that refuses an export is read after its loss has been accepted, in the copy | A cut of the log had destroyed the only copy of a replica's last write. It then refuses an export, as [api.md](../docs/api.md#repair) says, and the check took that for a failure to recover | What is read is held to every promise as before. The judge also demands that the disk really lacks a write of its own, which it had just before the damage |
| The model knows `spares`; `policies` has half as many rounds again, with spares | No run had any | The earlier rounds are as they were |
| Sixteen more attacks | Liars that withhold or repeat, and the new fields | They come after the old ones, which keep their deliveries. The attacks that are drawn at random during the faults are drawn from the longer list |

## Endings and anchors

A reviewer who made none of these changes read the first four against the tests before them. The changes to the generators, the outside check and the tests of anchors were not read line by line.

| change | verdict |
| --- | --- |
| The judge of thefts loses `noteRivals` and `mayInherit`, and gains `isReused` | Stricter in the first two. **Wider in the third,** and rightly: it covers only work on a row that no honest person had inserted. Its honest deletes are never concurrent and its rows never move, so it could not find [thiefs-clock-fakes-cause](bugs/thiefs-clock-fakes-cause.md) |
| `withoutInherited` and `TestHonestWorkOnAThiefsRowComesBackWhenTheRowIsEntered` are gone, and a group of transactions reads 2 for 42 | Right. Each expected what [reused-key-inherits-children](bugs/reused-key-inherits-children.md) reports, and the new ones are exact |
| `TestEveryReloadedRowGetsItsOwnBack` wants 1,100 causes accepted | Stricter, with the same totals. It no longer goes through `ImportCSV`, which needs no splitting now |
| Forged changes in theft_test.go have ends for generations | As strict. The same rows are hidden before the revocation, and the same totals are wanted after it |
| The first reproduction of thief-chooses-cause does not compile | It sets a generation. `TestAForgedCauseHidesNothingAfterTheRevocation` is the same attack in the present format |
## The second fsync, and the wait of a copy

A reviewer who made none of these changes compared them with the tests as they were.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The tests of a last save that nothing witnesses also remove `ops.latest` | Yes. A power cut after a save no longer leaves that state | Yes. The assertions are the same, and a plain power cut is a further case |
| The marked test of `acked-by-outlasts-drop` has its writer away | No, but it passes now, and is in drop_test.go | Yes, with that one |
| The reproduction of `given-up-peer-vouches` pauses the hub, where it closed it | No. The hub has to come back at the end | Stricter: a `stale` write must be refused too, and the write must arrive |
| The reproduction of `narrowed-device-lacks-role` waits until it is synced, where it waited until it was ready | No | It asserts the same rows, and also `synced` |
| `TestRequestIDsAreBounded` takes a second result | It would not compile | Yes |
| `TestEveryClaimHoldsInRandomRunsWithGroups` holds a hub only to the groups that it has heard of | Yes. No answer names another | Yes for those. It does not judge writes that may have been cancelled |
## Links

A reviewer who made none of these changes read them.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `TestAStrangerAtAMembersAddressCannotKeepItFromTheLobby` replaces the reproduction of neighbour-fills-lobby | No, but weak: one place in 100 tries would do | Stricter. The first call must get a place, and keep it through 2,560 more. It tells the lobby of the knock by hand |
| `TestAFormerMemberCannotKeepTheStrangersSlots` replaces that of former-member-keeps-slots | Yes. The member and the attacker were the same value, so nothing could tell them apart | Yes. It has real links and an endless grace, and the first call must get a slot and keep it. `TestAMemberGetsInPastAFormerOneThatHoldsEverySlot` has the attacker hang up and call again, with real grants |

That reviewer then rewrote the tests in internal/core/ledger/notice_test.go for [the new form of notices](bugs/notices-cross-groups.md). A second reviewer compared them with the old ones. They are as strict, but for two assertions.
That a notice carries no stray operation has no meaning now. That an outsider keeps a notice which its issuer's cut may keep was dropped, and the new form breaks it. It is back as the test of the fix of
[notice-lapses-with-issuer](bugs/notice-lapses-with-issuer.md).

## The tests of grants, lineages and raises

A reviewer who made none of these changes read them against the reproductions at ae9fc3f.

| change | verdict |
| --- | --- |
| A random schema change also lists half of the grants operations | Stricter. Both listed and unlisted grants are compared with the model |
| The forged naming in renew_test.go sets `asked`, and the hand-made raise in policy_test.go lists the volunteer's grant | As strict. Without these the operations are invalid or miss their purpose under the new rules, and no assertion changed |
| The reproductions of grant-ladder, late-marks, old-price, asked-name-forgotten and two cases of planted-grant-chosen moved | As strict. The names' test now fails where it used to skip |

That reviewer changed one test, which another has [checked](#nested-cuts). The history of `TestCutsWithinCutsArrive` was itself a [ladder of one key's branches](bugs/revocation-ladder.md), which is now invalid.
Each rung is now another key's write in the same cut. The branches, the depth of nesting and the 30 s are as before, and it still fails if no loan is excused.
## Stray proofs, saved loans and paging

A reviewer who made none of these changes read the diffs.

| change | verdict |
| --- | --- |
| The tests of vouchers for stray proofs gave way to `TestProofsInInventedGroupsAreNotStored` | Stricter. It allows none of 1,000 on an independent hub's word, where the reproduction allowed 999 |
| `TestARestartDoesNotRenewALiarsQuota` | The reproduction, word for word |
| The two tests in peak_test.go | The same load and the same 30 s. Only the marks and a message changed |
| `TestEveryNameMeansOneOperation` counts the lengths that are needed | As strict for those, and it now fixes each name's length. Names are a byte longer on purpose |

## Filters, the export, and the last raise of the versions

A reviewer who made none of these changes read the last row's diff. The other two were judged from their authors' accounts and the fixes.

| change | verdict |
| --- | --- |
| `TestARewordedCheckDoesNotVouchForJSON` expects the row to be hidden | Right. It relied on [late-write-fails-check](bugs/late-write-fails-check.md) |
| `TestAFailingExpressionDoesNotStopTheExport` demands one more index | Stricter |
| The tests of versions, tickets and three scenario scripts follow the new numbers | Stricter: both neighbours and both earlier formats are tried. The scripts differ only in which of two hashes sorts first, and in one id |
## Nested cuts

A reviewer who did not make the change compared `TestCutsWithinCutsArrive` with the test as it was.

| was the old test wrong? | is the new one as strict? |
| --- | --- |
| Yes, now. From its third level on, a branch had five of its own key's in its past, which [is invalid](bugs/revocation-ladder.md) | Yes. It has the same 320 levels, 1,280 branches of one key and 30 s, and one more write in each level. The nesting no longer runs through the forked key, but no valid history's can. It fails if no loan is excused, and also if only the excuse for a cut is taken away |

The fixes that came with that rule, and those of copies, traces and the index of barriers, changed no other existing test.
## Endings and anchors: the rest

A second reviewer, who made none of these changes, read their diffs.

| change | verdict |
| --- | --- |
| The judge of thefts gains `isReused` | Wider, and within the promise that honest updates to a row which only a thief inserted go with it. It needs an honest insert by someone who had heard of a thief's use of the key, and excuses only work done before its writer had heard of an honest insert. But a row under such a parent was then not judged at all. The reviewer added that its count may not exceed the honest sum, and 200 seeds from 810000 pass |
| `TestTheftAndItsUndoing` lists the cancelled write first | As strict. The same four lines and verdicts, in the order that the honest writes' own times give |
| `own-writes` no longer passes over a cancelled ancestor | Stricter |
| `TestARewordedCheckDoesNotVouchForJSON` brings the hidden row back first | As strict. It demands the same refusal, and also that the row comes back under an index |
| `TestAFailingExpressionDoesNotStopTheExport` demands `by_depth`; the search of contents compares the hidden rows of more tables | Stricter |
| The speculative cascade is set off by moving a room | As strict. The counts of speculations and of beds are the same, and the last step is still a delete. No step of it now shows the beds by an insert |
| The generators of `TestAgreesWithReplay` and of the scenarios craft dots, entries and anchors | Sound. Causes may now name operations outside the past too. The replay works out anchors by itself. It shares `Seen.Covers` with the fold, and has one author and no groups, so [a search with groups](stamps-and-theft.md#groups) was added |

The other generators, the vectors and the outside check's liars were not read.

## The remaining changes, and the outside check's own

A reviewer who made none of these changes read their diffs. The changed tests were not run again for this, except as said.

| files | change | verdict |
| --- | --- | --- |
| internal/node/repair_test.go | `TestAValueInATornWriteCannotKeepAReplicaUnsynced` shares `tearImitation` | As strict. It has the same frame, guesses, tear and assertion |
| internal/cli/testdata/copy.txtar, own-files.txtar | More cases | Only additions |
| internal/node/disaster_test.go, groups_random_test.go | Split up for two wider searches | As strict. The old tests have the same steps in the same order, and the same draws. The new hooks do nothing in them |
| internal/core/ledger/random_test.go, internal/history/history_test.go | A mode that speculates, and a fixture that takes a schema | As strict. Without that mode nothing more is drawn, and the old fixture has the old schema |
| internal/testing/sim/twins_test.go, internal/transport/peering/groups_test.go | A name and a seed became parameters | As strict. The old callers pass the old values |
| internal/testing/sim/bug_both_seem_revoked_test.go | A second marked test | The first is as it was |
| internal/store/tables/wild_test.go | The new argument of `Naming` | No assertion changed |
| e2e/field/liars_test.go | The reproduction of planted-grant-arrives-first moved here | Word for word |
| internal/core/ledger/bug_broken_trace_cancels_work_test.go, drop_test.go | The case of a drop has a real drop, in place of an empty replica | Right, and as strict for a drop: nothing may be cancelled. The other case is unchanged. But the empty replica also stood for a restored device, which still cancels. **That case was lost,** and this reviewer has put it back in the marked test, under its true name |
| check/judge/start.go | `catches-up` excuses an early unsynced read only after the loss of every peer | Stricter in whom it excuses. It is wider in one way: a peer that lied or lost its log used to forbid the excuse. The read must still have all that the others had shown |
| check/model/model.go | `own-writes` tries the worst verdicts | It no longer depends on the verdicts of the moment. It tries one anchor at a time, and not their combinations |
| check/liar/groups.go, check/judge/epoch.go, end.go, check/local/local.go | "An operation of another group" goes in a file again | Wider in what is tried. But the judge **was less strict:** it passed over such an operation among a status's heads, also after [that bug](bugs/heads-of-unfollowed-groups.md) was fixed. It now demands the exact heads again. That change is this reviewer's own, and passed a run of that attack by every delivery |
| check/replica/replica.go, check/agent/disk.go, check/judge/epoch.go | A disk that refuses an export is read after accepting the loss | Sound. It needs damage, and a write of the replica's own that was there before and is gone. What is read is judged as before |
| check/liar/liar.go, eavesdropper.go, groups.go, check/local/authority.go, check/model/policy.go | Inserts set the added columns; `Heard`; more attacks; rounds with spares | Only additions. The old attacks keep their places, and the old rounds draw nothing more |

## Changes that came with the fixes to loans, notices and the operator's tools

A tester who made none of these changes read their diffs. The tests were not run again for this, and the changed vectors were not read.

| files | change | verdict |
| --- | --- | --- |
| repair_test.go, internal/node/sectors_test.go, internal/store/replica/replica_test.go | The damage also hits the new second copies, and the ring takes twice the room | As strict. Otherwise the copy would mend the damage, and the old assertions would test nothing. The size is still exact |
| internal/sync/mechanisms_test.go | A mutation follows a reworded line | As strict. It takes out the same term |
| The marked tests of destroyed-time-cuts-early, using-join-not-respelt and damaged-slot-forgets-answer | Became ordinary tests | Stricter. Each has its old case and more |
| The marked test of timeless-restore-unnoticed | Became a case of copy.txtar | Right: the old one wrote the log by hand, so no save ever happened. It demands the same notice, through the commands |
| The marked tests of loans-slow-saves and reset-clock-never-raises-quota; internal/testing/syncnet/net.go | Became ordinary tests; the harness appends changes to the loans | As strict, with the same limits. A skip became a failure |
| internal/node/repair_test.go | Two offline starts on a full disk accept an old disk | Right: the old test demanded the answer that [a fix](bugs/command-writes-on-cut-log.md) forbids. The assertions are the same, and a stale read is added. It does not demand that a plain read is refused on the full disk |
| internal/node/speculation_test.go | Four waits use the test's patience, in place of the 10 s of `after` | **Less strict in time.** The assertions are the same, but an operation of 4,096 grants, its revocation and the withdrawal no longer have to show within 10 s, with or without the race detector. The old test was not shown to be wrong, only slow under load |
| The marked test of broken-trace-cancels-work | Replaced by `TestKeepingThroughAnOperationIsRefusedWhereItMayCancelEarlierWork` | As strict about loss. Both old cases are there, with two more, and nothing at all may be cancelled. It accepts a refusal where the old one demanded success, and demands advice that works |
| internal/core/ledger/revoke_test.go | Five tests set `CancelUnordered` | As strict. The cancelled operations and the warnings are the same. The flag also covers cases in which honest work is cancelled, whose refusal without it the new test demands |
| The marked test of notice-lapses-with-issuer | Replaced by `TestANoticeOutlastsItsIssuerIfItsRevocationIsKept` | Stricter for a retirement that a device plans: it adds a later start and a withdrawal. **Narrower** in that the old one, signed by hand with no list of notices, is no longer demanded to keep the notice |
| internal/core/op/op_test.go | Two malformed revocations gain the new count; three samples more | As strict. Without the count they would be refused for being short |
| e2e/openapi/openapi_test.go | Two calls also send `cancel_unordered` | As strict about the description. `keep_through` is no longer sent without it there |
| formats_test.go, internal/node/invite/invite_test.go, internal/cli/action_test.go | The new advice; a fake that heeds `Lapsed`; one more case | As strict. The refusal of a lapsed claim with no grant now rests on the fake in that package, so only a test of the node can show it for the real one |
## Copies of small files, loans, cuts and stale inserts

A tester who made none of these changes read their diffs, and did not run the tests again.

| files | change | verdict |
| --- | --- | --- |
| repair_test.go, internal/node/sectors_test.go, internal/store/replica/replica_test.go | The damage also hits the new copies, and the bound on the requests' bytes is doubled | As strict. With one copy spoilt the old cases would no longer be reached. The bound is still exact |
| internal/sync/mechanisms_test.go | A mutation follows the new text of its line | As strict. It takes away the same term |
| The reproductions of destroyed-time-cuts-early, using-join-not-respelt and damaged-slot-forgets-answer | Became ordinary tests | Stricter. Each has the old case and more |
| The reproduction of timeless-restore-unnoticed | Replaced by a case of copy.txtar | Right: the old one wrote the log by hand. It demands the same, of the real program. The kill is only imitated, by leaving the stamp alone |
| internal/testing/syncnet/net.go, the two reproductions about loans | The harness appends the changes; `t.Skip` became `t.Fatal` | As strict or stricter, with the same numbers |
| internal/node/repair_test.go | Two offline starts accept the old disk, and a stale read is added | Right: it demanded an answer that is now forbidden. The assertions are the same |
| internal/node/speculation_test.go | Four waits have a minute in place of the 10 s of `after` | **Less strict.** A limit was raised because the test failed under the race detector on a loaded machine, and it is raised without the detector too. The other assertions are the same |
| The reproduction of broken-trace-cancels-work | Demands a refusal, follows its advice, and then demands that nothing is cancelled | Sound, with both old histories and two more. It asks for something else than the old one, which wanted the first try to succeed. No case has a missing link that can never arrive |
| internal/core/ledger/revoke_test.go | Five tests set `CancelUnordered` | The same cuts and warnings are demanded. None checks that its history is refused without the flag, and two set it in every case, so they would not notice a needless refusal |
| The reproduction of notice-lapses-with-issuer | The lead's device plans the retirement | Right, since an honest revoker now lists notices. Stricter in its cases |
| internal/core/op/op_test.go, the vectors | Revocations gain a count byte | As strict, and the malformed ones keep their faults. But the changed vectors were a change of format, and **no version was raised** |
| e2e/openapi/openapi_test.go | Two calls send `cancel_unordered` | As strict. A proposal still sends `keep_through` alone |
| formats_test.go, internal/node/invite/invite_test.go, internal/cli/action_test.go | Other advice in a refusal; a fake heeds `Lapsed`; one more case | As strict. The old advice changed values |
| bug_many_keys_row_inherits_test.go, the reproduction of stale-insert-adds-up | The marked test moves a task | As strict. Both old bodies are ordinary tests, word for word |
| internal/store/tables/random_test.go, internal/testing/model/fold.go, check/model/rows.go | The oracles have the rule of stale inserts | They follow the protocol's new text, and the search also compares hidden rows, with the same draws. The fix's author wrote all three, so they cannot show that the rule itself is wrong |
| internal/store/sandbox/scratch_test.go, intent_test.go | A recount in a new row is `m=4`; a race may have several statements | Right: `m+=4` was the bug. As exact as before |
## Stale inserts, and the netting of a transaction

A tester who made none of these changes read their diffs. None is weaker. Only the first was run again.

| files | change | verdict |
| --- | --- | --- |
| bug_many_keys_row_inherits_test.go | The thieves move a task, in place of entering stock | As strict. The old body is word for word in `TestNoNumberOfRevokedKeysMakesRetypedStockInherit`, and passes. The new one fails by the inherited assignment, and passes with two thieves |
| bug_stale_insert_adds_up_test.go, bug_deep_tree_row_inherits_test.go | Moved to stale_test.go and retyping_test.go | Word for word, without the mark |
| internal/store/tables/random_test.go, internal/testing/model/fold.go | The replays have the rule of stale inserts. The search takes a schema and a first seed | Right, since the old ones added up what the promise forbids. The seeds and draws are the same, and hidden rows are now compared too. But both copy the protocol's exception for a `REPLACE`, so they cannot show that it gives a new row the children of an unseen stale insert, as it does |
| check/model/rows.go | A row shows only if some present insert is not stale | It follows the protocol for its app, and still demands exact rows. Only `assignments` has such a key, and that has no counter and no child. So the outside check does not try a stale insert's counts or children |
| internal/store/sandbox/scratch_test.go | `TestChanges` expects `m=4` for `m+=4` | Right, and as exact. [schema.md](../docs/schema.md#counters) calls that `SET` a recount |
| intent_test.go | A race may have several statements | As strict. No old race has the separator, and `Exec` is `Write` of one statement |

## Changes that came with the fixes to stale inserts, drops and new columns

A tester who made none of these changes read their diffs. The tests were not run again for this.

| files | change | verdict |
| --- | --- | --- |
| internal/node/speculation_test.go | The four waits have the 10 s of `after` again, except under the race detector | As strict as the original without the detector. **Still less strict with it:** there each wait may take a minute more. The limit is the product's, and is not promised for such a build |
| drop_test.go | `TestADropSetsCancelledWorkAside` adds a write of the device's own, and drops twice | Stricter about a second drop. **Narrower** in that it no longer drops a group of which the device has only another's cancelled write. Setting work aside only where the device has written would now pass it |
| drop_test.go | `TestAGroupIsDroppedOnlyOnceAPeerHasOthersWritesToo` no longer demands a refusal | Right, since the device now hands the write over. As strict about loss: the hub must have it as soon as the drop succeeds. Other tests still demand refusals |
| drop_test.go | Two more ways of leaving a group out | As strict. The old two also import their own export, which adds nothing, and have the same assertions |
| internal/store/tables/random_test.go, internal/testing/model/fold.go | The models reset new columns at an insert | Right: they had a rule that [broke a promise](bugs/reused-key-keeps-new-column.md). The comparison is still exact. The model in check/ did not get this rule |
| The same, and check/model/rows.go | The models have the rule of stale inserts | As strict, with the same seeds and draws, and hidden rows are compared too. The fix's author wrote them, so they show that the fold follows the rule, and not that the rule is right |
| bug_many_keys_row_inherits_test.go | The marked test moves a task | Stricter. Its old body is an ordinary test, word for word |
| internal/store/sandbox/scratch_test.go, intent_test.go | A recount in a new row is expected as a recount; a race may have several statements | Right: the old line demanded an addition for `m = 4`. It is as exact |
| theft_test.go, e2e/openapi/openapi_test.go | Exports are asked for with credentials; one more call | As strict. A key that shows no grant is now refused, which a test in groups_test.go demands |
| internal/node/awareness_test.go, overwritten_test.go, internal/sync/wire/wire_test.go, check/liar | One more argument, more stories, three more messages | Only additions. An `Offer` also counts as naming operations, which is stricter |
## The fixes to the clients and to streams

A tester who made none of these changes read the diffs of f0857b20, ffd25df7, b7931150, c01b1ac5, a1cc232d and cd24bcc0. The tests were not run again for this.

| files | change | verdict |
| --- | --- | --- |
| internal/node/awareness_test.go | `TestAwarenessIsBoundedWhenParentsAreOld` gives `newOverwriteWatch` one more `nil` | As strict. No step or assertion changed |
| overwritten_test.go | `TestAWriterHearsOfAnOverwriteThatComesByWayOfAnother` gains the story "a winner in between" | Stricter. The other stories and the assertions are as they were |

All else that those commits did to tests is an addition.
## Changes that came with the fixes to stale inserts, overwrites and lingering

A tester who made none of these changes read their diffs. The tests were not run again for this, except as said.

| files | change | verdict |
| --- | --- | --- |
| drop_test.go | `TestAGroupIsDroppedOnlyOnceAPeerHasOthersWritesToo` demands that the hub has the write when the drop succeeds, in place of a refusal | Right: the device now hands the write over, so the refusal lasts only a moment. As strict about loss: it failed when the peer was made to confirm without looking. It no longer demands that refusal's code, and it catches that fault only because the handover waits a second |
| internal/sync/wire/wire_test.go, check/liar/message.go, link.go | The three new messages | Only additions. The layouts fit the protocol's table, though the fix's author wrote them. No attack sends these messages yet |
| The marked test of many-keys-row-inherits | Moves a task, with as many revoked keys | Right: the old case is fixed, and is word for word in `TestNoNumberOfRevokedKeysMakesRetypedStockInherit` |
| internal/store/tables/random_test.go, internal/testing/model/fold.go | The models have the rule of stale inserts, and reset columns at an insert | Right, since the protocol's rules changed. The seeds and sizes are the same, and the search also compares hidden rows. The fixes' authors wrote both models, so they do not test those rules independently |
| check/model/rows.go | A row shows only if one of its inserts is not stale | As strict for the check's app. It leaves out what the rule does to counters and children, which that app cannot meet |
| internal/store/sandbox/scratch_test.go, intent_test.go | A recount in a new row is `m=4`, not `m+=4`; a race may have several statements | Right: the old line demanded the bug. The comparison is still exact |
| internal/node/awareness_test.go, overwritten_test.go | A new argument; more stories | No assertion changed |
| theft_test.go | `carry` passes the receiver's credentials | As strict, and as a real export does. These tests no longer export for a key alone |
| e2e/openapi/openapi_test.go, drop_test.go | One more call; a restore, a newcomer and a second drop | Stricter. The old cases keep their assertions |
| internal/node/speculation_test.go | The limit of 10 s is back, except under the race detector | Stricter than the last version. Under the race detector it is still **less strict in time** than the first |
## Loans, and the fixes to catching up

A tester who made none of these changes read their diffs. The fixes to catching up only added tests.

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| The simulated network in internal/testing/syncnet appends the changes to the loans, and replaces them at a start | Yes, now. It kept only the last save, which is no longer all the accounts | Yes. It does what the node does, and `TestARestartDoesNotRenewALiarsQuota` fails if it keeps nothing. As before it saves at every step, so only `TestAnIdleReplicaSavesItsWaitForARaise` shows that an idle node saves |
| The marked test of loans-slow-saves became `TestOneMoreLoanIsSavedWithoutAllTheOthers` | No. Its bug is fixed, and `TakeChanges` has lost its argument | Stricter. It has the same 16 puppets and 64 KiB, and a loan that is refused now fails the test, where it skipped it |
| The marked test of reset-clock-never-raises-quota became `TestAClockThatIsResetDoesNotKeepAFullQuotaFromBeingRaised` | No. Its bug is fixed | Yes. It is word for word the same, without the mark |
## The undoing of stale inserts

A tester who made none of these changes read their diffs, and ran the marked tests and the search again. The change to the netting that came with it only added tests.

| files | change | verdict |
| --- | --- | --- |
| stale_test.go, now bug_stale_insert_adds_up_test.go | Five tests are renamed and marked as expected to fail | **Weaker, as the bug is open again.** The old tests were right, and the bodies are word for word. Each fails by the bug. But a marked test may fail anywhere, so the two with a thief no longer demand that revoking it restores the counts and children, and the last panics before it gets there |
| bug_many_keys_row_inherits_test.go | The test of retyped stock is marked again, beside that of the task | **Weaker in the same way.** Both bodies are word for word, and both fail by what the row inherits |
| internal/store/tables/stale_test.go, now random_keys_test.go | The search is renamed | As strict, with the same schemas and seeds. It passes |
| internal/store/tables/stale_test.go | `TestStalenessSpreadsThroughAHiddenCycle` is removed | Right. Its last step demands the rule that the protocol no longer has. The search still has both kinds of cycle |
| internal/store/tables/random_test.go, internal/testing/model/fold.go, check/model/rows.go | The oracles lose the rule of stale inserts | As exact. They are as they were before the rule, but for the comparison of hidden rows and the reset of new columns, which stay. They follow the protocol, so they accept the sum that P69 forbids |

## The fix to queries in an open transaction

A tester who did not make this change read the diff of 10d8a605.

| files | change | verdict |
| --- | --- | --- |
| checks_test.go | `TestNothingThatDependsOnRowsFollowsTheirReturn` expects the refusal at the statement, twice, and also sends each case as a whole transaction | Right: the old test demanded that a query be answered without the rows. Stricter. Its schema changes still expect the refusal at `COMMIT` |
| checks_test.go | `TestATransactionDoesNotWriteOverRowsThatItBringsBack` expects the refusal at the write, and rolls back | Right, and as strict: the same words, sooner. Neither test commits after such a refusal |

## The second fixes to the console and to subscriptions

A tester who made neither change read the diffs of 7e79618b and b6d0260d. The tests were not run again for this.

| files | change | verdict |
| --- | --- | --- |
| e2e/console/editor_test.go | `TestTheSQLBoxWritesAgainWhatLostItsAnswerBeforeAnotherWrite` takes a second run to write | Right: writing at the first run [saved a retry twice](bugs/console-retry-adds-twice.md). **Weaker** in that it allows one run that writes nothing. It still forbids a plain "Saved" for that run, and demands the same row in the end |
| internal/api/api_test.go | `TestARefusedWriteSavesNothing` gains two refusals | Only additions |
## The second fixes to revocations

A tester who made none of these changes read their diffs, and did not run the tests again.

| files | change | verdict |
| --- | --- | --- |
| internal/core/ledger/revoke_test.go | Three tests set `CancelUnordered` only after demanding the refusal, and one case runs without it | Stricter. The same operations must be cancelled, and a needless refusal would now show |
| internal/core/ledger/revoke_test.go | The test of the default cut demands a refusal, and then takes each way on | Right: the old one demanded a cut that names cancelled work, which P118 forbids. Its outcome is still demanded, by `since`, with more. The first revocation now keeps one operation, so one that keeps nothing is no longer tried |
| internal/core/ledger/bug_unlisted_notice_lapses_test.go | The old reproduction of notice-lapses-with-issuer is back, marked | Word for word, but for the bug's name |
| internal/core/ledger/random_test.go | A refused default cut is tried again with `Live` or `since` | As strict, with the same draws. The key must still end up revoked. It would not notice a needless refusal |
| internal/testing/scenario/honest_test.go | A refused default cut is tried again with `KeepLive` | The same draws and assertions. **Narrower:** no dry run of a cut that names cancelled work is checked any more, as `since` would have done. Since then, a second revocation follows with `KeepCancelled`, which names it |
| internal/testing/sim/chaos.go | `Live` in place of the default | A change was needed, since the refusal would have skipped the revocation unseen. The draws are the same. **Narrower:** no planned cut there names cancelled work any more, so peers need not fetch it for one. Taking `since` in turn would restore that, and it now does |
| internal/core/op/op_test.go, the vectors | A list in a group's revocation was malformed, and is now good | Right, since the format changed. No version was raised, so the build before it takes such a revocation for malformed |
| e2e/openapi/openapi_test.go, e2e/field/liars_test.go | Two more calls; a helper takes a schema | Only additions |

## The fix to guessed branches

A tester who did not make the change read the diff of efab32ce, and did not run these tests again.

| files | change | verdict |
| --- | --- | --- |
| internal/node/branch_test.go | The two restore cases revoke with `CancelUnordered` | Right: a file's order is a guess, so the plain cut is now refused. The same rows are demanded. These two cases do not demand the refusal, which a new test does for other files |
| internal/core/ledger/revoke_test.go | "It writes in the same group" demands a refusal first | The same outcome is demanded after it. The old test was not wrong: this refusal is a cost of the fix, and is recorded as one |
| internal/testing/scenario/testdata/colluder.txt | The error names d.1, not b.1 | As strict. The ids changed, and any of the five branches is a right answer |

## The undoing of updates before a cascade, and the cuts that keep cancelled work

A tester who made none of these changes read their diffs, and ran all but the simulator's, the OpenAPI test and the marked story.

| files | change | verdict |
| --- | --- | --- |
| netting_test.go, bug_netting_misses_two_cases_test.go | The test of an update before a cascade is split, and its first three races are marked | **Weaker, as the bug is open again.** The old test was right. All six races keep their SQL and their answers, and each marked one fails by the bug |
| check/story/story.go | The story of that bug is listed in `Open` | **Weaker in the same way.** The story is unchanged |
| bug_stale_insert_adds_up_test.go, reopened_parent_test.go | Two marked tests share their set-up with new ordinary ones, and one returns after its first failure | As strict: the return skips steps only once the test has failed, where it used to panic. The new tests show that a revocation loses nothing. While the bug is open the old counts show before the revocation too, so they cannot show that it brings them back |
| check/story/theft.go | The default cut must be refused and save nothing, and `since` then keeps the work | Right: the old story demanded a default that carries cancelled work, which P118 forbids. As strict, since the same row must come back on both replicas |
| internal/testing/scenario/honest_test.go | A refused default cut is followed by `KeepLive` and then `KeepCancelled` | Stricter, with no further draw. Cuts intersect, so the second never brings the work back there |
| internal/testing/sim/chaos.go | Cuts that keep something take `since` and `Live` in turn | Wider than the last version, with no further draw. No limit or seed changed |
| e2e/openapi/openapi_test.go | Two calls with `keep_cancelled` | Only additions |

## The undoing of an empty disk's wait for each group

A tester who made none of these changes read their diffs, and ran the tests.

| files | change | verdict |
| --- | --- | --- |
| filling_test.go, bug_filling_test.go | The test of a part of a group is marked, and two marked tests become ordinary | **The first is weaker, as its bug is open again.** The old test was right, and it fails by the bug. All three bodies are unchanged |
| internal/core/ledger/keptnotices_test.go | The marked test of a plan's allocations becomes ordinary | As strict: the body and the bound are unchanged |
| internal/cli/script_test.go, testdata/replace-only-peer.txtar | The laptop first listens on a port below the ephemeral range | Right: the old test counted on a port that any socket could take. As strict, since no check changed, and the restart must still find the port in the folder. The port is probed and not reserved, so another listener could still take it |

## Writes in one save, the wait for a group, and a refusal's code

A tester who made none of these changes read their diffs, and ran the tests.

| files | change | verdict |
| --- | --- | --- |
| internal/node/write_test.go | `writeTogether` lets the save run SQL for a minute | Right: the old test counted on an order that nothing promises, since a write that is too slow for its save runs again after the others. As strict: no assertion changed, and the writes now always meet in one save, which is the case under test. Only tests set that time |
| filling_test.go, bug_filling_test.go | Two tests lost their marks, and one got its mark back | All three bodies are unchanged, so the first two are as strict. **The third was weaker while it was marked.** The old test was right, and failed by [handed-group-never-fills](bugs/handed-group-never-fills.md). That has since been fixed, and the mark is gone |
| groups_test.go | A default cut that would keep nothing of a group must get `forbidden`, and not `constraint` | The old test was not wrong: the code changed on purpose, as a recorded cost of [a fix](bugs/app-misreads-unfollowed-refusal.md). As strict, since it demands one exact code, and the same warning afterwards |

## The new netting, the sources of moved rows, and a migration's rename

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/store/sandbox/scratch_test.go | Four lines of `TestChanges` expect what separate transactions would sign | Right: the old lines demanded a netting that a concurrent write could tell from separate transactions. As strict, since each still demands one exact list of changes |
| intent_test.go | A trigger takes the row back, where a later `DELETE` did | The old test was not wrong: that `DELETE` is now saved, as a recorded cost of [a fix](bugs/netting-misses-two-cases.md). The assertion is the same, for the case that remains. This test no longer covers the old form |
| check/story/story.go, netting_test.go | A story leaves `Open`, and four marked tests become ordinary | Stricter: their SQL and their answers are unchanged, and they must now pass |
| internal/testing/ledgertest, internal/testing/model, internal/store/tables/random_test.go, internal/core/op/op_test.go, check/model, check/wire | Forged inserts get sources, and the models and the wire know the rule | The old models were right for the old rule. As strict, and wider: no random number is drawn, and no comparison changed. Two in three forged inserts now have a source, so fewer of them add up |
| migration_test.go | A migration that renames a column in `UPDATE OF` must be refused, and the trigger must still fire | The old test was not wrong: the refusal is new, as a recorded cost of [a fix](bugs/migration-swaps-view-columns.md). As strict, since the guarded update must still fail |

## The record of a first download, and a helper of the overwrites' tests

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/sync/wire/wire_test.go | The sample `Standing` has the three new scopes | The old sample was right for the old message. As strict, and each scope has another value |
| filling_test.go, bug_filling_test.go | Three marked tests become ordinary | Stricter: their bodies are unchanged, and they must now pass |
| overwritten_test.go | `pastsIn` is taken out of `TestOverwritesMatchTheHistory` | As strict: the code has only moved |

## Spoilt links, notices, plans in many groups, and confirmations

A tester who made none of these changes read their diffs, and ran the tests.

| files | change | verdict |
| --- | --- | --- |
| internal/transport/link_test.go | The test of a slow path waits for the link's count of bytes, and not the socket's | The old test read a counter that is gone. Stricter: each segment must now be decrypted, with the same frame and ticks |
| the same | The unmarked test of a spoilt record sleeps 20 ms instead of reading that counter | Stricter in its limit, 10 ticks for 20, and it tries frames too. It no longer proves that the bytes came before each tick, so on a stalled machine it could pass wrongly, but not fail wrongly |
| internal/core/ledger/keptnotices_test.go | Two tests expect a statement where they had a notice's id. Three marked tests become ordinary | The old tests were right for the old list. As strict: the bound on allocations is unchanged, and the other two now assert outright what was a condition. The recruit's test no longer looks before the retirement, and also keeps out a puppet |
| internal/core/ledger/writeall_test.go | The plan is staged by `WriteAll`, and not by a loop of `Write` | Right, since the product no longer runs that loop. As strict: the same groups and bound, and the last settling is counted. It would not notice if the replica went back to the loop |
| internal/sync/engine/question_test.go | The asker sends a header without its signature, and not an id | The old message cannot be sent any more. Stricter: it has the old asker and three more, and demands a yes where one is due |
| internal/sync/wire/wire_test.go, check/liar/message.go | The samples and layouts of `Notice` and `Confirm` | They only follow the formats |

## Links between members of many groups

A tester who did not make this change read its diff.

| files | change | verdict |
| --- | --- | --- |
| groups_rights_test.go, internal/testing/sim/manygroups_test.go | The subtest of 270 groups is renamed, the helper takes a number of groups, and a marked test becomes ordinary | The old name is no longer true, since 270 groups fit on one link. No assertion or limit changed. The second link is now tested only in the simulator, with 1,100 groups |

## Standby grants, partial revocations, and giving up marked work

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/core/ledger/revoke_test.go, groups_test.go | Two tests ask for their warning with `Partial`, and the first also expects a refusal without it | The old tests were right for the old rule, which only warned. Stricter: the same cases and warnings, and the refusal too. Neither covers a revoker who holds a grant of the key's in the group that it has left out |
| internal/testing/model/live.go | The slow model counts standby grants | The old model had the rule that was the bug. The new one follows docs/protocol.md and shares no code with the ledger's excuses, but has the same author |
| internal/core/ledger/policy_test.go, groups_test.go, e2e/openapi/openapi_test.go | One more case of the waiver, a fixture that records its folder, and two more calls | They only add |

## Root keys that a group sets to NULL, and equal moves

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| unseen_groups_test.go | A change of key under `ON UPDATE SET NULL` is now expected to be refused, and the handover test runs under that action too | The old case allowed the write that was the bug. The delete after it must still pass, and the handover's assertion is the same, so it is stricter |
| overwritten_test.go | The later of two equal moves is now expected to be told, and one case is added | The old case was right for the old rule, which could not tell it from a lost addition. It is as exact, but now requires a notice where nothing was lost, which the fix records as its cost |

## Two grades of source for a first download

A tester who did not make this change read its diff.

| files | change | verdict |
| --- | --- | --- |
| starts_random_test.go | The body becomes `startAtRandom`, and each seed gains a twin with more kinds of disk | The old test was not wrong, only narrower. As strict: the old seeds draw the same numbers from the same kinds, and no wait or assertion changed for those |
| internal/sync/wire/wire_test.go, check/liar/message.go | The sample and layout of `Standing` have two more scopes | They only follow the format |
## Standby grants, partial revocations, and the grades of a first download

A reviewer who made none of these changes read their diffs, and ran the ledger's tests against six wrong versions of the slow model.

| files | change | verdict |
| --- | --- | --- |
| internal/testing/model/live.go | The slow model has standby grants | The old model was right for the old rule. The new one says what the protocol does, and no comparison changed. The random histories fail if it has no standbys, or counts late or revoked ones. **The ledger's tests do not reach three clauses of it:** a grant's partition, what a past view holds, and "any" of several barriers. The outside check now tries the first and the last on real processes |
| internal/core/ledger/revoke_test.go | A revoker who cannot see a group must be refused, and gets the warning only with `Partial` | Right: the old test accepted a revocation that left a grant live, against P86. Stricter, with the same cases and the same warning |
| groups_test.go | The chosen cut in the test of the default cut also sets `Partial` | That was needed. **It was weaker:** without `Partial` every cut is now refused, so the first refusal no longer showed that the default is. The reviewer added the default's refusal with `Partial` |
| internal/core/ledger/policy_test.go, groups_test.go, e2e/openapi | More cases and calls, a helper records its folder, and a marked test becomes ordinary | Only additions. The marked test's body is unchanged |
| unseen_groups_test.go | A change of key under `ON UPDATE SET NULL` must be refused, and the handover is also tried under `SET NULL` | Right: the old case accepted a change that harms a group which the device lacks. As strict, since the delete must still succeed |
| starts_random_test.go, internal/sync/wire/wire_test.go, check/liar/message.go | Each seed has a wider twin, and `Standing` has two more scopes | As strict. The old seeds make the same draws, and the widened conditions are the same for their kinds of disk |
| overwritten_test.go | The later of two equal moves must be told | The old case was not wrong: the needless line is a recorded cost of [a fix](bugs/equal-moves-drop-additions-untold.md). As strict, since it demands one exact answer, and the earlier writer must still not be told |
| a tester's recorder, which is not in this project | It withdraws its own revocations before it waits for the last retries | Right: a copied folder waits for its peers however long that takes, and a revocation cuts it off. The 40 s are the same. **Narrower:** a retry at a device that stays revoked need no longer be answered before the withdrawal |
| internal/store/sandbox/respelt_random_test.go | The oracle skips a text that reads the view `n`, if the other side has dropped the author's `n` | The old oracle was right for the old rule, which schema.md has changed on purpose. **Weaker:** it does not demand the edited view's answer instead, so any answer passes there. It has since been made to demand the edited view's answer, and 1,500 seeds pass. A tester has checked that line below |
| check/agent, check/replica | A folder that began empty, and has answered no synced read, may refuse an export. Its copy then counts as complete | Right: operating.md promises that refusal. As strict about what the folder holds, which is still judged in full. Any other refusal still fails, and so does this one after a synced read |

## The outside check, file by file, since 7a117e8

The author of this section has not read the engine, and held the changes that came with its fixes in `check/` to the documents. **None has made the check less strict.**

| file | change | verdict |
| --- | --- | --- |
| wire/op.go, wire/decode.go | Receipts, sources, and the export's version | They agree with the protocol, and the decoder still refuses what does not encode back to itself |
| liar/message.go | The wire's version, and the layouts of `Confirm`, `Notice` and `Standing` | They agree with the protocol. Eavesdroppers still search every byte of them. None sends `Confirm`, as before |
| model/rows.go | An opening adds nothing if an earlier one had its source | It agrees with the protocol, and changes nothing for a write with no source |
| model/standby.go, and the rest of model/ | A barred write is judged by its author's standby grants too | It agrees with the protocol. A key with one grant is judged as before, and every verdict must still match exactly. The model is the work of the rule's author, so the new story, which asks no model, is the independent test |
| liar/promotions.go, story/schema.go | Two attacks and a story on promotions | Stricter. The attacks during the faults are now drawn from a longer list, so an old seed no longer makes the same ones |
| story/story.go | Two stories are no longer expected to fail | Stricter. Their assertions are unchanged, and both held |

Two new things have no test in the check: no attack forges a receipt or a source, and `once` does not judge a retry across a restore.
The first was tried once, at f86ea19 with the seed 11012. A receipt or a source of zeros, a receipt of 2^32 and an update with a source were refused, and thieves' made-up receipts and sources merged as the model says.

The author changed two rules. One is that of a half-filled folder's export, which another has checked above. A tester has checked the other below:

| change | why | why it is as strict |
| --- | --- | --- |
| `full-disk` excuses a read that a restored replica puts off | With the seed 11026, the check filled the disk of a replica that its own partition had kept from its peers. Such a replica must not answer (P16) | The read must be refused as a copy's, and not be `stale`. The replica must have answered none since its start, and a partition must be in force. Any other failed read still counts |

## A full disk behind a partition, an edited view's answer, and an export's notes

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| check/judge/across.go | `full-disk` excuses a read that a restored replica puts off during a partition | The old rule was wrong, since it demanded an answer that P16 forbids. The exception is narrow, but **a little wider than it need be:** it takes the replica's word that it was restored, and does not ask the record. So a replica that wrongly took itself for a copy would pass this rule while a partition lasts. Also, a scenario's `cutOff` records no beginning, so it counts from the run's start. The record of the seed 11026 was not read |
| internal/store/sandbox/respelt_random_test.go | A text that reads an edited view `n` must give what `n` gives (`answerOfN`) | Right, and stricter than the skip that it replaces. With the comparison inverted, the seed 90 of the default 100 fails, and so do many later ones, so it is reached. The expected answer comes from the merged catalog, so it holds the text to `n`, and not `n` to its author's meaning |
| groups_test.go | The default cut must be refused with `Partial` too | Right, and only an addition. With the refusal in `checkUnfollowed` taken out, the test fails at this assertion and at no earlier one |
| check/wire/decode.go | The end mark of an export may have notes | It follows the protocol, and no operation begins with a zero. It is looser than the protocol, since it does not parse the notes, and stricter than before about the first byte. Every operation is decoded as before |
| internal/cli/chmod_linux_test.go | A restored backup by hard links must void the tickets | Only an addition |
| migration_test.go | Four marked tests become ordinary | Only their names and marks differ |
| bug_handover_drops_edit_test.go | The marked test expects `[["edited"]]`, with quotes | The old test was wrong: no result prints as it expected, so no fix could have made it pass. As strict, and it still fails, with the row unedited |
| internal/api/import_test.go | The cut file loses 54 bytes, and not 20 | It only follows the longer end mark. The same 11 bytes of the last operation are cut, and the assertion is the same |

## Split rows, crowded witnesses, new keys, and the formats' numbers

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| check/judge/across.go, check/wire/decode.go | The record must show a restore, and an end mark's notes are parsed | Only stricter. The faults' names are those that the check records, and the notes' kinds are the protocol's |
| internal/core/ledger/bug_crowded_witness_lets_revoked_read_test.go | The expected failure is now a lead's puppets | The old test was right, and its call now passes unchanged in notice_test.go. The new one fails at its last assertion |
| internal/testing/ledgertest/cause.go | Forged sources share only some parts | The old two would now always be one move. Stricter: with the comparison of old keys taken out of the fold, three tests of the tables fail |
| internal/store/tables/random_test.go, internal/testing/model/fold.go, check/model/rows.go | The references follow the new rule for one move | They agree with the protocol, also in that a repeat makes later inserts repeats. The first shares `IsSameMove` with the engine, so only the other two could show a fault in that |
| internal/core/merge/bug_crowded_row_test.go | Its sources differ in their origins | Needed to keep them distinct moves. The bound is the same, and it still fails |
| bug_split_row_test.go | It became a case in netting_test.go | The same history and counts. It now reads only the row z, so it would not notice a row left under an old key |
| check/story | A folder that is restored with no peer starts with `--accept-old-disk` | The old stories were wrong, since they demanded the answer that is now a fixed bug. No assertion changed. No story shows that such a folder waits without the flag; catchup_test.go does |
| check/agent, check/contract, check/local/keys.go, check/replica, check/story | New devices get `new-key` | As operating.md says for keys that are made elsewhere. Wiped disks do not get it. The two marked tests of restores keep their histories and waits in catchup_test.go |
| tests that spell a ticket or a format | `tw4`, one more old format, and `log A` as the future one | They only follow the numbers |

## A crowded witness, and a squatter's connection

A tester who made neither change read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/core/ledger/bug_crowded_witness_lets_revoked_read_test.go | A second reading of the change above: the marked test has a lead's puppets, in place of 520 revocations | The old test was right, and is kept word for word as the first line of `TestAThiefsRevocationsDoNotSilenceAWitnessAboutOthers`, where it must pass. The new marked test asserts the same of a harder case. As strict |
| internal/cli/apiport_linux_test.go | The marked test becomes ordinary, runs only on Linux, and shortens the wait to 300 ms | The old test was right. The story is the same, and the squatter keeps its connection throughout, so the shorter wait hides nothing. It is stricter about the error, and about taking the port once that is free. It no longer runs on macOS, which takes this path, though nothing in it needs Linux |

## Barred writes, buried grants and dropped heads

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/core/ledger/excuses_test.go, revoke_test.go | The default cut must be refused for a barred write | The old tests demanded the success that is the bug. As strict: what they asserted of the log is now asserted under `keep_live`, and the marked test's outcome under `since`. Two small things went: the case of a key with two scopes, and the check that the plan warns |
| internal/core/ledger/revoke_test.go | The coordinator gives `Partial`, and the marked test of buried grants expects a refusal | The first keeps its assertions. The marked test demanded a plan that no allowance pays for, so it was right only if such a revocation must succeed. The new one keeps its last assertion, with the lead as the revoker. It holds P86 for revocations that succeed, and not that the coordinator can end the key for good |
| internal/node/groups_synced_test.go, internal/store/opfile/notes_test.go | A dropped head is a record, and the unknown kind of note is 6 | They only follow the type and the format. The record has no schema's hash, so it counts as possibly cancelled, but the test's peer is no final source, so each assertion still bites |

## A migration's base

A tester who did not make the change read its diff.

| files | change | verdict |
| --- | --- | --- |
| e2e/openapi/openapi_test.go | Two more calls, to send `based_on` | Only additions. The old test was right, and is as strict. The refusal is tested in e2e/console, not here |

## A lost source, and a founder's early backup

A tester who made neither change read their diffs.

| files | change | verdict |
| --- | --- | --- |
| bug_lost_source_leaves_members_waiting_test.go | It became `TestMembersWhoseOnlySourceHasLostItsDiskAnswer`, in which the source comes back with an empty disk | The old test was wrong, since no replica can tell a source that never returns from one that is away. The new one asks less in that respect, and more in others: three kinds of source, and a wait until it is back. It does not count the rows, and no test has a whole copy on an absent device that is not the source, where the fix gives a wrong answer |
| internal/sync/wire/wire_test.go, check/liar/message.go | One more number in `Standing` | They only follow the protocol |
| catchup_test.go | A lone founder that is restored from an export must count as partly restored, and wait | The old half demanded the bug. The other half is unchanged, and the wait is an addition, though it is watched for only a second |
| internal/cli/testdata/copy.txtar | A copy with another member warns twice | Only an addition. It shows the warning, and not that `serve` still waits |

## A speculation's error, tests' ports, and a newcomer's word

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/testing/scenario/speculation_test.go | A speculation that fails on `NOT NULL` is given up, if its operation lacks a parent and has another catalog | The old test was wrong: `ApplyAhead` is for a valid operation, a node passes it only one that the ledger has checked, and it gives the speculation up on any error. The new one is as strict for all that a node can pass. Every other error still fails, and the tables are compared as before. Seed 4101561 passed nine times of nine |
| groups_test.go, invite_test.go, repair_test.go, dialling_test.go, internal/node/fault_test.go | Replicas listen on ports that the system does not hand out | The old helpers were wrong to assume that a paused replica's port stays free. No limit, seed or assertion changed. Port 0 already implied `AnyPort` after a pause, so that hides nothing new, and the test of port 0 still asks for it. groups_random_test.go still pauses and restarts replicas on ports that the system chose |
| drop_test.go, internal/node/groups_synced_test.go | A newcomer must leave a dropped group unsynced | The old tests waited for the bug. Their later assertions are unchanged. The new wait can end before the newcomer has vouched, so by itself it is weaker, but groups_synced_test.go and the new test of a stale peer also demand that the group is unsynced |

## Columns by position

A tester who did not make the change read its diff.

| files | change | verdict |
| --- | --- | --- |
| bug_position_escapes_check_test.go | The marked test moves to migration_test.go | The old test was right, and its body is unchanged. It accepts any error from the view, but the new test beside it demands the right one |

## An undone completion, accepted restores, and more puppets

A tester who made none of these changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| bug_lost_source_leaves_members_waiting_test.go, filling_test.go, internal/sync/wire/wire_test.go, check/liar/message.go | The marked test is back, and `TestMembersWhoseOnlySourceHasLostItsDiskAnswer` is gone | The removed test demanded an answer that is wrong if an absent device has the rest, and a new test demands the wait in that case. The other three files are byte for byte as before the fix. The marked test keeps the fault that is noted above: its source never returns, so no sound fix could pass it |
| catchup_test.go, internal/cli/testdata/copy.txtar, sqldriver/restore_test.go | Cases for files that finish a download, accepted restores, early copies and the driver | Only additions. The early copy's case reads `catching-up.json`, and does not show the wait itself |
| internal/core/ledger/bug_crowded_witness_lets_revoked_read_test.go | 24 puppets in place of 16 | The bug is still open, and a later fix had left 16 too few to show it. The assertion is the same, and the test fails at it. More puppets ask more of a fix |
| drop_test.go, internal/node/groups_synced_test.go | A second reading: a newcomer must leave a dropped group unsynced | The same verdict as above. The old tests demanded the bug, and no later assertion changed |

## A hub's lost tail

A tester who did not make the change read its diff.

| files | change | verdict |
| --- | --- | --- |
| filling_test.go | The body of `TestAHubsRepairDoesNotEndWithoutAGroupThatItHasLost` became a helper of three tests | The old test was right, and is as strict. It passes the same three rows, skips the one new branch, and has the same assertions |

## Copies' sources, and the rowids of deletes

A tester who did not make the changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| bug_copy_check_misreads_names_test.go | The marked test became a table in migration_test.go | The old test was right. Both its cases are there with the same outcomes, beside eleven more. Stricter |
| bug_local_rowid_test.go | Three `DELETE`s and the line with `generate_series` moved to sqlite_test.go, and `UPDATE`s took the `DELETE`s' place | The old tests were right. The moved statements must now pass, and the deletes also have rows to pick, so two search for other words. The marked tests keep all their other lines. As strict |

## A table's only policy

A tester who did not make the change read its diff.

| files | change | verdict |
| --- | --- | --- |
| internal/core/schema/policy_test.go | Two sole policies that read a key column must now be refused, and each has an accepted control | The case with only `others` demanded the bug. The one with `loose <> ''` was sound under `NOCASE`, where no other text equals the empty one, so its refusal is a cost of the fix and not a mended test. Both still assert an exact outcome |
| bug_sole_policy_hides_row_test.go | It became a test in migration_test.go that demands the refusal | The old test was right, and passed on that same refusal. The new one is stricter, and adds a `UNIQUE` column. It sends the policy as a statement, and policy_test.go covers a whole schema |

## The note of whose holdings a file was made for

A tester who did not make the changes read their diffs.

| files | change | verdict |
| --- | --- | --- |
| internal/store/opfile/notes_test.go | The unknown kind of note is 7, and the round trip has the new field | The old case became wrong once kind 6 existed. The new one is again the first unknown kind. As strict |
| bug_others_file_fetches_old_group_test.go | It moved to drop_test.go, unmarked | The old test was right. Its steps are unchanged, and a file for the device's own holdings must now fetch the group. Stricter |
| check/wire/decode.go | Kind 6 is accepted | It follows the protocol, and demands 32 bytes. Other kinds are still refused. As strict |

## What a past view holds for a term

A reviewer who did not make the change read its diff, and [tried the engine](bugs/past-view-model-holds-outsider.md).

| files | change | verdict |
| --- | --- | --- |
| check/judge/view.go, check/model | In `viewFrom`, an operation that is in `from` but not in `at` is not live for a term | The old model was wrong, since a view applies only the operations of `at`. The same views are judged, each still against one exact digest, and the barriers of `from` count as before. As strict |
| check/judge/epoch.go | `replay` also calls `withoutChanges`, so an imported operation of a group that the replica does not follow gets the same mark | A term could count it only for an insert in that group. Such an insert has lost its changes too, or else breaks `groups`. No expected row or hash changes. As strict |
