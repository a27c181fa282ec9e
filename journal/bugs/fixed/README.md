# Fixed bugs

[The open bugs](../README.md) are one folder up. A review of b834b71 found 195 of these. The others were found while those were being fixed, by the outside check, or by attacking the fixes, and some were caused by a fix.
A † marks a fix that has had no independent check yet.

## Fixed: saved writes, repair and backups

- [blame-overflows-on-damage](blame-overflows-on-damage.md): a bad bit in a cancelled operation overflowed the stack
- [damaged-and-full](damaged-and-full.md): a damaged log on a full disk did not start
- [damaged-genesis-blocks-start](damaged-genesis-blocks-start.md): after damage to the log's first save, the replica did not start
- [damaged-tables-found-but-not-repaired](damaged-tables-found-but-not-repaired.md): some calls met damaged tables and started no repair
- [doubtful-batch](doubtful-batch.md): a batch whose fsync had failed was later shown, answered and acknowledged, and a power cut lost it
- [drop-forgets-request-ids](drop-forgets-request-ids.md): after a drop, the retry of a request wrote afresh
- [export-blocks-close](export-blocks-close.md): an export whose reader stalled hung Close and any repair
- [export-of-cut-log-replaces-backup](export-of-cut-log-replaces-backup.md): after one bad bit, export replaced the good backup with the cut log
- [fold-panics-on-damage](fold-panics-on-damage.md): a bad bit that a revocation met panicked the process
- [full-disk-start-hides-the-api](full-disk-start-hides-the-api.md): no command reached a serve that had started on a full disk
- [import-blocks-close](import-blocks-close.md): an import whose source stalled hung Close and any repair
- [lock-file-removed](lock-file-removed.md): deleting the lock file let in a second writer, and an answered write was lost
- [passing-read-fault](passing-read-fault.md): five failed reads at a start destroyed writes whose bytes were sound
- [repair-by-import-never-ends](repair-by-import-never-ends.md): an import in a later run restored everything, and verify failed for ever
- [repair-discards-own-writes](repair-discards-own-writes.md): with groups, a repair deleted the only copy of the device's own sound, unsent writes
- [repair-strands-write-on-cancelled-parent](repair-strands-write-on-cancelled-parent.md): a saved write never returned though a peer held its parent, and the status said that all was well
- [restore-refuses-second-group](restore-refuses-second-group.md): a member of two groups could not restore its own backup, or gain a group by file
- [retry-ignores-unfound-witness](retry-ignores-unfound-witness.md): during a repair a retry wrote twice, or a saved write was called refused
- [since-after-repair](since-after-repair.md): after a repair, revoking by a time cancelled earlier honest work
- [start-deletes-foreign-files](start-deletes-foreign-files.md): a start deleted the user's files whose names began like the replica's
- [start-fails-on-damage](start-fails-on-damage.md): a start that met damage in a large log panicked or failed
- [submitted-proposal-counts-as-acknowledged](submitted-proposal-counts-as-acknowledged.md): a submitted proposal never counted as unacknowledged, and a drop deleted its only copy
- [thirty-two-bits](thirty-two-bits.md): a 32-bit build compiled, and then ran out of address space
- [two-drops](two-drops.md): a writer and the peer that acknowledged its write both dropped the group, and the write was gone
- [unreadable-requests-file](unreadable-requests-file.md): one bad sector in the file of request ids blocked every start
- [unwritable-tables](unwritable-tables.md): memory grew without bound while only the tables could not be written
- [value-imitates-log-frame](value-imitates-log-frame.md): a crafted value in a torn write kept a replica unsynced for good

## Fixed: the fold and the schema language

- [abs-guard](abs-guard.md): a generated abs of the REAL -2^63 read NULL
- [altered-column-is-unchanged](altered-column-is-unchanged.md): ALTER COLUMN with a whole definition was saved, and did nothing
- [check-after-set-null](check-after-set-null.md): a row showed that broke a CHECK on a SET NULL column
- [column-named-rowid](column-named-rowid.md): a column named rowid beside a full-text index left a folder that could not be opened
- [date-guard-halts](date-guard-halts.md): one row under a date index stopped every replica for good
- [drop-column-loses-check](drop-column-loses-check.md): dropping a column silently removed a CHECK on another
- [drop-key-hides-row](drop-key-hides-row.md): dropping a foreign key hid a row that showed
- [export-fails](export-fails.md): one valid row made the export to SQLite fail on every replica
- [full-text-stale](full-text-stale.md): a full-text index missed an update from 5 to 5.0
- [generated-not-null](generated-not-null.md): a generated column that is NOT NULL read NULL
- [json-check-blob](json-check-blob.md): a blob passed CHECK (json_valid(x)), showed, and could stop every replica
- [json-guard-halts](json-guard-halts.md): one row under a JSON index stopped every replica for good
- [large-computed-value](large-computed-value.md): one insert under a generated column that multiplies its size stopped a replica for good
- [late-default](late-default.md): old rows showed a column's later default on some replicas, under one state hash
- [late-unique-disables-policy](late-unique-disables-policy.md): a later UNIQUE silently disabled a policy
- [long-text-in-unique-splits](long-text-in-unique-splits.md): a long text under a partial UNIQUE left different rows under one state hash
- [math-differs-by-processor](math-differs-by-processor.md): a generated exp() differed between processors, under one state hash
- [merged-schema-stops-replicas](merged-schema-stops-replicas.md): two accepted, concurrent schema changes stopped every replica for good
- [migration-accepts-now](migration-accepts-now.md): a migration accepted a row that holds 'now' under a new date function
- [migration-misses-groups](migration-misses-groups.md): a founder who followed some groups could hide or revive the others' rows by a migration
- [names-miss-following](names-miss-following.md): a device that gained or lost a group kept the wrong names
- [quadratic-fold](quadratic-fold.md): a trim of two columns let one small insert hold up every write
- [sqlite-differences](sqlite-differences.md): the comparison with SQLite failed on three seeds
- [stored-column-moves](stored-column-moves.md): a stored generated column's values appeared in another column
- [table-named-new](table-named-new.md): a table named old or new with a full-text index refused writes, or restarted the replica for ever
- [unique-inner-collate](unique-inner-collate.md): on one device, an insert silently hid another row
- [unique-substr-splits](unique-substr-splits.md): where the evaluator and SQLite disagreed on a UNIQUE, the order of arrival picked the row

## Fixed: rows after a revocation

- [cancelled-clock-lasts](cancelled-clock-lasts.md): a cancelled write at the greatest time made later offline additions lose
- [cancelled-write-loses-delivery](cancelled-write-loses-delivery.md): after a thief's revocation, honest deliveries of 500 and 20 showed as 20
- [delete-too-shallow](delete-too-shallow.md): with groups, a reused key inherited the old shelter's supplies
- [first-blame-is-stale](first-blame-is-stale.md): with two thieves, one order of revocations hid children for good
- [huge-counter-rounds-additions](huge-counter-rounds-additions.md): after a thief added 2^61, an honest addition of 4.0 was signed as -200
- [moved-row-blames-parent](moved-row-blames-parent.md): a task that a thief had moved never regained its assignments
- [planted-key-hides-children](planted-key-hides-children.md): a revoked volunteer of any group made another group's supplies and tasks vanish
- [retyped-parent-wrong-cause](retyped-parent-wrong-cause.md): revoking a thief did not restore the supplies of a shelter that had been typed in again
- [retyping-wipes-counters](retyping-wipes-counters.md): a shelter that was typed in again after a thief's delete kept none of its counts
- [thief-chooses-cause](thief-chooses-cause.md): a thief forged an insert's cause, and rows stayed hidden after its revocation
- [too-many-causes](too-many-causes.md): of 400 reloaded shelters, only 256 got their children back

## Fixed: grants, revocations and proposals

- [backdated-proposal](backdated-proposal.md): a proposed policy with stale parents cancelled settled history, and no signer was told
- [cosign-spoils-proposal](cosign-spoils-proposal.md): a signature by someone who is no founder spoiled a proposal
- [cosigned-raise](cosigned-raise.md): this build co-signed a rules number that it lacks
- [grant-by-name-readmits-thief](grant-by-name-readmits-thief.md): a grant by name went to the revoked, stolen key without a question
- [hidden-marks](hidden-marks.md): a proposal read "keep nothing", while a hidden mark let the thief write on
- [keep-through-one-partition](keep-through-one-partition.md): naming a key's last honest operation cancelled its earlier work in other partitions
- [merge-parent-rule](merge-parent-rule.md): nobody could write in a group, since the first merge broke the parent rule
- [name-shadows-key-prefix](name-shadows-key-prefix.md): `revoke` with a key's prefix revoked a decoy of that name
- [old-price](old-price.md): after an allowance was raised, a thief bought puppets at the old price
- [other-group-renames](other-group-renames.md): a thief in the south renamed a volunteer of the north
- [planted-grant-before-top-up](planted-grant-before-top-up.md): a planted grant was used before an honest top-up, so honest work was cancelled
- [planted-grants](planted-grants.md): planted grants cut a member off from its own groups
- [planted-right](planted-right.md): one grant from another group blocked a top-up or a replacement
- [promoted-sponsor](promoted-sponsor.md): a promoted coordinator's puppets escaped pacing
- [proposal-heads](proposal-heads.md): with many heads, a proposed policy cancelled old writes that its dry run had spared
- [proposal-revokes-too-little](proposal-revokes-too-little.md): a proposed revocation ended only the grants that its drafter outranked
- [raise-marks](raise-marks.md): after a raise of the rules, an old build could not write in a group
- [replace-two-groups](replace-two-groups.md): a device with rows in two groups could not be replaced
- [replacement-lets-old-key-back](replacement-lets-old-key-back.md): a replacement ticket let the revoked key back in
- [replacement-ticket-is-cut-off](replacement-ticket-is-cut-off.md): a replacement ticket was refused if the revoked device was the only peer
- [revived-grant](revived-grant.md): a revocation with the default cut brought the thief's other grant back to life
- [since-is-quadratic](since-is-quadratic.md): a revocation by time read a key's trunk once for each branch
- [since-keeps-the-thiefs-work](since-keeps-the-thiefs-work.md): a zero or future time for `since` silently kept everything
- [spending-wraps](spending-wraps.md): an overflow made an operation's validity depend on what else was held
- [spent-barred](spent-barred.md): the column `spent` differed between replicas
- [stalled-writes](stalled-writes.md): a suspension or a policy change over 500,000 rows stopped every write for 14 s
- [too-many-marks](too-many-marks.md): a thief could make its revocation too large to write
- [top-up-launders-grant](top-up-launders-grant.md): a top-up or a replacement made a thief's grant outlast its revocation
- [unmarked-leftovers](unmarked-leftovers.md): a tight cut, a policy change and a withdrawal lost old work for good

## Fixed: groups, catching up and the status

- [ack-lost-after-revival](ack-lost-after-revival.md): an acknowledgement was dropped, and never repeated
- [ack-wider-scope](ack-wider-scope.md): an acknowledgement was ignored if only its scope had grown
- [behind-for-ever](behind-for-ever.md): a replica that had everything reported that it was 20,000 behind
- [cancelled-grant-shows-rows](cancelled-grant-shows-rows.md): an answer that covered no group had a group's frozen rows
- [cancelled-grant-unheard](cancelled-grant-unheard.md): a device whose grant fell with its granter's never heard of it
- [copy-warning-is-missed](copy-warning-is-missed.md): a restore in place, or a dry run first, got round the warning of a copied folder
- [settle-skips-copy-warning](settle-skips-copy-warning.md) †: some commands wrote from a copied folder without the warning
- [held-gate](held-gate.md): one member kept a starting replica from answering for as long as its allowance lasted
- [last-revocation-unheard](last-revocation-unheard.md): a device heard only one of its two revocations
- [marked-proof](marked-proof.md): one replica went on showing a write that a policy change forbids
- [moved-device-ready-early](moved-device-ready-early.md): a restored phone stopped waiting for a hub that was delivering
- [old-disk-answers-when-cut-off](old-disk-answers-when-cut-off.md): a folder that was known to be a copy answered after 5 s, and forked its key
- [proof-restaged](proof-restaged.md): a failed save of a proof wedged the window, and then logged operations twice
- [proposal-saved-twice](proposal-saved-twice.md): a revocation that was submitted at two replicas was logged twice at one
- [restored-peer-vouches](restored-peer-vouches.md): a peer that was still catching up counted as level
- [revoked-reads-root](revoked-reads-root.md): a revoked volunteer read new rows of the root through any device of another group
- [second-group-credentials](second-group-credentials.md): two linked members of two groups never traded the second
- [stale-synced](stale-synced.md): synced stayed true after the only peer had refused the device
- [strangers-open-the-gate](strangers-open-the-gate.md): 256 strangers ended a restored replica's wait in the middle of its backlog
- [sync-does-not-wait-for-its-peers](sync-does-not-wait-for-its-peers.md): the command sync said "In sync" while the device lacked what its peers had
- [sync-gives-up-while-sending](sync-gives-up-while-sending.md): the command sync failed while its writes were steadily going out
- [synced-without-reinstated-write](synced-without-reinstated-write.md): the first read said synced, and lacked a live write that followed a withdrawal
- [unfollowed-grants-show](unfollowed-grants-show.md): a narrowed hub called a revoked grant live
- [unhashed-group](unhashed-group.md): a hub's state hash left out rows that it showed
- [vanished-group](vanished-group.md): once a group's opening grant was cancelled, its live writes stopped spreading

## Fixed: the sync protocol

- [asked-for-ever](asked-for-ever.md): a liar that answered promptly with rubbish was asked again for ever, in place of an honest peer
- [branch-flood](branch-flood.md): one key could have a replica store its branches without bound, and was never blamed
- [cancelled-hops](cancelled-hops.md): 50,000 cancelled ancestors took 105 s over three hops
- [control-starves-lists](control-starves-lists.md): a revoked key kept the window for live traffic full, so that a replica listed nothing
- [dropped-parents](dropped-parents.md): two honest replicas on one good link took 41 to 49 s over 20,000 operations
- [empty-pushes](empty-pushes.md): one frame of empty pushes made 278,528 orphans
- [fake-spreading](fake-spreading.md): a revoked key held the upload slot for over seven minutes
- [follow-flood](follow-flood.md): 40 KB of `Follow` messages froze a replica for nine seconds
- [forged-proof](forged-proof.md): a copy of a proof with other evidence blocked the true one
- [free-checks](free-checks.md): a liar had signatures checked without end, at no charge
- [hangs-up-before-verdict](hangs-up-before-verdict.md): a liar who hung up in time was never blamed
- [head-without-its-grant](head-without-its-grant.md): a replica never took a new volunteer's grant and writes
- [kept-aside](kept-aside.md): a liar's early copy of a live write blocked the honest copy
- [leaf-clock](leaf-clock.md): a leaf whose clock was set back stopped relaying
- [leftover-twin](leftover-twin.md): one leftover slowed honest syncing to nine operations a second
- [outage-leaf](outage-leaf.md): an outage of three seconds made a device with a broad line a leaf
- [rebound-parent](rebound-parent.md): two honest replicas took 21 minutes over 2,000 operations
- [reinstated-meets-newcomer](reinstated-meets-newcomer.md): a device that was granted again and a new one never synced with each other
- [slow-ancestors](slow-ancestors.md): a liar who repeated its answers stalled a replica for 50 minutes
- [stalled-walk](stalled-walk.md): a liar's silent fetch delayed honest writes by 17 minutes
- [strays](strays.md): each revival leaked memory on every link of a hub

## Fixed: links and strangers

- [bad-peer-while-paused](bad-peer-while-paused.md): a bad address that was added during a pause kept the replica from resuming or starting
- [cut-join-without-discovery](cut-join-without-discovery.md): after a cut join, a replica without discovery never dialled the inviter
- [deleted-invites-still-work](deleted-invites-still-work.md): deleting invites.json voided no ticket while serve ran
- [dropped-peer-returns](dropped-peer-returns.md): a dropped peer was dialled again after a pause
- [given-address-abandoned](given-address-abandoned.md): an address that was given was never dialled again
- [hole-punch-dials-inwards](hole-punch-dials-inwards.md): a member on the internet made a replica dial its own loopback or private network
- [idle-peer-forgotten](idle-peer-forgotten.md): a quiet replica forgot a peer as soon as it left
- [long-partition-is-not-found](long-partition-is-not-found.md): the halves of a long partition took hours to find each other
- [lying-hubs-cut-off-groups](lying-hubs-cut-off-groups.md) †: where 30% lied, a fifth of the devices of small groups had no honest path to the rest
- [own-strangers-never-go](own-strangers-never-go.md): three keys with no grant kept a replica from dialling any other key that it did not know
- [puppets-fill-the-relay](puppets-fill-the-relay.md): one group's puppets took every place at a relay
- [read-debt](read-debt.md): a stranger's short calls filled a replica's memory, and held up members' writes for minutes after it had left
- [resume-needs-old-port](resume-needs-old-port.md): a replica that had asked for any port could not resume if its last was taken
- [roomful-cannot-join](roomful-cannot-join.md): with a ticket for thirty, the nineteenth join failed
- [strangers-renew-slots](strangers-renew-slots.md): six keys with no grant kept out every member that the replica did not know yet
- [unknown-member-meets-full-peer](unknown-member-meets-full-peer.md): a member who was enrolled offline never got a link to a busy replica

## Fixed: the API, drivers and apps

- [app-follows-planted-grant](app-follows-planted-grant.md): another group's thief switched a volunteer's app to its own group
- [app-takes-cancelled-for-founder](app-takes-cancelled-for-founder.md): the app called a volunteer whose grant was cancelled a founder
- [bad-text-is-changed](bad-text-is-changed.md): text that is not UTF-8 was saved changed, with a 200
- [broken-pipeline-commits-half](broken-pipeline-commits-half.md): a broken connection committed half of a libSQL transaction
- [csv-changes-rows](csv-changes-rows.md): the CSV import changed line ends, and dropped empty rows
- [csv-saves-part](csv-saves-part.md): a CSV file passed its dry run, and was then saved in part
- [decimal-argument-saved-as-null](decimal-argument-saved-as-null.md): a decimal argument was saved as NULL
- [dry-run-is-ignored](dry-run-is-ignored.md): a misplaced dry run really revoked, or let the thief back in
- [editor-adds-twice](editor-adds-twice.md): after a lost answer, the console's second Save doubled an addition
- [editor-sends-numbers-as-text](editor-sends-numbers-as-text.md): the console saved an untyped 7 as text
- [field-app-large-integer](field-app-large-integer.md): one allowed insert blanked the volunteers' app on every device
- [fulltext-keeps-replaced-row](fulltext-keeps-replaced-row.md): a search in a transaction found a row that the transaction had replaced
- [hidden-rows-cannot-be-read](hidden-rows-cannot-be-read.md): beyond 64 MB, no hidden row of a table could be read
- [history-of-any-typed-key](history-of-any-typed-key.md): a row with a UUID, a date or an untyped key had no history
- [indirect-counter-recount](indirect-counter-recount.md): an addition through a view erased other devices' additions
- [last-insert-id-of-another-row](last-insert-id-of-another-row.md): LastInsertId gave the key of another table's row
- [live-query-memory](live-query-memory.md): forty idle live queries kept 1.9 GB
- [null-addition](null-addition.md): two resets of 40 under REPLACE gave -40
- [open-reads-block-writes](open-reads-block-writes.md): 32 open transactions stopped every write
- [overwritten-notice-is-missed](overwritten-notice-is-missed.md): a writer was not told that its value was replaced, in four cases
- [pipeline-memory](pipeline-memory.md): a libSQL request of 10 KB held 1.9 GB
- [pooled-transaction-loses-writes](pooled-transaction-loses-writes.md): after a failed script, the driver's later writes succeeded and were never saved
- [replacement-has-no-request-id](replacement-has-no-request-id.md): after a lost answer the device was revoked, its ticket was gone, and the client said that nothing was saved
- [replay-misses-cancellation](replay-misses-cancellation.md): a resumed change stream never told of a suspension or a late mark
- [retry-reruns-sql](retry-reruns-sql.md): the retry of a saved write was told that nothing was saved
- [serve-app-gives-away-key](serve-app-gives-away-key.md): the phone binding, used as documented, served the device's private key to any app on the phone
- [sign-in-link-names-any-api](sign-in-link-names-any-api.md): one link sent all of an app's writes to a stranger
- [sqlite-export-renumbers-rows](sqlite-export-renumbers-rows.md): the export to SQLite changed rowids
- [sqlite-master-join-reads-nothing](sqlite-master-join-reads-nothing.md): a join with sqlite_master read the app's table as empty
- [stale-address-gets-token](stale-address-gets-token.md): after a crash, the API's token was sent to whoever had taken the old port
- [transaction-child-gets-new-parent](transaction-child-gets-new-parent.md): an open transaction's child row showed under a parent that it never saw
- [trigger-write-left-out](trigger-write-left-out.md): a trigger's write was dropped, so an earlier one won
- [unseen-overwrite](unseen-overwrite.md): an open transaction replaced a write that it never read, and that writer was not told
- [upsert-writes-other-clause](upsert-writes-other-clause.md): an upsert also wrote the columns of the clause that did not run
- [view-of-merge-state](view-of-merge-state.md): a view of a view of tidewatch_author failed

## Fixed: the tests

