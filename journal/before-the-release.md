# The changes up to the first release

This was the changelog until 4376b9f1. [CHANGELOG.md](../CHANGELOG.md) has what came after.

## The fourth version

This version only fixes bugs. [journal/bugs/](bugs/) has the account of each.

**The log (9), the export file (7), tickets (`tw4`) and the peer protocol (7) have changed,** since operations have new fields and rules. A folder, an export or a ticket of an earlier version, or of a build in between, is refused untouched,
and a link to such a build is closed with a warning. [Upgrades](../docs/upgrading.md) says how to carry the rows over.

### Restores, imports and catching up

- **Format:** a key column by which policies reserve rows for some writers, as in `has_role('admin') OR k NOT GLOB 'sys.*'`, must be in every `UNIQUE`, and may have no `COLLATE`. Other writers could hide those rows.
- **Format:** a key column that a table's only policy reads must also be in every `UNIQUE`, and may have no `COLLATE`. A member could hide a founder's row. Test a key's form with a `CHECK`.
- **Availability:** a first import that refuses an operation, or an older file after one that was cut off, no longer ends a new folder's wait.
- **Availability:** a folder that is restored from an export waits even if it is given no peer, and its commands warn. **Folder:** `new-key` says that the key was made there and is unused. Without it, a first import counts as a restore, whoever made the file.
- **Protocol:** members whose only source of a first download comes back with an empty disk now answer from what is left, where they waited for each other without end. While the source is away, the refusal names it. `Standing` has one more number. **Folder:** `catching-up.json` lists the sources.
- **Availability:** a file from a damaged log no longer fills a new device, which waits for the rest. A write by a command no longer ends the wait of a copied folder that has peers.
- **Availability:** a hub whose log was cut no longer calls it repaired while it is known to lack operations of a group whose members are away. It gives no backup meanwhile, and that group's new members wait.
- **Availability:** a file that finishes the first download of a key that may have been used counts as a restore, and a folder that was copied between `id` and its first use has such a key. **Folder:** `catching-up.json` has more fields. A restored device with no peers needs `--accept-old-disk` only once. `database/sql` has `accept_old_disk=on`, and says what a call was waiting for.
- **Protocol:** members whose only source of a first download comes back with an empty disk now answer from what is left, where they waited for each other without end. While the source is away, the refusal names it.
- **Availability:** that holds too if it has lost only a group's last operations, or cannot tell their group. **Folder:** `salvage.json` names the groups.
- **Format:** the last operation of a request that has an id carries a receipt of 9 to 13 bytes, so a retry after a restore writes nothing.
- **Protocol:** `Standing` tells final from provisional sources of a group. A half-filled folder is no longer completed by a device that left the group early, or that imported nothing of it, and a hub that passes by leaves nobody waiting. What a key says of a group in which it has no grant is ignored.
- **Folder:** `catching-up.json` says whether a folder is restored or half filled, and is saved before the first operation. **Availability:** a folder whose first import failed waits for a whole file or a peer, and a copied folder that remembers no peer waits if its log has another member.
- **Format:** an export says of which groups it has only a part, and an import no longer takes those for whole. A whole file, or one made with `--except`, finishes a first download or import that was cut off. A backup names its device, which so knows that it is being restored.
- A starting replica no longer answers unsynced just before a member completes its group. **Availability:** it can wait 5 s for a member that holds only a part too.
- The check for a copied table no longer takes a column for a table of the same name, or misses a table in single quotes.
- A whole export finishes a first download that was cut off, also while `serve` runs with `--follow`.
- A backup by hard links that is moved back into its folder after a kill no longer reopens a used ticket.
- A copy that first runs on a full disk stays a copy until it has saved that its tickets are void. `DB.SaveCopied` tells an app when that is.
- A file from a damaged log no longer fills a new device. A write by a command no longer ends the wait of a copied folder that has peers.
- A hub whose log was cut no longer calls it repaired while it is known to lack operations of a group whose members are away.
- A file with the rest of a group completes the part that a file from a damaged log had begun.
- A file that finishes the first download of a key that may have been used counts as a restore. A restored device with no peers needs `--accept-old-disk` only once. `database/sql` has `accept_old_disk=on`, and says what a call was waiting for.
- A write during a handover no longer leaves a group's later devices waiting, and a restored backup by hard links voids its tickets.
- A command with no `serve` keeps the last `--follow` of a folder that holds a part of another group.

### Grants, revocations and groups

