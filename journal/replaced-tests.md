# An independent check of the tests that rules 2 and the floor replaced

**The problem.** The floor, the journal, lives, membership in the root and one-operation schema changes deleted or renamed some 160 tests. A fault test may be replaced only by one as strict,
and an independent check must confirm that. This is that check. It covers the commits from 41789654 to a2a3ba63, and leaves out `check/`, which has its own.

**How.** The diff of the tests was read, and the names of the tests before and after were compared. Each renamed test of a bug was compared with its old body.
Fixtures that had been pinned to one rules number were switched to the other and run. The slow model's own changes were not reviewed line by line.

## Tests that the rule for a value's last copy has changed

[The sixth check](#a-sixth-independent-check) read these. [The rule](custody-of-values.md) has the reasons.

| test | change |
| --- | --- |
| cli/testdata/values.txtar | It demanded three of the bugs: success for a backup that lacks an own value, a replaced backup once a row is deleted, and a skipped value. It now demands the opposite of each |
| `TestADeviceThatLeavesAGroupHandsItsValuesOver`, and the story `leavingWithValues` | The leaver has a short `--erase-after`, since a hand-over now takes that wait. No assertion changed |
| The story `valueQuota` | Its import may fail, as one must that a quota cuts short. The bound on what is held is unchanged |
| `TestAPeerGetsNothingOfAnotherGroupAndFreesNothing` | The liar ends by claiming both values, since only a peer's last word counts. No assertion changed |
| `TestABackupDoesNotFailForAHandleThatTheDeviceHasOnlyCopied` | It also excused a handle's first write to a plain column, which was the bug lost-plain-value-passes-verify. That bug's test has a real copy to a plain column |
| `TestHandlesThatNameNothingDoNotHoldUpOthers` | It allows for the second file of settings |

## Where strictness was lost

| what was lost | what restoring it showed | now |
| --- | --- | --- |
| `TestEndlessBacklog`, deleted with the old gate | **A wrong answer, with no liar.** A replica that was level with a stale neighbour said `synced` after 60 s, while its hub was still delivering | Fixed by `node/lag.go`. The test is back |
| Four cases in `netting_test.go` expected 5 where they had expected 405 | **A loss.** The 400 was in no row, and was not listed as a conflict | It is listed as stranded, and the tests say so. The count is 5 until someone settles |
| Nine more stories of the old gate and of dropped groups: stalled peers, broken links, proofs, strangers, an accepted disk | All held | `node/catchup_test.go` plays them against a real floor |
| The tables' searches of crashes, small caches, speculations, past views and groups ran under rules 1 only | All held | They also run with raises, or under rules 2, against a fold from nothing |
| The histories of grants and revocations ran under rules 2 only, since they take the default | All held | `TestRandomHistoriesUnderRules1` |
| The stories of concurrent views and triggers that were pinned to rules 1 | Under rules 2 each gives the same answer or fails clearly | The five in which a name could be captured run under both |
| Three stories of unfetched groups revoked a key of another group, which no longer needs them. One failed, and two had become empty | All held | They revoke a key of every group |
| A copy whose record cannot be saved | Held | `TestACopyWhoseFloorCannotBeSavedSaysSoUntilItIs` |
| Nothing caught references that a schema transaction failed to renumber | The planted fault loses a count after a revocation | `TestACascadeAfterASchemaChangeIsNotSavedAsADelete` catches it |
| `TestAFileWithTheRestCompletesAGroupThatACutLogBegan` was given an easier start | **A wrong answer.** A hub whose group was empty passed on a cut member's part as whole | Fixed, and the test is as it was. The wider case is [a stated limit](bugs/fixed/working-hub-passes-on-part.md) |

## Replaced by tests as strict

- **Torn writes and damage.** The guesses from the log's bytes are gone. The new tests spoil every sector of both files, for own and others' writes, and demand that a saved write is kept or named. A save whose fsync failed may now be absent, which no promise forbids.
- **Request ids.** The ring's tests became the journal's model under faults. Hooks on the log's fsync moved to the journal's, and aim at the same moment.
- **`TrustOldDisk`, `KeepAll`, `CopyUnnoticed` and `new-key`** in tests only spell out what `Offline`, an empty cut, a plain copy and an empty folder used to mean.
- **The tests of fixed bugs** keep their stories. Those that changed are stricter, or end in a settlement or a refusal that was chosen on purpose.
- **Rowids.** The refusals are gone, and the tests ask for the same answer before and after the commit.
- **The fold of old moves of counts** lost its scripted tests with their writer. In 32 random histories that the released program wrote, with such moves, this build had the same rows and hashes on every device.

## Weaker, on purpose

- An ordinary start answers within five seconds though a peer delivers. Notices, moves of counts and the ring are deleted with their tests.
- A revoked key is shown credentials. A former member's log is sure to convince it only in an ordered history, and otherwise an alert tells it.
- A restored founder needs `AcceptOldDisk` to write in a group that has no follower, so `TestRandomStarts` no longer tries that start unaccepted. The floor's judge lets an accepted run cut where nothing is known to be missing.
  Its other new excuses apply only to full disks, which it did not play before.
- A hub names `*`, and not the group, when a cancelled opening hides one.
- Eight open bugs became stated limits, and so did a part of `slow-seeds`. Their tests assert only that nothing is erased and that someone is told.

## Not restored

- The ledger's `newPartitioned` stories stay under rules 1, since they use a grant as their write in a group. Eleven of them fail under rules 2, where that grant goes to the root. So cuts across groups have fewer stories there.
- Its `newGroup` stories run under rules 2 only. They passed once under rules 1.
- `TestAGroupStaysSyncedWhenItsFirstWriteComes` tested a grace period that no longer exists. The wait for a group's carrier is covered only by the floor's search and the acceptance tests.

## A wrong guess

The same 90 statements gave different rows under the released program and under this one, in 1 of 16 histories. The released program also differs from itself there: a `UNIQUE` tie goes by the operations' ids.

## Two failures that did not come back

None of the causes below is proved.

- `TestADeviceThatIsRestoredFromAnExportWaitsForAPeer` once waited without end for a hub that had resumed, and then passed 120 times. The acceptance tests are now six processes, whose ports could overlap, and a hub that loses its port resumes where nobody looks. Each process now claims a block of ports. If the wait comes back, suspect the product.
- `TestConflictsAreSettled` once left its last conflict undismissed. It pressed the first button of that name while the page was being redrawn. It now presses that conflict's own button, as it does for the others. Its assertions are unchanged.

## A test that outran its own deadline

`TestKillUnderLoad` once said that no write was acknowledged, under the race detector at a load average of 130. We suspected a rare hang, and about 185 further runs passed, most of them on one core.
Six copies at once on three cores, under the race detector, failed in three of the first five runs that ended. The test's three minutes cover all five rounds, and it timed nothing, so we timed each round of one such run:

| round | writes so far | until the acknowledgement, s | checking two folders and restarting, s |
| --- | --- | --- | --- |
| 1 | 449 | 0.4 | 5 |
| 2 | 1,562 | 0.7 | 16 |
| 3 | 4,672 | 0.6 | 49 |
| 4 | 16,415 | 1.1 | 109 |

The fifth round began after the deadline, and never sent its write. The test opened each killed folder in its own process, which the race detector slows, while three processes without the detector went on writing.
So each check left about three times as much for the next. No acknowledgement that we saw took more than 5.3 s. Reading the steps, the saves and the links for a lost wakeup found none.

The test now copies each killed folder, restarts at once, and makes the same checks on the copies when the load has ended. Its limit, its load and its assertions are unchanged.
A process is down for less time than before, but it now starts from the folder as the kill left it, where the check used to close the folder cleanly first.
A failure prints each process's last refusal, its status and its goroutines.

## A slow query under the race detector

Under the race detector, the query of `TestATransactionInOneCallOutlastsAMemberWhoKeepsWriting` took most of the product's ten seconds, at 4376b9f1 too, and was interrupted three times on a busy machine.
It now counts 100,000 rows there, which still takes longer than the 500,000 of an ordinary build.

## A second independent check

It covers the changes of the last three sections, and those to `check/` from 4376b9f1 to 01bbb39a. Three tests had become weaker. Each was tightened, and the product passed.

| change | what was lost | now |
| --- | --- | --- |
| 01bbb39a, `TestKillUnderLoad` | It opened the copies with `TrustOldDisk`, which would excuse a folder that a kill had left old. That was found by reading | The copy bears no sign of being one, and is opened as the folder was |
| 20da7490, the last conflict | A script's click needs no label, focus or keyboard, and nothing else pressed "Dismiss" | It waits until one such button is left, and presses it by name with the keyboard |
| 19e2cbd3, `catches-up` | A replica could answer early though a peer had been down all along, if it lacked nothing. P33 still forbids that | The judge forbids it again, and has a test of that rule again |

The rest of the change to `catches-up` follows P33, which changed on purpose. A start gives up after 4.5 s and not 5 s, and may be unsynced while a peer delivers.
A planted patience of 0.5 s breaks the restored rule when one replica is restarted six seconds before the other, and the real build holds. The usual faults seldom keep a peer down so long, but the story "a start waits for a peer that is away" catches that fault too.
Our first planted fault was caught by neither. It shortened the wait in `gate.review` and left the deadline, so probably nothing woke the gate in time.

These are as strict as before:

| change | how we know |
| --- | --- |
| 55f0d5f3, the slow query | The test takes 12 s under the race detector, and 2.4 s without. With the rerun taken out it fails 3 times of 3 under the detector |
| 20da7490, the ports; 95a10b73, the race lanes | No assertion changed, and the same packages are raced. The acceptance packages are now listed by name, so a new one must be added to `.ci/run` |
| 5dd19b9f, the ledger's search | The old equality now binds `Membership`, and `Access` must equal the model's new rule. A revocation that overrules nothing is caught. Locking out a recruit whom the cut keeps passes `TestRandomHistoriesOfMembership`, and is caught by `TestARenewedAndRevokedGranterDoesNotReadThroughAPuppet` |
| 3b615303, `answer-before-log` | The fault and the promise that must break are the same, and the run tests the check, not the product. The margin is thin: our run broke `saved` twice in 1,636, where the author's had 16 |
| `check/model` | Every read and hash must still equal the model's one answer. Its shortcuts for anchors skip only writes that cannot reach the other's time. `last-arrival-wins` is still caught. The fold of lives was read beside the old fold, and not against each line of the protocol |

The floor's judge has three excuses. Two apply only to full disks, which it did not play before. The one for an accepted run is a looser rule, chosen on purpose, and docs/api.md had not stated it. It does now.
Faults were planted at the edge of each excuse, and the usual 3,000 stories caught them all:

| excuse | planted fault | stories |
| --- | --- | --- |
| An accepted run may cut in a partition that it has never filled | It cuts though something is missing | 37 |
| | The acceptance outlasts its run | 5 |
| | Any run may cut so | 3,000 |
| A restart forgets what a full disk could not save | The floor is not saved though there is room for it | 9 |
| A file does not count if either disk was full | No file counts | 58 |
| | A replica that cannot save says that it follows | 15 |

**The bound on named branches.** docs/protocol.md was enough to write the rule of 22848f0a into `check/model`. A liar now names 16 branches and then one more, in each way of delivery but through a merge.
The product took the 16 and refused the next, with and without groups, and took all 17 under rules 1. With the bound taken out, the liar's record and the model each caught all six attempts. No attack reaches the bound through cuts, withdrawals or puppets.

## A third independent check

It covers the changes that their authors listed during the work on cost. Each diff was read. Faults were planted only where that is said.

| change | what was lost | now |
| --- | --- | --- |
| c6384e0b, the roll call | The test of an idle replica no longer went through `reviewPeers` | It does again, and catches a planted step that drops the time that is due |
| 729b613e, a copy beside two working members | Its wait became ten seconds on purpose, as docs/protocol.md says. The table counts in minutes, and passed with a planted wait of 1 ms | A test counts the seconds, and catches that |
| `TestAPeerGetsNothingOfAnotherGroupAndFreesNothing` | It allowed `Have` as well as `Spare` and `Unnamed` | It forbids `Have` |
| bda71382, a grant from a group counts once it has arrived | The eavesdroppers' second control failed, and the puppets in the group were no longer let in before their revocation | That key must get nothing from the hub, and the member's grant but nothing later from the member. An older grant gets nothing. A control and two puppets have grants in the root. The old rule, planted, is caught |

These are as strict as the documents allow:

- **The other tests of bda71382, and 8377de5a.** The added file is the documented cost of the fix. New tests refuse the key without it, and serve it over a link.
- **The stories' judge (322b066a, ac446e9a).** One excuse needs a full disk, and the other a status that says what is lacking. The second takes any reason, and does not check that it names the group.
- **`check/wire/compact.go`** follows docs/protocol.md field by field. It does not insist that a spare half byte is zero, and it reads only the product's own exports.
- **048db93a and ee05a702.** The liars' frames now take a step for each link, with no assertion changed. The rule for strain changed with its mechanism.

These are weaker, on purpose:

- **Stripes (d9d01834).** An operation may cost 1,000 bytes where it could cost 750, and the test among liars bounds bytes and no longer second copies. Delays must be shorter, and without second copies the bar is 500 bytes. A replica that is behind may show 128 heads, not 32.
- **`.ci/run encrypted`** leaves out eight tests, which run unchanged on plain disks. So salvage on a nearly full encrypted disk has no test.

## A fourth independent check

### Changed tests

| change | verdict |
| --- | --- |
| 048db93a, a liar's frames arrive in the next step | As strict. Every actor steps before any frame is delivered, and no assertion or time changed |
| 048db93a, the canary is `FADDD` | As strict. The canary only proves that the listing has arithmetic on floats. The pattern for fused instructions is the same |
| `pace_test.go` | It follows a changed rule, in as many phases. A strain no longer outlasts a share of 0.4, and a lag is told apart from a short processor. It is no fault test |
| 602354b2, the page with fifty queries | **Looser in time.** The same 200 writes must give the same 50 results, but they had one minute and now have one for each ten. No fault is played, and no document promises that time. A hang is still found, and a page that is ten times slower is not |
| 3a36d4df, the thief repeats its revocation | As strict. Only the setting-up is repeated, and the hubs get the same operations in the same orders. It would put up with any passing refusal, and not only that for an unfetched group |
| 15f691dd, the stories' judge | Two excuses are a little wider. A damaged folder may serve what it has if it knew of no peer **at its start**, and must still say why. A reader that is revoked before its list is judged as one that was revoked before its link |
| 4bd808aa, SQL outside the step's lock | Stricter, since a real operation must now be relayed while the SQL runs. It catches a planted lock that is never let go |
| 28c7c45b, a population's writers | The same four assertions, for a changed model of the lab's traffic |
| cf901196, a handle that is copied out of its group | A story with real processes took the unit test's place, and catches a planted census that ignores the group. Cells that are no handles at all are no longer tried there |
| The story of another group's values | It asks that an outsider has heard of no handle before the outsider itself offers it, and not afterwards. docs/values.md states that limit. The contents must never arrive |
| 78bcbc48, the tables' tests | Two calls of `integrity_check` went, but every `expect` now makes one through `Audit`. The race detector no longer watches SQLite's own code in this package |
| The browsers among liars | A liar that was dropped at once now counts as linked. In return each flooder must have been linked, which nothing checked |
| The tests of the frontier, the step's length and the threads | Their figures follow rules that changed on purpose. None is a fault test |
| `TestNoLiarCanKeepAReplicaFromShowing`; 9c078e97, a change that reads no leaf | Stricter. The first allows a second where it allowed a minute, and the second adds deletes |
| 71ee4653, an author that has left | It follows a changed promise: the author erases its own values only once it follows again. It adds others' values, and a second liar |

### The tests of 4376b9f1, file by file

The names of that release's tests were compared with today's. Each name that is gone was matched with a successor, or with a mechanism that was deleted. Bodies were compared where a row says so.

| file | what became of its tests |
| --- | --- |
| `keptnotices_test.go`, 603 lines | **Two were lost,** which bound the cost of planning a revocation and need no notices. They are back in `plancost_test.go`, and pass. The other 23 are of notices, and of grants that count when they are only shown. Both are gone |
| `notice_test.go`, 536; both `notices_test.go`, 250 | Deleted with notices. `access/outsider_test.go` and `groups/outsiders_test.go` keep what they were for: a revoked key stays out, whoever retires or floods, and nothing else locks a member out |
| `gate_test.go`, 598; `doubt_test.go`; `groups_synced_test.go` | `waits_test.go`, `catchup_test.go` and `rollcall_test.go`, as above |
| `torn_test.go`, 287 | The bodies were compared for five. Stopping short, setting aside, naming and the times of receipt are still asserted, now for four kinds of save. The guesses from the bytes are gone. One test still spoils the release's record of a loss |
| `crash_test.go`, `memocopies_test.go`, `replica_test.go` | Preallocation, copied memos and the ring are gone. The same searches of every crash point run on the journal |
| `sqlite_test.go`, `netting_test.go` | Rowids and moves of counts, as above |
| `retyping_test.go`, `theft_test.go`, `pastview_test.go` | Six tests of causes look deleted, but run from `TestUnderRulesOne` |
| `groups_test.go`, `groups_rights_test.go`, `retry_test.go`, `drop_test.go`, `intent_test.go` | No test is gone |
| `planted_test.go`, `invite_test.go`, `action_test.go` | They tested guesses at the right grant and the right cut. A device now uses only grants that it has accepted, and signs only the cut that was shown |
| `engine_test.go`, `leaf_test.go`, `push_test.go`, `history_test.go` | Stripes, as above |
| the `bug_…_test.go` files | Fixed bugs and stated limits, as above. They were not compared again |

**Two edits to the outside check** (ec35af83) had an independent check. Tearing only the files that lose a sector is stricter, since the folder no longer looks restored.
The one refusal that is now allowed is the documented one, and only for a backup that was made during a catch-up.

## A fifth independent check

### The other files that shrank since 4376b9f1

No case was lost, so none was restored.

| file | what became of it |
| --- | --- |
| `ledger/write_test.go` | `TestCredentials` moved to `access/access_test.go`, with all six forgeries. The rest only follows renamed calls, and the rule that a grant is accepted first |
| `liar/liar_test.go` | The test of a population moved to `population_test.go`, with its four assertions |
| `model/fold.go` | It was split into `life.go` and `hiding.go`. Each old rule was found there: anchors, ends and causes, sources, claims, filters and references. Rules 1 are the case of one life |
| `check/model/model.go`, `rows.go` | They were split into `order.go`, `causes.go` and `lives.go`, and the cached states are gone. They hold no case of their own. The runs that begin under rules 1 still hold every read to the model |
| the `bug_…_test.go` files | Each test's body was compared with its nearest successor's. Those of open bugs ask the same. Those of fixed bugs keep their stories, or end in a refusal or a settlement that was chosen on purpose. Those of notices were matched by name only |

Three successors ask less than the expected failure did. `many-lost-groups-unheard` has its 70 grants in the root, so grants that were made in groups under rules 1 keep the bug, with no test beyond 30 groups.
`sole-source-holds-gate` still waits in one of its three cases. The two tests of a split row now meet a refusal, and no longer split the row.

**`liar/gateway.go`** makes the lab's traffic, and judges nothing. While its writers are behind, they ignore their link's silence, where a real replica would soon show every head.
That assumes that a real device has other links which keep it busy. It makes the traffic after a surge easier, so a figure for recovery with simulated writers is no proof for real ones.

### Changed tests

| change | verdict |
| --- | --- |
| The judge lets a restored replica with a full disk wait for a peer that is down | A second reader agreed, since P33 demands that wait. As with a partition, any absent peer excuses the wait, even if two whole members are up |
| 9a56792c, the frontier's fixture also narrows the room that waiting earns | As strict. It shrinks a new limit as it did the old one, no assertion changed, and `waits_test.go` uses the real limit |
| 160b9594, `LONG_TESTS` | As strict in `.ci/run`, where each full count is the old default. A plain `go test` now plays fewer seeds, and no run of the outside check under load |
| a52c7671 and 3e6f3213, split files and shared helpers; e3a19d86, states that are released sooner | As strict. Every line of the split files is still there, and no assertion changed |
| 765d07eb, the model of erasure | Stricter. A fifth replica has both a wrong clock and a liar, and the old design must now fail |

## Tests of the clients that changed with their fixes

| test | change |
| --- | --- |
| `TestATransactionDoesNotSpanThePool` | It leaves its transaction open on a `Conn`, since a call on the pool that does so now fails, which a new test demands. It keeps no idle connection |
| The test of arguments in `acceptance/calls/db_test.go` | It expects a time as SQLite spells it |
| "a live query carries on after SIGKILL" and "SIGTERM" | They also demand the update that says that the connection has broken |
| Those two and "a live query says which groups it covers"; the root's `Example`; `TestATheftAndItsUndoing`; mobile's `watch`; the live queries in acceptance's `groups_test.go` and `values_test.go` | They skip an update that only says that the replica has ceased or begun to be synced. They ask for the same rows in the same order |
| `TestATransactionInOneCallOutlastsAMemberWhoKeepsWriting` | Its set-up is shared, and it also runs with `SAVEPOINT` |

## Tests that adjustments replaced

| test | what it expected | now |
| --- | --- | --- |
| `TestAWriterWhoMayNotTieTheLivesStillDeletesTheParent` | The bug root-delete-splits-merged-row: a count of 405 fell to 5 | `…MayNotDeleteTheParent` expects a refusal that names the row, and 405 before and after |
| `TestDroppingAForeignKeyChangesNoCount` | The drop succeeded, and took an unsettled conflict off the list | It is refused until the row has been entered again, and the conflict stays. The same count is then demanded |
| `TestNoRowThatShowsIsChangedByAConstraintThatSeveralFoundersDrop` | Every drop succeeded at once | A refusal must change nothing, and must name a row for which the test's own record has a hidden insert that is no older. Only that row is entered again, and the drop must in the end succeed. The seeds and the assertion are the same |
| Four cases of two tests in `netting_test.go` | A count of 400 that a thief had moved or deleted was in no row after the revocation, and not listed | It must be listed, as in those tests' other cases |
| `valid-taken` in check/judge | A shelter's delete was never refused, though it split another organisation's task | It may be refused, if the error names a row of several lives that people have pointed both at the removed parent and elsewhere, and its reason is true of that row. Ties excuse nothing. The workload is the same |
| `hasChanges` in check/judge | An operation could begin with ties | It must have exactly its transaction's changes |

## Tests that the confirming of cuts replaced

| test | what it expected | now |
| --- | --- | --- |
| The story "a grant from a new granter waits to be accepted" | The bug planted-grant-chosen: `keep_none` of a lead at once cancelled work of a volunteer who stayed a member | That call must be refused. The same cut is then given by `tips`, and the same rows are demanded |
| `revoke` in testing/scenario's random histories | A cut cancelled other members' work unconfirmed, and kept all though a mark had not come | It confirms the bystanders that its dry run lists, and adds `partial` after that refusal. The seeds, and the comparison of the dry run with the effect, are the same |
| `floodTown.revoke` in acceptance/rows | The same of `keep_none` | It gives `CancelBystanders`. The same rows are demanded |
| `actHonestly` in core/ledger's random histories | The bug keep-all-recuts-old-group: the founder could keep all of a key's work while a standing revocation's mark had not come | After that refusal it adds `partial`, as the refusal asks, and the revocation must then succeed. The seeds and the assertions are the same |

## Tests that the app's first counts replaced

| test | what it expected | now |
| --- | --- | --- |
| `TestTheAppRestoresANoteThatAnothersFirstCountHasCleared` | The write behind restored-note-beats-newer-note | `TestTheAppTellsOfANoteThatAnothersFirstCountHasCleared`, which it had replaced, is back unchanged |
| `TestTwoFirstCountsAddUpWithoutAConflictAndKeepAFirstNote` | No conflict, and the note back by that same write | `TestTwoFirstCountsAddUpWithoutAConflict` demands no conflict, and the notice. `TestBugAFirstCountClearsAnUnseenNote` demands the note, and is expected to fail |
| `TestAStrandedChangeMovesToAShelterThatLacksItsRow` | The blank insert behind moved-first-count-wipes-note | `TestAStrandedChangeWaitsForItsRowAndKeepsAnUnseenNote` demands a refusal, then the same move, and the note. The old case of a delivery is `TestBugAStrandedDelivery…`, and is expected to fail |
| `TestADeliveryToAThiefsItemIsWarnedOfAndCanBePutBack` | That same insert | A person enters 1 of the item first, and the move must make it 61 |
| `TestTheAppWorksWithGroupsAndDoesNotGuessAnothersHeadcount` | 4 unsent changes | 5, of which one begins the headcount. It waits for the count before the note, which would otherwise race to make the row |

## Tests that the fixes of files and transactions changed

An independent check read each of these, and found it as strict but for the one answer that is left out.

| test | what it expected | now |
| --- | --- | --- |
| `TestATransactionIsRefusedIfItWritesOverARowOfAGroupThatIsRegained` | The bug regained-group-saves-half-transaction: its second commit passed | That transaction also has an update, and must be refused |
| internal/testing/released, for d1b82ab3 | One recorded history has the bug deleted-row-history-differs | That answer is left out, with nothing in its place there. The bug has its own test |
| `rowfiles.txtar` | Texts that look like numbers were printed bare | They are in quotes |
| `TestAValueIsStoredAsItsTypeOrRefused` | A quoted `7` under a bare header was a number | The header is quoted too |

## Tests that changed with the one rule for old disks

An independent reader judged the first form of these changes. [The sixth check](#a-sixth-independent-check) read the tightenings that followed, and the last two rows.

| test | change | verdict |
| --- | --- | --- |
| Those that asked a copy or a cut log to answer without its peers, in internal/node, acceptance/catchup, the scripts, e2e/terminal and check/story | They demand the refusal, and then the answer once the peer or the owner has come | As strict, or stricter |
| The judges of answers in internal/coverage, testing/stories and check/judge | They have lost excuses | Stricter |
| The judges of recovery in both searches | A wait may be put down to a member who is away. The story is then played again with everyone back, or that member revoked, and must recover by d1b82ab3's conditions. The floor's search also excuses a folder that has had an operation which no disk has any more, and lets a hub's owner speak twice while a reader is away | As strict once nobody is away. An answer without that operation breaks `goesBack` in the same judge, and one word would be [give-up-waives-other-groups](bugs/fixed/give-up-waives-other-groups.md) |
| check/local/owner.go, and `missesDestroyedWork` | The check plays the owners | **Less strict** on `recovers`. An owner speaks only for a device that the check has destroyed, or once every replica lacks an operation of a lost disk. An export may be refused only by a disk that lacks an operation which it had. A destroyed device cannot be told from one that is away with a write |
| `TestAFounderThatPassesByLeavesAGroupAsItWas` | None | As at d1b82ab3 |
| `TestRandomStarts` | If the founder's lost disk was the north's only follower, every member of the north comes back before the north must be synced. No owner speaks | **Less strict** while such a member is away. `TestANewcomerDoesNotVouchForAGroupThatItsHubLacks` shows the wrong answer |
| `TestDamageToACancelledOperationIsRepaired`, `TestTheFirstStartRepairsALargeLog` | They need an import or the owner's word | Each shows that an answer would lack the device's own revocation or notes |
| `TestAnothersStrandedOperationIsKeptWhenItIsGivenUp` | It needs the owner's word | **Less strict.** The floor knows only the lost head. `TestACancelledHeadThatIsLostMayHideLiveWork` has a live note below such a head |
| Tests that set `TrustOldDisk`, and the lab's `new-key` | They accept the disk, or say that the key is new | The state that they left is gone with the option |
| The random runs in acceptance/groups | A paused device comes back only if it has been linked to a restored one that waits, and is paused again once that answers | **Less strict** by that much. Such a device may alone have the restored one's write |
| `TestAnOptionThatIsLeftOnAcceptsNoLaterRestore` | A command also runs after the restore | Stricter |

## Tests that changed with the lists of keepers

[The sixth check](#a-sixth-independent-check) read these.

| test | change |
| --- | --- |
| `TestAMembersWordThatItWaitsDoesNotHoldARestoredFounder` | The member that waits is now the log's real one, so every member is linked, as in the bug's story. With a member away, the old form demanded [a wrong answer](bugs/fixed/copy-goes-by-waiting-relay.md) |
| `TestAnOldHubGivesNoUnmarkedAnswerWithoutAGroup` | The south's member trades by files. The old form demanded answers from the root while a past peer was away. `TestAnOldHubAnswersForNoGroupWhileAPeerMayHaveItsWriteInTheRoot` has that story, with a write in the root that only that peer has |
| `TestACopyThatHasCaughtUpInOneGroupStillWaitsForTheOthers` | The write that must be refused is in the south, which lacks the device's write. It was in the north, which is whole |
| `TestATicketIsNotHonouredUntilItsGroupHasBeenSynced` | The device that joined always syncs, and comes back with the hub. It had been closed at once, and the restored inviter rightly waited for it whenever their link had opened first. The assertions are the same |
| Helpers that ask whether a replica holds an operation, in internal/node, acceptance, released and check/agent | They use the stale form of the call, which answers as the plain form did |

## A story that the refusal of transactions in parts changed

The story "they do so under rules 1" sent a new column and its trigger as one transaction, which [is now refused](bugs/fixed/schema-transaction-arrives-in-parts.md). It sends them as two, which makes the same two operations. Its assertions are unchanged.

## Two tests of the frontier that held a silent author back

`TestNothingIsHeldBackForLong` demanded that a write is still held after 31 s while a liar keeps the replica busy, which is [the bug](bugs/held-writes-show-late.md). `TestABacklogOfHeldOperationsDoesNotFillTheWindow` has two authors stand for a crowd.
Both now tell the replica that it is taking a crowd's backlog. Their assertions are unchanged.

## Tests that ties and partings changed

`TestADeviceThatMayNotKeepAnOldRowOutRefusesToSubmitTheDrop` now founds its database under rules 2, with the same story and assertions.
Under rules 3 the old row is [parted](ties-and-partings.md), so there is nothing to refuse.

The tests of many stolen keys now also run under rules 1, where they expect a refusal, raise the rules, and go on as before.
Under rules 3, the depot's judge of rows lets an insert's NULL lose to another insert's value, which is the rule for blanks. It is unchanged under rules 2.

## The test of a folder with an invalid operation

`TestBugHonestWorkAfterAnInvalidOperationReachesOthers` asked a bare ledger to pass on a write under its old id, which [no fix can do](bugs/fixed/invalid-ancestor-strands-work.md). The test of that name in internal/store/replica asks that another replica show the write's rows and the same hash, and that the invalid row be gone.

## Tests of cuts and top-ups

`TestBugATopUpThatHadNotHeardOfARevocationLetsNobodyBackIn` signed its top-up by hand. It now takes the body that an honest device gives it, [with a base](bugs/fixed/concurrent-grant-readmits.md), and asserts more.
Two revocations in `TestNoFailedOrInterruptedRead…` and one in replaced-grant.txt cancel the work of a [former member](bugs/fixed/cut-cancels-leaver.md), and now confirm that.
`TestARevokerIsToldOfAConcurrentTopUp…` and the command line's script "partial" needed a concurrent grant that stays live. They now grant another role.
`TestBugAHandoverMakesAThiefsValueLast` is the first story of `TestAThiefsValueThatAHandoverHasCopied…`, which also settles the conflict.

## The test of a second link for credentials

One link now takes the grants of 1,100 groups, so `TestTwoMembersOfMoreGroupsThanOneLinkTakesGrantsForConverge` is renamed `TestTwoMembersOfOverAThousandGroupsConverge`, and is otherwise unchanged.
`TestTwoMembersWithMoreCredentialsThanOneLinkTakesConverge` holds the second link, and fails if the link is not renewed.

## The reserve

`TestACoordinatorWhoseReserveIsSpentRevokesTheRestAfterATopUp` is gone, since [that reserve is no longer spent](bugs/fixed/reserve-too-small.md). The test beside it asks for 1,000 revocations, where this one asked for 700.

## A sixth independent check

It read the diffs of existing tests, judges and models from d1b82ab3 to e946c47a, and so covers the section on a value's last copy and all those after the fifth check. Each `TestBug…` that went was compared with its successor.
The model's conflicts were read beside docs/protocol/tables.md, and agree with it. The models' new files for ties, partings and disarmed policies were not. What is not named below is as strict, or has its verdict above.

| what was lost | now |
| --- | --- |
| Every run of the outside check under rules 2, since it takes the latest rules | `TestRules2` is back. Its first run showed that restored replicas waited for good for the check's attackers, in `TestPromises` too. Both passed with f5155e94 |
| The ledger's random histories, and those of forked granters, under rules 2 | They run under both numbers, and pass |
| `valueQuota` put up with any outcome of its import | The import must name the quota |
| "they do so under rules 1" no longer sent the one transaction | It must be refused first |

`TestRules2` also broke `valid-taken`, 1 and 3 times in 18,000: rules 2 now [refuse a request that needs a tie](ties-and-partings.md), which d1b82ab3 took.
The judge allows that refusal under rules 2 alone, for a row of several lives that point different ways. **That is less strict than at d1b82ab3.** It has since had [a second reader](#a-seventh-independent-check).

These are weaker still:

- **Rules 2 elsewhere.** The simulator, the outside check's groups and scenarios, and the other tests that take the default now run under rules 3 only. `TestChaos`, with its groups and its restores, passed once under rules 2.
- **held-back-proposal and concurrent-grant-readmits** failed under rules 2, and their successors pass under rules 3. A database under rules 2 keeps both, and neither has an expected failure there.
- **Successors that end in a refusal,** where the expected failure asked for the result: the two of many keys and the schema transaction under rules 1, the two of merged limits under rules 2, and the upsert of JSON. The last also refuses a form that `TestAnInsertsJSONStaysJSON` had demanded.
- **The lists of keepers.** The first three tests of that section ask less: two no longer demand an answer while a peer is away, and one no longer a refusal in a group that is whole.
- **A spent reserve.** Nothing in reserve_test.go shows any more that a top-up renews one.
- **`.ci/run`.** The race detector leaves SQLite's code alone in every stage, and the stage for arm64 has 60 minutes where it had 30.

The floor's judge now lets two followers that were once filled fill each other. Faults were planted at that edge:

| planted fault | the usual 3,000 stories |
| --- | --- |
| Only the reader was filled; only the source was; neither was | All three are caught |
| The reader knows that something is missing | Caught |
| Such followers never fill each other | Caught |
| The source says that it was filled, though it knows that something is missing | **Not caught,** by any test of that package. The same statement names what is missing, so the reader's own guard probably covers it |

## Tests that expected an insert to clear a value

Under rules 3 [a blank](blanks.md) clears nothing. Three tests now run under rules 2 as they were, with names that begin `TestUnderRulesTwo`: the app's notice of a cleared note, the stranded change that waits for its row, and the insert that resets a new column.
The last two also run under rules 3, with the new result. `TestTwoFirstCountsAddUpWithoutAConflict` demands the note, where it demanded the notice of its loss.
`TestAConstraintThatEveryRowPassesChangesNoRowOfSeveralLives` writes its NULL by an update.

## The model of erasure

Its browsers now hear [their site's clock](bugs/fixed/browser-erases-others-value-early.md), and one of them has both a wrong clock and a liar. `TestNoStoryLosesALastCopy` restores the list of erased values too. No seed or limit has changed.

## A seventh independent check

It read the diffs of existing tests, judges and models from e946c47a to 164cc3c5, but no new file of a model or a judge. What is not named below is as strict, or stricter.

- **The five `TestBug…` that went** have successors with the same stories and assertions: the first count, the stranded delivery, the wordy row, the rowids and the seventy groups.
- **The allowance for rules 2 in check/judge/ties.go has had a second reader,** who found that it needs the row's several lives and the documented refusal.
- **The models'** blanks, leaders, former views and dismissals changed together with docs/protocol/tables.md, and their diffs agree with it. The exception for key columns in `formerParent` was not compared with the protocol.

These are weaker:

| test | what it no longer asks |
| --- | --- |
| `TestAThiefsValueThatAHandoverHasCopiedIsAConflictUntilItIsCorrected` | That applying the conflict removes a row which the thief made. Two of four stories now demand a refusal, and delete the row themselves |
| `TestAGroupWithNoMemberStopsNoneOfARestoredHubsWrites` | That a `DELETE` with no `WHERE` succeeds. That form [now counts as a read](bugs/fixed/old-hub-changes-all-in-part.md), so it could be refused wrongly |
| The depot's `judgeRows` | Under rules 3 it skips every NULL of an insert that enters a row. That includes `stock.tag` while it is `UNIQUE`, where a NULL is no blank |
| The successors for the first count and the stranded delivery | They run under rules 3. Rules 2 keep both flaws, with no expected failure and no known issue. Tests hold them as they are |
| `TestTheAppSaysThatItCannotReadAListAndRecovers` | That one statement deletes 72 MB in time. It takes 18, and asks the same of the app |
| `TestATicketIsNotHonouredUntilItsGroupHasBeenSynced` | That the hub alone makes the inviter synced, since the first device now returns too. Both refusals are still demanded |

**Seed 35643 of the floor's `TestRandomStories`,** beyond the usual range, fails by the judge's fault. A founder gives up a write that no device has, and then imports a file whose writer only says that it lacks that write.
The floor rightly ignores that. The judge keeps no record of what was given up, so `noteSource` takes it for news. [It has been mended since](#the-judges-of-old-disks).

## The judges of old disks

No second reader has checked these yet. Where an excuse still reads a refusal's text, the harness's own record must also allow it, so the text can only take the excuse away.

These judges were wrong, and now excuse more:

| judge | seed | what it had missed |
| --- | --- | --- |
| check's `waitsForAnAbsentPeer` | 7101 | A paused peer is as absent as a stopped one. The emptied replica answered 1.6 s after the pause ended |
| check's `judgeEarlyRead` | 41021, with groups | The group's only other follower was emptied just after an ordinary restart, and then answered. Operations whose every disk the check has replaced cannot be demanded |
| The floor's search | 35643, 265110 | Word of a loss that the owner has given up is no news |
| The same | 28594 | A narrowed run whose disk gets room records the groups that it leaves out |
| The same | 37454, 141519 | A folder that is shown an own write of which it has no account counts as restored. Such a story must still recover once the absent reader is revoked |
| testing/stories | 651 | An owner who gives the flags at two starts running has to give the word anew |
| The same | 822, 1325, 1613, 2026 | A wiped device rightly waits for absent peers of its earlier disk, for every member if it has no address, and for the readers of a group that nobody has kept on one disk. Its peers may doubt meanwhile. None of that holds in the second play, with everyone back |

These are stricter:

| test | what it now demands |
| --- | --- |
| check's owner | A replica whose own disk was left alone gets no `accept-old-disk`, and gives up only while it answers. A backup that was made during a loss excuses only that loss, and only once that replica loses its disk |
| `missesDestroyedWork` | A loss excuses no export once it has been given up, or the disk has been emptied. That found [more of a bug](bugs/fixed/given-up-loss-returns.md) |
| testing/stories | Every story in which a member waits and nothing is lost is played again. All must then answer, whatever lies were told, unless the east's key, which has no device, may be awaited. A refusal must name the way out. A peer's drop excuses nothing. That found [two](bugs/fixed/damaged-peer-claims-drop.md) [bugs](bugs/fixed/empty-folders-wait-names-no-way-out.md) |
| The floor's `neverAnswers` | A loss excuses nothing if it was accepted, or lies outside the device's partitions |
| `TestRandomStarts` | Before the north's absent member is back, every device has every row, and doubts only the north |
| `TestDamageToACancelledOperationIsRepaired`, and the stranded operation | The refusal is demanded before the import or the word, and no text decides either |
| The random runs with groups | A paused peer comes back only for a device that the run has restored |

Seed 821 of testing/stories, beyond the usual range, still fails. A hub's one word gives up a doubt, and [by design](bugs/fixed/give-up-waives-other-groups.md) does not also fill a group. That judge allows no second word.

## A cascade that fails halfway

`TestACascadeThatFailsHalfwaySavesNothing` expected the transaction to be aborted, since SQLite could not take that statement back. Every trigger's `WHEN` now calls a function, and SQLite does take it back.
The test now demands the whole rows, both inside the transaction and after it has saved another write. It has had no second reader, and no longer reaches the guard that aborts.

## Last copies and restored waits

`TestOnlyADevicesOwnSoundBackupSetsAWaitThatItsOwnerHasNotChosen` expected a restore to bring back a wait of one hour, which was [a bug](bugs/fixed/old-backup-shortens-erase-after.md).
It now demands the default there, and makes each of its other demands of a wait of 1,000 hours.

`TestRevokingTheLastKeeperOfAFormerMembersValueIsWarnedOf`, `TestADryRunDoesNotCallADevicesWorkHereWhileAValueIsNot` and `TestARevokedDeviceStillHandsOverTheValuesOfItsLiveRows` revoke a device with a last copy,
which is [now refused](bugs/fixed/retired-keeper-takes-last-copies.md). They give `AbandonValues`, and assert what they did before.

## Settlements before a new constraint

Two tests expected a founder's own schema change to take an applied write out of its row, which was [a bug](bugs/fixed/new-unique-takes-applied-amount.md). Neither change has had a second reader.

- `TestACheckThatEveryRowPassesHidesNoRowThatASettlementWrote` applied the write a second time. It now makes the recount that the refusal asks for, and demands the same row without a second settlement.
- `TestASettlementIsListedAgainOnceItsColumnCanHideARow` has the same assertions, for a settlement that the founder has not seen. `TestARewordedCheckTakesNoAppliedValueOut` has the case that it left.

The first fix of that bug was deleted, and the tests that had come with it lost what only it gave. These are weaker than they were then:

- The two tests of a `CHECK` end with no conflict only after a dismissal, since the write is listed again.
- `TestANewUniqueTakesNoAppliedAmountOut` no longer revokes the write's author. The count is then the founder's own recount, which no revocation changes.
- `TestANewUniqueMovesNoAppliedAmountBehindARecount` is gone. It was of the time of the founder's copy, and there is no copy.

## A bare position

`TestBugABarePositionMissesChanges` gave one replica's position to another, as a stand-in for a restore. Positions mean nothing to another replica, and no folder can know of that.
The tests in positions_test.go make the same demand after a real restore, cut, empty disk and drop. The first three failed before the fix. They have had no second reader.

## Two documented answers that the tests did not expect

- At a load average of 340, a released folder's `explain` lacked a name, in a subtest that took 12 s. An answer goes without names after a second, which is the likely cause. The test now repeats a read, up to five times, only if it took that long and lacks a name.
- `tidewatch-check run -rules raised -seed 8104` broke `valid-taken` with four refusals of [rules 1](bugs/fixed/many-keys-clock-lasts.md). The judge now excuses that refusal, only if a liar's anchor in the named row claims a time that was ahead at the request. The same record then held.

## An author that has left

`TestAnAuthorThatHasLeftErasesNothingOnAPeersWord` had a row that was truly deleted, which the author [now sees for itself](bugs/fixed/leaver-keeps-own-values.md). Its author now lacks the deletion, and the assertions are the same.
The expected failure for that bug allowed three waits. Its successor waits until the value is erased, since a hub's sweeps may be a minute apart, and also demands that two live values stay.

## A restore amid erasures

The checker's story `a restore undoes no erasure` restored a phone from an export, gave it no address, and expected it to answer while two members had never come online. The manual has such a folder wait for every member.
The story now gives the phone its hub's address once the hub is back. Its faults and its demands are the same.

## An eighth independent check

It read the diffs of existing tests, judges and models from 164cc3c5 to d1f8fe95, the new tests, and check/judge/clocks.go. It did not read the models' four new files.
So every section from [the judges of old disks](#the-judges-of-old-disks) to here has had a second reader. What neither they nor the table below name is as strict, or stricter.

- **No fault test's seed, limit or timing has changed.** `TestNoStoryLosesALastCopy` draws the same steps. The new steps are in a search of their own.
- **Fifteen `TestBug…` became ordinary tests.** Thirteen keep their stories and assertions. [The bare position](#a-bare-position) and [the author that has left](#an-author-that-has-left) differ as recorded.
- **The excuses for a paused peer and for destroyed disks** rest on the check's own record of its faults. That for rules 1 needs a liar's anchor in the row that the refusal names.
- **The tests of settlements, restored waits and last copies** changed as recorded.
- **The models'** revocations of a base, overrun writes and returned applications changed together with docs/protocol/, and their diffs agree with it.
- **The planted bug and the mutation** that were respelt break the same conditions.

These are weaker:

| test | what it no longer asks |
| --- | --- |
| check's `valid-taken`, by `followsClaimedTime` | That the refusal of rules 1 ends with a raise, or comes only once the liar's write has arrived. The judge reads the founding rules, and the operations of the whole run |
| `TestAnAuthorThatHasLeftErasesNothingOnAPeersWord` | That an author whose own log has the write ignores the peer. With `isBehind` it lacks the write as well as the deletion. `TestAnAuthorThatHasLeftGoesByItsOwnLog` has that case, without the bound on bytes |
| `TestACascadeThatFailsHalfwaySavesNothing` | That an aborted transaction refuses to commit. That is recorded, but no other test demands `ErrAborted` by name either |
| testing/stories, by `doubtsWaitingMember` | That a member which answers is synced in the first play, if any device has lost its journal and any awaits an absent peer. The two need not be the same device, nor share a group with it. The second play has no such excuse |
| testing/stories, by `kept` | That a device answers in the first play, if every follower of one of its groups has had another disk. That covers old disks and lost journals, and not only the wiped device that is recorded |

It also found that a stall of 3 s could fail `TestARunningCopyDoesNotDisplaceALinkThatWorks`. That test now counts its 15 s from before the link opens. The change has had no second reader.

## A ninth independent check

It read the diffs of the existing tests, judges and stories that changed after caf34bae, for [saved rows](saved-rows.md), heirs, purges, sessions, custody and the standard raise. What no table below names is as strict, or stricter.
It did not read the new tests line by line, nor the slow model's changes against the protocol.

**Made strict again, after this check objected:**

| test | what it had lost |
| --- | --- |
| check's `writeStock`, the load of `TestLargeTables` | One kind of write had stopped setting a label along with its recount. It does both again, in two statements |
| The generators of scenario's `cascades_test.go` and `busy_key_test.go` | They had stopped making a `REPLACE` that also recounts |

**Weaker than at caf34bae:**

| test | what it no longer asks |
| --- | --- |
| `TestOneDeviceBehavesAsSQLiteDoes` | That at most 5% of transactions are refused. Saved rows have a further 2% of their own |
| processors' `clash`, differential's netting, and check's `keysTemplates` | That a `REPLACE` which recounts in the same operation merges rightly. Their `REPLACE` keeps the count |
| testing/stories, by `giveUpWhereStuck` | That one word of the owner's frees a device. If the status then asks for another, it gets that, and a second wait. That is how seed 821 passes |
| `TestAReplayTellsOfNoOverwriteInADroppedTable`, and the deleted `TestAReplayTellsOfAClashAfterItsTableIsDropped` | That a replay tells of an overwrite in a table that has since been dropped. The first now demands the opposite. P54 was narrowed to match |
| `TestAReplayTellsOfAnOverwriteByWhereItsWinnerWasRevived` | That the line has the revival's position. Any earlier position passes |
| check's `syncWithARestoredPeer` and `sharedValue`, and `TestAHubThatCannotSaveVouchesForNobody` | That a device with only its key answers once it has one complete peer. It is now given its past peers, or need not answer yet. The product waits longer, by design |
| check's three stories `random handovers` | Anything about `copied`, since no new write can be listed so. Recorded histories of caf34bae cover that conflict, but not at random |
| 95 tests of catchup, groups and members, now on a fake clock | That computing fits within their limits, and anything about sockets. Their limits and steps are the same, and under the race detector they run as before |
| testing/stories, by `awaitsAbsentPeer` | That a device which has lost its list of peers answers while any member is away, unless a present member surely has the list |
| testing/stories, by `mayAwaitEast` and `checkClientsGoOn` | That such a device answers while a key that has no device is a member. And that a client goes on unaided: if no member has its write, the story gives the owner's word |
| check's `restoreAmidErasures` and `releasedExport` | That a device which is restored from an export answers unaided while members are away. The first revokes those members, and the second gives `--accept-old-disk` |
| `TestNoRowThatShowsIsSilentlyChangedByAConstraintThatSeveralFoundersDrop`, and scenario's depot after `DROP CHECK` | That a row which shows is not changed. It may gain a hidden row's count, if it is listed as `entered_again`. The first also has a new demand, that the order of arrival does not matter |
| check's `TestRaise` and `TestRules2` | That honest writes under two rules numbers clash amid faults. Only the liars still sign under the old number. `run -released` has honest ones, and CI does not run it |
| `TestNoAmountIsDoubledOrSilentlyLostAcrossARaise`, deleted | That no amount is lost across a raise, by a judge that shares no rule with the fold. Its successors ask the slow model |
| `TestUnderRulesOne`, and the searches of amounts under rules 2 and 3 | Anything on new seeds. Recorded histories of caf34bae stand for them, less 26 long ones, past views and two notices of the change stream |
| released's tests of a first opening that fails or is cut off | The release's own state hash. They compare with this build's after the raise, and another test compares the release's before it |
| check's `erasureAfterLeaving`, and the tests that erased offline | That a device with no link erases, or that leaving a group frees others' values. They are given a peer, or a drop |

**Fault tests whose world changed with the product,** with the same seeds, bounds and lengths:

- peering's model passes on hubs' signed cards, and `TestLiarsCutOffFewDevicesOfSmallGroups` passes in that model. Its liars withhold honest cards, and forge none.
- `TestFellowsBehindNATsFindAHubFromAnOutsider` awaits links to the hub, where it awaited a relayed link between the phones. A new test has the relay, in a world with no hub.
- Five waits in catchup ask that a hub's root is synced, where they asked that of a hub with a known loss. Their assertions are the same.

**Eight expected failures became tests of a remedy, or went,** on the strength of [the proofs](attacking-the-proofs.md). A ninth, that of `held-back-proposal`, now asks that the write is listed and can be applied.

The excuses of testing/stories go by the story's own record of the faults, and the status can only take one away. The second word is the exception: the status alone calls for it.

**Deleted with the code that they tested:** the tests of wire features, of the writers of rules 1 to 3, of the raise by hand, of the revoker's refusal for last copies, of the automatic hand-over, and of an export through an older `serve`.

**Stricter:** the search of last copies has lost its excuse for losses, and reads the disks. The model of erasure may never erase a row that is back. testing/stories holds a device to what it was offered. check's judge has lost two excuses for old rules.

**Read only by their lists, and not by their diffs:** the tests of acceptance/rows, schemas and groups, of e2e/field and of store/tables that the standard raise rewrote; those of acceptance/values, cli and e2e that custody rewrote; and most of `old_copies_test.go`.

## A tenth independent check

It read every hunk that removes a line from a test or its harness in the 280 commits from 5e831215 to 369cd44b, but only the first 45 lines of a longer hunk. It did not read the tests that were only added.
What no table below names is as strict, or stricter, or has moved with its code.

**Made strict again.** The first three run in the simulator, which gave the same figure in every run.

| test | what it had lost | today |
| --- | --- | --- |
| `TestABusyHubLooksAtAPhoneOnlyInItsTurn` | Its bound on the worst delay went from 210 to 230 ms, with the gap between pushes | The delay is 180 ms, so the bound is 210 again |
| `TestABusyHubTradesFewFramesWithAPhoneOfALargeGroup` | It allowed 3 receipts a second, and not 2, once it counted all readers | They are 1.99, so the bound is 2 again |
| `TestAReplicaThatIsBehindRelaysOnlyToItsDependents` | The case in which the replica has a feeder | That is a test of its own, and passes |
| check's `run` | If a replica never said `synced`, it was never attacked, and the run held. Seed 3706 with `-groups -rules 1` did so | The run fails |

**As strict:** the rewrite of `TestATransactionThatHasOnlyChangedTheSchemaLetsOthersWriteDuringAScan`. Its six cases and its assertions are the same, and it now waits until the other write is really queued.
That write is an interactive transaction, so the test no longer shows a single call going ahead during the scan.

**Weaker, because the product does less or does otherwise:**

| test | what it no longer asks |
| --- | --- |
| `TestABusyHubTradesFewFramesWithAPhoneOfALargeGroup` | At most 11 frames a second. It allows 13.5 and gets 12.3, since a hub pushes every 70 ms and not every 100 |
| `TestAReplicaThatIsShortOfTimeTakesFewCopiesAndGoesOnRelaying` | Two pushes for each operation. It asks for one and a half, and allows fewer second copies |
| `TestOnlyAStandingQueueMakesALinkQueued` | That ten late receipts make a link queued. It goes by `LinkQueueTime`, and must bear twelve in a row |
| `TestNothingIsHeldBackForLong`, and the test of `peak-backlog` | A minute's bound in a crowd. It is five, as P111 says |
| `TestAChildOfAnUnreadablePageIsNotInvalid` | That the damage is met at admission. It is met at staging, and the child is still not shown |
| The renewal in the search of failed reads | That a renewal succeeds at its first try once the group looks whole. It retries while it gets `catching_up` |
| field's `TestACountBelowZeroSwallowsNothingThatArrives` | That the app makes up the shortfall by itself. It must ask for a recount |
| `TestTutorial` | Ten commands in the README. It shares a bound of nine with a shorter recipe |

**Changed after 369cd44b,** and read as each landed:

| test | verdict |
| --- | --- |
| `TestABacklogThatBeginsOnALevelLinkOutlastsThatLink` | As strict, and it now has short names too |
| `TestAMemberThatNeverNamesItsBacklogIsNamedInAnAlert`, replaced | Its successor asks the opposite: a bare count clears nothing. `TestASenderNamesAllThatItCounts` holds an honest sender to naming |
| `TestAMemberIsAskedForItsHeadsAgainOnceItsBacklogHasStoppedGrowing`, deleted | It went with the asking |
| `TestSyncDoesNotForgetAPeerWhoseLinkBreaks` | Stricter. It had demanded the bug: that a later sync ends well without the writes that were listed |
| The searches of values, by `isHandedOn` | A new excuse: a sync may end well if the recorded keeper has been wiped and a third device has a sound, lasting copy. The story goes on demanding that copy |
| `TestAReplicaThatIsShortAgainAtOnceStaysSoForLonger` | Its relieved load is 0.35 and not 0, since an idle replica's spell now ends. A new test has the idle case |
| `TestPausedPeerKeepsItsLink` and `TestAPeerWhoseWindowIsShutKeepsItsLink` | As strict. The peer is paused once its own end of the link is up |
| `TestADropTakesBackItsAcknowledgements` | As strict. Its assertion is made twice, before and after the device's next link, where it had raced with that link |
| `TestTheFrontierIsWiderWhileFewOperationsCome` | As strict. It still asks for the product's 384 heads, which are now twice `ShownHeads` |
| `TestADropTakesBackItsAcknowledgements` | As strict. It makes the same assertion before the device's next link and after it, and no longer in between |