- [past-view-model-holds-outsider](past-view-model-holds-outsider.md): the check's model counted an operation outside a past view as live for a cause's term
- [unsteady-tests](unsteady-tests.md): eight tests failed now and then †

## Fixed: found after the review

- [accepted-disk-export-vouches-group](accepted-disk-export-vouches-group.md): an export that was made under `--accept-old-disk` called a group empty that its writer had never fetched
- [aliased-rowid-falls-to-outer-query](aliased-rowid-falls-to-outer-query.md): an alias hid a missing `rowid` from its check
- [ancestors-fill-memory](ancestors-fill-memory.md): a chain with no beginning took a replica to the 64 MB that it may grow under attack
- [anchored-rows-stall-replica](anchored-rows-stall-replica.md): entering again a few rows that many keys had anchored held up every write for 38 s
- [anchors-stall-writer](anchors-stall-writer.md): many keys' anchored moves of one row stall the write that enters it again
- [app-cannot-revoke-without-ticket](app-cannot-revoke-without-ticket.md): the volunteers' app could not revoke a stolen phone unless it could make a ticket too
- [app-hides-second-cancellation](app-hides-second-cancellation.md): the volunteers' app did not tell of a write's second cancellation
- [app-keep-it-cancels-later-work](app-keep-it-cancels-later-work.md): the volunteers' app cancelled a leaver's write that arrived just before the confirmation
- [app-misreads-unfollowed-refusal](app-misreads-unfollowed-refusal.md): the volunteers' app offers to keep a leaver's work in a group that it does not follow, and cancels it
- [app-revokes-by-cleared-time](app-revokes-by-cleared-time.md): the volunteers' app revoked by a time that had been cleared from its form
- [app-says-shut-out-of-live-key](app-says-shut-out-of-live-key.md): the volunteers' app said that a stolen phone was shut out while it had another role
- [asked-name-forgotten](asked-name-forgotten.md): after `invites.json` was deleted, a command trusted a name that a device chose for itself
- [bad-bookmark-ends-others](bad-bookmark-ends-others.md): one malformed subscription ended those that were opened with it
- [barred-write-blocks-leaving](barred-write-blocks-leaving.md): the default cut is refused for a key with two scopes and a barred write
- [barriers-are-quadratic](barriers-are-quadratic.md): a revoked thief's puppet could stop a replica's writes each time that it called
- [bounded-not-null](bounded-not-null.md): a generated NOT NULL column read NULL where the fold bounds what it computes
- [broken-trace-cancels-work](broken-trace-cancels-work.md): `keep_through` cancelled earlier work in a partition where the trace that leads to it was broken
- [browser-tests-skipped](browser-tests-skipped.md): CI never ran the browser's tests on a new machine †
- [buried-beyond-allowance](buried-beyond-allowance.md): a revocation cannot end more cancelled grants than its author's allowance pays for
- [buried-grant](buried-grant.md): a revocation misses a cancelled grant that lies behind thousands of others
- [calls-pile-up](calls-pile-up.md): while a step was slow, every short call of a stranger's left its frames in memory
- [cancelled-dial-leaves-relay](cancelled-dial-leaves-relay.md): a cancelled dial through a relay ended the replica's own place there
- [cancelled-head-blocks-revocation](cancelled-head-blocks-revocation.md): a device that had dropped a group was refused every revocation for good, once an old head of that group was cancelled
- [cancelled-heads-scan-log](cancelled-heads-scan-log.md): revoking a thief who had written in many new groups read the whole log's index once for each
- [carried-leftovers](carried-leftovers.md): a new policy that forbids over 16,384 cancelled writes builds on them
- [cascade-misses-stolen-row](cascade-misses-stolen-row.md): a row that a thief deleted inherits, if one transaction deletes its grandparent and enters it again
- [cascade-saves-trigger-updates](cascade-saves-trigger-updates.md): a plain DELETE saves what a trigger does to a row that its cascade then removes
- [chmod-voids-open-tickets](chmod-voids-open-tickets.md): `chmod -R` on an inviter's folder voided its open tickets for good
- [cleared-bit-taken-for-torn](cleared-bit-taken-for-torn.md): one bad bit that clears its byte, in a last save with a sector of zeros and no receipt, is taken for a torn write
- [column-named-pragma](column-named-pragma.md): a column called pragma_encoding could not be named in any statement, and its table could not be exported
- [command-answers-part-of-second-group](command-answers-part-of-second-group.md): a command without `serve` answers from a part of a group, if the folder was first filled with `--follow`
- [command-forks-half-filled-folder](command-forks-half-filled-folder.md): a half-restored folder answered and wrote at once, in a command without `serve` or a start without `--peer`
- [command-view-hides-counter-intent](command-view-hides-counter-intent.md): through a view that does not show the counter, an addition was still saved as a recount
- [command-writes-on-cut-log](command-writes-on-cut-log.md): without serve, commands answered from a log that was known to be cut, and forked the key
- [commit-misses-arrived-cascade](commit-misses-arrived-cascade.md): a transaction commits though a cascade that arrived has removed its row
- [concurrent-column-captures-name](concurrent-column-captures-name.md): a view silently read another column, after a concurrent change gave that the name of one in an outer query
- [concurrent-exports-spoil-backup](concurrent-exports-spoil-backup.md): two exports to one file shared a temporary file, and one reported success over a corrupt backup
- [confirm-tells-of-unread-groups](confirm-tells-of-unread-groups.md): `Confirm` tells a peer whether a replica holds operations that the peer may not read
- [console-editor-changes-values](console-editor-changes-values.md): the console's editor dropped line breaks, and added 1 for 1e3
- [console-editor-drops-returns](console-editor-drops-returns.md): the console's editor turned a text's CRLF into LF
- [console-editor-shifts-line-ends](console-editor-shifts-line-ends.md): the console's editor changed the ends of lines that were not touched
- [console-migration-undoes-later-change](console-migration-undoes-later-change.md): the console's schema change undid one that came after its dialog had opened
- [console-retry-adds-twice](console-retry-adds-twice.md): the SQL box saved a retry twice if another statement had succeeded in between
- [console-says-saved-writes-nothing](console-says-saved-writes-nothing.md): the console said "Saved" of a statement that it took for a retry, and wrote nothing
- [cookie-says-revoked](cookie-says-revoked.md): a forged cookie made the volunteers' app say that a live phone was revoked
- [copied-table-drop-allowed](copied-table-drop-allowed.md): a table could be copied and dropped, which discarded its policies and offline writes
- [copy-by-trigger-drop-allowed](copy-by-trigger-drop-allowed.md): a table can be dropped by the transaction that has copied it with a trigger
- [copy-by-update-drop-allowed](copy-by-update-drop-allowed.md): a table could be dropped by the transaction that had copied it by `UPDATE`, or through a staging table
- [copy-check-misreads-names](copy-check-misreads-names.md): the check for a copied table takes a column's name for a table's, and misses a table in single quotes
- [copy-keeps-false-mark](copy-keeps-false-mark.md): a replica that had worked out a late mark on a copy had other heads than its peers
- [copy-through-view-drop-allowed](copy-through-view-drop-allowed.md): a table could be dropped by the transaction that had copied it through a view
- [crash-uses-up-spare](crash-uses-up-spare.md): after a serve was killed on a full disk, no command reached the next one
- [csv-large-row-saves-part](csv-large-row-saves-part.md): a CSV row that was too large for an operation passed the dry run, and stopped the import part of the way
- [csv-refusal-saves-part](csv-refusal-saves-part.md): an import that had saved rows was answered with a 4xx
- [csv-upgrade-changes-values](csv-upgrade-changes-values.md): the documented way across a change of format silently changed values
- [cut-cancels-lost-writes](cut-cancels-lost-writes.md): `keep_through` silently cancelled the writes that a restored device's backup had lacked
- [cut-download-then-export-answers](cut-download-then-export-answers.md): a file that finished a restored key's download let it answer without its own writes
- [cut-forgets-request-ids](cut-forgets-request-ids.md): after a power cut and a repair, a retry wrote a second time
- [cut-join-expires](cut-join-expires.md): a join that was cut after its grant could not be repeated once the ticket had expired
- [cut-log-export-passes-for-whole](cut-log-export-passes-for-whole.md): a file from a log that was cut filled a new device with a part of the database
- [cut-log-goes-back-synced](cut-log-goes-back-synced.md): after one bad bit a replica gave up on the peer that had what it lost, and its reads went back as `synced`
- [cut-log-stick-leaves-part-for-good](cut-log-stick-leaves-part-for-good.md): no file could complete a group that the file of a cut log had begun
- [damaged-log-panics-at-start](damaged-log-panics-at-start.md): `serve` panicked at its first start after damage to an old part of its log
- [damaged-page-blocks-start](damaged-page-blocks-start.md): a bad bit in one of the first pages that a start reads of the tables kept the replica down
- [damaged-ring-forgets-answers](damaged-ring-forgets-answers.md): after a bad bit or sector in the file of request ids, a retry would write a second time
- [damaged-slot-forgets-answer](damaged-slot-forgets-answer.md): after damage to the file of request ids, the retry of an action, or of a write that changed nothing, acts again
- [decayed-last-sync-dropped](decayed-last-sync-dropped.md): a bad bit in the log's last Sync was taken for a torn write, if that Sync had no receipt
- [declined-list-never-widens](declined-list-never-widens.md): a device that had lost its group never heard of a later grant on the same link
- [deep-cascade-is-final](deep-cascade-is-final.md): a thief's delete at the top of a very deep tree ends counts for good
- [deep-expression-stops-fold](deep-expression-stops-fold.md): a long chain of generated columns could overflow SQLite's stack in the fold
- [deep-json-path-crashes](deep-json-path-crashes.md): one row under a JSON path of many steps crashed every replica
- [deep-tree-row-inherits](deep-tree-row-inherits.md): a row that is entered again under a very deep tree inherits its old counts
- [default-cut-carries-cancelled-work](default-cut-carries-cancelled-work.md): a second revocation with the default cut had every replica store a thief's cancelled work
- [default-cut-drops-held-work](default-cut-drops-held-work.md): the default cut silently cancelled held work that another revocation had cancelled for the moment
- [deferred-parent-locks-commit](deferred-parent-locks-commit.md): a commit blames another device for a parent that never existed
- [deferred-plan-skips-restrict](deferred-plan-skips-restrict.md): one client's `defer_foreign_keys` let another's statement pass a `RESTRICT`
- [departed-peer-ends-copys-wait](departed-peer-ends-copys-wait.md): a copy stops waiting for a new peer whose link breaks, though that peer has proved that it holds a write of the copy's
- [destroyed-record-loses-results](destroyed-record-loses-results.md): the retry of a write whose own record had been destroyed had no `results`
- [destroyed-time-cuts-early](destroyed-time-cuts-early.md): if damage has destroyed the time at which a write was received, revoking by a later time cancels it
- [destroyed-write-forgets-request-id](destroyed-write-forgets-request-id.md): after a power cut and damage to a write's own record, its retry wrote again
- [driver-restore-waits-for-ever](driver-restore-waits-for-ever.md): an app on `database/sql` could not go on from a restored folder, and was not told why
- [driver-withresult-gives-others-op](driver-withresult-gives-others-op.md): a read replaced the result of `WithResult` with another caller's operation
- [drop-deletes-cancelled-work](drop-deletes-cancelled-work.md): a drop deleted the last copy of an acknowledged write that was cancelled for the time being
- [drop-forgets-receipt-times](drop-forgets-receipt-times.md): after a group was dropped and fetched again, revoking by time cancelled work that had been received long before
- [drop-lets-thief-lure](drop-lets-thief-lure.md): after a group was dropped and fetched again, a thief's longer branch took over the owner's next write
- [drop-trusts-a-liar](drop-trusts-a-liar.md): a peer that lied in its confirmation could have a device delete the only copy of its own write
- [dropped-column-shifts-values](dropped-column-shifts-values.md): a new trigger wrote values to the wrong columns if a column of its table was replaced concurrently
- [dropped-group-back-before-saved](dropped-group-back-before-saved.md): a policy change went ahead before a dropped group's work was saved again
- [dropped-group-forks-key](dropped-group-forks-key.md): a device that followed a dropped group again, and wrote there before it had synced, forked its own key
- [dropped-key-revives-stale-count](dropped-key-revives-stale-count.md): dropping a foreign key changes the count of a row that shows
- [dropped-name-changes-hands](dropped-name-changes-hands.md): a view silently read another column, after a concurrent drop and addition
- [dropped-retry-lacks-results](dropped-retry-lacks-results.md): the retry of a write in a group that had been dropped had no `results`
- [dropped-table-false-overwrite](dropped-table-false-overwrite.md): after a table was dropped, a replay named a delete that had overwritten nothing
- [dropped-table-keeps-ending](dropped-table-keeps-ending.md): a past view of a dropped table leaves out counts that nothing ends
- [early-copy-passes-for-new](early-copy-passes-for-new.md): a copy of a folder that was made just after its key passed for a new device
- [early-export-restore-answers](early-export-restore-answers.md): a device that was restored from an export older than its first write answered when cut off
- [early-export-without-ticket](early-export-without-ticket.md): a device that was enrolled with `grant`, and is restored from an export older than its first write, answers when cut off
- [early-founder-export-unwarned](early-founder-export-unwarned.md): a founder that was restored from a backup older than its first grant wrote with no warning
- [early-kill-forgets-filling](early-kill-forgets-filling.md): a folder that was killed just after its first save answered from that part
- [edited-view-fails-new-trigger](edited-view-fails-new-trigger.md): a new trigger refused its table's writes if a view that it reads was edited concurrently
- [empty-disk-answers-part](empty-disk-answers-part.md): a replica that came back with an empty disk answered from a part of the history, if its peer paused
- [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md): an empty disk answered from a part of a group whose carrier had stalled
- [empty-disks-vouch-for-each-other](empty-disks-vouch-for-each-other.md): two replicas with empty disks ended each other's wait, and answered from a part of the history as `synced`
- [empty-except-exports-all](empty-except-exports-all.md): `export --except ""` wrote every group
- [empty-peer-refetches-dropped-group](empty-peer-refetches-dropped-group.md): a dropped group counted as fetched again when it was not, and a migration cancelled its settled rows
- [empty-refusal-never-renewed](empty-refusal-never-renewed.md): two groups' devices that linked while one was empty refused each other for good
- [ending-unforeseen](ending-unforeseen.md): a small operation makes the fold visit any number of children while writes wait
- [equal-moves-drop-additions-untold](equal-moves-drop-additions-untold.md): a device is not told that a change of key has lost its additions, if its total is 0 or equals the other's
- [exempt-loans-stall](exempt-loans-stall.md): a valid operation with more than 256 exempt branches behind it never crossed a lone link
- [explain-blames-excused-barrier](explain-blames-excused-barrier.md): an explanation blames a policy change that a standby grant satisfies
- [explicit-write-taken-for-cascade](explicit-write-taken-for-cascade.md): a DELETE, or a SET to NULL, is not saved if its transaction also deletes the row's first parent
- [export-drops-index](export-drops-index.md): one row made the export to SQLite do without an index
- [export-during-restore-replaces-backup](export-during-restore-replaces-backup.md): a folder that was an old copy, or half restored, overwrote the good backup
- [export-overwrites-key](export-overwrites-key.md): `export` replaced a replica's key or log, if that was the file that was named
- [export-restore-answers-when-cut-off](export-restore-answers-when-cut-off.md): a device that was restored from an export answered after 5 s
- [export-stalls](export-stalls.md): one row under a trim of two columns held up the export to SQLite for many minutes
- [exported-part-passes-for-whole](exported-part-passes-for-whole.md): a part of a group that is exported and imported counts as the whole
- [failed-answer-hides-retry](failed-answer-hides-retry.md): the request id of a write that had failed could outrank that of its retry, so that a later retry wrote twice
- [failed-end-spoils-salvage](failed-end-spoils-salvage.md): one failed fsync at the end of a repair left the replica saying for good that it had lost writes
- [failed-fsync-answered-503](failed-fsync-answered-503.md): when the disk went away, a write was told that nothing was saved, and was there after the restart
- [failed-grant-lets-stranger-read](failed-grant-lets-stranger-read.md): a key whose grant was never saved read the database while the failing fsync lasted
- [failed-import-still-fills](failed-import-still-fills.md): a first import that had failed still ended an empty folder's wait
- [failed-output-exits-well](failed-output-exits-well.md): a command whose output could not be written exited with 0
- [failed-release-ends-transaction](failed-release-ends-transaction.md): a `RELEASE` that failed ended its transaction, and later writes were saved one by one
- [failed-save-decides-access](failed-save-decides-access.md): a grant or a revocation that was never saved decided what a peer could read
- [failed-void-shows-void](failed-void-shows-void.md): after a void had failed on a full disk, the list said `void`, and the ticket worked again after a restart
- [fates-deaf-after-drop](fates-deaf-after-drop.md): a resumed stream of changes heard nothing after a drop, a repair or a restore
- [field-app-cannot-keep-through](field-app-cannot-keep-through.md): the volunteers' app could not revoke a stolen phone at its last honest change, once that cut was refused
- [field-app-dead-query](field-app-dead-query.md): the volunteers' app said that there were no shelters once a live query had failed
- [field-app-forgets-notices](field-app-forgets-notices.md): the volunteers' app never told of an overwrite that came while it was closed
- [field-notice-blocks-the-rest](field-notice-blocks-the-rest.md): a notice that could not be explained hid all later ones in the volunteers' app
- [file-cannot-finish-download](file-cannot-finish-download.md): a whole export does not finish a first download that was cut off
- [file-export-feeds-cancelled-key](file-export-feeds-cancelled-key.md): `export --except` still gave the root to keys that a link refuses
- [file-export-ignores-revocation](file-export-ignores-revocation.md): `export --except` gave a revoked device the root beyond its revocation, and withheld the revocation
- [filter-hides-for-nothing](filter-hides-for-nothing.md): an update that a CHECK hides could hide any number of children, uncharged and unforeseen
- [first-serve-on-full-disk-fails](first-serve-on-full-disk-fails.md): `serve` did not start on a full disk if it had never run there
- [first-write-unsyncs-group](first-write-unsyncs-group.md): a synced group can be unsynced for a moment when its first write comes
- [fixed-port-gets-token](fixed-port-gets-token.md): with a fixed `--api` port, whoever took that port while `serve` was stopped could get a page's lasting token
- [foreign-key-check-sees-nothing](foreign-key-check-sees-nothing.md): `PRAGMA foreign_key_check` passed a transaction with a broken deferred key
- [forgotten-revocation-lets-in](forgotten-revocation-lets-in.md): after 256 later withdrawals, a key that is still revoked can read by showing its revoker's revocation
- [forked-restore-repeats-request](forked-restore-repeats-request.md): after a restore, a retry wrote again if its first write was on another branch
- [former-member-keeps-slots](former-member-keeps-slots.md): a former member at an unknown member's own address could keep it from showing its grant
- [forward-view-hides-own-rename](forward-view-hides-own-rename.md): a migration's second RENAME silently changes the meaning of its own trigger, if that reads a view which is created later
- [founder-restore-writes-unwarned](founder-restore-writes-unwarned.md): a founder that was restored from an export wrote with no warning
- [full-disk-forgets-copy](full-disk-forgets-copy.md): a copy that first caught up on a full disk forgot that it was one
- [full-disk-unmarks-folder](full-disk-unmarks-folder.md): a folder that was stopped on a full disk lost its mark, so that its copy was not known for one
- [given-up-peer-vouches](given-up-peer-vouches.md): a peer that had given up on its own peers ended the wait of a copy
- [go-tx-last-insert-rowid-is-zero](go-tx-last-insert-rowid-is-zero.md): in a Go or a phone's transaction, `last_insert_rowid()` of an earlier request was 0
- [gone-row-adopts-new-parent](gone-row-adopts-new-parent.md): a row that outlasts a cascade points at a parent that was never saved, and the next row with that key inherits it
- [grant-ladder](grant-ladder.md): one live write could carry in any number of branches of a revoked key that can grant
- [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md): a half-filled disk answers as `synced` once a new device has fetched its half
- [half-filled-folder-exports](half-filled-folder-exports.md): a folder whose first download was cut off gave an export, as if that were a backup
- [half-filled-pair-says-synced](half-filled-pair-says-synced.md): two empty disks of a group end each other's wait, and answer from a part of it as `synced`
- [handed-group-never-fills](handed-group-never-fills.md): an empty disk that gets a group from a device which has left it never answers, and its `join` fails
- [handed-prefix-completes-part](handed-prefix-completes-part.md): a device that had left a group early completed a download of much more
- [handover-leaves-checked-columns](handover-leaves-checked-columns.md): `replace` left a row with the lost key if a `CHECK` tied two of its owner's columns
- [handover-skips-wrapped-owner](handover-skips-wrapped-owner.md): a replacement skips a column that a policy compares with author() through a function
- [handover-starves-followed-group](handover-starves-followed-group.md): a handover made a narrowed device fetch the group that it had left, and its own group waited behind that
- [heads-of-unfollowed-groups](heads-of-unfollowed-groups.md): two replicas can report the same heads and different state hashes
- [held-pages-keep-the-disk](held-pages-keep-the-disk.md): the scratch file of held operations kept the space that the log needed
- [hidden-or-loses-rows](hidden-or-loses-rows.md): a query of `tidewatch_hidden` with an `OR` of two tables, or a `RIGHT JOIN`, can miss rows
- [hidden-spares](hidden-spares.md): a proposed policy could exempt writes that its drafter had signed in advance
- [history-says-nulled-value-won](history-says-nulled-value-won.md): a row's history marked as the column's value a reference that reads NULL
- [holdings-show-one-grant](holdings-show-one-grant.md): an export for a member of two groups silently left out the second
- [hub-repair-ends-without-group](hub-repair-ends-without-group.md): a hub called its log repaired while it lacked much of a group
- [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md): a hub called its log repaired while it lacked the last operations of a group
- [hub-ticket-works-twice](hub-ticket-works-twice.md): a restored inviter that follows every group let a ticket work twice
- [idle-last-sync-still-stale](idle-last-sync-still-stale.md): an idle replica never saved the time of its last sync
- [imitation-passes-for-own-write](imitation-passes-for-own-write.md): a crafted value in a torn write passed for a write that had begun on the device
- [imported-folder-vouches-for-part](imported-folder-vouches-for-part.md): an import made a folder count as whole in groups that it had not brought, and even if it failed
- [imported-founder-blocked-by-empty-group](imported-founder-blocked-by-empty-group.md): a device whose first file had lacked a group was held up by every later empty group, even its own
- [imported-group-lets-liar-in](imported-group-lets-liar-in.md): a device that had imported one operation of another group took that whole group from a liar
- [imported-hub-cancels-unseen-group](imported-hub-cancels-unseen-group.md): a device that got its first copy in a file from one group took every other group for empty
- [init-then-full-disk-fails](init-then-full-disk-fails.md): `serve` did not start if the disk had filled straight after `init`
- [insert-after-migration-ends-counts](insert-after-migration-ends-counts.md): an insert after a schema change in one transaction erased a concurrent insert's count
- [interrupted-csv-hides-saved-rows](interrupted-csv-hides-saved-rows.md): an interrupted CSV import did not say that it had saved rows
- [invalid-date-keeps-thiefs-work](invalid-date-keeps-thiefs-work.md): an invalid `Date` was sent as null
- [invite-dials-peers](invite-dials-peers.md): `invite` and `replace` dialled the added peers though `serve` was not running
- [keep-all-cancels-unfollowed-work](keep-all-cancels-unfollowed-work.md): the default cut cancelled all of a leaver's work in a group that the revoker had dropped, with only a warning
- [keep-all-prompt-cancels-work](keep-all-prompt-cancels-work.md): at a terminal, `revoke --keep-all` said that nothing would be cancelled, and then cancelled honest work
- [keep-through-by-arrival](keep-through-by-arrival.md): in a group with no named operation, `keep_through` went by arrival, which may not be the order of writing
- [keepers-crowd-out-a-write](keepers-crowd-out-a-write.md): a stolen lead could make an honest write need more parents than it may have
- [kept-connection-unseen](kept-connection-unseen.md): except on Linux, `serve` did not notice a connection that a squatter had kept on its fixed `--api` port
- [kept-notice-outlasts-withdrawal](kept-notice-outlasts-withdrawal.md): a reinstated member was refused as revoked once the superior who had reinstated it was retired
- [key-only-restore-gives-up](key-only-restore-gives-up.md): a device that was restored from its key gave up on an absent peer after 5 s, and forked its key
- [large-import-not-handed-over](large-import-not-handed-over.md): a narrowed device did not hand over a write that came early in an import of over 1,024 operations
- [last-sync-stale-after-kill](last-sync-stale-after-kill.md): after a kill, `last_sync_ms` went back to when the link had come up
- [late-fetcher-vouches](late-fetcher-vouches.md): a replica that had given up on its peers vouched while it was fetching their backlog
- [late-mark-stalls](late-mark-stalls.md): writes wait for a policy change that comes into force with a late mark
- [late-marks](late-marks.md): hundreds of branches that only cancelled revocations mark took minutes to cross a lone link
- [late-promotion-misses-cut](late-promotion-misses-cut.md): the default cut leaves out a barred write that a promotion on its way would bring back
- [late-write-fails-check](late-write-fails-check.md): a row that passed an older wording of a CHECK showed, though it failed the present one
- [later-delete-outlasts-thief](later-delete-outlasts-thief.md): a delete later in the transaction keeps a row that was entered again from getting its counts back
- [later-policy-cancels-marked-work](later-policy-cancels-marked-work.md): a change of one table's policy cancelled work in a group that an earlier change of another's had kept
- [later-star-view-fails-trial](later-star-view-fails-trial.md): a sound trigger refused every write once a view that it reads was replaced with one that selects `*`
- [leavers-ack-each-other](leavers-ack-each-other.md): two devices that had left a group acknowledged each other's writes there, which then reached no follower
- [leftover-barred-after-widening](leftover-barred-after-widening.md): a change of a policy that had never allowed a cancelled write helped to bar it
- [libsql-batch-fails-locked](libsql-batch-fails-locked.md): a libSQL transaction that was sent whole failed with "database is locked"
- [lifted-clock-lasts](lifted-clock-lasts.md): a row that an honest device wrote after a thief's fast clock kept that time after the revocation
- [linked-backup-reopens-ticket](linked-backup-reopens-ticket.md): a restored backup by hard links can let a second device in on a used ticket
- [live-past-view-misses-group](live-past-view-misses-group.md): a live query of a past view missed a change of the device's groups
- [live-query-dies-on-pause](live-query-dies-on-pause.md): a live query ended for good if its replica was suspended while it ran
- [live-thief-parts-retypers](live-thief-parts-retypers.md): a thief can make two concurrent inserts after an honest cascade end one another
- [loans-slow-saves](loans-slow-saves.md): a thief with many puppets can slow a replica's saves by enlarging the file `loans`
- [long-causes-stop-fold](long-causes-stop-fold.md): a few megabytes of crafted causes stop the fold, or fill the disk
- [long-history-fakes-cause](long-history-fakes-cause.md): a thief who wrote to a row 256 times still made honest deliveries of 500 and 20 show as 20
- [long-queue-ends-links](long-queue-ends-links.md): on a slow line with a long queue, links kept ending, and a large write never crossed
- [loosened-check-still-unseen](loosened-check-still-unseen.md): what followed a loosened CHECK in one transaction missed the rows that returned, and could delete their children
- [loss-record-decays](loss-record-decays.md): a bad bit in `salvage.json` made a repair forget what it had lost, or wait for what never was
- [lost-address-keeps-link](lost-address-keeps-link.md): a device that lost its address kept its dead links for 40 seconds
- [lost-peers-file-forgets-drop](lost-peers-file-forgets-drop.md): a folder that had lost `peers.json` took a dropped group for an empty one
- [lost-peers-file-forgets-filling](lost-peers-file-forgets-filling.md): a half-filled folder that had lost `peers.json` counted as whole
- [lost-peers-file-forgets-narrowing](lost-peers-file-forgets-narrowing.md): a folder that had lost `peers.json`, or was restored from an export, took a group that it had left out for up to date
- [lost-time-cancels-honest-work](lost-time-cancels-honest-work.md): after a repair, revoking by a time still cancelled an honest write whose own frame had been damaged
- [many-causes-refused](many-causes-refused.md): a transaction is refused if it enters rows again that over 896 different operations had hidden
- [many-groups-hear-revocation-late](many-groups-hear-revocation-late.md): a device that was revoked in many groups heard of one every two seconds
- [many-groups-not-traded](many-groups-not-traded.md): two members of dozens of groups, who knew of none of each other's grants there, traded only some of them
- [many-groups-slow-on-phones](many-groups-slow-on-phones.md): on phones' lines, two members of 600 groups who know none of each other's grants take over a minute to converge
- [many-groups-still-slow](many-groups-still-slow.md): two members of 600 groups, who knew none of each other's grants, took over 30 s to converge
- [many-heads-without-their-grant](many-heads-without-their-grant.md): a new volunteer's 600 writes took minutes to arrive if the list left their grant out
- [mark-search-unbounded](mark-search-unbounded.md): the parent rule's search for a mark took no account of its budget
- [marks-in-another-group](marks-in-another-group.md): a coordinator of the south could make the north store cancelled work
- [merged-budget-breaks-not-null](merged-budget-breaks-not-null.md): concurrent founders could add more generated NOT NULL columns than fit their budget, and one then read NULL
- [merged-schema-cannot-be-given-back](merged-schema-cannot-be-given-back.md): after some concurrent changes, migrate refused the schema that the database printed
- [migrate-races-with-write](migrate-races-with-write.md): on one device, a migration hid rows that were written and answered just before it
- [migration-rename-captures-name](migration-rename-captures-name.md): after a migration's RENAME, a name in a trigger or a view silently meant something else
- [migration-renames-under-own-trigger](migration-renames-under-own-trigger.md): a migration's RENAME silently changes the meaning of a trigger that the same migration has created
- [migration-swaps-view-columns](migration-swaps-view-columns.md): a migration that swapped two names silently changed what a view reads
- [misfit-parent-freezes-schema](misfit-parent-freezes-schema.md): after two concurrent CREATE TABLEs, no schema change was ever valid again
- [missing-rowid-falls-to-outer-query](missing-rowid-falls-to-outer-query.md): in a subquery, the `rowid` of a table that has none meant the outer query's
- [mobile-export-is-garbled](mobile-export-is-garbled.md): an export through the phones' binding succeeded, and was destroyed
- [mobile-revoke-lacks-keep-live](mobile-revoke-lacks-keep-live.md): the mobile package's refusal of a revocation asked for an option that its method lacked
- [moved-back-backup-reopens-ticket](moved-back-backup-reopens-ticket.md): a backup by hard links that is moved back into the folder after a kill lets a second device in on a used ticket
- [moved-key-inherits-children](moved-key-inherits-children.md): a key that one transaction vacates and uses again inherits the old row's children
- [moved-member-shows-dead-grant](moved-member-shows-dead-grant.md): a volunteer who was moved to another group while offline was refused by every third group's device
- [narrow-submit-hides-rows](narrow-submit-hides-rows.md): a proposal that was submitted on a device that follows only some groups hid other groups' rows
- [narrowed-device-lacks-role](narrowed-device-lacks-role.md): `has_role()` denied a grant that the device held in a group that `--follow` left out
- [narrowed-download-ignores-file](narrowed-download-ignores-file.md): a whole export did not finish a first download in a run with `--follow`
- [narrowed-folder-refuses-commands](narrowed-folder-refuses-commands.md): a folder that had settled for one group refused every command without `serve`
- [narrowed-repair-loses-groups-tail](narrowed-repair-loses-groups-tail.md): a run with `--follow` ends a hub's repair of the groups that it leaves out
- [narrowed-retry-denies-its-write](narrowed-retry-denies-its-write.md): a restored device that had left a group said that a saved write there had written nothing
- [narrowed-run-ends-other-waits](narrowed-run-ends-other-waits.md): one run with `--follow north` ended the wait of a cut log or an empty disk for the south too
- [narrowed-sync-clears-copy](narrowed-sync-clears-copy.md): `sync --follow north` ended a restored folder's wait for its other groups too
- [narrowed-sync-trusts-stale-ack](narrowed-sync-trusts-stale-ack.md): `sync --follow south` said "In sync" to a hub that had lost the only other copy of a write in the north
- [neighbour-fills-lobby](neighbour-fills-lobby.md): a stranger at a member's own address could keep it from shaking hands
- [netting-misses-two-cases](netting-misses-two-cases.md): a row that moves onto a deleted key gets that row's additions, and an update is lost if a cascade then removes its row
- [netting-still-differs](netting-still-differs.md): a REPLACE before a cascade means something else in one transaction than in several
- [new-column-reset-untold](new-column-reset-untold.md): a writer was not told when an insert from an older schema reset its value in a new column
- [new-devices-wait-for-each-other](new-devices-wait-for-each-other.md): two new devices of one group that start together never answer, while no other carrier of it is up
- [new-group-cancelled-unfetched](new-group-cancelled-unfetched.md): a stricter policy or a default cut cancelled the settled rows of a new group that the device had never fetched
- [new-role-credentials-dropped](new-role-credentials-dropped.md): the holder of a new role stayed refused by a device that had not heard of the role when they linked
- [newcomer-syncs-dropped-group](newcomer-syncs-dropped-group.md): a member who lacked a dropped group's rows had it count as synced, and the device then forked its key
- [nocase-key-crosses-patterns](nocase-key-crosses-patterns.md): a member could hide a row that a policy reserved by its key
- [nocase-key-crosses-scopes](nocase-key-crosses-scopes.md): with `COLLATE NOCASE` on a key's scope column, a member of 'NORTH' hid the rows of 'north'
- [notice-lapses-with-issuer](notice-lapses-with-issuer.md): a revoked key could read the root again for a time when the device that gave notice of it was revoked
- [notice-rounds-run-out](notice-rounds-run-out.md): a thief could make an honest device's notice final, so that it outlasted the thief
- [notices-cross-groups](notices-cross-groups.md): a group's revocations, and the grants behind them, were sent whole to every other group
- [null-keep-through-keeps-thief](null-keep-through-keeps-thief.md): `"keep_through": null` kept all of a thief's work
- [null-since-keeps-thiefs-work](null-since-keeps-thiefs-work.md): `"since": null` in a revocation was taken for the default cut
- [offer-tells-of-unread-groups](offer-tells-of-unread-groups.md): a peer could learn whether a replica held an operation that it might not read
- [offline-command-forgets-drop](offline-command-forgets-drop.md): after a drop, a command without serve took the group for followed and empty, and hid or cancelled its rows everywhere
- [old-cut-evicts-request-ids](old-cut-evicts-request-ids.md): damage in an old part of the log made a replica forget thousands of its latest request ids
- [old-disk-flag-cancels-marked-work](old-disk-flag-cancels-marked-work.md): a founder who ran with --accept-old-disk cancelled work that a policy change had kept
- [old-inviter-seems-away](old-inviter-seems-away.md): a join through an inviter of an older build said that no peer had answered
- [old-lifting-unheard](old-lifting-unheard.md): after 256 later withdrawals, a device does not hear that its revocation is in force again
- [old-loss-hides-revocation](old-loss-hides-revocation.md): a device that had once been revoked in a group could miss its next revocation
- [old-revocation-taken-for-damage](old-revocation-taken-for-damage.md): a folder of a build in between was cut at its first revocation, where it should have been refused
- [one-branch-many-loans](one-branch-many-loans.md): a valid operation that named 17 operations of one branch never crossed a lone link
- [one-transaction-still-inherits](one-transaction-still-inherits.md): a key that one transaction vacates and uses again inherits the children of an insert that its writer had not seen
- [open-query-misses-returning-rows](open-query-misses-returning-rows.md): a query in an open transaction was answered without the rows that a loosened CHECK brings back
- [open-transaction-overwrites-regained-group](open-transaction-overwrites-regained-group.md): a transaction overwrote a row of a group that its device regained while it was open
- [opened-group-lacks-proof](opened-group-lacks-proof.md): a proof that had been stray was never fetched once a grant had opened its group
- [other-build-spends-ticket](other-build-spends-ticket.md): a build that could never link spent a ticket
- [others-export-restore-answers](others-export-restore-answers.md): a device with no ticket that was restored from another device's export answered without its own writes when cut off
- [others-file-fetches-old-group](others-file-fetches-old-group.md): a file that was made for another device's holdings counts as fetching a group
- [outsider-begins-group](outsider-begins-group.md): a key with no right to a group could leave it unsynced for good
- [outsider-ends-copys-wait](outsider-ends-copys-wait.md): a member of another group ended the wait of a folder that was known to be a copy
- [own-cascade-makes-child-inherit](own-cascade-makes-child-inherit.md): a row that a thief deleted inherits, if one transaction cascades over its parent and enters both again
- [own-cascade-outlasts-thief](own-cascade-outlasts-thief.md): a row that one transaction cascades over and enters again loses its old counts and children, though a thief had put it there
- [own-write-keeps-group-unmet](own-write-keeps-group-unmet.md): on a network of files, a founder who had written first in another's group was refused revocations for good, and passed that on
- [own-write-passes-for-fetch](own-write-passes-for-fetch.md): a device's own write in a group that it had never fetched counted as a fetch
- [paced-ancestors](paced-ancestors.md): a paced thief that was first to deliver an honest write held it up on every link
- [padded-cause-outlasts-thief](padded-cause-outlasts-thief.md): a thief's padded cause makes an honest insert end counts for good
- [pages-drop-warnings](pages-drop-warnings.md): the console and the volunteers' app dropped the warnings of saved writes
- [partial-revocation-refused](partial-revocation-refused.md): a partial revocation is refused if the device still holds a grant from a group that it has left out
- [passing-hub-unsyncs-group](passing-hub-unsyncs-group.md): a hub that ran for a moment left a group unsynced, and its new devices waiting, until it was back
- [paused-test-loses-port](paused-test-loses-port.md): a test failed now and then when another took its paused replica's port †
- [peerless-copy-answers-at-once](peerless-copy-answers-at-once.md): a copy that was made before its first link answered at once, and forked its key
- [peerless-restore-answers-at-once](peerless-restore-answers-at-once.md): a folder that was restored from an export, and was given no peer, answered at once without its own later writes
- [pending-key-splits](pending-key-splits.md): a foreign key whose parent came concurrently escaped the rules of SET NULL, and split replicas
- [planted-grant-arrives-first](planted-grant-arrives-first.md): the volunteers' app worked for a thief's group if the thief's grant reached the device first
- [planted-grant-before-the-founders](planted-grant-before-the-founders.md): a new steward wrote under a lead's planted grant that had reached it before the founders'
- [planted-grant-of-another-scope](planted-grant-of-another-scope.md): a planted grant of another role or scope was still used before a top-up
- [policy-change-stalls](policy-change-stalls.md): writes wait while the ledger reads the rows that a policy change bars
- [position-escapes-check](position-escapes-check.md): a new text could take another column by position after a concurrent change, if it does not depend on the count of columns
- [pragma-ignores-trailing-text](pragma-ignores-trailing-text.md): a statement after a pragma with no semicolon was dropped
- [pragma-swallows-later-statements](pragma-swallows-later-statements.md): what followed a `PRAGMA` in one statement's text was dropped, and the write answered as a success
- [probed-port-is-taken](probed-port-is-taken.md): `sync` could fail with "address already in use" on a port that it had chosen itself
- [progress-blocks-close](progress-blocks-close.md): an import whose progress function stalls hangs Close
- [promoted-writer-barred](promoted-writer-barred.md): a stricter policy cancels the offline writes of a device that holds the role which it asks for
- [promoted-writer-spends-granting-allowance](promoted-writer-spends-granting-allowance.md): a promoted device's rows used up the allowance that it needed for enrolments
- [proved-write-forgotten](proved-write-forgotten.md): a copy could answer though a peer that had gone had proved that it lacked a write of its own
- [purge-takes-too-much](purge-takes-too-much.md): dropping a foreign key deleted a row, or cleared a value, that only another constraint was hiding
- [quick-liar-starves-repair](quick-liar-starves-repair.md): a peer that answered quickly could keep a repair from ever asking an honest one
- [raise-misses-revived-grant](raise-misses-revived-grant.md): a raise of an allowance missed the grants that a thief had cancelled for a while
- [read-token-sets-pragmas](read-token-sets-pragmas.md): a query with the read-only token set pragmas for everyone
- [reader-takes-writers-room](reader-takes-writers-room.md): the read-only token could still make writes fail, and take memory without a bound
- [reads-past-standing-revocation](reads-past-standing-revocation.md): a former member could read beyond a revocation that had never been lifted
- [reads-to-repeated-revocation](reads-to-repeated-revocation.md): a revoked key could read on, up to a later revocation that took over from its first
- [recall-flag-spoils-old-logs](recall-flag-spoils-old-logs.md): the log of a build in between was taken for damaged, where it should have been refused
- [receipt-splits-same-version](receipt-splits-same-version.md): two builds of one version linked, and parted at the first write with a request id
- [recount-after-replace-lost](recount-after-replace-lost.md): a recount in a statement of its own was not saved if its transaction had replaced the row
- [recount-from-join-taken-for-addition](recount-from-join-taken-for-addition.md): a recount from a join was saved as an addition
- [recreated-policy-cancels-offline-work](recreated-policy-cancels-offline-work.md): a transaction that dropped a policy and created it again cancelled writes that both allowed
- [refetched-order-keeps-thief](refetched-order-keeps-thief.md): a revocation by time kept a thief's write, once its group had been dropped and fetched again
- [refilled-answers-leave-first](refilled-answers-leave-first.md): the latest request ids, once recovered from damage, were the first to be forgotten
- [refusal-outlasts-genesis](refusal-outlasts-genesis.md): a replica that linked while its peer saved the genesis was refused for good
- [refusal-precedes-its-cause](refusal-precedes-its-cause.md): a client was told that a key was taken, and its next read had no such row
- [refused-file-fetches-old-group](refused-file-fetches-old-group.md): an import that refused a group's operations counted as fetching that group
- [regained-group-unheard](regained-group-unheard.md): a narrowed device could miss that it had been granted its group again
- [rejoin-ends-before-history](rejoin-ends-before-history.md): a repeated `join` on an empty disk ended well with 10 operations of 3,000, and the device then answered from those
- [relist-forgets-renames](relist-forgets-renames.md): renaming a column undid the earlier renames in a text with a join by name
- [reloaded-thread-stalls-inserts](reloaded-thread-stalls-inserts.md): entering one row again at the end of a reloaded chain held up every write for seconds
- [reloading-a-tree-stalls-replica](reloading-a-tree-stalls-replica.md): deleting a tree and loading it again soon stalls the replica, and drains the writer's allowance
- [remade-table-fails-trial](remade-table-fails-trial.md): a sound trigger refused every write once a table that it uses was renamed and then made anew
- [rename-doubles-triggers](rename-doubles-triggers.md): concurrent renames doubled a table's triggers, and a rename undid a concurrent DROP TRIGGER
- [rename-misses-concurrent-text](rename-misses-concurrent-text.md): a trigger that was made during a rename silently stopped firing, and such a view could read another column
- [rename-to-begin-spoils-trigger](rename-to-begin-spoils-trigger.md): renaming a column to `begin` spoilt a trigger's text
- [reordered-tree-revives-deleted-rows](reordered-tree-revives-deleted-rows.md): a row under ancestors that had changed places gets its old counts and children back
- [reordered-view-swaps-new-view](reordered-view-swaps-new-view.md): a new view gives values under the wrong names if the view whose `*` it takes is reordered concurrently
- [reordered-view-swaps-values](reordered-view-swaps-values.md): a new trigger wrote values to the wrong columns if a view's columns were reordered concurrently
- [repair-lets-thief-lure](repair-lets-thief-lure.md): after a repair or a restore, a thief's longer branch took over the owner's next write
- [repaired-retry-lacks-results](repaired-retry-lacks-results.md): the retry of a write that had come back through a repair had no `results`
- [repeated-join-evicts](repeated-join-evicts.md): a member that repeated its join cost a fellow its link each time
- [replace-cascades-into-unseen-groups](replace-cascades-into-unseen-groups.md): a replacement by one group's coordinator removes another group's rows
- [replace-clears-unseen-references](replace-clears-unseen-references.md): a replacement by one group's coordinator sets another group's references to NULL
- [replace-leaves-parents-behind](replace-leaves-parents-behind.md): `replace` handed over no owned row that had a child
- [replace-nets-counter-wrongly](replace-nets-counter-wrongly.md): a transaction that replaces or inserts a row, and also adds to or recounts its counter, loses additions or doubles a count
- [replace-spoils-stale-cause](replace-spoils-stale-cause.md): a row that a stale insert had hidden inherits when it is entered again, if its parent has ever had a REPLACE
- [replaced-view-fails-trial](replaced-view-fails-trial.md): a sound trigger refused every write once a view that it reads was replaced
- [replacement-vouches-for-a-name](replacement-vouches-for-a-name.md): a replacement made a name that a thief wrote count as the replacer's own choice
- [replaces-slow-under-reused-parent](replaces-slow-under-reused-parent.md): each REPLACE of a row takes longer than the last, if the parent in its primary key has been replaced or used again
- [replayed-sector-copied-as-zeros](replayed-sector-copied-as-zeros.md): a sector that failed after it had been replayed was copied as zeros, and its writes were lost
- [request-id-fsync-answered-503](request-id-fsync-answered-503.md): a write with a request id was still told that nothing was saved when the disk went away
- [reset-clock-never-raises-quota](reset-clock-never-raises-quota.md): a replica whose clock starts at the same time in every short run can refuse a valid operation for good †
- [respelling-ignores-scope](respelling-ignores-scope.md): after two founders added one column, a view could silently read the wrong one, and a trigger could refuse every write
- [respelling-misreads](respelling-misreads.md): after two founders used one name, a trigger could cease to fire, and a view could read the other's table
- [respelling-misses-filter](respelling-misses-filter.md): after two founders added one column, some views and triggers still read the other's column, or failed
- [rest-of-import-leaves-waiting](rest-of-import-leaves-waiting.md): a first import that was cut short is not finished by a file with the rest
- [restart-renews-loans](restart-renews-loans.md): each restart of a replica let a liar have its quota of branches stored again
- [restore-forgets-request-ids](restore-forgets-request-ids.md): after a restore, the retry of a saved write writes again
- [restore-takes-thiefs-first-branch](restore-takes-thiefs-first-branch.md): a restored device's guess at its branch decided what `keep_through` cancelled
- [restored-hub-waits-for-ever](restored-hub-waits-for-ever.md): one peer that had gone for good kept a restored hub waiting, however many of the others were back
- [restored-inviter-reuses-ticket](restored-inviter-reuses-ticket.md): an inviter that knew itself for a copy let a second device in by a used ticket
- [restored-key-waits-for-ever](restored-key-waits-for-ever.md): a device that was restored from its key, or whose log was cut, never answered though its only peer was up
- [restored-replay-lacks-overwrite](restored-replay-lacks-overwrite.md): a restored device is not told of an overwrite whose winner it fetched first
- [restored-retry-precedes-its-write](restored-retry-precedes-its-write.md): a restored device answered a retry before the write showed
- [restored-together-answer-unsynced](restored-together-answer-unsynced.md): after a joint start, a replica stopped waiting a moment before its group was synced †
- [resumed-replay-loses-overwrite](resumed-replay-loses-overwrite.md): a replay that was broken off and resumed never told of an overwrite by a revived write
- [resumed-stream-false-overwrite](resumed-stream-false-overwrite.md): a resumed stream named a write that never showed as the winner
- [resumed-stream-forgets-revived-winner](resumed-stream-forgets-revived-winner.md): a stream that was resumed after a revival named a second winner
- [resumed-stream-names-two-winners](resumed-stream-names-two-winners.md): a resumed stream named a revived write that had overwritten nothing
- [resumed-stream-skips-fetched-group](resumed-stream-skips-fetched-group.md): after a restore, a resumed stream lost one group's overwrites
- [retired-granter-locks-out](retired-granter-locks-out.md): those whom a coordinator had enrolled were refused by other groups' devices once it left
- [retry-lacks-warning](retry-lacks-warning.md): the retry of a top-up, a revocation or a replacement did not repeat its warning
- [retry-says-nothing-saved](retry-says-nothing-saved.md): the repeat of a saved write failed with `maybeSaved` false
- [returned-rowid-names-other-row](returned-rowid-names-other-row.md): the rowid that an insert returned named another row
- [returning-rows-unseen](returning-rows-unseen.md): a transaction that loosened a CHECK wrote without seeing the rows that this brought back
- [retype-recounts-unheard](retype-recounts-unheard.md): a writer was no longer told when a retyped row left its addition out
- [retyped-row-inherits](retyped-row-inherits.md): thieves can make a row that is entered again after an honest cascade inherit its old counts or children
- [retypers-end-one-another](retypers-end-one-another.md): two deliveries after a shelter had closed and opened again showed as the later one alone
- [reused-key-inherits-children](reused-key-inherits-children.md): a key whose only insert was cancelled inherits its children and counts when it is used again
- [reused-key-keeps-new-column](reused-key-keeps-new-column.md): a row that a device with an older schema entered anew showed the deleted row's value in a new column
- [revived-cascade-unheard](revived-cascade-unheard.md): a writer is not told when a revived delete makes a retyped row leave its addition out
- [revived-delete-false-overwrite](revived-delete-false-overwrite.md): a writer was told that a delete of an earlier row had overwritten its update
- [revived-parent-makes-row-inherit](revived-parent-makes-row-inherit.md): a row inherits its old counts once the thief who had entered its parent again is revoked
- [revived-revocation-unheard](revived-revocation-unheard.md): a device that had seen its revocation lifted never heard that it was in force again
- [revived-write-beats-later](revived-write-beats-later.md): a revived write from a fast clock beat one that was made while it was cancelled
- [revocation-in-many-groups-stalls](revocation-in-many-groups-stalls.md): revoking a key that has grants in thousands of groups holds up the revoker's writes for seconds
- [revocation-ladder](revocation-ladder.md): a stolen key that can grant could still stack any number of its own branches
- [revocation-plan-is-quadratic](revocation-plan-is-quadratic.md): two stolen keys made one's revocation take a minute, while the revoker's writes waited
- [revoke-misses-dropped-group](revoke-misses-dropped-group.md): a revoker who had left out a group was not told that the key's grant there lived on
- [revoke-misses-unfetched-new-group](revoke-misses-unfetched-new-group.md): a lead of every group revokes with no refusal, though it has never fetched a group that was opened lately
- [revoked-empty-disk-waits](revoked-empty-disk-waits.md): a revoked device that was restored blamed its peers for its wait
- [revoked-joiner-takes-rows](revoked-joiner-takes-rows.md): a revoked key with a voided ticket had the inviter hand it the replaced device's rows
- [revoked-key-completes-part](revoked-key-completes-part.md): a key that was known to be revoked could complete a download
- [revoked-tail-excuses-kept-writes](revoked-tail-excuses-kept-writes.md): a revocation of an author's last dropped write excused the earlier ones that it kept
- [rollback-races-with-calls](rollback-races-with-calls.md): the end of any call raced with the rollback of a failed save
- [root-delete-hides-unseen-write](root-delete-hides-unseen-write.md): a group's offline write is not listed if its parent in the root is deleted later †
- [root-delete-names-cancelled](root-delete-names-cancelled.md): an honest delete in the root can name a thief's cancelled operation as a parent
- [root-key-change-hides-other-groups](root-key-change-hides-other-groups.md): a change of a root row's key removes its children in the groups that the writer does not follow
- [row-copy-drop-allowed](row-copy-drop-allowed.md): a table can be dropped by the transaction that has copied it row by row with a trigger
- [rsync-skips-pulse](rsync-skips-pulse.md): `rsync -r` from a backup that had kept its times was not noticed, and the key forked
- [salvage-stops-at-bad-sector](salvage-stops-at-bad-sector.md): an unreadable sector in the salvage file hid every operation after it, and could keep the replica down
- [salvage-stops-at-damage](salvage-stops-at-damage.md): one bad bit in the salvage file hid every operation after it
- [same-move-doubles-counters](same-move-doubles-counters.md): two devices make the same change of key, and every counter under it doubles
- [same-move-drops-additions-untold](same-move-drops-additions-untold.md): the later of two devices that make one change of key loses its additions, and is not told
- [saved-back-count-goes-zero](saved-back-count-goes-zero.md): a row that is saved back by REPLACE loses its count if another device has replaced its parent
- [schema-command-changes-literals](schema-command-changes-literals.md): what `tidewatch schema` printed into a file had other literals than the schema
- [script-last-insert-rowid-is-zero](script-last-insert-rowid-is-zero.md): `last_insert_rowid()` silently gave 0 in the statement after an insert
- [scrub-starts-afresh](scrub-starts-afresh.md): a device that ran only briefly never checked the later part of a long log
- [second-drop-forgets-heads](second-drop-forgets-heads.md): a second drop forgot the heads that the first had recorded, and a migration cancelled settled rows
- [second-drop-overwrites-kept-work](second-drop-overwrites-kept-work.md): a second drop of a group overwrote the file in which the first had kept the only copy of a write
- [second-join-ends-early](second-join-ends-early.md): a member's join for a wider grant ended with none of its new groups
- [second-promotion-splits-replicas](second-promotion-splits-replicas.md): replicas differ on a barred write if a second promotion makes its policy fail
- [second-rename-fails-trigger](second-rename-fails-trigger.md): an older trigger fails if one founder makes two renames in it while another makes its table anew
- [second-view-hides-counter-intent](second-view-hides-counter-intent.md): through two triggers, an addition was still saved as a recount, and a recount as nothing
- [seen-leftover-barred-jointly](seen-leftover-barred-jointly.md): two concurrent policy changes together barred a cancelled write that one founder had held
- [self-vouched-proofs](self-vouched-proofs.md): a live key for every group could fill a hub with proofs in invented groups
- [shared-save-ends-row-for-good](shared-save-ends-row-for-good.md): a row that was entered again in the same save as a cascade lost its counts and children, even if the delete was cancelled
- [shell-forgets-foreign-keys-off](shell-forgets-foreign-keys-off.md): the shell accepted `PRAGMA foreign_keys = OFF`, and then let cascades delete rows
- [short-runs-never-raise-quota](short-runs-never-raise-quota.md): a replica that never ran for two minutes could refuse a valid operation for good
- [shown-lifter-cancels-withdrawal](shown-lifter-cancels-withdrawal.md): a key that was still revoked was let read, by showing its revoker's revocation
- [since-before-the-folder](since-before-the-folder.md): a cut by a time from before the folder was filled cancelled all of a key's work, and did not say why
- [skipping-restore-unnoticed](skipping-restore-unnoticed.md): a restore that skips unchanged files got round the warning of a copied folder
- [slow-export-replaces-newer-backup](slow-export-replaces-newer-backup.md): a slow export replaced a later one, and kept no copy
- [slow-link-starves-repair](slow-link-starves-repair.md): a repair never got two lost parents over a slow link
- [slow-link-taken-for-silent](slow-link-taken-for-silent.md): a link of about 20 kbit/s was closed as silent, so a write of over 64 KB never crossed it
- [slow-live-queries-spin](slow-live-queries-spin.md): of many live queries that were too slow, some ran again without end
- [slow-reader-breaks-link](slow-reader-breaks-link.md): a link to a peer that read slowly broke every 15 s, so that a large write never crossed
- [slow-reader-misses-revival](slow-reader-misses-revival.md): a stream that fell behind was never told of an overwrite by a revived write
- [slow-write-starves](slow-write-starves.md): a member who kept adding to a counter kept a slow write from ever being saved
- [small-log-blocks-start](small-log-blocks-start.md): a log of under 4 KiB with a bad sector kept its replica down
- [sole-policy-hides-founders-row](sole-policy-hides-founders-row.md): a member can hide a row that the table's only policy leaves to founders
- [sourceless-group-hears-its-echo](sourceless-group-hears-its-echo.md): a half-filled disk was completed by its own half, in a group that the founder's folder never had
- [split-row-keeps-one-source](split-row-keeps-one-source.md): two rows that were once one lose the counts of one, if two devices later move them to one key
- [spoilt-length-deafens-link](spoilt-length-deafens-link.md): a link that has once lost or changed some bytes stays open and delivers nothing
- [sqlite-export-converts-any](sqlite-export-converts-any.md): `export --sqlite` turned text in a STRICT table's ANY column into numbers
- [sqlite-export-omits-groups](sqlite-export-omits-groups.md): `export --sqlite` left out whole groups, and said nothing
- [sqlite-export-under-old-wal](sqlite-export-under-old-wal.md): `export --sqlite` over an earlier report left its `-wal`, so SQLite read the old rows
- [squatter-keeps-connection](squatter-keeps-connection.md): whoever had a fixed `--api` port could keep a page's connection, and be sent a login code for the next run
- [stale-copy-settles-new-list](stale-copy-settles-new-list.md): a reinstated device said that it was synced in a group of which it lacked every write
- [stale-insert-misreported](stale-insert-misreported.md): the history and the change stream treat an insert that the fold has left out as if it counted
- [stale-list-answers-inquiry](stale-list-answers-inquiry.md): a revoked device never heard that it had lost a group, if its list was opened again at the wrong moment
- [stale-member-ends-hub-repair](stale-member-ends-hub-repair.md): a member who is out of date ends a hub's repair of a group
- [stale-member-vouches-dropped-group](stale-member-vouches-dropped-group.md): a member who was out of date could vouch for a dropped group, and a stricter policy then cancelled its settled rows
- [stale-slot-beats-copy](stale-slot-beats-copy.md): a stale slot of the request ids beat its good copy, and a retry acted again
- [stalled-peer-ends-copys-wait](stalled-peer-ends-copys-wait.md): a copy stopped waiting for a peer that had linked and delivered nothing
- [standby-cut-drops-leftover](standby-cut-drops-leftover.md): the default cut silently leaves out a write that a standby grant would bring back
- [standby-grants-stall-replica](standby-grants-stall-replica.md): each small grant of a thief's stops a replica's writes for ten seconds
- [standing-revocations-stall-revoker](standing-revocations-stall-revoker.md): many large revocations that stand make the revocation of a key with many grants hold up the revoker's writes
- [star-view-hides-edit](star-view-hides-edit.md): a name in a new trigger falls to an outer query if a view under a `SELECT *` view is edited concurrently
- [stayed-child-lost-to-twin](stayed-child-lost-to-twin.md): a child under a deferred key is hidden if its parent is put back while another device inserts that parent
- [stick-restore-waits-again](stick-restore-waits-again.md): a restored device with no peers waited again once a file had brought back its later writes
- [stored-rowid-names-other-row](stored-rowid-names-other-row.md): a rowid that a transaction stored, or computed with, named another row once it was saved
- [stray-proofs-fetched-again](stray-proofs-fetched-again.md): a replica fetched every stray proof again whenever it fell quiet
- [stray-proofs-unbounded](stray-proofs-unbounded.md): two stolen keys for every group could store proofs outside their allowances
- [submitted-check-hides-own-write](submitted-check-hides-own-write.md): submitting a proposal hid a row that had been written since its drafting
- [swallowed-link-outlasts-promise](swallowed-link-outlasts-promise.md): replicas took 41 seconds to converge when a relay swallowed their link's bytes
- [sync-ends-well-after-link-breaks](sync-ends-well-after-link-breaks.md): `sync` said "In sync" as soon as the peer that it was waiting for went away
- [sync-fails-when-sender-finishes](sync-fails-when-sender-finishes.md): `sync` said that it lacked what a departed peer had, when another peer had brought it all
- [sync-gives-up-after-reconnect](sync-gives-up-after-reconnect.md): the command sync took a new link for stalled until it had carried as much as the old one ever did
- [sync-ignores-salvage](sync-ignores-salvage.md): `tidewatch sync` ended well while the only copies of the device's writes waited in `salvage`
- [sync-never-gives-up](sync-never-gives-up.md): the command sync never ended on a link that kept breaking
- [sync-trusts-stale-ack](sync-trusts-stale-ack.md): `tidewatch sync` ended well though its peer had lost the device's writes
- [system-table-hides-missing-rowid](system-table-hides-missing-rowid.md): a missing `rowid` still meant something else beside a system table, or an alias
- [table-named-pragma](table-named-pragma.md): a table called pragma_table_info could be created, and then neither read nor written
- [table-under-star-view-hides-edit](table-under-star-view-hides-edit.md): a name in a new trigger falls to an outer query if a table concurrently replaces the view under a `SELECT *` view
- [thief-lures-writer-off-its-branch](thief-lures-writer-off-its-branch.md): a thief with a copy of a key could move the owner's device onto the thief's branch
- [thief-redirects-trace](thief-redirects-trace.md): a thief with a copy of a key could have `keep_through` keep its work, and cancel the owner's
- [thiefs-clock-fakes-cause](thiefs-clock-fakes-cause.md): a row that only a thief's clock had removed loses its counts and children when it is typed in again
- [thiefs-company-fakes-cause](thiefs-company-fakes-cause.md): five stolen keys, or 256 planted children, make two honest inserts end one another
- [ticket-before-its-group](ticket-before-its-group.md): a restored inviter let a ticket work twice while its group was not synced
- [ticket-readmits-bare-key](ticket-readmits-bare-key.md): another group's ticket lets a revoked key back in, from a folder that holds none of its grants
- [ticket-readmits-key-revoked-elsewhere](ticket-readmits-key-revoked-elsewhere.md): another group's ticket let a revoked key back in, though its device knew of the revocation
- [ticket-readmits-unaware-key](ticket-readmits-unaware-key.md): another group's ticket lets a revoked key back in, if its device has not heard of the revocation
- [tickets-list-misses-use](tickets-list-misses-use.md): a restored inviter listed a used ticket as open, with nobody joined
- [tightened-check-shows-failing-rows](tightened-check-shows-failing-rows.md): ALTER CHECK was saved over rows that failed the new wording
- [timeless-restore-unnoticed](timeless-restore-unnoticed.md): a restore that skips unchanged files and keeps no times is not noticed, if the backup was made in a run that was then killed
- [torn-write-taken-for-bad-bit](torn-write-taken-for-bad-bit.md): an ordinary power cut could be taken for decay of the log
- [trial-compiles-fts-feed](trial-compiles-fts-feed.md): after concurrent renames, a table with a full-text trigger refused inserts
- [trial-has-no-bound](trial-has-no-bound.md): nothing bounded the time that the check of a respelt text could take
- [trial-rejects-renamed-table](trial-rejects-renamed-table.md): a sound trigger refused every write once its table was renamed or got a suffix
- [trials-slow-past-reads](trials-slow-past-reads.md): respelt views made reads of the past slow, and long migrations time out
- [trigger-changes-after-view](trigger-changes-after-view.md): in a trigger, `changes()` was wrong after a write to a view that matched nothing
- [trigger-changes-is-outer-count](trigger-changes-is-outer-count.md): in a trigger, `changes()` after a statement that changed nothing was the client's count, or an error
- [twice-remade-fails-text](twice-remade-fails-text.md): an older trigger or view failed if two founders each dropped and made again a table or a view that it uses
- [two-parents-split](two-parents-split.md): two founders each made the parent of a pending foreign key, and the replicas differed
- [two-restored-wait-for-ever](two-restored-wait-for-ever.md): two restored members of a group never answer while a third member that one of them remembers is away
- [two-same-moves-double-counters](two-same-moves-double-counters.md): two devices make the same two changes of key, and the counters under both double
- [undone-rename-fails-trigger](undone-rename-fails-trigger.md): an older trigger failed for good if its table was renamed while another founder made that table anew
- [undone-retirement-spends-notices](undone-retirement-spends-notices.md): a witness was charged twice for taking a notice back
- [unfollowed-row-has-author](unfollowed-row-has-author.md): `tidewatch_author()` answers for a row of a group that is not followed
- [unforeseen-founders-barrier](unforeseen-founders-barrier.md): a barrier on a founder's fifth branch was foreseen to do nothing
- [unforeseen-joint-bar](unforeseen-joint-bar.md): what concurrent policy changes bar together was not foreseen
- [union-insert-changes-integers](union-insert-changes-integers.md): an insert from a `UNION` saved other values than it was given
- [unknown-grants-in-turn](unknown-grants-in-turn.md): writes under grants that a list left out still took a round trip each
- [unnamed-leftover-holds-repair](unnamed-leftover-holds-repair.md): a hub's repair never ended if it had lost a cancelled operation that it could not name
- [unnamed-own-write-lost](unnamed-own-write-lost.md): a destroyed write that no index named was forgotten, and the next export could replace its backup
- [unread-frame-across-parts](unread-frame-across-parts.md): a write that lay across two files of the log was lost to a passing fault of one sector
- [unseen-child-outlasts-delete](unseen-child-outlasts-delete.md): a child that names a thief's generation outlasts a delete whose writer had seen neither
- [unsendable-subscription-ends-others](unsendable-subscription-ends-others.md): in the TypeScript client, a subscription that cannot be sent ends those that are opened with it
- [unsent-write-starves-followed-group](unsent-write-starves-followed-group.md): a narrowed device's own groups wait behind a left group's backlog while its write there is unacknowledged
- [unstarred-table-fails-new-text](unstarred-table-fails-new-text.md): a sound new trigger failed if a table that no `*` stood for was made anew concurrently
- [unsynced-recruit-locked-out](unsynced-recruit-locked-out.md): other groups' devices refuse a live volunteer whose coordinator was retired in the group while it was away
- [upgrade-by-old-export-converts-any](upgrade-by-old-export-converts-any.md): the procedure for an upgrade changed text in `ANY` columns, since it runs the old build's export
- [upgrade-changes-rowids-and-literals](upgrade-changes-rowids-and-literals.md): the documented way to carry rows to a new version changed rowids and literals
- [upgrade-keeps-old-fold](upgrade-keeps-old-fold.md): a folder from before the rule of stale inserts shows other rows than a fresh replica with the same heads
- [use-query-spins-after-timeout](use-query-spins-after-timeout.md): `useQuery` runs a query that is too slow again and again, with too little rest
- [using-join-not-respelt](using-join-not-respelt.md): after two founders add one column, a view that joins by its name compares the other's, or fails
- [values-cast-changes-integers](values-cast-changes-integers.md): a `CAST` in one row of a `VALUES` converted the rows after it
- [view-hides-counter-intent](view-hides-counter-intent.md): through a view, an addition was saved as a recount, and a recount as nothing
- [view-reads-twin-table](view-reads-twin-table.md): after two founders made tables of one name, the views of both read one of them
- [warned-write-ends-copy-wait](warned-write-ends-copy-wait.md): one write by a command ended a copied folder's wait for its peers
- [wiped-source-ends-wait-for-part](wiped-source-ends-wait-for-part.md): two members answered from a part of a group as `synced`, while a whole copy was merely away †
- [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md): a device whose revocation was withdrawn and a newcomer who had heard only of the revocation never synced with each other
- [witness-falls-with-granter](witness-falls-with-granter.md): a revoked volunteer read the root again when its witness's grant fell with its granter's
- [witness-list-stalls-revoker](witness-list-stalls-revoker.md): a thief's many revocations make its own take over a minute, while the revoker's writes wait
- [witness-retirement-lets-revoked-read](witness-retirement-lets-revoked-read.md): a revoked volunteer read the root again once the coordinator who had passed on its revocation was retired
- [wrapped-join-misses-rename](wrapped-join-misses-rename.md): a view with a join by name failed after its author renamed another column
- [wrapped-star-misses-column](wrapped-star-misses-column.md): a respelt view that selects `*` from a join by name lacked a column that was added later
- [write-spoils-handover](write-spoils-handover.md): one write during a handover leaves a group whose new devices never answer
- [wrong-clocks-make-row-inherit](wrong-clocks-make-row-inherit.md): a row that devices with wrong clocks have often entered again gets its old count
- [zeroed-last-save-taken-for-torn](zeroed-last-save-taken-for-torn.md): a last save that lost its receipt to a power cut, and then a sector to decay, was taken for a torn write