- Neither a member who is out of date nor a run with `--follow` ends a hub's repair of a group, after which a revocation could cancel the lost rows. **Availability:** if a lost operation exists nowhere, the hub needs one start with `--accept-old-disk`. **Folder:** `salvage.json` has `put_off`.
- **Format and availability:** a file that was made for another device's holdings no longer counts as fetching a group. Nor does a part that was accepted with `--accept-old-disk`, in a later run or in an export. A revocation could cancel the settled work that those lacked.
- **Availability:** a dropped group is not synced again, and takes no write from a device that had written there, until its old heads are back.
- A device's own write in a group that it has never fetched no longer lets a revocation or a policy change cancel that group's settled work. **Availability:** those are refused until it has synced the group.
- **Protocol and availability:** a key that was copied into a folder without its grants, or has lost them, says so when it enrols, and is refused by an inviter who cannot tell whether another group has revoked it. Join from a new folder.
- **Protocol and availability:** a key that was copied into a folder without its grants, or has lost them, is refused by an inviter who cannot tell whether another group has revoked it. Join from a new folder.
- **Format:** an export names the groups that its writer lacked, so a device that is filled or restored from it no longer cancels their settled work by a revocation or a policy change. Nor does one that has lost `peers.json`. **Folder:** `catching-up.json` names the groups that are unfetched.
- A dropped group counts as fetched again even if a revocation has since cancelled its last write, so revocations and policy changes are no longer refused for good. **Folder:** `peers.json` has `dropped_heads` in place of `dropped_at`. **Availability:** if a policy change has cancelled that write, the group needs one sync with `--accept-old-disk`.
- **Availability:** a device of every group that has heard of a new group, and has never fetched it, needs `partial` to revoke, since the key may have a grant there, and can tighten no policy. **Folder:** `catching-up.json` names the groups that it has met.
- **Availability:** a revoker who cannot pay to name all of a key's cancelled grants is refused, and needs `partial` to end only the live ones.
- **Availability:** a revocation with no cut is also refused if a policy change has cancelled the key's last writes, since a promotion on its way may allow them. Give `keep_cancelled` or `keep_live`.
- The holder of a new role is let in by a device that hears of the role only after they have linked. **Memory:** up to 1 MiB more for a link.
- Holdings show a device's grant in each of its groups, so `export --except` no longer leaves out a group whose grant the exporter has not heard of. **Format:** they may have 4,096 credentials, where it was 256.
- Other groups' devices hear of about 1,500 revocations by one superior in a group, where it was 500 by all, and a stolen coordinator can no longer crowd out word of others'. A device that has no room for a notice logs a warning. **Memory:** notices may take 32 MiB, where it was 8.
- A member who lost its first group while it was off, and has a grant in another, is no longer refused by the devices of third groups. **Availability:** it waits 2 s on each such link.
- A group no longer counts as fetched after an import that refused operations, or one whose writer lacked it and ran with `--accept-old-disk`. A dropped group waits for the writes that a revocation has kept.
- A device's own write in a group that it has never fetched no longer lets a revocation or a policy change cancel that group's settled work.
- A new device and another group's device that linked before the new one was filled no longer refuse each other.
- A device that is revoked in dozens of groups hears of them within seconds.

### Writes and merging

- **Availability:** a sponsor's share also pays for the history of its own that a change makes a replica read again, so a crowded row no longer slows every write.
- **Format:** two rows that came of one, by concurrent changes of its key, both keep their counts if they are later moved to one key.
- A transaction that writes a table cannot store or compute with the `rowid` that it has only for its full-text index. A trigger that saves that `rowid` refuses its writes.
- A `DELETE` may pick rows by a full-text index's `rowid` through any `WITH`. `generate_series` no longer gives out an unsaved one.
- A missing `rowid` is also refused beside a table of the system's, or an alias called `oid`.
- A subquery may not name the `rowid` of a table that has none, and `EXPLAIN PRAGMA` is refused. A `RELEASE` that fails leaves its transaction open, and the shell remembers `PRAGMA foreign_keys = OFF`.
- The `rowid` that a table has only for its full-text index cannot be set, or returned before it is saved.
- An insert from a `UNION` keeps each arm's values, and a recount from a join is no longer saved as an addition.
- The later of two devices that make one change of key, in a table with counters, always gets an `overwritten` line. A transaction that deletes a row's ancestors and enters the row again merges with a thief's work as separate ones would.
- A write that is refused for a row of the same save is answered once that row shows. A statement after a `PRAGMA` in one text is refused, and so is `"keep_through": null`.
- A row that is entered again after a cascade no longer gets its old counts and children back if its ancestors had changed places, if devices with wrong clocks had often written it, or if a thief had entered its parent again. Loading the same rows again and again no longer stalls a replica.
- A transaction no longer overwrites a row that it could not see, in a group that its device regains while it is open.
- A row's history no longer gives `won` to a reference that reads NULL.
- A libSQL transaction whose `BEGIN` and `COMMIT` are in one call is run again if a peer's write overtakes it, and no longer fails with "database is locked".

### Schema changes

- **Format:** a policy is invalid if it decides who may write by a column of the key that has `COLLATE NOCASE` or `RTRIM`. A member of `'NORTH'` could hide the rows of `'north'`.
- A new view or trigger that takes columns by position, as `SELECT * … ORDER BY 1` does, fails clearly if another founder concurrently puts other columns in those places.
- A new view or trigger no longer fails because another founder has made anew a table that a view with a `*` only joins or tests.
- A transaction cannot drop a table that it has copied by `UPDATE`, or through a staging table.
- A migration is refused if its `RENAME` would let a name in a view or a trigger fall to another column. A table that a transaction has copied through a view cannot be dropped in it.
- Those two refusals also cover a text that the migration itself creates, and a copy by a trigger's `INSERT … SELECT`.
- A new trigger fails, and no longer writes wrongly, if a concurrent edit reorders a view that it reads by position, or takes away a column that it reads through a `SELECT *` view.
- A new view or trigger fails, and no longer reads another column, if what it reads through a `SELECT *` view is concurrently dropped and something else takes the name.
- Every `RENAME` of a migration is checked against its views and triggers, also where an earlier statement of the migration gave a name its meaning.
- A transaction that has copied a table row by row, through a trigger's `new` or `old`, cannot drop it. That includes one that has fired an audit trigger on the table.
- A new view fails, and no longer gives values under the wrong names, if it takes by position the columns of a view that is reordered concurrently.
- An older view or trigger goes on working if two founders each edit a view that it reads, or each make its table anew.
- A new view or trigger fails, and no longer shifts values to other columns, if it takes a table's columns by position and one of them is dropped concurrently.
- A trigger or a view outlives a concurrent edit of a view that it reads, and the rename of a table that another founder makes anew.

### Apps and tools

