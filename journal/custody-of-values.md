# One rule for a value's last copy

[A later rule](the-holder-decides.md) has replaced the hand-over that is described here.

## The problem

Independent checks found some twenty ways to lose a photo. Sync, the sweep, import, export and revocation each decided for themselves whether a value was wanted or safe.
Most took "no row here names it" for "erased". But that is also true of a value whose row was deleted a minute ago, is cancelled, or is in a group that the device has left.
The rest kept a peer's word after it had stopped being true.

## The rule

A device keeps every value that it has made, fetched or imported. It erases a value once its own rows, whole in the value's group, have not named the value for the length of the wait, and it lists the value first.
Only that list means "erased" to an import or a backup. It hands over another author's value that it has no use for once that wait has passed since a member first said that it keeps the value or that no row names it,
and only while a linked member says so. What it has fetched on demand it may evict at any time.

`internal/values/custody.go` has the rule, and every call that removes a stored value.

## What an import takes

| option | result |
| --- | --- |
| what rows name (d1b82ab3) | loses the values of deleted, cancelled, left and dropped rows |
| what the log mentions | loses those of dropped groups, and brings erased values back |
| all | an old backup undoes an erasure |
| all but what this device has erased (chosen) | 48 bytes for each erased value, for good. The log has about twice that for the handle |

A record of the list that is lost or damaged errs towards keeping. So an erasure goes ahead on a full disk, unlisted.

The command learns what was erased from the new export itself. A call for each value would be one request for each, and could see a later state than the file.
Anyone can write a file, so an importer adopts those lines only [from its own signed backup](bugs/fixed/old-backup-revives-erased-value.md).

## Who keeps an author's value

| option | result |
| --- | --- |
| a mark for good (d1b82ab3) | outlasts the keeper's disk, cache, groups and grant |
| only a word on a present link | a phone that has synced with its hub fails a sync with another phone |
| clear the mark when the keeper asks for the value | `sync` has ended by then, and a keeper with a cache never asks |
| offer every value again on each link | 160 offers a second, so 31 s for 5,000 values |
| compare digests | the two ends' sets differ whenever a write is under way, and then it needs one of the others |
| name the keeper, and audit 160 values in a message (chosen) | 45 bytes for each value, and 32 round trips for 5,000 |

Only the last was built. The figures are worked out, and not measured. A keeper of d1b82ab3 answers no audit, so it is offered each value again.

## The searches

| search | steps | on the code before the rule | on seeds that were not used while fixing |
| --- | --- | --- | --- |
| `TestNoStoryLosesALastCopy`: four real keepers, with modelled rows, disks, links and time | write, delete, revive, leave, follow, cache, evict, crash, restore, reinstate, sync and lose the disk | 21 of 40 seeds fail | none of 2,000 |
| `TestNoStoryLosesABackupOrPassesAPartForTheWhole`: the real commands | write, delete, revoke, unrevoke, migrate, three kinds of export, damage, cut files, restore | 20 of 20 fail | none of 100 |
| `TestNoStoryOfRealReplicasLosesAWantedValue`: a real hub and phone | write, delete, revoke, unrevoke, leave, narrow, drop, evict, migrate, back up, restore, lose the tables | not run. It fails if a backup leaves out unnamed values | none of 80 |

The second found one more bug, in `export --sqlite`. None has a liar or an earlier build. Only the first has kills, and waits that end.
An independent check on the real program then found eight, four of them caused by these fixes. Most took a drop, an earlier build or a fault of the disk, and each now has a test of its own.