## Fixed: since 4376b9f1

- [accepted-part-exported-as-whole](accepted-part-exported-as-whole.md): a part of a group that one owner has accepted passes for the whole on other devices
- [barred-head-keeps-group-unsynced](barred-head-keeps-group-unsynced.md): a dropped group stays unsynced once a policy change has cancelled one of its last writes
- [closed-group-not-named-unsynced](closed-group-not-named-unsynced.md): once the grant that opened a group is cancelled, a hub that lacks the group does not name it as unsynced
- [crowded-witness-lets-revoked-read](crowded-witness-lets-revoked-read.md): a witness whose room for notices is full says nothing of later revocations
- [early-press-withdraws-nothing](early-press-withdraws-nothing.md): the app's button that lets a phone back in can do nothing †
- [false-notice-locks-out](false-notice-locks-out.md): a lying superior can keep a live member from reading the root at other groups' devices
- [handover-drops-concurrent-edit](handover-drops-concurrent-edit.md): a replacement loses another member's concurrent edit to a row whose key it changes
- [holdings-files-leave-empty-group-unmet](holdings-files-leave-empty-group-unmet.md): files that are made for a device's holdings never tell it that a new group is empty
- [lost-group-passes-for-empty](lost-group-passes-for-empty.md): a new member takes a group that its hub has lost whole for an empty one
- [namesake-lives-split](namesake-lives-split.md): two inserts whose lives have one name can split replicas †
- [planted-grant-lowers-renewal](planted-grant-lowers-renewal.md): a thief's lesser grant can lower a top-up or a replacement
- [reads-to-later-revocation](reads-to-later-revocation.md): a former member can read up to a later revocation, if its first was undone by someone who had not seen that
- [reinstated-empty-disk-forks](reinstated-empty-disk-forks.md): a revoked device that was restored from its key forks it when it is reinstated
- [renewed-key-reads-by-old-grant](renewed-key-reads-by-old-grant.md): a renewed member that is revoked reads the root by its old grant, from a follower that has only the root's half of that †
- [rowid-join-refused](rowid-join-refused.md): a write that only joins or picks rows by a full-text index's rowid can be refused
- [shown-grant-outlasts-revocation](shown-grant-outlasts-revocation.md): under rules 1, a follower that lacks a grant and its revocation serves the root to the revoked key †
- [sole-source-holds-gate](sole-source-holds-gate.md): a member that is the only source of something can keep a starting replica from answering
- [split-row-shared-stopover-loses-counts](split-row-shared-stopover-loses-counts.md): the halves of a split row are taken for one if both pass through the same key
- [split-row-two-routes-add-up](split-row-two-routes-add-up.md): half of a split row is counted twice if two devices bring it to one key by different routes
- [staged-folder-loses-new-key](staged-folder-loses-new-key.md): a new device's folder that is copied to it loses `new-key`, even if that was written there by hand
- [stale-member-ends-unnamed-repair](stale-member-ends-unnamed-repair.md): a member who is out of date ends the repair of a hub that has lost its index too
- [stale-source-completes-part](stale-source-completes-part.md): a half-filled disk answers once it has caught up with a member who has less than it has
- [terminal-tests-skipped](terminal-tests-skipped.md): no test of the program on a terminal ran †
- [thiefs-insert-doubles-moved-counts](thiefs-insert-doubles-moved-counts.md): a thief's insert makes two equal changes of key add up, even after its revocation
- [ticket-readmits-unused-key](ticket-readmits-unused-key.md): another group's ticket lets a revoked key back in, from a folder that never heard of its grant
- [unlisted-notice-lapses](unlisted-notice-lapses.md): a revocation that lists nothing lets other groups' devices misjudge those whom its key had revoked or enrolled
- [unsaved-rowid-gets-out](unsaved-rowid-gets-out.md): some unusual queries still give a rowid that names another row once it is saved
- [witness-notice-still-lapses](witness-notice-still-lapses.md): a revoked volunteer reads the root again if its witness is retired by one who lacks the revocation