- On every system, `serve` does not start on a fixed `--api` port on which another process still has a connection. **Availability:** on macOS and Android, a restart on such a port can wait a minute or two for the last run's connections to expire.
- `POST /v1/schema` takes `based_on`, and the console no longer undoes a schema change that came after its dialog had opened.
- The volunteers' app names the roles that a revoked phone still has, revokes a stolen phone even if no ticket can be made, and tells of a write that is cancelled a second time.
- The console's editor keeps the ends of untouched lines in a text that has several kinds.
- The console and the volunteers' app show the warnings of top-ups and replacements, and the console those of row writes.
- `tidewatch schema` escapes nothing unless it prints to a terminal, and a command whose output is lost exits with 1.
- On phones, `CallBytes` sends and gets files, a `Result` has its `Warning`, and `Revoke` returns a `Result`.
- An import that has saved a part answers 200, with its error in the last line. In a Go transaction, `last_insert_rowid()` of an earlier request is refused, and so is `PRAGMA foreign_key_check` while a deferred key is broken.
- A default cut that is refused because the device does not follow a group gets `forbidden`, and no longer `constraint`. The volunteers' app no longer offers to keep that work.
- In the TypeScript client, a subscription that cannot be sent ends no other, and `useQuery` rests for four times as long as a failed try took.

## The third version

This version only fixes bugs. [journal/bugs/](bugs/) has the account of each.

**The operation format (4), the log (7), the export file (5), tickets (`tw3`) and the peer protocol (5) have all changed,** since the fixes change what operations mean.
A folder, an export or a ticket of the second version, or of a build in between, is refused untouched, and a link to such a build is closed with a warning.
[Upgrades](../docs/upgrading.md) says how to carry the rows over.

### Formats, validity and the protocol

- A drop outlasts the loss of `peers.json`. A restore is noticed also from an export that is older than the device's first write, and from a copy that was made on a full disk. A restored founder is warned before it writes.
- A `join` for a further grant ends only with all that the inviter had, and a group that was gained counts as unfollowed until it has been fetched. A join through another build says which device to upgrade.
- Two members of up to a thousand groups, who know none of each other's grants, need only one link to trade them all.
- **Protocol:** `Standing` says in which groups the sender's first download is complete, and which it has handed over. A half-filled folder is no longer completed by a peer that never had the group, and gives no backup. A new device that gets its group from one which has left it answers, and its `join` ends.
- A link that is still receiving is no longer ended because a slow line has a long queue, and a relayed link outlasts the plain link to its relay.
- **Protocol:** `Confirm` carries signed headers, so that a peer cannot ask by id about an operation that it may not read.
- `sync` no longer ends well because the link to a peer that it was waiting for has broken.
- A folder that is known for a copy voids the tickets that were open in it, since they may have been used. On Linux, `chmod -R` or `chown -R` does not void them.
- A narrowed device no longer fetches the backlog of a group that it has left in order to send its own writes there, so the groups that it follows do not wait behind that.
- Members of a group that are restored together give up on an absent member as one alone does, where they waited without end. A copy that waits for a group names it.
- A link whose bytes a proxy has once lost or changed ends after 25 seconds at most, and is made again. Every link writes Noise records of at most 1,280 bytes.
- **Protocol:** each side of a link sends something every 10 seconds, and a silent link ends after 20 to 25, so that replicas converge in time when a relay swallows a link's bytes. A slow link that is still delivering bytes does not count as silent.
- Damage in an old part of the log no longer makes a replica forget some of its latest request ids.
- **Protocol:** with the new messages `Narrowed`, `Offer` and `Lacking`, a device that `--follow` has narrowed hands a group that it has left to any linked follower that lacks something of it, whoever has acknowledged that before. `sync` waits for that. Such a device no longer makes a peer count as synced in that group. It does not fetch the group in order to hand it over.
- Two members of hundreds of groups, who know none of each other's grants there, converge in seconds.
- A peer may not read by a grant or a withdrawal until the replica that makes it has saved it.
- A device that has been repaired, or restored from its export, or has dropped a group, keeps to its own branch if a thief has a copy of its key.
- **Format:** an operation says if its writer had no record of writing its prev, as after a restore. `keep_through` is refused, short of `cancel_unordered`, where such a guess would decide which branch is cancelled.
- `keep_through` is likewise refused if it would cancel writes that a restored device's backup lacked.
- A writer is told when an insert from a device that has not heard of a column resets its value there.
- **What shows:** a row that is inserted by a device which has not heard of a column shows that column's default, and no longer what an earlier row with its key had there.
- A row that is entered again just after another client's cascade on the same replica gets its counts and children back if that delete is cancelled. Such an insert does not share the delete's fsync.
- Statements mean in one transaction what they would in several. A `DELETE` or a NULL is saved even if the row's parent is deleted too, a key that is vacated and used again inherits no children, and an addition or a recount is kept beside a `REPLACE` or an `INSERT`. A row that moves onto a key gets no additions of the row that had it. The README's known issues have the cases that still differ.
- An update, an insert or a `REPLACE` is saved even if a later statement of its transaction cascades over the row. A `DELETE` is always saved as one, even if its transaction inserts that key before or after it. The policies must allow these changes, as they must in separate transactions.
- A device that follows only some groups may no longer change the key of a root row that a partitioned table points at, by SQL or by `replace`, or make a delete there that another group could restrict. That removed the other groups' rows.
- `COMMIT` fails with "database is locked" if a cascade that arrived meanwhile has removed a row that the transaction updates or points at.
- `replace` also hands over a column that a policy compares with `author()` inside an expression, such as `coalesce(assignee, creator)`.
- **Format:** an insert that comes from a change of key names the row that it came from, so that two devices which make the same change no longer double its counters. The later one is told if its counts differed.
- A row that one transaction cascades over and enters again gets its counts and children back if a thief had moved it under the deleted parent, and is revoked.
- A row that is entered again inherits nothing, however far above it the delete was that removed it.
- **Format:** the table of names has a column `asked`, so that a name which a device chose for itself stays marked when tickets are voided, the inviter is restored, or the device is replaced.
- **Validity:** an operation is invalid if its past holds five branches of its own author, whatever it names.
- A raise of an allowance also reaches grants that are cancelled for the time being, and a proposed one warns of those that it misses. A device uses a grant from the founders before a lesser one. A replacement marks a name as `asked` unless the replacer chose it.
- **Validity:** a raise of an allowance lists the grants that were paid for at the old price, and reaches no others of that kind. It must be made on a device that follows every group.
- A device uses the grants that its tickets gave it before any that others have added, and the status has `home`, the scope that it was enrolled for. Keep `joined.json` with the key. The alert `rival_top_ups` says when a device cannot tell which of two top-ups is meant. A top-up or a replacement renews only the lesser of two grants if either may be the enrolment.
- **Format:** a change may have *anchors*, which are lifts that hold only while another write to its row is live. A thief's clock now goes with its revocation, and a revived write no longer beats one whose author had seen it.
  A write to a row that a clock over a second fast has written is about 50 bytes larger, and reads that row's history since.