## Fixed since d1b82ab3

- [abort-leaves-stream-open](abort-leaves-stream-open.md): in Node 20 the client could not close a stream once the collector had run
- [absent-peer-outweighed](absent-peer-outweighed.md): a copy can answer without a later write of its own that only an absent peer has
- [accept-forgets-every-keeper](accept-forgets-every-keeper.md): after an accepted restore, a backup remembered no peer
- [ack-outlasts-empty-disk](ack-outlasts-empty-disk.md): a phone with the only copy of a write counted it as acknowledged
- [acked-by-outlasts-drop](acked-by-outlasts-drop.md): `acked_by` names a peer that has since dropped the group
- [app-folder-serves-values](app-folder-serves-values.md): an app's folder could be the replica's own `values/`
- [app-photos-fail-with-groups](app-photos-fail-with-groups.md): with groups, the app can add no photo
- [app-shows-unfetched-shelter-empty](app-shows-unfetched-shelter-empty.md): the app offers a full shelter with all its places, if it has not fetched that group
- [app-shuts-out-new-founder](app-shuts-out-new-founder.md): the app tells a founder who was added later that it is shut out
- [applied-count-wipes-later-addition](applied-count-wipes-later-addition.md): applying a conflict about a count erased later additions
- [applied-recount-wipes-returned-addition](applied-recount-wipes-returned-addition.md): revoking a thief took an applied addition out of its count
- [backup-omits-values-in-silence](backup-omits-values-in-silence.md): `export` left out photos that it knew it lacked, and said nothing
- [based-on-refuses-every-migration](based-on-refuses-every-migration.md): every migration with `based_on` is refused
- [brief-sync-makes-no-keeper](brief-sync-makes-no-keeper.md): a phone that only ran `sync` was not waited for
- [broken-dump-loads-nothing](broken-dump-loads-nothing.md): a dump that ends in `ROLLBACK` loads nothing, and says nothing
- [browser-erases-others-value-early](browser-erases-others-value-early.md): a wrong clock and a liar make a browser erase another author's value early
- [browser-localtime-ignores-summer-time](browser-localtime-ignores-summer-time.md): in a browser, `'localtime'` was an hour off across a change to summer time
- [browser-loses-saved-writes](browser-loses-saved-writes.md): unless the app asked for lasting storage, a browser could evict the key and unsent writes
- [browser-misses-present-peer](browser-misses-present-peer.md): without WebSockets, a page with over ten absent peers might never call a present one
- [busy-key-inherits-children](busy-key-inherits-children.md): a key that over 32 devices have saved passes its children to the next row
- [bystander-silences-disputed-cut](bystander-silences-disputed-cut.md): confirming a cut's bystanders dropped its dispute
- [cancelled-backlog-crawls](cancelled-backlog-crawls.md): a backlog of over 65,000 cancelled operations comes at about 1,000 a second
- [cascade-leaves-cycle-of-lives](cascade-leaves-cycle-of-lives.md): rows that a cascade had removed came back in a cycle
- [chdir-splits-the-folder](chdir-splits-the-folder.md): after `os.Chdir`, a replica that was opened by a relative path wrote to another folder
- [check-outlives-its-column](check-outlives-its-column.md): `DROP COLUMN` keeps a `CHECK` that SQLite drops
- [chmod-stops-intact-folder](chmod-stops-intact-folder.md): after `chmod -R` or a backup by hard links, an intact folder refused everything
- [chown-after-init-waits](chown-after-init-waits.md): a folder that is given to a service right after `init` is taken for a restored one
- [cleared-note-masks-doubled-count](cleared-note-masks-doubled-count.md): dismissing a cleared note also settled its write's doubled count
- [close-shuts-other-tabs-replica](close-shuts-other-tabs-replica.md): one tab's `close()` could shut another tab's replica for good
- [collected-handle-hangs-browser](collected-handle-hangs-browser.md): a browser's replica could stop for good while it opened a file
- [command-reads-old-copy](command-reads-old-copy.md): a command answered from a restored folder without its own saved write
- [comment-hides-commit](comment-hides-commit.md): `tidewatch sql` refuses a `BEGIN` or a `COMMIT` that has a comment
- [commit-clears-arrived-reference](commit-clears-arrived-reference.md): a COMMIT that deleted a parent cleared a reference which had arrived meanwhile
- [commit-removes-revived-child](commit-removes-revived-child.md): a COMMIT that deleted a parent removed a child which a revocation had just brought back
- [commit-swallows-hidden-line](commit-swallows-hidden-line.md): `tidewatch sql` drops a write that a lone CR hides in a comment before `COMMIT`
- [confirmation-keeps-old-number](confirmation-keeps-old-number.md): a confirmation gave the number of its preview
- [conflicts-garbles-blob-column](conflicts-garbles-blob-column.md): `conflicts()` threw once a conflict had written a column called `blob`
- [console-delete-hides-other-rows](console-delete-hides-other-rows.md): the console says that no other row goes with a deletion, and other rows go
- [console-deletes-unseen-write](console-deletes-unseen-write.md): the console's Delete removed a row that had changed since it was shown
- [container-ignores-time-zone](container-ignores-time-zone.md): in the container, `revoke --since 14:00` is UTC whatever `TZ` says
- [contents-null-until-it-comes](contents-null-until-it-comes.md): `contents()` gave NULL for a value that had yet to come, in an answer that said `synced`
- [copy-forgets-absent-keeper](copy-forgets-absent-keeper.md): a copy did not wait for a peer that had been away for ten minutes when the copy was made
- [copy-goes-by-waiting-relay](copy-goes-by-waiting-relay.md): a restored phone goes by a relay that was restored too, and still waits
- [copy-waits-for-cancelled-member](copy-waits-for-cancelled-member.md): a restored folder waited for a key whose grant had been cancelled
- [copy-waits-for-key-revoked-elsewhere](copy-waits-for-key-revoked-elsewhere.md): a restored device waits for a revoked peer whose grant from rules 1 was in another group
- [copy-without-marks-is-no-copy](copy-without-marks-is-no-copy.md): a restored copy that lacked `origin*` answered from its old rows
- [corrected-copy-outlasts-wider-cut](corrected-copy-outlasts-wider-cut.md): once a `copied` conflict was applied, work that a wider cut revived was in no row and no conflict
- [corrected-copy-wipes-addition](corrected-copy-wipes-addition.md): applying a `copied` conflict wiped what the new phone had added meanwhile
- [cosign-cannot-use-encrypted-replica](cosign-cannot-use-encrypted-replica.md): `cosign --replica` cannot open an encrypted folder
- [costly-proof-skips-parent-rule](costly-proof-skips-parent-rule.md): a replica took an invalid operation whose parent was a costly proof
- [crash-renumbers-rowids](crash-renumbers-rowids.md): a crash gives the latest rows of an indexed table other rowids
- [crowded-row-moves-in-part](crowded-row-moves-in-part.md): a row that over 128 devices had entered moved only in part
- [csv-ditto-marks-swallow-rows](csv-ditto-marks-swallow-rows.md): two lone quotes in a CSV file swallow the rows between them
- [csv-fixes-miss-neighbours](csv-fixes-miss-neighbours.md): seven CSV files are misread with no note
- [csv-format-hides-warnings](csv-format-hides-warnings.md): `sql --format csv` drops a write's warning
- [csv-round-trip-changes-types](csv-round-trip-changes-types.md): importing what `sql --format csv` printed turns texts into numbers in columns with no type
- [csv-takes-hour-24](csv-takes-hour-24.md): an import saves `24:30`, which SQL reads as NULL
- [csv-takes-unreadable-dates](csv-takes-unreadable-dates.md): a CSV import saves dates that SQL reads as NULL or as another century
- [csv-twin-keys-lose-a-row](csv-twin-keys-lose-a-row.md): a CSV import keeps one of two lines that clash by a `NOCASE` key or a replacing `UNIQUE`
- [csv-update-keyless-line-wipes-row](csv-update-keyless-line-wipes-row.md): a line with no key wipes a row in an import that updates
- [csv-update-overrules-triggers-clause](csv-update-overrules-triggers-clause.md): an import that updates overrules a trigger's own `OR IGNORE`
- [csv-update-swap-wipes-row](csv-update-swap-wipes-row.md): a CSV update that swaps two values of a `UNIQUE ON CONFLICT` column wipes a row
- [csv-update-trigger-wipes-row](csv-update-trigger-wipes-row.md): an import that updates deletes a row, if a trigger fills the column that clashes
- [csv-update-undoes-unseen-edit](csv-update-undoes-unseen-edit.md): an import that updates one column undoes another device's edit of another
- [cut-cancels-leaver](cut-cancels-leaver.md): a thief's revocation cancelled a leaver's work without asking
- [cut-export-passes-for-whole](cut-export-passes-for-whole.md): an export that was cut just before its values imported as a whole backup
- [cut-in-one-group-stops-hub](cut-in-one-group-stops-hub.md): damage to another's write in one group stopped a hub altogether
- [cut-log-answers-without-peers](cut-log-answers-without-peers.md): a damaged folder that knew of no peer answered with 16 of its 100 rows
- [cut-off-peer-vouches](cut-off-peer-vouches.md): a device whose only peer was cut off by a raise called itself synced
- [damaged-copy-counts-as-shared](damaged-copy-counts-as-shared.md): a value counts as shared though its keeper's copy is damaged
- [damaged-keeper-frees-last-copy](damaged-keeper-frees-last-copy.md): a follower whose file was damaged said that it kept the value, so a leaver deleted the last sound copy
- [damaged-label-erases-own-value](damaged-label-erases-own-value.md): one bad bit in a label had a device erase its own photo, in a group that it had left
- [damaged-line-keeps-out-all-values](damaged-line-keeps-out-all-values.md): one bad bit in a backup's list of erased values kept every value out
- [damaged-peer-claims-drop](damaged-peer-claims-drop.md): a damaged peer said that it had dropped a group, and so held up a restore
- [date-reads-back-shifted](date-reads-back-shifted.md): a `Date` that was saved as SQLite spells times read back hours off
- [dead-link-says-all-here](dead-link-says-all-here.md): a dry run said that all of a silent device's work was here
- [declining-keeper-takes-last-copies](declining-keeper-takes-last-copies.md): the last holder of a former member's photo went unmentioned once it had a cache, or had left the group
- [delete-revives-lapsed-application](delete-revives-lapsed-application.md): deleting one row added an old amount to another
- [deleted-row-history-differs](deleted-row-history-differs.md): replicas with one hash mark different winners in the history of a deleted row
- [dismissal-keeps-thiefs-delete](dismissal-keeps-thiefs-delete.md): a row that a thief had deleted under a dismissed one was never listed
- [dismissal-listed-as-change](dismissal-listed-as-change.md): a change that had been let go was listed as made again
- [dismissal-silences-later-writes](dismissal-silences-later-writes.md): after a hidden conflict was dismissed, later writes to its row were never listed
- [dismissal-silences-moved-row](dismissal-silences-moved-row.md): a row that was moved under a dismissed one was in no row and no list
- [dismissal-undoes-applied-write](dismissal-undoes-applied-write.md): a dismissal on an offline device took an applied delivery out of its row
- [dismissed-copy-misses-wider-cut](dismissed-copy-misses-wider-cut.md): a corrected copy that was once dismissed is not listed when the cut widens
- [done-task-hides-answers](done-task-hides-answers.md): no screen showed a done task's answers or photos
- [draft-lost-on-tap](draft-lost-on-tap.md): a tap outside a sheet, or Back, discarded what had been typed
- [draft-lost-with-shelter](draft-lost-with-shelter.md): a typed note vanished when its shelter was deleted elsewhere
- [driver-spins-on-absent-group](driver-spins-on-absent-group.md): a `database/sql` write that waited for one group took a whole core
- [driver-time-outranks-current-timestamp](driver-time-outranks-current-timestamp.md): a `time.Time` counted as later than every `CURRENT_TIMESTAMP` of its day
- [drop-keeps-write-without-past](drop-keeps-write-without-past.md): a drop set the device's own write aside without its parents
- [dropped-keeper-holds-copy](dropped-keeper-holds-copy.md): a restored device waits though every peer is up, if one of them has dropped its group
- [dropped-key-erases-offline-edits](dropped-key-erases-offline-edits.md): dropping a foreign key erased an offline phone's edits of a row that showed
- [dropped-rows-stay-in-journal](dropped-rows-stay-in-journal.md): a dropped group's latest rows stayed in the file `journal`
- [dump-drops-content-table](dump-drops-content-table.md): loading a dump leaves out a user's table called like a full-text index's `_content`
- [dump-mixes-bracketed-names](dump-mixes-bracketed-names.md): a dump with the tables `t` and `"[t]"` loads the first with its columns swapped
- [dump-shuffles-rowids](dump-shuffles-rowids.md): loading a dump gives random rowids to a table with no primary key
- [early-erasure](early-erasure.md): a wrong clock and a lying peer together shortened the wait
- [early-year-reads-as-modern](early-year-reads-as-modern.md): `fromSQLTime` reads the year 1 as 2001 if the time has a zone
- [editor-overwrites-newer-value](editor-overwrites-newer-value.md): the console's editor replaced a value that had changed since it opened
- [empty-folders-wait-names-no-way-out](empty-folders-wait-names-no-way-out.md): an empty folder waited for an absent peer, and did not say how to go on
- [encrypt-leaves-linked-files-plain](encrypt-leaves-linked-files-plain.md): `encrypt` leaves a linked key or log readable
- [encrypt-passes-over-subfolders](encrypt-passes-over-subfolders.md): `encrypt` reports success, and leaves a subfolder with a readable backup and key
- [encrypt-scrambles-users-files](encrypt-scrambles-users-files.md): `encrypt` turns the owner's `key.txt` or `ops.backup` into ciphertext
- [except-never-brings-photos](except-never-brings-photos.md): once a row had come by file without its photo, no `export --except` brought the photo
- [expired-replacement-strands-rows](expired-replacement-strands-rows.md): a device that was revoked already could not be replaced
- [explain-answers-from-old-copy](explain-answers-from-old-copy.md): a restored folder that waits calls an operation live that it has cancelled
- [export-fails-on-earlier-serve](export-fails-on-earlier-serve.md): `export` failed while a `serve` of d1b82ab3 was still running
- [export-takes-replicas-name](export-takes-replicas-name.md): `export` could take a name in the folder that the replica had yet to use
- [extra-live-query-restarts-all](extra-live-query-restarts-all.md): a 4,097th live query made the client restart all the others without end
- [failed-passphrase-is-changed](failed-passphrase-is-changed.md): `passphrase` reports failure, and the old passphrase no longer works
- [failed-read-crashes-inviter](failed-read-crashes-inviter.md): a failed read of the log's index crashed an inviter while it honoured a ticket
- [failed-read-panics](failed-read-panics.md): a failed read of the log could panic or hang a call, or falsify its answer
- [failed-replace-leaves-ticket](failed-replace-leaves-ticket.md): a ticket to replace a key was open though the key was not revoked
- [failing-tab-keeps-replica](failing-tab-keeps-replica.md): a tab that could not start the Worker kept the replica from the tabs that could
- [false-counted-twice](false-counted-twice.md): with groups, two first counts were called a conflict, and one wiped a first note
- [first-backup-passes-for-latest](first-backup-passes-for-latest.md): a copy from before the first grant answered and forked its key
- [first-run-forgets-value-flags](first-run-forgets-value-flags.md): a first run that fetched no database forgot the flags for values
- [floods-on-slow-disk](floods-on-slow-disk.md): on a slow disk, replicas take over 30 s to converge after nested forks
- [foreign-keys-off-still-cascades](foreign-keys-off-still-cascades.md): `PRAGMA foreign_keys = OFF` succeeds, and the next `REPLACE` still deletes the children
- [former-parent-silences-conflict](former-parent-silences-conflict.md): a row that was moved to a deleted parent vanished unlisted
- [fresh-row-taken-for-copy](fresh-row-taken-for-copy.md): a row that was entered afresh was listed as `copied`
- [frozen-page-stops-offline](frozen-page-stops-offline.md): a page that was working offline lost its replica when it was frozen
- [full-disk-fails-sorted-reads](full-disk-fails-sorted-reads.md): on a full disk, a query that sorts a few megabytes fails
- [fulltext-copies-stop-every-replica](fulltext-copies-stop-every-replica.md): one long row under many full-text indexes stops a replica for good
- [fulltext-rank-is-ignored](fulltext-rank-is-ignored.md): setting a full-text index's `rank` succeeds and does nothing
- [fulltext-row-stops-every-replica](fulltext-row-stops-every-replica.md): one row with millions of different words, under a full-text index, stops every replica that gets it
- [gateway-error-says-unsaved](gateway-error-says-unsaved.md): the TypeScript client took a gateway's JSON for the replica's refusal
- [gateway-timeout-says-unsaved](gateway-timeout-says-unsaved.md): a gateway's 504 with the code `timeout` passes for the replica's refusal
- [generated-json-is-quoted-twice](generated-json-is-quoted-twice.md): a generated column's JSON goes into `json_object` as a string
- [get-value-is-not-retried](get-value-is-not-retried.md): `getValue`, `exportOps` and `importOps` failed at once during a restart
- [give-up-leaves-stranded-repair](give-up-leaves-stranded-repair.md): `--give-up-lost-work` did not end a repair that had stranded an own write
- [give-up-waives-other-groups](give-up-waives-other-groups.md): giving up a loss in one group let a newcomer vouch for another
- [given-up-loss-returns](given-up-loss-returns.md): after a restart, word of a loss that was given up counts again
- [gorm-fails-second-start](gorm-fails-second-start.md): GORM's unchanged `AutoMigrate` fails at the second start if a column is `decimal(10,2)`
- [grant-answers-names-op](grant-answers-names-op.md): the answer to a named grant in a group had the name's operation
- [groups-only-member-holds-restored-hub](groups-only-member-holds-restored-hub.md): one member's word that it waits held a restored hub, though every member had been heard
- [handover-before-group-is-back](handover-before-group-is-back.md): a replacement that joined before its inviter had fetched the group got none of the rows
- [handover-keeps-thiefs-null](handover-keeps-thiefs-null.md): a handover kept the NULL that a thief's delete of a parent had caused
- [handover-rewrites-whole-cell](handover-rewrites-whole-cell.md): a handover undid edits to the owner's cell, and kept a thief's, with no sign
- [handover-skips-every-trigger](handover-skips-every-trigger.md): an `updated_at` trigger makes `replace` skip every trigger of its table
- [handover-skips-mixed-trigger](handover-skips-mixed-trigger.md): `replace` skips a trigger that keeps a total and also stamps its own row
- [handover-trigger-zeroes-total](handover-trigger-zeroes-total.md): `replace` sets to 0 a total that triggers keep
- [handover-undoes-delete](handover-undoes-delete.md): a handover brought back a row whose delete was on its way, with no sign
- [handover-wipes-members-count](handover-wipes-members-count.md): a handover to a device that was a member already wiped its unsent row
- [hidden-childs-photo-erased](hidden-childs-photo-erased.md): the photo of a hidden row's child was erased, if the child's key showed by another life
- [hidden-cycle-cannot-be-restored](hidden-cycle-cannot-be-restored.md): a hidden row that pointed at its own child could not be restored
- [hidden-namesake-keeps-deleted-photo](hidden-namesake-keeps-deleted-photo.md): a deleted row's child kept its photo while a new row of that key was hidden
- [hidden-tab-leaves-worker-stuck](hidden-tab-leaves-worker-stuck.md): a tab that had long been hidden did not stop its stuck Worker
- [idle-accept-covers-later-rollback](idle-accept-covers-later-rollback.md): `accept-old-disk` on a healthy replica switched off its later checks
- [idle-reader-never-times-out](idle-reader-never-times-out.md): a transaction that had not written was never rolled back
- [ignore-drops-row-for-random-key](ignore-drops-row-for-random-key.md): `INSERT OR IGNORE` skips its row if the random key fails a `CHECK`
- [import-skips-values](import-skips-values.md): `import` skipped the values of a device that was not enrolled yet
- [incomplete-may-say-synced](incomplete-may-say-synced.md): a replica that was known to lack operations said that it was synced
- [invalid-ancestor-strands-work](invalid-ancestor-strands-work.md): a folder that took an invalid operation under d1b82ab3 could not pass on its later writes
- [keep-all-recuts-old-group](keep-all-recuts-old-group.md): retiring a member cancelled the work that an earlier revocation had kept in its old group
- [keep-all-strands-photos](keep-all-strands-photos.md): `revoke --keep-all` said that all the work was here while photos were on their way, and they never came
- [keep-live-move-revives-thief](keep-live-move-revives-thief.md): `recut --keep-live` brought cancelled work back
- [keeper-that-dropped-counts-as-asked](keeper-that-dropped-counts-as-asked.md): a restored phone went by a peer that had dropped its group
- [key-after-import-is-no-restore](key-after-import-is-no-restore.md): a key that was copied in after the import answered without its writes
- [killed-encrypt-leaves-plain-files](killed-encrypt-leaves-plain-files.md): after a kill in `encrypt`, a folder asks for its passphrase while its key is still readable
- [killed-opener-never-whole](killed-opener-never-whole.md): a kill just after the grant that opened a group left nobody synced there
- [lapsed-tie-splits-honest-row](lapsed-tie-splits-honest-row.md): revoking a thief takes an honest amount out of a count
- [late-backlog-says-synced](late-backlog-says-synced.md): a replica that had been synced said so throughout any later backlog
- [broken-link-forgets-listed-writes](broken-link-forgets-listed-writes.md): a replica said synced without the last writes that a member had listed before its link broke
- [backlog-outgrows-its-statement](backlog-outgrows-its-statement.md): a replica said synced with only the early part of a backlog whose link had broken
- [late-conflict-says-live](late-conflict-says-live.md): a stream's last word on a cancelled write was `live`
- [late-index-stops-replica](late-index-stops-replica.md): an index that arrives over many long values runs the fold out of memory
- [late-key-forgets-erase-after](late-key-forgets-erase-after.md): a backup's wait for erasure was dropped if the key was put in after the import
- [late-parting-hides-shown-life](late-parting-hides-shown-life.md): an offline insert took a count out of its row after a constraint had changed
- [late-submit-cancels-bystander](late-submit-cancels-bystander.md): submitting a thief's revocation cancelled a member's work that no signer had seen
- [late-submit-cancels-in-silence](late-submit-cancels-in-silence.md): submitting a leaver's revocation cancelled work that had come since the draft
- [late-submit-cancels-leaver](late-submit-cancels-leaver.md): submitting a thief's revocation cancelled a leaver's work that no signer had seen
- [later-delete-clears-conflict](later-delete-clears-conflict.md): deleting an empty parent took an unsettled conflict off the list
- [leaver-erases-during-backlog](leaver-erases-during-backlog.md): an author that had left erased a live row's photo while that row was on its way
- [leaver-forgets-unshared-photo](leaver-forgets-unshared-photo.md): once a deleted row was back, an author that had left did not count its only copy as unshared
- [leaver-keeps-own-values](leaver-keeps-own-values.md): an author that has left a group keeps its values there, even once their rows are deleted
- [leaver-never-syncs-again](leaver-never-syncs-again.md): once a value was erased in a group that its author had left, the author's `sync` always failed
- [leavers-photos-skipped](leavers-photos-skipped.md): the file with a leaver's late work brought its rows and not their photos
- [leavers-vouch-for-each-other](leavers-vouch-for-each-other.md): two keepers could each leave on the other's word
- [left-group-counts-as-seen](left-group-counts-as-seen.md): a device that had left a group removed that group's rows, unlisted
- [lists-hide-missing-groups](lists-hide-missing-groups.md): `devices`, `log` and `conflicts` did not say which groups they may lack
- [live-query-keeps-synced](live-query-keeps-synced.md): a live query went on saying `synced` after the replica had lost its peers
- [live-query-outlives-silent-link](live-query-outlives-silent-link.md): a live query showed old rows, with no sign, after its connection had died unclosed
- [live-query-runs-on-old-disk](live-query-runs-on-old-disk.md): a live query went on answering after its replica had found its disk to be old
- [locked-log-is-erased](locked-log-is-erased.md): one start of an encrypted folder whose key files are not yet back cuts its log to nothing
- [locked-log-without-journal](locked-log-without-journal.md): an encrypted log is cut to nothing if the journal is missing with the key files
- [lost-plain-value-passes-verify](lost-plain-value-passes-verify.md): `verify` passed though the device had lost an own value that a plain column names
- [many-keys-clock-lasts](many-keys-clock-lasts.md): a fast clock outlasts its revocation if several stolen keys work together
- [many-keys-row-inherits](many-keys-row-inherits.md): dozens of stolen keys can make a row that is entered again inherit its old counts or children
- [many-lost-groups-unheard](many-lost-groups-unheard.md): a device that is revoked in over 64 groups does not hear of them all
- [many-scopes-cannot-replace](many-scopes-cannot-replace.md): a replacement failed if it needed over 64 of the replacer's grants
- [merge-drops-last-column](merge-drops-last-column.md): a column vanishes when a concurrent change takes its table's 1,024th place
- [merged-foreign-keys-refuse-inserts](merged-foreign-keys-refuse-inserts.md): after two founders each add a table's 64th foreign key, no device can give the 65th a value
- [metrics-need-no-token](metrics-need-no-token.md): `/metrics` named devices to anyone who could reach the API
- [migrate-drops-erasable-type](migrate-drops-erasable-type.md): a migration could make an erasable column plain, and its photos were then erased
- [migrate-ignores-rename](migrate-ignores-rename.md): `migrate` takes a `RENAME` in a whole schema for a new column
- [migrate-shifts-columns](migrate-shifts-columns.md): `migrate` puts a new column last, wherever the file has it
- [move-undoes-tighter-cut](move-undoes-tighter-cut.md): a revoker who moved its own cut undid another revoker's tighter one
- [moved-encrypted-drop-is-refused](moved-encrypted-drop-is-refused.md): an encrypted folder refused its own `dropped.*.ops` once the file had been moved
- [moved-first-count-wipes-note](moved-first-count-wipes-note.md): moving a stranded count cleared the other shelter's note
- [moved-key-misleads-statement](moved-key-misleads-statement.md): a `DELETE` removes the wrong row if a trigger changes keys in its table
- [moved-values-spend-movers-quota](moved-values-spend-movers-quota.md): values counted against whoever had moved their rows
- [narrowed-export-drops-photos](narrowed-export-drops-photos.md): after `--follow`, `export` replaced the backup that had the left group's photos
- [narrowed-followers-never-refill](narrowed-followers-never-refill.md): a group stays unsynced if every follower has once left it out
- [narrowed-hub-revokes-namesake](narrowed-hub-revokes-namesake.md): on a hub that left a group out, a name meant the wrong device
- [narrowed-inviter-skips-handover](narrowed-inviter-skips-handover.md): an inviter that leaves out a group lets a replacement join without its rows
- [narrowed-keeper-counts-as-asked](narrowed-keeper-counts-as-asked.md): an emptied hub answered before a keeper had handed over a group that it leaves out
- [new-constraint-drops-covered-value](new-constraint-drops-covered-value.md): a new constraint lost an applied value that a thief had covered
- [new-constraint-launders-thiefs-settlement](new-constraint-launders-thiefs-settlement.md): a new constraint made a thief's settlement the founder's
- [new-founders-refuse-each-other](new-founders-refuse-each-other.md): two founders who were added concurrently never synced with each other
- [new-unique-takes-applied-amount](new-unique-takes-applied-amount.md): a new UNIQUE or a reworded CHECK took an applied write out of its row
- [newcomer-vouches-for-empty-group](newcomer-vouches-for-empty-group.md): a hub took a group for complete on the word of a phone that had fetched it from that hub
- [newcomers-free-leavers-copy](newcomers-free-leavers-copy.md): a device that had dropped a group deleted a live photo on the word of members who lacked its row
- [next-grant-taken-for-first](next-grant-taken-for-first.md): a stranger's grant took the place of a first grant that was cancelled
- [notice-outlasts-its-cause](notice-outlasts-its-cause.md): a notice of a lost change stayed after the change was back
- [offset-stars-shift-values](offset-stars-shift-values.md): a new text shifts values if two tables change alike and it puts their stars in different places
- [old-backup-revives-erased-value](old-backup-revives-erased-value.md): an old backup brings an erased value back to a restored device
- [old-backup-shortens-erase-after](old-backup-shortens-erase-after.md): a restore from an old backup brings back a short wait for erasure that its owner has since raised
- [old-hub-answers-unmarked](old-hub-answers-unmarked.md): a restored hub read its groups without its own writes, through calls that cannot say so
- [old-hub-changes-all-in-part](old-hub-changes-all-in-part.md): an UPDATE or DELETE with no WHERE ran on a restored hub that lacked a group
- [old-label-stays-shared](old-label-stays-shared.md): a value that was shared under d1b82ab3 stayed shared after its keeper was revoked
- [old-peer-ends-restore-wait](old-peer-ends-restore-wait.md): beside an earlier build, an emptied device answered without its own write
- [one-call-transaction-is-locked](one-call-transaction-is-locked.md): a libSQL transaction in one call could still fail because of a peer's write
- [one-word-deletes-leavers-copy](one-word-deletes-leavers-copy.md): a device that had left a group deleted a value at once on one member's word
- [output-replaces-damaged-backup](output-replaces-damaged-backup.md): `value get` and `propose` replace a backup whose first bytes are damaged
- [output-replaces-zeroed-backup](output-replaces-zeroed-backup.md): `value get` replaced a small backup whose first 4 KiB were zero
- [outsiders-delete-skips-triggers](outsiders-delete-skips-triggers.md): a phone's delete in the root removes another group's rows without their triggers
- [overrun-application-outlasts-its-author](overrun-application-outlasts-its-author.md): under rules 2, an applied write could outlast its author's revocation
- [partial-export-replaces-backup](partial-export-replaces-backup.md): `export --except` replaced a whole backup of that name
- [partly-whole-folder-lists-no-keepers](partly-whole-folder-lists-no-keepers.md): a folder that answered for some groups left no list of keepers
- [past-row-has-anothers-rowid](past-row-has-anothers-rowid.md): in one past view, a look-up by key gives a row another row's `rowid`
- [phone-import-hides-failure](phone-import-hides-failure.md): on a phone, the import of half a backup threw nothing
- [phone-stream-ends-at-repair](phone-stream-ends-at-repair.md): a phone's stream of changes ended at a repair, with no error
- [plain-column-erases-value](plain-column-erases-value.md): a handle in a column that is not erasable named nothing, so its value was erased
- [plain-column-value-stays-home](plain-column-value-stays-home.md): once the last erasable column was dropped, a new device fetched no value that a plain column named
- [planted-grant-chosen](planted-grant-chosen.md): a device uses a grant from a thief who has its own granter's key
- [pool-hides-abandoned-transaction](pool-hides-abandoned-transaction.md): half of a transaction that SQL left open on a pool was saved alone
- [proposal-strands-photos-unwarned](proposal-strands-photos-unwarned.md): a proposal, `revoke --json` and a founder's retirement said nothing of a leaver's only photos
- [proposed-regrant-is-born-dead](proposed-regrant-is-born-dead.md): a grant that was proposed with its key's revocation was submitted, and granted nothing
- [prudent-tie-hides-moved-row](prudent-tie-hides-moved-row.md): deleting an empty parent let another device's cascade take a count that it never had
- [quick-taps-dropped](quick-taps-dropped.md): quick taps on "10 arrived" were dropped in silence
- [race-detector-crashes-in-bubble](race-detector-crashes-in-bubble.md): the tests of values sometimes crashed in Go's runtime under the race detector
- [race-detector-slows-sqlite](race-detector-slows-sqlite.md): under the race detector, a statement of 7,000 rows passed the product's ten seconds
- [read-only-disk-names-no-way-out](read-only-disk-names-no-way-out.md): on a read-only disk, `export` failed without saying how to rescue the unsent writes
- [recut-ends-later-grant](recut-ends-later-grant.md): a move of an old cut also revoked a grant that the key had been given since
- [recut-hides-handover-warning](recut-hides-handover-warning.md): `recut` did not say that a row had stayed with the replaced key
- [recut-lets-thief-back-in](recut-lets-thief-back-in.md): a tighter cut made a revoked thief a member again
- [recut-says-all-here](recut-says-all-here.md): `recut` said that all of a revoked device's work was here
- [reentered-chain-stalls-every-replica](reentered-chain-stalls-every-replica.md): deleting linked rows whose keys were used before stalls every replica's writes
- [refused-value-is-never-asked-again](refused-value-is-never-asked-again.md): after one failed read, a value did not travel while the link lasted
- [regained-group-saves-half-transaction](regained-group-saves-half-transaction.md): a transaction that ran while its device was revoked is saved without its `UPDATE`
- [regrant-stays-overruled](regrant-stays-overruled.md): a member who was granted a role again by a granter who had not been renewed never synced
- [reinstated-values-never-fetched](reinstated-values-never-fetched.md): after a revocation was withdrawn, a linked peer never took the values of the device
- [reissue-forgets-others-work](reissue-forgets-others-work.md): work that built on another author's expelled work left the tables
- [reissued-policy-cancels-seen-work](reissued-policy-cancels-seen-work.md): a policy change that was signed again cancelled the writes that it had seen
- [rejoined-life-takes-offline-writes](rejoined-life-takes-offline-writes.md): an offline recount of a removed row replaced another row's count
- [release-spoils-upgraded-folder](release-spoils-upgraded-folder.md): d1b82ab3 did not refuse a later build's folder, and damaged it
- [remade-fulltext-keeps-old-column](remade-fulltext-keeps-old-column.md): a full-text index that is made again goes on searching the column that it had before
- [removed-row-listed-as-hidden](removed-row-listed-as-hidden.md): a row that a cascade had removed became a conflict when its `UNIQUE` value was used again
- [repair-goes-back-on-stale-member](repair-goes-back-on-stale-member.md): a damaged replica answered without what it had shown, once a member lacked that too
- [repeated-handover-replaces-successors-row](repeated-handover-replaces-successors-row.md): a repeated handover deleted the successor's own row
- [repeated-handover-wipes-offline-count](repeated-handover-wipes-offline-count.md): a repeated handover wiped what the successor had entered offline
- [replace-beside-dropped-key-keeps-children](replace-beside-dropped-key-keeps-children.md): a `REPLACE` in the transaction that dropped a foreign key did not cascade
- [replace-buries-revived-work](replace-buries-revived-work.md): work that a mended cut brought back was in no row and in no conflict
- [replace-hides-left-out-row](replace-hides-left-out-row.md): after `REPLACE` removes one left-out row, a search in that transaction misses the others
- [replace-launders-thiefs-write](replace-launders-thiefs-write.md): after `replace`, a tighter cut left the thief's values in the rows that were handed over, with no sign
- [replay-invents-overwrite](replay-invents-overwrite.md): once a row is deleted, a replay tells the winner of a clash that it was overwritten
- [reserve-too-small](reserve-too-small.md): a granter's reserve did not pay to revoke everyone whom it could enrol
- [restore-adopts-others-values](restore-adopts-others-values.md): a device that was restored after a drop took others' values for its own, and never erased them
- [restore-after-drop-loses-own-photos](restore-after-drop-loses-own-photos.md): a restore skipped the own photos of a dropped group
- [restore-erases-waiting-values](restore-erases-waiting-values.md): a restore dropped the values of rows that had just been deleted, and the next export replaced their last backup
- [restore-hides-row-by-trigger](restore-hides-row-by-trigger.md): a restore took another row's UNIQUE value, if a trigger would have freed that
- [restore-resets-erase-after](restore-resets-erase-after.md): a restore from an export puts the wait for erasure back to 14 days
- [restore-skips-values-over-quota](restore-skips-values-over-quota.md): a restore left out the values beyond the default quota, and gave exit 0
- [restored-hub-goes-by-first-caller](restored-hub-goes-by-first-caller.md): a restored device does not wait for a peer of which its folder has no trace
- [restored-note-beats-newer-note](restored-note-beats-newer-note.md): the app entered an old note again, and that beat a person's newer one
- [retired-group-stops-restored-hub](retired-group-stops-restored-hub.md): a group with no member left has a restored hub refuse statements on its other groups
- [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md): a group's only keeper left with the last copies of former members' photos, and nothing said so
- [returned-life-overwrites-untold](returned-life-overwrites-untold.md): a writer was not told when a hidden insert of its key returned and won
- [reused-key-undoes-applied-write](reused-key-undoes-applied-write.md): entering a new row took an applied write out of another row
- [reused-keys-time-out-conflicts](reused-keys-time-out-conflicts.md): after 1,500 writes to 20 reused keys, the list of conflicts only timed out
- [revived-delete-misses-copy](revived-delete-misses-copy.md): a delete that a wider cut revived left the handed-over row in place, with no sign
- [revived-write-shares-fast-clock](revived-write-shares-fast-clock.md): a revived write beat a later one if both followed a fast clock
- [revocation-undoes-applied-edit](revocation-undoes-applied-edit.md): revoking a thief took an applied edit out of its row, and nothing listed it
- [revoked-device-crashes-on-damage](revoked-device-crashes-on-damage.md): one flipped bit ended a revoked device's process
- [revoked-device-fetches-root-values](revoked-device-fetches-root-values.md): a revoked device that stayed linked could fetch the root's values
- [revoked-peers-overflow-keepers](revoked-peers-overflow-keepers.md): after 65 peers, even revoked ones, a fresh copy waited for every member
- [revoked-phone-said-all-here](revoked-phone-said-all-here.md): the app said that all of a revoked phone's work was here
- [revoked-writer-told-of-split](revoked-writer-told-of-split.md): a writer with no rights was told that its delete would split rows
- [revoker-trusts-unread-copy](revoker-trusts-unread-copy.md): a revoker counted on its own damaged copy
- [reworded-check-hides-own-write](reworded-check-hides-own-write.md): after `ALTER CHECK`, an update is saved, and its row vanishes
- [room-above-capacity](room-above-capacity.md): a shelter for 40 had "42 places"
- [root-delete-splits-merged-row](root-delete-splits-merged-row.md): deleting a parent at which no row pointed took 100 off a count
- [roots-command-hides-restore](roots-command-hides-restore.md): after root had run a command in a service's folder, a restored copy passed for a restart
- [roots-files-lock-out-service](roots-files-lock-out-service.md): after root's command in a service's folder, the service cannot read its files
- [run-saves-twice](run-saves-twice.md): a double click on the console's Run wrote twice under one report
- [safety-is-opt-in](safety-is-opt-in.md): a stream that is resumed by a bare position can miss changes
- [schema-transaction-arrives-in-parts](schema-transaction-arrives-in-parts.md): another device can show a part of a transaction that changes the schema
- [second-cut-leaves-copied-count](second-cut-leaves-copied-count.md): after a `copied` conflict was settled, a still tighter cut left the thief's count with no sign
- [second-delete-inherits-wait](second-delete-inherits-wait.md): a photo was erased at once if its row had been deleted once before
- [second-replace-feeds-first-successor](second-replace-feeds-first-successor.md): a key that was replaced, let back in and revoked again gave its new rows to its first successor
- [second-restore-skips-stream-lines](second-restore-skips-stream-lines.md): a bare position missed operations if a backup replaced a folder that had been refilled
- [second-revocation-revives-top-up](second-revocation-revives-top-up.md): a second revocation brought back a thief's work under a top-up
- [second-revoker-crashes-replica](second-revoker-crashes-replica.md): a replica crashed if its work on a large revocation was interrupted
- [shared-outlasts-the-copy](shared-outlasts-the-copy.md): a photo still counted as shared after its hub had evicted it or given it up
- [slow-browser-never-erases](slow-browser-never-erases.md): a slow browser, or one with a slow site, did not count the time for which it was closed
- [small-values-fill-browser-quota](small-values-fill-browser-quota.md): each erasable value took 1 MiB of a site's quota
- [snapshot-reopens-tickets](snapshot-reopens-tickets.md): a disk that had proved old honoured a used ticket again
- [spent-ignores-snapshot](spent-ignores-snapshot.md): `tidewatch_grants.spent` counted writes that the rest of the answer lacked
- [sqlite-export-hides-omissions](sqlite-export-hides-omissions.md): `export --sqlite` does not list the values that it lacks, or views that only a replica can read
- [squatters-script-stays](squatters-script-stays.md): if a page is loaded while another user has its fixed `--api` port, that user's script can get the next link's token
- [stale-drafts-destroy-backup](stale-drafts-destroy-backup.md): unlocking a backup overwrites its key and log with the drafts of an earlier, killed `encrypt`
- [stale-drop-rewinds-backup](stale-drop-rewinds-backup.md): opening a backup replaces its log with the draft of an earlier, killed `drop`
- [stale-subscription-dies-before-schema](stale-subscription-dies-before-schema.md): a stale live query ended for good if its table had yet to arrive
- [stalled-engine-holds-replica](stalled-engine-holds-replica.md): one stalled download of the engine left every tab without a replica
- [stalled-uploads-block-reads](stalled-uploads-block-reads.md): eight stalled uploads kept every large query and upload at `overloaded`
- [standing-flag-accepts-every-restore](standing-flag-accepts-every-restore.md): `--accept-old-disk`, left in a service's file, accepted every later restore
- [status-rearms-spent-flag](status-rearms-spent-flag.md): a command on a restored folder made a spent `--accept-old-disk` count again
- [stranded-delivery-cannot-move](stranded-delivery-cannot-move.md): a stranded delivery could not be moved to a shelter that lacked the item
- [strangers-rollback-saves-half](strangers-rollback-saves-half.md): a count of abandoned transactions still let half of one be saved
- [subscribe-shares-kept-rows](subscribe-shares-kept-rows.md): a Go subscriber that changed its answer spoiled the next difference
- [sync-hides-why-it-is-not-done](sync-hides-why-it-is-not-done.md): `sync` said "nothing has arrived" though a waiting hub had saved its write
- [sync-ignores-value-flags](sync-ignores-value-flags.md): while `serve` ran, `sync` took the flags for values and ignored them
- [sync-leaves-photos-behind](sync-leaves-photos-behind.md): `sync` gave an emptied hub the rows and no photos, and ended well
- [thousand-groups-slow-on-phones](thousand-groups-slow-on-phones.md): on phones' lines, two members of over a thousand groups who know none of each other's grants take over 30 s to converge
- [thousand-values-crash-tab](thousand-values-crash-tab.md): about a thousand erasable values crashed a tab at every start
- [tie-launders-thiefs-value](tie-launders-thiefs-value.md): a thief's value outlasted the thief, in a tie
- [tie-undoes-concurrent-move](tie-undoes-concurrent-move.md): deleting an empty parent undid another device's move of a row
- [ties-stop-at-ten-thousand](ties-stop-at-ten-thousand.md): deleting an empty parent split the rows beyond the first 9,999
- [tight-move-drops-others-cut](tight-move-drops-others-cut.md): two moves of a cut undid another revoker's, where one would not
- [tightening-drops-merged-count](tightening-drops-merged-count.md): a constraint that every row passed took 20 off a count
- [tightening-hides-settled-row](tightening-hides-settled-row.md): rewording a CHECK hid a row whose value came from a settlement
- [top-up-drains-first-reserve](top-up-drains-first-reserve.md): after a top-up, a granter's reserve may not pay to revoke everyone
- [twin-starves-on-slow-line](twin-starves-on-slow-line.md): while a folder and its copy both run, their backlogs barely reach a hub on slow lines
- [two-submitters-subtract-twice](two-submitters-subtract-twice.md): two devices submitted one drop, and a count of 40 became −60
- [two-successors](two-successors.md): two tickets to replace one key each let a device in
- [unchanged-schema-wipes-tables](unchanged-schema-wipes-tables.md): the founding file empties its tables when it is given to `migrate`
- [unfetched-group-does-not-stop-key-change](unfetched-group-does-not-stop-key-change.md): a hub that had never fetched a group changed a key of the root, and the group's rows vanished
- [unheard-group-passes-hubs-guards](unheard-group-passes-hubs-guards.md): a restored hub cancelled work in a group of which it had not heard, and forked its key there
- [unreadable-erasure-resets-settings](unreadable-erasure-resets-settings.md): one failed read of `values/erasure` reset the settings
- [unrecognised-backup-is-replaced](unrecognised-backup-is-replaced.md): `export` replaced a backup that it did not recognise
- [upgrade-calls-erased-values-lost](upgrade-calls-erased-values-lost.md): `export` and `verify` failed over a value whose handle the device had only copied
- [upsert-quotes-json](upsert-quotes-json.md): an upsert gets the JSON of an `INSERT ... SELECT` as a quoted string
- [vacuumed-dump-cannot-load](vacuumed-dump-cannot-load.md): the dump of a vacuumed database with a full-text index fails
- [values-lag-on-lossy-links](values-lag-on-lossy-links.md): thousands of small values spread slowly on busy links that lose packets
- [waiting-member-holds-restored-founder](waiting-member-holds-restored-founder.md): a member's word that it missed a peer stopped a restored founder
- [whole-group-misses-own-root-write](whole-group-misses-own-root-write.md): a restored hub answered for the north without its own delete in the root
- [widened-keeper-goes-unasked](widened-keeper-goes-unasked.md): a restored hub did not wait, in the north, for a peer that had gained the north since the backup
- [wider-grant-drains-reserve](wider-grant-drains-reserve.md): the reserve did not pay to revoke everyone after a grant of another scope
- [wordy-row-cannot-be-deleted](wordy-row-cannot-be-deleted.md): a row just within its full-text budgets can be neither deleted nor shortened
- [working-hub-passes-on-part](working-hub-passes-on-part.md): a working hub passes on a damaged member's part as whole