- **Validity:** the parent rule also counts the branches of the keys that enrolled a parent's author, unless the operation names the revocation that keeps that enrolment. A mark exempts a parent only from behind the prev or the root.
- **What shows:** a row that fails the last wording of a `CHECK` is hidden, and `tidewatch_hidden` lists it. So is one with a value too long for a generated column that is `NOT NULL` or in a `CHECK`.
- **Validity:** an update of such a column, in a table that a foreign key points at, costs 2,000 bytes more. A transaction whose schema change brings such rows back may not go on to write.
- A transaction or a migration that brings back rows which a `CHECK` hid is refused if anything after that depends on rows, since it would miss them. A migration waits for this device's other transactions, and they for it.
- **Format:** a `RENAME` lists where its new name goes in views and triggers, and no longer drops and creates them. Concurrent renames doubled a table's triggers, and undid a `DROP TRIGGER`.
- SQLite checks every view and trigger that a merge has respelt. One that would mean something else fails with "could not be respelt", and an export leaves it out. A respelt view's columns keep their names.
- A view or a trigger that a concurrent rename has missed fails clearly, where it could read another column or stop firing. A join by name outlives a rename or a drop of another column.
- **Validity:** `new.begin` may stand in a trigger's `WHEN`.
- A proposed schema change that a row here does not fit has a warning in its dry run, and is submitted only by force.
- In an open transaction, a statement that would miss the rows that a loosened `CHECK` brings back is refused at once.
- A view or a trigger is respelt only where a name means the column that got a suffix. A recount counts even if its transaction has replaced the row.
- The answer to a write has a warning if a counter was saved back with its row, and so not recounted.
- `export --sqlite` keeps an index whose expression fails on some rows, and leaves only those rows out of it.
- **Validity:** a JSON path may have 64 steps, the rules of `SET NULL` bind a pending foreign key, and a parent that does not fit one no longer blocks every schema change. A generated column that is `NOT NULL` or in a `CHECK` is refused if it could pass its memory budget.
- **Validity:** `ALTER COLUMN` with a whole definition may not change `AUTOINCREMENT`, a constraint's name, or the columns after `REFERENCES`. Such a change was saved and did nothing.
- A peer that is itself catching up no longer makes a replica `synced`. **Protocol:** the messages `Probe`, `Standing` and `Signed`. A start may wait up to 10 s longer for such a peer, and one member can delay it by a minute at most.
- A device hears that its grant has ended, also if it fell with its granter's, and two members trade every group that they share. **Protocol:** a reader that has been sent a list may send any number of `Credentials`, a link is renewed if they do not all fit, and a device shows its grant in a group to any member whose list leaves that group out.
- A proof in a group of which a replica knows nothing is not taken. **Format:** no proof in a group against a grant for `*` is in the state hash.
- `tidewatch sync` waits for a linked peer to acknowledge the device's writes, also those that were acknowledged before, and a peer that fetches again what it had acknowledged leaves `acked_by`.
- A device that is restored from its key alone waits as a copy does, once a peer has brought it a write of its own. A copy that has caught up with `--follow` still waits for its other groups.
  A replica whose log was cut waits for the peers that it remembers, and one that began empty waits until it has the whole database. **Format:** `peers.json` may have `vouched` and `filling`.
  A folder that began empty also waits for each group that has begun to come, takes no other such folder's word, and does not answer a command without `serve` from a part. A run with `--follow` ends its wait, or that of a cut log, only in those groups.
  A repeated `join` ends only with all that the inviter has. A restored device whose only peer misses a peer of its own answers after ten minutes, where it waited without end.
- `tidewatch sync` fails, and says why, while writes of the device's are missing after a repair.
- A restart no longer renews a liar's quota of cancelled branches. **Format:** the folder may have a file `loans`, which also has the wait for a raise. That wait goes on even if the clock is reset at each start. A save only appends to the file, and a start compacts it.
- Live writes in a group spread, show and are hashed even if the grant that opened the group is cancelled. **Format:** the first operation in a group under a `*` grant with an allowance must name a parent that opens the group, or is in it.
- A dialler begins a link with a new note, `Pass`, which shows that it holds the database, and puts it first among callers that are not known as members.
- **Syncing.** No peer can keep an operation from a replica by answering in vain, by sending it early, or by forging a proof's evidence. None can keep a replica's writes from leaving, or freeze it with `Follow`s.
  A head whose grant a list had left out is now fetched. In the peer protocol, pushes must ascend, and a tip can be strict.
- **Format:** an insert's cause is a condition on several operations, and an insert always adds to its counters, which start afresh after a delete that is live. Revoking a thief so brings back the children and the counts of rows that were typed in again.
  Concurrent inserts after one delete or cascade add up.
- **Format:** a change has no generation. A reference names the inserts of its parent that its writer held, an insert ends only the writes that it has seen, and a cause names operations by id.
  So concurrent inserts never end one another, a key whose only insert was cancelled inherits nothing, and a transaction may have any number of causes. A reference takes about 14 bytes more, and a cause 32 for each operation.
- **Validity:** an operation has at most 131,072 terms in its causes. Each term, and each dot in what an insert ends, costs 32 bytes more of an allowance.
- A cause takes no verdict as final, however many operations it rests on and however deep the tree. Past its bounds, a row that is entered again inherits.
- Validity has changed at its edges: a JSON rule fails on a blob that could be JSONB, a date function reads up to a NUL, `substr` and a `UNIQUE`'s collation follow SQLite, a `UNIQUE` that cannot be computed refuses the change, and no column may be called `true` or `false`.
- A drop needs a linked peer that follows the group, and confirms that it has all that is here. A repair fetches cancelled parents by id. The peer protocol has four new messages for these.
- A revocation is invalid if it has a mark in a group where none of the grants that it ends works for that key.
- A new policy spares the cancelled writes that it would forbid, so that a withdrawal brings them back. A schema change has a new field for that, a list of ids. `cosign` stops at one that its replica lacks.
- No ticket lets a revoked key back in. The enrolment protocol has a new refusal, `revoked`.
- **Credentials** may include what lifted a revocation, so a device that was reinstated syncs with a newcomer who has heard only of its revocation.
- **Cancelled ancestors.** A key can no longer have a replica store its branches without bound, and a liar can delay the fetching of cancelled ancestors only by seconds. They cross a link about four times as fast,
  and may take 20 MiB of memory where they took 8. `WantAncestors` and `Ancestors` have new fields, and an answer may have several parts. The quota for branches that wait for a verdict grows slowly, so that it refuses nothing for ever.
- A device that was revoked and granted again now syncs with a newcomer who has heard only of the revocation. The peer protocol has a message more for that, `Insider`.

### What now waits, or is refused