## Fixed since caf34bae

- [short-start-keeps-copys-waits](short-start-keeps-copys-waits.md): a restored folder kept its old waits for erasure, if its first start was short †
- [broken-backlog-erases-live-photo](broken-backlog-erases-live-photo.md): a device erases a live row's photo when a link breaks in the middle of a backlog †
- [cancelled-delete-leaves-its-wait](cancelled-delete-leaves-its-wait.md): a second deletion inherits the wait of a first that was cancelled †
- [concurrent-grant-readmits](concurrent-grant-readmits.md): a top-up that had not heard of a revocation kept the key a member
- [concurrent-unique-hides-reserved-row](concurrent-unique-hides-reserved-row.md): a member can hide a reserved row if a `UNIQUE` and a policy are added concurrently
- [driver-error-for-saved-write](driver-error-for-saved-write.md): `Scan` can give the context's error for a write with `RETURNING` that is saved †
- [dropped-key-keeps-thiefs-cascade](dropped-key-keeps-thiefs-cascade.md): a foreign key that is dropped between a theft and its revocation keeps what the thief's cascade did †
- [dropper-keeps-own-values](dropper-keeps-own-values.md): an author that has dropped a group, or lost its grant there, keeps its values once their rows are deleted †
- [failed-dump-leaves-tables](failed-dump-leaves-tables.md): a large dump that failed part of the way left its tables behind †
- [first-count-still-wipes-note](first-count-still-wipes-note.md): a first count clears a first note that it has not seen
- [founders-drop-rejoins-old-life](founders-drop-rejoins-old-life.md): a constraint that several founders drop brings an old row's counts back into a new one
- [handover-beats-unsent-write](handover-beats-unsent-write.md): a handover can still wipe a row that the successor has written and not sent †
- [held-back-proposal](held-back-proposal.md): a thief who signs a new policy last can hold it back, and cancel the writes made meanwhile †
- [hidden-entry-unlisted](hidden-entry-unlisted.md): a saved insert was in no row, no hidden row and no conflict †
- [home-names-group-that-was-left](home-names-group-that-was-left.md): the status's `home` named a group that the device had left †
- [idle-leaver-never-revisits](idle-leaver-never-revisits.md): on an idle link, a device that had left a group never fetched the deletion of its value's row †
- [incomplete-hub-says-synced](incomplete-hub-says-synced.md): a hub that had lost a group's write said that it was synced
- [killed-old-peer-ends-wait](killed-old-peer-ends-wait.md): beside an earlier build that was killed, an emptied device answers without its own write
- [large-writes-backlog-says-synced](large-writes-backlog-says-synced.md): a backlog of large writes on a slow line is called synced most of the time
- [late-key-revives-erased-value](late-key-revives-erased-value.md): an old backup brings an erased value back, if the key was put in after the restore †
- [liar-frees-leavers-last-copy](liar-frees-leavers-last-copy.md): one liar's word had a device that had left a group delete another author's last copy †
- [lost-source-leaves-members-waiting](lost-source-leaves-members-waiting.md): if the last whole copy of a group is lost during a download, its members never answer
- [offline-keeper-takes-last-copy](offline-keeper-takes-last-copy.md): a keeper that is switched off leaves with the last copy of a current member's photo †
- [overlapping-leavers-take-last-copies](overlapping-leavers-take-last-copies.md): two keepers whose revocations overlap each leave on the other's word †
- [past-view-spent](past-view-spent.md): a past view's `spent` counted later operations †
- [phone-localtime-is-utc](phone-localtime-is-utc.md): on phones, SQL's `'localtime'` was UTC †
- [rekeyed-plain-value-passes-verify](rekeyed-plain-value-passes-verify.md): `verify` and `export` miss a lost value of a plain column, once its row has changed its key †
- [restored-hub-deletes-through-view](restored-hub-deletes-through-view.md): a hub that lacked a group deleted a shelter that had tasks there
- [resumed-stream-misses-overwrite](resumed-stream-misses-overwrite.md): a stream that was resumed while a winner was cancelled for the second time never told of its overwrite
- [returning-row-adds-up](returning-row-adds-up.md): a hidden row that returns is added to one that an offline device has entered under its key
- [retyped-total-adds-up](retyped-total-adds-up.md): a total that is typed in again is added to the old count when the thief is revoked †
- [revived-row-stays-with-lost-key](revived-row-stays-with-lost-key.md): a row that the thief had deleted comes back under the revoked key †
- [revocation-undoes-applied-count](revocation-undoes-applied-count.md): revoking a thief takes out an amount that was applied over a recount †
- [revoke-hides-grant-in-other-group](revoke-hides-grant-in-other-group.md): `revoke` said nothing of a stolen key's role in another group †
- [revoker-skips-members-damaged-copy](revoker-skips-members-damaged-copy.md): a revoker counts on its damaged copy of a current member's photo †
- [rollback-unnoticed](rollback-unnoticed.md): a disk's snapshot, or a browser's restored profile, answers from its old rows
- [rolled-back-disk-ignores-dropper](rolled-back-disk-ignores-dropper.md): a rolled-back disk ignores its own signature on a write that its peer has dropped
- [root-not-after-group](root-not-after-group.md): a write to the root can show before its author's earlier write to a group
- [same-recount](same-recount.md): somebody counted 40, and every device showed 44 †
- [scan-misses-nulled-row](scan-misses-nulled-row.md): a change of the schema was taken though a row that had just been set to NULL failed it
- [screens-spoil-entries](screens-spoil-entries.md): seven faults on the screens spoiled what was entered †
- [below-zero-made-up-twice](below-zero-made-up-twice.md): two offline phones each made up one count below zero †
- [csv-trial-ignores-allowance](csv-trial-ignores-allowance.md): a CSV file passed its trial though the device could not pay for all of it †
- [gorm-cannot-drop-column](gorm-cannot-drop-column.md): GORM's `DropColumn` was refused, and its `TranslateError` translated nothing †
- [large-database-cannot-list-conflicts](large-database-cannot-list-conflicts.md): the list of conflicts timed out after 300,000 removals †
- [second-migration-fails-text](second-migration-fails-text.md): an older trigger fails if two founders each make its table anew, and one then changes that again
- [second-settlement-counts-twice](second-settlement-counts-twice.md): a second settlement moved a delivery behind the recount that included it
- [second-settler-undoes-correction](second-settler-undoes-correction.md): two devices that each applied an insert and its correction ended with the uncorrected value †
- [short-census-hides-orphan](short-census-hides-orphan.md): the fold and the list of conflicts disagreed on whether an edit was in its row †
- [stale-insert-adds-up](stale-insert-adds-up.md): an insert under a deleted parent is added to a new row with its key, if that row's writer had not seen it
- [stale-insert-merges-by-column](stale-insert-merges-by-column.md): an insert under a deleted parent is merged with a new row that has its key, if the foreign key is outside the primary key
- [twice-copied-row-misses-wider-cut](twice-copied-row-misses-wider-cut.md): a row that was handed over twice, and corrected, is not listed when the cut widens †
- [unlinked-device-erases-live-photo](unlinked-device-erases-live-photo.md): a device with no link erased the only copy of a photo whose thief had been revoked in time †
- [untraced-keeper-goes-unasked](untraced-keeper-goes-unasked.md): a restored device does not wait for a peer of which nobody within reach has a trace
- [waiting-peer-prolongs-restore](waiting-peer-prolongs-restore.md): while a member is away, a peer's bare word that it waits prolongs a restore
- [commands-without-serve-do-not-wait](commands-without-serve-do-not-wait.md) †: with no serve running, `call`, `appoint` and `--to NAME` failed at once
- [raise-spoils-old-import](raise-spoils-old-import.md): the standard raise kept a file of the first release from counting as whole, so a restore could wait for ever †
- [handed-back-value-counts-as-shared](handed-back-value-counts-as-shared.md): an author took its value for shared after the only keeper had handed it back and gone †

## Found at b0b9117f or later

- [cut-import-advice-skips-rows](cut-import-advice-skips-rows.md): the advice after a CSV import was cut off left rows out
- [export-for-new-medic-omits-notes](export-for-new-medic-omits-notes.md): an export left out confidential values in silence
- [forged-holdings-get-other-group](forged-holdings-get-other-group.md): edited holdings got another group's rows from `export --except`
- [read-only-token-exports-confidential](read-only-token-exports-confidential.md): the read-only token exported confidential values
- [read-only-token-reads-confidential](read-only-token-reads-confidential.md): the read-only token read every confidential value
- [ack-outlasts-wipe](ack-outlasts-wipe.md): a writer went on counting the acknowledgement of a peer that had been wiped
- [cancelled-group-value-never-erased](cancelled-group-value-never-erased.md): an imported value of a wholly cancelled group was never erased
- [cut-wipe-cannot-be-finished](cut-wipe-cannot-be-finished.md): a wipe that was killed while it deleted left the key, and no later wipe would finish
- [founders-wiped-in-turn](founders-wiped-in-turn.md): two of three founders could wipe in turn, and leave too few keys
- [lost-role-leaves-part](lost-role-leaves-part.md): a reader that lost its role in mid-fetch kept a part, and failed `verify` and `export`
- [one-failed-read-lets-wipe-delete-photo](one-failed-read-lets-wipe-delete-photo.md): one failed read during a hand-over let `wipe` delete a sound last copy
- [one-failed-read-strands-confidential-value](one-failed-read-strands-confidential-value.md): after one failed read, a confidential value never reached a reader
- [sync-ends-well-with-only-copy](sync-ends-well-with-only-copy.md): `sync` said "In sync" while the device had the only copy of its writes
- [wipe-deletes-carried-cancelled-work](wipe-deletes-carried-cancelled-work.md): `wipe` deleted the only copy of another device's cancelled write
- [wipe-deletes-last-founders-key](wipe-deletes-last-founders-key.md): `wipe` deleted the only founder's key on a device that was behind
- [wipe-skips-cancelled-group](wipe-skips-cancelled-group.md): `wipe` deleted unsent writes in a group whose grants were all cancelled
- [wipe-trusts-one-liar](wipe-trusts-one-liar.md): `wipe` deleted the only copy of a write on one member's bare word
- [woken-device-erases-live-photo](woken-device-erases-live-photo.md): a phone that woke from a sleep erased the last copy of a live row's photo
- [counter-is-clamped](counter-is-clamped.md): the console's editor saved another number than was typed
- [counter-only-save](counter-only-save.md): saving a row of only a key and counters erased other devices' additions
- [replace-by-unique-erases-additions](replace-by-unique-erases-additions.md): a `REPLACE` that found its row by a `UNIQUE` column erased additions
- [view-save-erases-additions](view-save-erases-additions.md): saving a row through a view erased additions, if the trigger used an upsert, a join or a new insert
- [applied-barred-recount-erases-later-additions](applied-barred-recount-erases-later-additions.md): applying a barred recount erased every later addition
- [applied-barred-rename-deletes-children](applied-barred-rename-deletes-children.md): applying a barred change of key, in the order of the list, deleted the row's children
- [applied-insert-runs-trigger-twice](applied-insert-runs-trigger-twice.md): applying a barred or stranded insert ran its trigger a second time
- [barred-conflict-cannot-be-dismissed](barred-conflict-cannot-be-dismissed.md): nobody could settle a write that a new `WITH CHECK` had barred
- [failed-sync-rewrites-old-pages](failed-sync-rewrites-old-pages.md): after a failed fsync, a checkpoint of the tables could pass with old bytes in its pages
- [hash-while-rebuilding](hash-while-rebuilding.md): during a rebuild, two replicas with the same operations gave different state hashes
- [recut-undoes-applied-barred-write](recut-undoes-applied-barred-write.md): `recut --keep-live` took an applied barred write out of its row, and said that nothing was cancelled
- [rowid-misread-during-rebuild](rowid-misread-during-rebuild.md): during a rebuild after `DROP COLUMN`, a subquery's `rowid` was taken for the outer query's
- [slow-settler](slow-settler.md): a correction on a device with a slow clock lost to another settler's copy of the write
- [table-list-refused-with-a-view](table-list-refused-with-a-view.md): the first `pragma_table_list` was refused if the schema had a view
- [withdrawal-loses-applied-write](withdrawal-loses-applied-write.md): after a withdrawal, an applied write whose row had been removed was in no row and no conflict
- [copy-stops-the-original](copy-stops-the-original.md): trying out a backup stopped the original at its next restart
- [crowded-hub-doubts-for-good](crowded-hub-doubts-for-good.md): a hub that had everything doubted for good, and so did each phone that joined through it
- [false-head-spreads-to-joiners](false-head-spreads-to-joiners.md): one member's false id left every phone that joined through a hub unsynced, and blaming the hub
- [made-up-parents-freeze-hub](made-up-parents-freeze-hub.md): a member could freeze a hub by answering a search with made-up operations
- [moved-member-leaves-group-unsynced](moved-member-leaves-group-unsynced.md): a member who was moved in mid-write left her old group unsynced for good
- [stalled-disk-says-synced](stalled-disk-says-synced.md): a replica whose disk hung said `synced` for as long as it hung
- [stranger-spoils-every-new-group](stranger-spoils-every-new-group.md): a stranger could spoil every group that a restored hub opened later
- [synced-while-folding](synced-while-folding.md): a hub said `synced` for 15 s while it worked on a large revocation
- [synced-while-held-back](synced-while-held-back.md): a replica that held back thousands of writes said `synced`
- [deleted-row-history-marks-earlier-counts](deleted-row-history-marks-earlier-counts.md): the history of a deleted row marked an earlier row's additions as `won`
- [hidden-row-doubles-applied-addition](hidden-row-doubles-applied-addition.md): `tidewatch_hidden` showed an applied addition twice
- [closed-subscription-speaks-last](closed-subscription-speaks-last.md): a closed subscription's rows came after those of the next with its number
- [full-start-voids-token](full-start-voids-token.md): a start on a full disk put a token back to generation 0
- [libsql-commit-skips-token](libsql-commit-skips-token.md): a libSQL transaction over several calls left its write out of the token
- [libsql-goes-on-after-lost-write](libsql-goes-on-after-lost-write.md): a libSQL call saved half a transaction after `lost_write`
- [long-import-leaves-session](long-import-leaves-session.md): a long CSV import was missing from the token
- [owners-word-misses-older-token](owners-word-misses-older-token.md): a client's token stopped a replica again after the owner's word
- [proposal-pushes-write-out-of-token](proposal-pushes-write-out-of-token.md): submitting a proposal took an earlier write out of the token
- [proxied-export-is-cut-short](proxied-export-is-cut-short.md): behind nginx, a part of an export passed for the whole
- [reads-push-write-out-of-token](reads-push-write-out-of-token.md): reads at many replicas pushed a write out of the token
- [retry-hides-lost-write](retry-hides-lost-write.md): a retry used up the session's one `lost_write`
- [retry-pushes-later-write-out-of-token](retry-pushes-later-write-out-of-token.md): a retry in a later generation replaced a later write in the token
- [session-stuck-on-unknown-group](session-stuck-on-unknown-group.md): a write in a group that a hub had not heard of stopped its client for good
- [some-calls-ignore-session](some-calls-ignore-session.md): some calls ignored the session's token
- [ts-rows-never-resume](ts-rows-never-resume.md): a stream of rows never resumed if the replica needed over 30 s to go back
- [damaged-hub-counts-as-asked](damaged-hub-counts-as-asked.md): a restored phone took a hub for asked that had lost work in the phone's group
- [empty-keeper-counts-as-asked](empty-keeper-counts-as-asked.md): a restored device took an emptied peer's refusal for proof that the peer had none of its writes
- [phone-live-query-stays-synced](phone-live-query-stays-synced.md): a phone's live query kept `"synced": true` while the replica was catching up
- [search-stores-branches-without-quota](search-stores-branches-without-quota.md): a search on a member's word stored cancelled branches with no quota
- [values-are-verified-in-the-cache](values-are-verified-in-the-cache.md): `verify`, and a keeper that confirmed a value, read the system's cache and not the disk
- [contacts-say-never-of-old-build](contacts-say-never-of-old-build.md): a member on an older build was listed as never in touch
- [early-gather-hides-contact](early-gather-hides-contact.md): a hub that asked for contacts while catching up never heard of new members
- [full-hub-forgets-past-peers](full-hub-forgets-past-peers.md): a hub whose disk had been full never saved a phone's list of peers
- [moved-member-cannot-be-topped-up](moved-member-cannot-be-topped-up.md): only the mover could top up or replace a member who had been moved
- [moved-persons-device-splits-off](moved-persons-device-splits-off.md): the replacement of a moved person's second device became another person
- [narrow-recut-lets-thief-back-in](narrow-recut-lets-thief-back-in.md): a recut of one scope or role let a revoked key back in
- [partial-revoke-skips-hand-over](partial-revoke-skips-hand-over.md): a revocation of one scope ended a device's last grant, and asked for none of its photos
- [person-returns-by-replacement-ticket](person-returns-by-replacement-ticket.md): a person who had been shut out came back with a replacement's ticket
- [power-cut-empties-restored-key](power-cut-empties-restored-key.md): a restored replica answered writes while its key was not yet on the disk
- [power-cut-empties-restored-values](power-cut-empties-restored-values.md): a copied folder confirmed photos that were not yet on its disk
- [promoted-heir-approves-itself](promoted-heir-approves-itself.md): a promoted heir had two identities, and passed a test of `who <> author()` for its own row
- [repair-discards-journals-good-copy](repair-discards-journals-good-copy.md): a repair threw away the journal's copies of a damaged write
- [stale-preview-cancels-bystander](stale-preview-cancels-bystander.md): confirming a preview cancelled other members' work that had arrived since
- [suspended-advice-drops-branches](suspended-advice-drops-branches.md): the advice for a suspended key kept one honest branch, with no word of the others
- [ticket-outlasts-revoked-person](ticket-outlasts-revoked-person.md): a person whose only device had been replaced could not be shut out
- [void-second-device-ticket-revives](void-second-device-ticket-revives.md): a ticket that had been listed as void worked again after `unrevoke`
- [woken-hub-says-just-in-touch](woken-hub-says-just-in-touch.md): a hub that had slept dated every open link's contact by its waking
- [altered-decided-table-unguarded](altered-decided-table-unguarded.md): `ALTER TABLE` and the printed schema skipped the rules for decided tables
- [appoint-cancels-witnessed-answers](appoint-cancels-witnessed-answers.md): after the appointer was revoked, a plain `appoint` cancelled every decision of its term
- [call-without-id-runs-twice](call-without-id-runs-twice.md): an interrupted `tidewatch call` gave no id, so a repeat ran twice
- [callers-share-deciders-quota](callers-share-deciders-quota.md): all photos that went through procedures counted against the decider's quota
- [decider-witnesses-itself-by-sql](decider-witnesses-itself-by-sql.md): `INSERT INTO witnessed` on the decider confirmed a call with no witness
- [failed-batch-stops-group](failed-batch-stops-group.md): two slow calls that failed together stopped the group for good
- [foreign-key-crosses-deciders](foreign-key-crosses-deciders.md): a foreign key to another group's decided row got a task confirmed twice
- [hand-over-readmits-thief](hand-over-readmits-thief.md): `appoint` let a revoked key back in
- [hidden-decided-row-given-twice](hidden-decided-row-given-twice.md): a merge hid a decided row, and the bed was given again
- [inherited-identity-runs-call-twice](inherited-identity-runs-call-twice.md): a repeated call ran twice if the device had inherited an identity in between
- [live-call-said-cancelled](live-call-said-cancelled.md): a caller who was moved while it waited was told that its call was cancelled
- [merged-procedure-runs-twice](merged-procedure-runs-twice.md): after two founders had changed one procedure while apart, each call ran twice
- [migrate-rename-stops-writes-and-calls](migrate-rename-stops-writes-and-calls.md): `migrate` took a `RENAME` that broke a trigger or a procedure
- [old-schema-write-frees-decided-row](old-schema-write-frees-decided-row.md): a write from before a table was decided wiped a confirmed booking
- [overwritten-call-escapes-undo](overwritten-call-escapes-undo.md): a thief who overwrote a pending call kept what it took
- [pending-call-loses-its-value](pending-call-loses-its-value.md): a photo that was an argument of a pending call was neither carried nor kept
- [procedures-hide-pasted-characters](procedures-hide-pasted-characters.md): in a schema with procedures, a no-break space was refused with a false cause
- [renamed-table-ends-procedures](renamed-table-ends-procedures.md): renaming `stops` ended all procedures in silence
- [repeated-call-denied-after-migration](repeated-call-denied-after-migration.md): a confirmed call that was repeated after a migration got `not_found` or `bad_request`
- [replay-blames-honest-decider](replay-blames-honest-decider.md): `verify --decisions` named an honest decider's right turns
- [replay-passes-forged-undo](replay-passes-forged-undo.md): `verify --decisions` passed a stolen decider's forged `UNDO`
- [replay-passes-skipped-past](replay-passes-skipped-past.md): a stolen decider gave a task twice by leaving a turn out of its past
- [restored-appointer-gives-task-twice](restored-appointer-gives-task-twice.md): an appointer that was rolled back handed a term over twice
- [returning-decider-skips-calls](returning-decider-skips-calls.md): a decider that lost its role and got it back skipped the calls from meanwhile
- [scripted-revoke-cancels-answers](scripted-revoke-cancels-answers.md): a plain `revoke` or `move` of a decider gave a confirmed task to someone else
- [second-reader-becomes-column](second-reader-becomes-column.md): `ERASABLE TEXT FOR doctor, counsellor` made a column of the second role
- [second-repair-cancels-witnessed-branch](second-repair-cancels-witnessed-branch.md): the second repair of a decider that had forked cancelled witnessed decisions
- [settle-skips-decided-guard](settle-skips-decided-guard.md): `settle apply` wrote a decided row past its guard
- [settled-decision-halts-group](settled-decision-halts-group.md): a founder who applied a conflict in `decisions` halted the group for good
- [share-given-back-by-other-device](share-given-back-by-other-device.md): the recipe for a share let a person's other device give it back
- [thiefs-revocation-frees-beds](thiefs-revocation-frees-beds.md): a thief's revocation freed honest members' bookings for good
- [threshold-cannot-appoint](threshold-cannot-appoint.md): with two founders' signatures needed, nobody could appoint a decider
- [undo-deletes-owners-task](undo-deletes-owners-task.md): revoking a thief deleted the assignments of the phone's owner
- [undo-runs-with-null-argument](undo-runs-with-null-argument.md): after a procedure gained a parameter, an `UNDO` gave nothing back and was recorded as undone
- [withdrawn-fence-cannot-be-mended](withdrawn-fence-cannot-be-mended.md): `appoint` could not mend a group after a fence was withdrawn
- [migration-closes-table](migration-closes-table.md): dropping a foreign key that has `SET NULL` closed its table on every replica, for 15 s or more with a million rows
- [hub-stays-behind](hub-stays-behind.md): a hub that fell behind with its links up took minutes to catch up
- [name-loses-ipv6-zone](name-loses-ipv6-zone.md): a peer whose name had only a link-local IPv6 address could not be dialled
- [narrow-path-blocks-webtransport](narrow-path-blocks-webtransport.md): a browser behind a link of MTU 1,280 reached no replica by WebTransport
- [phone-never-asks-again](phone-never-asks-again.md): a phone that was paused in a burst of writes stopped fetching for good
- [recovered-hub-is-shunned](recovered-hub-is-shunned.md): a phone with no link would not dial a healthy hub for ten minutes, because that hub had once been slow
- [killed-dump](killed-dump.md): a load of a dump that was killed left a part of the rows, and could not be run again
- [only-copy](only-copy.md): a write is lost with its device, though a lying peer had acknowledged it
- [strangers-statements-take-a-core](strangers-statements-take-a-core.md): a stranger could lift its own limit on bytes by sending statements
- [libsql-batch-fails-in-rebuild](libsql-batch-fails-in-rebuild.md): a libSQL transaction that was sent whole failed when a peer's migration arrived
- [live-hook-uses-up-lost-write](live-hook-uses-up-lost-write.md): `useQuery` could use up the session's one `lost_write`
- [phone-zone-has-no-name](phone-zone-has-no-name.md): a phone whose time zone has no name could not open its replica
- [ts-call-takes-a-date](ts-call-takes-a-date.md): the TypeScript client took a `Date` in a procedure's arguments
- [pulls-tell-strangers-who-writes](pulls-tell-strangers-who-writes.md): a stranger could count a member's writes by what a hub pulled
- [unrevokable-past-peer-blocks-restores](unrevokable-past-peer-blocks-restores.md): a revoked thief left a past peer that nobody could revoke, and each restore waited for it
- [discard-does-not-stop](discard-does-not-stop.md): discarding the console's dialog did not stop a forced handover
- [grant-search-hides-decider](grant-search-hides-decider.md): the console's search by name left out the grants that `appoint` had made
- [halted-group-looks-answered](halted-group-looks-answered.md): the console showed a green "all answered" for a group that had halted
- [old-recount-replay-blames-decider](old-recount-replay-blames-decider.md): after an upgrade, a replay blamed a decider whose procedure had recounted
- [restored-work-stays-gone](restored-work-stays-gone.md): a task that a volunteer had taken stayed gone after her revocation was withdrawn
- [task-has-two-holders](task-has-two-holders.md): two volunteers held one task, and neither was told
- [added-backup-omits-confidential](added-backup-omits-confidential.md): a file that added to a backup left out confidential values in silence
- [given-up-word-covers-later-writes](given-up-word-covers-later-writes.md): one `--give-up-lost-work` made later delayed writes `lost_write`
- [large-revocation-holds-the-lock](large-revocation-holds-the-lock.md): a revocation of millions of operations, and its dry run, stopped all writes for seconds
- [policy-change-outruns-groups](policy-change-outruns-groups.md): a policy change that reached a hub ahead of the groups' writes kept that hub behind for minutes
- [recount-warning-is-wrong](recount-warning-is-wrong.md): the volunteers' app stopped asking for a recount too soon, and went on asking too long
- [two-settlers-misorder-stranded-recount](two-settlers-misorder-stranded-recount.md): two settlers who were apart got a wrong count from a stranded recount
- [migration-unguards-older-build](migration-unguards-older-build.md): a migration took the guard off devices that still ran b0b9117f
- [partial-revoker-cancels-answers](partial-revoker-cancels-answers.md): a revoker that did not follow the group cancelled answers with no flag
- [power-cut-empties-values-put-back](power-cut-empties-values-put-back.md): a keeper confirmed a photo whose file had never been fsynced
- [mirror-exits-at-failover](mirror-exits-at-failover.md): the mirror ended if PostgreSQL was read-only for a moment
- [mirror-garbles-text](mirror-garbles-text.md): text that is not ASCII was garbled in a database that is not UTF8
- [mirror-locked-out-after-power-cut](mirror-locked-out-after-power-cut.md): a restarted mirror was locked out for two hours
- [mirror-loses-renamed-table](mirror-loses-renamed-table.md): the copy of a named table was deleted when the table was renamed
- [mirror-misses-rolled-back-server](mirror-misses-rolled-back-server.md): the copy stayed old after PostgreSQL had lost its latest commits
- [mirror-never-recopies-slow-table](mirror-never-recopies-slow-table.md): a copy that PostgreSQL held up for 30 s was begun again for ever
- [mirror-shows-rows-that-never-were](mirror-shows-rows-that-never-were.md): after a renaming, a report on one snapshot read NULLs or an empty table
- [mirror-stops-at-excluded](mirror-stops-at-excluded.md): a write to a table called `excluded` stopped the mirror
- [mirror-stops-at-long-indexed-text](mirror-stops-at-long-indexed-text.md): one long note in an indexed column stopped the mirror
- [mirror-stops-at-xmin](mirror-stops-at-xmin.md): a column with the name of one of PostgreSQL's own stopped the mirror
- [mirror-waits-on-dead-server](mirror-waits-on-dead-server.md): the mirror waited 16 minutes for a server that had vanished
- [repair-on-tight-disk-discards-others-writes](repair-on-tight-disk-discards-others-writes.md): a repair on a tight disk deleted others' undamaged writes
- [salvage-discards-what-index-lacks](salvage-discards-what-index-lacks.md): after a crash, one bad bit made the repair delete every later write of other devices
- [verify-reads-the-cache](verify-reads-the-cache.md): `verify` and the background pass read the system's copy of the log, and not the disk
- [puppets-links-exhaust-hubs-memory](puppets-links-exhaust-hubs-memory.md): each of a thief's links held 6 MB of a hub's memory that no bound counted
- [wipe-mark-deletes-restored-backup](wipe-mark-deletes-restored-backup.md): the mark of a wipe that was cut off deleted a backup that was restored into its folder
- [replace-skips-session](replace-skips-session.md): `replace` and `invite` ignored `--session` while `serve` ran
- [starved-hub-chokes-on-its-phones](starved-hub-chokes-on-its-phones.md): a starved hub fetched from its phones, seven times slower than after a crash
- [verify-reads-tables-own-cache](verify-reads-tables-own-cache.md): `verify` passed a damaged page of the tables that the process had cached
- [leaving-hub-acknowledges-and-deletes](leaving-hub-acknowledges-and-deletes.md): a hub acknowledged a write during its wipe, and deleted that write
- [close-after-halt](close-after-halt.md): closing a halted connection ran SQLite on a half-changed heap
- [revoked-decider-blames-witness](revoked-decider-blames-witness.md): a revoked decider's alert said that its witness had been revoked
- [second-cut-misnames-loose-records](second-cut-misnames-loose-records.md): after a second cut of the log, others' sound writes never came back
- [trigger-difference-erases-additions](trigger-difference-erases-additions.md): a view's trigger that worked out a difference in one statement, and added it in another, erased other devices' additions
- [synced-too-soon](synced-too-soon.md): a replica said `synced` for seconds after it was told of a backlog, and a newcomer for as long as its hub was fetching that
- [panic-stalls-saves](panic-stalls-saves.md): after a panic in a write, a replica answered on and saved nothing
- [dismissed-count-lands-on-recount](dismissed-count-lands-on-recount.md): a stranded count that one device dismissed and another applied landed on top of a later recount
- [replay-omits-overwrites](replay-omits-overwrites.md): a resumed change stream did not tell of an overwrite in a table or a column that had been dropped since
- [empty-blocks-stall-a-step](empty-blocks-stall-a-step.md): a member's packed frame could take 120 ms of a step, once a second
- [listening-sets-environment](listening-sets-environment.md): the first listen changed the environment, which can crash an app that has C threads
- [retired-thread-kills-child](retired-thread-kills-child.md): in an app that calls `TuneRuntime`, a child process could be killed when spare threads were retired
- [unsent-too-high](unsent-too-high.md): `unsent` in `tidewatch_contacts` was one or two too high
- [pusher-that-only-lists-stays](pusher-that-only-lists-stays.md): a phone kept a lying hub as its pusher, and so got every write 350 ms late
- [mesh-crashes-hub-that-is-behind](mesh-crashes-hub-that-is-behind.md): a hub in the mesh crashed as soon as it was behind
- [rowids-change](rowids-change.md): a crash during a rebuild gave the rows that the device had inserted meanwhile other local rowids
- [healthy-phones-flap-unsynced](healthy-phones-flap-unsynced.md): with no fault, a phone that had a hub and a link to another group was often not `synced`
- [slack-change-freezes-phone](slack-change-freezes-phone.md): a change of timer slack stopped a whole phone until its disk answered
- [failed-read-crashes-change-stream](failed-read-crashes-change-stream.md): one failed read of the log crashed a replica that had a change stream open