- `DROP TABLE` as SQL is refused for more tables that seem to have been copied. A migration can still drop them.
- A transaction that drops a policy and creates it again cancels only what the new policy forbids. It is refused if a write stands between the two.
- A view or a trigger fails, where it used to read something else, if what it names is concurrently dropped or replaced, or a concurrent column captures one of its names. A migration is refused if its `RENAME` would silently change what one means.
- A proposal that depends on the rows of every group, such as a tighter `CHECK`, gets a warning on a device that follows only some, and is submitted there only if it is forced.
- The default cut is refused on a device that does not follow, or has not fetched again, a group in which the key could write. `keep_live` goes ahead.
- With groups, `export --except` refuses a key of which the exporter knows no grant, unless the holdings' new `credentials` show one. `total_changes()` is refused in a request that has no session.
- `last_insert_rowid()` and `changes()` are refused where they would speak of an earlier request. They gave 0.
- `export --except` ends at the other device's revocation. `export --sqlite` refuses while the old file's `-wal` or `-journal` is there.
- A device that has left a group out, or dropped it, makes no schema change that depends on every group until it has synced that group again.
- A cut log waits for its peers also when it is opened offline, or by a command without `serve`.
- `export` does not replace a backup that has writes of the device which the folder lacks, and keeps one that has anything else. A copy that waits for its peers makes no backup.
- **Availability:** a device that follows a dropped group again takes no write there until its own earlier ones are back, or the group is synced. **Folder:** `peers.json` records that.
- A restarted hub honours an old ticket only once it has synced that ticket's group. **Availability:** until then it answers `catching_up`; new tickets work.
- **Folder:** each time of receipt has a second copy, in `ops.times` or `first-received.copy`, so damage to one does not move a revocation by time. That takes 24 bytes an operation, and one more write for each save.
- A view or a trigger that joins with `NATURAL` or `USING` keeps its own column when a merge gives that a suffix.
- A restore that skips unchanged files and keeps no times is noticed. **Folder:** the commands rewrite `origin-pulse` with each save of the device's own, through the new `Options.AfterOwnSave`.
- A revocation by time warns if damage has destroyed the times around it. **Folder:** `first-received` records such intervals.
- A bad sector in the salvage file loses only what lies in it, and damage to the file of request ids is made good from the log.
- An addition to a counter that triggers pass through a view is refused, not saved as a recount, even if the view does not show the counter. A column may have a pragma's name.
- **Availability:** a device that is restored from an export with writes of its own waits for a peer, as a copied folder does.
- `ALTER CHECK` is refused while a row fails the new wording. Views and triggers keep their own tables and columns when a concurrent change takes the name. `migrate` takes back a merged schema that no one text could have said.
- **Availability:** a replica that follows every group, and knows that its disk is old, waits until each group is vouched for or it has caught up with every peer that it knows of. A member of one group is no longer enough.
- **Availability:** a replica that knows of peers, and knows that its folder is a copy or that its log was cut, answers `catching_up` until it has met one. `serve --accept-old-disk` goes on without. A restore in place counts as a copy.
- **Availability:** while a group has no voucher, such a replica also waits for a new member whose link has broken, if that member listed the group or proved that it holds a write of this device.
- `synced` ends as soon as the only peer refuses, `behind` returns to 0, and no acknowledgement is lost to a revival or to a wider scope.
- `signIn` follows a link to another API only from a page that no replica serves, and only to one of `apis`. The phone binding's `serveApp` refuses a folder that holds the replica's.
- An import takes every valid operation, also in groups that the device does not follow. `export` refuses to make a backup of a log that is being repaired.
- A build for a 32-bit processor fails. Scratch files are in `.tidewatch-scratch`, and the lock is on the folder itself.
- Setting a counter from a reading of it, by way of views and their triggers, a generated column, `REPLACE` or `excluded`, is refused, and so is adding NULL under `REPLACE`. One statement's triggers may now both add to a counter and recount it.
- `COMMIT` fails with "database is locked" if another device's write to the same cell, row, parent or `UNIQUE` value arrived while the transaction was open. A transaction that is sent whole is run again, and during a third run the replica shows nothing that arrives.
- A generated column or an index can no longer stop a replica. What one row may compute is [bounded](../docs/schema.md#generated-columns-and-indexes), and a founder is refused an index beyond that.
- Concurrent schema changes always merge into a schema that works. A founder is refused a column's name that a full-text index needs.
- A migration that depends on the rows of a partitioned table is refused on a device that follows only some groups.
- The HTTP API refuses a parameter in a URL, or a body, that a call does not take. It, libSQL's protocol and the command line refuse text that is not UTF-8.
- `LastInsertId` fails, and libSQL's `last_insert_rowid` is null, after an insert into a table whose key is not generated. `Session.LastInsertID` also returns an error.
- Adding a REAL to a counter beyond 2^52 is refused. With groups, a delete in the root may descend from a thief's cancelled operations that a group already descends from, in order to end that group's references.
- A proposal shows its parents and marks, and `cosign` and `submit` try it out on a replica. They refuse, without `--force`, one that would do what its words do not say. `submit` has `--dry-run`.
- A command asks before it acts on a name that a device chose for itself, or on that of a revoked device, and refuses one that is the start of another's key.
- `NOT NULL` on a generated column holds under concurrent writes. It is a `CHECK`, and is refused where one would be. A rule fails on `abs` of the least INTEGER, as SQLite does.
- A `UNIQUE` that would disable a policy is refused, and so is a later `CHECK` on a column with `ON DELETE SET NULL`.
- The export to SQLite writes a generated column that fails on some row as an ordinary one, and leaves out such an index.
- While `tables.db` cannot be written, a replica saves nothing more once 128 MiB of it wait in memory. A repair keeps the times of receipt in `first-received`, and `serve` keeps a block in `api-spare` for a full disk.

### Other changes

- `replace` hands over a row in which a `CHECK` ties two columns that hold the lost key.
- A view or a trigger that a merge has respelt follows later changes to the schema as it would in SQLite.
- `useQuery` keeps its last rows after an error, and tries again. The volunteers' app says when it cannot read a list, and keeps its notices and its group when its replica restarts on another port.
- **API:** the lines of `/v1/changes` and the events of `fates` have `resume`, a bookmark to resume from. One of another log, as after a drop or a restore, is `not_found`, and so is a position beyond the end. The TypeScript client then begins again from 0. Go has `DB.Bookmark` and `DB.ChangesFrom`.
- `overwritten` no longer names a delete of an earlier row with the same key, or, on a resumed stream, a write that never showed.
- The TypeScript client refuses an invalid `Date`. A write with the caller's `requestId` fails with `maybeSaved` until the replica has looked that id up.
- A suspension of the process, or a wait behind other queries, no longer ends a live query with `timeout`.
- The console says when it takes a statement for a retry.
- A replay tells of an overwrite by a revived write at the revival, so that resuming loses none, and tells the same after `DROP TABLE`.
- A malformed subscription on a shared stream gets an `error` event, and ends no other. A revocation with `"since": null` is refused.
- The volunteers' app shows a notice even if it cannot read the details, and ignores a kept group that none of the device's grants reaches.
- A grant or a revocation whose save failed no longer decides what a linked peer may read. A proof that was stray is fetched once its group has been opened.
- A repair fetches lost parents over a slow link too. A restore that skips unchanged files is known for one. Commands reach a `serve` on a full disk after a crash.
- A device hears of a grant or a revocation in two more cases, after an earlier revocation in its group. **Protocol:** a sender may follow the `Start` of a list of the root alone with `Again`.
- Replicas agree when two founders each create the parent of a pending foreign key.
- Dropping a foreign key or a `UNIQUE` no longer deletes or clears what another constraint hides. `export --sqlite` lists what it had to leave out, in the table `tidewatch_omitted`. A table may have a pragma's name.
- A busy replica can hold back about 150,000 operations, where it was 30,000, by paging them out to the scratch file `ops.held`.
- Among 4,096 chains or more, an entry takes one more byte, so that a partition heals without mistaken names. Records that fail in turn are fetched in full form together.
- An inviter honours a ticket from before its start only once it has synced the group in which the ticket's grant would be.
- `tidewatch sync` waits for every linked member and every `--peer`, by way of `POST /v1/sync`, and goes on while its writes are going out.
- `tidewatch_hidden` has no `rowid`. An `OR` or a `RIGHT JOIN` over it misses no rows.
- `tidewatch_author()` and `tidewatch_time()` give NULL for a row of a group that is not followed.
- In Go, a progress function that blocks holds up neither its job nor `Close`. It misses reports instead.
- A group that is not followed reads as empty in the `tidewatch_` tables too, and on a device that holds no grant. `status` and `verify` give the same state hash.
- A device that has just been enrolled gets a link at a full inviter, in place of an older one. A relay's places are shared between groups.
- With discovery on, a replica goes on looking for lost peers for 30 days, with one dial in 20 seconds, and `peers.json` lists them. A given address whose link was made some other way is dialled again once a minute.
- A replica that was not asked for a certain port resumes on another if its last is taken (`Options.AnyPort`). Deleting `invites.json` voids its tickets at once.
- A key that was revoked in a group can no longer read the root from other groups' devices. Every member is sent signed word of such revocations, with no operation of the group, in the new messages `Heard` and `Notice`, and keeps it in the file `notices`.
- A key that was revoked in a group stays shut out of the root when the device that gave notice of that is revoked or suspended. **Format:** a revocation ends with a list of the notices that it keeps, and its description has their number in `notices`.
- **Format:** a revocation lists what the notices that it keeps say, and not who gave them. So a notice also outlasts a witness whose grant falls with its granter's, and a key with many grants is no slower to revoke among many standing revocations.
- **Protocol:** a notice repeats its revocation's list of kept grants. So other groups' devices let in a retired coordinator's recruits before those have heard of the retirement.
- Revoking a key that has grants in thousands of groups no longer holds up the revoker's writes for many seconds.
- Revoking a thief who has written in many new groups no longer reads the whole log's index for each.
- With groups, a change of a policy is refused until the device has the work that the last such change kept, since it could cancel that.
- A cancelled write that a founder holds comes back with a withdrawal even if that founder and another have each dropped one of the policies that allowed it.
- **Format:** a request to enrol names the device's grants by hashes, so that another group's ticket does not readmit a key that has yet to hear of its revocation.
- `serve --give-up-lost-work` lets a founder change a policy without work that the last such change kept, and that is lost for good. `--accept-old-disk` does not.
- A revocation is refused if its device has left out a group in which the key may have another grant. `partial` (`--partial`, `RevokePartially` on phones) ends the grants that are known. The console and the volunteers' app offer that, and say what it leaves.
- A device that has read its own revocation spends no ticket, even one from another group.
- The default cut is refused if it would leave out cancelled work for which the grant stands by. It warns if it leaves out a write that a policy change has cancelled.
- **Format:** a policy change judges a concurrent write by all of its author's grants, but for those that were made after the change or whose revocation does not keep the write. So a promoted device's offline writes stay.
- A link's operations wait for its notices, for at most 2 seconds in any 10, so that a retired issuer's notices are replaced before they fall.
- On Linux a link to a peer that reads slowly lasts for a minute without progress, in place of 10 seconds. Without `serve`, `invite` and `replace` dial nobody (`Options.NoDialling`).
- On Linux, `serve` does not start on a fixed `--api` port on which another process still has a connection.
- A neighbour at a member's own address can no longer keep it out. A call begins with a knock, a busy replica asks an unknown caller for its credentials before it gives a slot (notes `Challenge` and `Credentials`), and there are 128 places for handshakes.
- `export` and a proposal no longer overwrite a file in a replica's folder, such as its key.
- `serve` writes `api-run`, with a token that ends with the run. The command line and `fromFolder` use that, and have the listener prove itself first. A page's token ends with the run too. If `--api` fixes the port, an app's page that stays open signs in again by itself (`POST /v1/logins/secret`); any other page, and the console, needs a new link.
- Beyond 32 calls between two steps, a call waits for the next step. A device that repeats its join displaces another peer at most once a minute.
- The volunteers' app keeps to the group whose grant the phone got first, and its owner can choose another. One with a grant for every group is asked to choose.
- The console's forms keep their request ids after a lost answer, and its editor keeps numbers in untyped columns.
- Strangers have slots and an allowance for reading of their own, shared by the networks that they call from. With discovery on and no groups, a replica accepts 6 strangers besides 18 members, where it accepted 18 callers in all.
- `database/sql`: a transaction that SQL began is rolled back when its connection goes back to the pool.
- libSQL's protocol: once a statement has timed out or found the replica busy, the later statements of that call fail too.
- The retry of a saved write gets its first answer before any of its SQL runs, also while the replica is catching up. `DB.Answered` looks a request id up.
- A former member reads only up to its first revocation where a later one took over from it, and hears that a revocation is in force again however many barriers about other keys have come since.
- A revocation ends every cancelled grant of its key, however many there are. If its author's allowance is too small for that, it ends the live ones, and warns. A proposal that cannot end them all says how many are left.
- A new policy spares any number of cancelled writes, and builds on none. Beyond 16,384 they are listed in schema changes of their own, each of which takes a proposal where several founders must sign.
- In a group with no named operation, `keep_through` keeps what the key had written before, and no longer what arrived before. For that an operation has a trace of its author's last, if that is in another partition.
- A device whose key has been copied keeps to its own branch, even if the copy has extended that and signed a longer one. Each grant from the founders is used before anyone else's lesser one.
- Writes go on while a barrier that makes or unmakes very many grants is worked out.
- `keep_through` keeps earlier work in a group that the device has since dropped, for which `peers.json` has `last_write`.
- The default cut (`--keep-all`) is refused if the key has work here that another revocation has cancelled. `keep_live` (`--keep-live`) leaves that out, and `since` keeps it, so that it comes back if that revocation is withdrawn or falls.
- `keep_cancelled` keeps all of a key's work that is here, cancelled or not, and needs no clock. The mobile package has `RevokeKeepingLive`.
- A revoked key stays shut out of other groups' devices when the member who told them of its revocation is retired.
- The volunteers' app asks what to do when a cut is refused, and shows a revocation's warning.
- `since` goes by when an operation was first received, also after its group has been dropped and fetched again, or its save was taken for a torn one.
- Those whom a key enrolled in a group can still read the root from other groups' devices once that key is revoked with a cut that keeps their grants. So can one whom it had reinstated. The revocation lists what it keeps, and one in a group may now have such a list.
- `replace` hands over rows that other rows point at, together with those.
- `keep_through` is refused if earlier work has not arrived, or if it would cancel work in another partition that is not shown to be later. `cancel_unordered` (`--cancel-unordered`) revokes all the same, with a warning.
- `keep_through` keeps the key's earlier work in every partition. The default cut is worked out for each grant, so a suspended one neither cancels nor revives another's work.
- A key that has grants for more than 4,096 groups reads those that it was given first.
- A recount to the value that a counter holds is now saved, unless its statement saves the whole row back.
- A trigger's `SET` writes the columns that it names, also if their values do not change. An upsert writes only those of the clause that ran.
- A retry repeats its first answer's `warning`, which the new file `request-warnings.json` keeps.
- A trigger that writes may not read a view that has `RAISE`.
- A submitted proposal, and a write that waits in `salvage`, count as unacknowledged. A damaged log on a full disk opens for reading. A file of the log with an unreadable sector is kept.
- **Speed:** each save takes a second fsync, of `ops.latest`, so that damage to the last save is never taken for a torn write. That doubles the wait of a write on a slow disk.
- **Availability:** a copy waits for every peer that it remembers, and for theirs, and any replica waits for a write of its own that a member has proved. `--accept-old-disk` goes on without, and now also ends the wait for a backlog after a minute. **Protocol:** `Standing` has a doubt, and `Signed` has a whole header.
- A drop takes back the device's acknowledgements in that group, and may wait a second for its peers to hear. **Protocol:** the message `Dropped`.
- On a narrowed device, `has_role()` counts its grants in the groups that it no longer follows. A query that finds one there is not `synced`.
- **Folder and speed:** `requests` has a second copy, `requests.copy`, so that no retry acts again after damage to one. A save that has a request id fsyncs both.
- **Speed:** a save that has a write with a request id also fsyncs `requests`, so that a retry does not write twice after a power cut and damage to the log.
- A retry gets its `results` even if damage has destroyed its write's own record. They are also kept in `requests.results.N`, which costs a save that has request ids one more fsync.
- A drop keeps the device's own operations in `dropped.*.ops`. The folder has the new files `ops.latest`, which costs each save of the device's own one small write, `requests.results` and `salvage.torn.*`.
- A last save with bad bytes that no torn write leaves is damage. A log of one sector that cannot be read is set aside, and the replica starts.
- The folder has a new file `database-id`, and `salvage.json`, in two checked copies, during a repair. The file `requests` has a new flag.
- With no replica, `cosign` signs a schema change, or a revocation with marks, only with `--force`. The Go package has `DB.Cosign` and `ForceCosign` for those.
- A device takes no name from a grant in another scope than its first.
- A proposed revocation ends all that the founders outrank. A proposed schema change may first save merges, and a new policy must be drafted on a device that follows every group.
- A revocation's `since` may not be in the future.
- A top-up or a replacement renews only the roles that a device was enrolled with, or has from the renewer or the founders, and warns of the rest.
- `exp`, `pow`, the logarithms and the trigonometric functions give the same bits on every processor. They are slower, and their last digit may have changed.
- `ALTER COLUMN c TO` must repeat the constraints of the column's own definition, and can change `ON CONFLICT`. A reworded `CHECK` outlives a column that it no longer reads.
- Open transactions no longer keep writes out. One libSQL call may return 64 MB. Live queries may keep 256 MB together, and so may each token's answers that are being sent, and the read-only token's requests.
- The CSV import keeps line ends inside a field, and takes an empty line of a one-column file for a row.
- `/v1/replacements` takes `request_id` and `after`, and a retry gets the same ticket. A withdrawal takes `after`.
- A resumed change stream tells of suspensions and of barriers whose marks came late. A writer is also told of an overwrite in a group, after an echo of its own value, and after a change of verdict.
- A large suspension or policy change is worked out on a copy of the tables, as a revocation is, and shows when that is done. So are the rows that a policy change may bar, also for the review of a proposal.
- `tidewatch_grants.spent` leaves out the writes that a policy change has cancelled.
- A generated column or an index may chain 64 operators, counting those of the generated columns that it reads. Deeper ones could overflow SQLite's stack.

## The second version

**The operation format, the folder and the peer protocol have all changed.** A folder of the first version is refused, with a message that
says so. To carry its rows over, write them out as CSV with the old build, found a new database, and use `tidewatch import --csv`.

### Added

- **Groups.** With `PARTITION BY`, a device follows and may read only its own groups and the root. `drop` frees the space of one that it has left.
- **Allowances** bound what one grant can write. `status` names who is writing most, and who is near the end of theirs.
- **Rules numbers.** A build that is out of date reports `upgrade_needed`, and loses nothing.
- **Other people's schemas:** SQLite's type names, generated keys, `UNIQUE`, every foreign-key action, views, triggers, generated columns,
  collations, and partial, expression and full-text indexes. Tables and columns can be renamed and dropped.
- **libSQL's protocol,** so that its clients, Drizzle and GORM connect with no adapter. `import --csv` and `export --sqlite`.
- **The volunteers' app,** in `examples/field`, and a guide to building another.
- Names for devices, tickets that serve several devices and can be voided, and `replace` for a lost phone.
- `serve --app`, `--allow-origin` and read-only tokens. The TypeScript client works in a browser, and has React hooks.
- A writer is told whether its write was acknowledged, overwritten or cancelled.
- The console edits rows, shows the schema, invites, and charts lag and traffic.
- A service file, a container file and release builds, in `deploy/`.

### Changed

- **Syncing is new.** It keeps no routes, and a replica that falls behind costs its peers less, not more. `status` says when one is behind, and why.
- **A fifth branch suspends a key,** where 128 were allowed. A folder that has been copied asks before it writes.
- A plain `REFERENCES` refuses to strand a child, as in SQLite. A reused key inherits no children.
- Transactions on one replica are serial.
- An update of a counter whose meaning is not plain is refused, and saving an unchanged row erases nobody's additions.
- Revoking asks whether the device was stolen or is leaving.
- The tables write a patch for a changed page, and not the whole page.
- Half of a busy replica's memory lies outside the Go heap, except on Windows, so a heap profile does not show it. `Close` returns it.

### Removed

- The QUIC transport, which was too slow on lossy links.
- Standing and vouching, which allowances and suspension replace.

### Fixed

- Ten ways in which a write silently differed from SQLite. A differential fuzzer now looks for more.
- Valid operations with which one stolen key could freeze every replica, or keep it from starting.

## The first version

Signed operations in a causal DAG, roles and policies, revocation with cuts, past views, live queries, the HTTP API, the command line, the
console, the `database/sql` driver and the phone binding.
