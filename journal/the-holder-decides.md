# The holder of a copy decides

## The problem

[The first rule for a last copy](custody-of-values.md) had the revoker check that a leaver's photos were kept elsewhere. Each fix of that check left a case: two revokers, a leaver that was off, a revoker whose own copy was damaged.
All had one cause. A photo is lost when its holder deletes it, and a revocation deletes nothing. So the check ran on the wrong device, at the wrong time.

Erasure had the like fault. A device erased by its own running time while it could not have heard that the row was back, and it forgot a backlog when the link broke.

## The rule

A device deletes a lasting copy in two ways only. It **erases** the copy when its own log has not named the value for the wait, by its own clocks, and it is synced at that moment. The wait begins again when the handle is written, or when an operation that bears on its row changes its verdict.
It **releases** the copy when its owner says so: it first stops vouching for the copy, and a keeper that the owner trusts then reads its own copy and vouches. Members take values from anyone. No other word of a peer deletes anything.

`internal/values/custody.go` has the first half, and `handover.go` the second.

## What no system could do

1. **Erasure cannot be a function of the log alone.** A thief can sign whatever the key's owner could, so only time that it cannot forge lets anyone revoke first.
2. **A device cannot allow for an undo of which no peer tells it.** It gets the same bytes as if the deletion stood.
3. **Nor can it wait for ever on a member that tells of operations and does not bring them.** An honest member that has gone sends the same bytes as a liar, and one liar would stop erasure everywhere.
4. **A device without a group's log cannot tell a true "the row is gone" from a lie.**

The guarantees once said that no peer can have a photo deleted. By the first two points no product that erases can keep that sentence: a member who may delete the row has its photo erased, and so has that member's thief, if no revocation arrives within the wait.
Setting erased values aside on hubs would only be a longer wait under another name, and would break the promise of erasure. Asking only a founder or a superior before an erasure would stop a liar that is a device's only peer, but not a stale superior, and a phone that meets only hubs would never erase.
So the guarantee now states the rule, which is unchanged.

## Who may be trusted with the last copy

| option | result |
| --- | --- |
| any member that says so for a whole wait (caf34bae) | [one liar destroys a photo](bugs/fixed/liar-frees-leavers-last-copy.md) |
| any two members | a stolen coordinator enrols two puppets |
| keep each value on N devices | most devices are away, and an absent author looks like a lost one. A hub must count absent copies, or push every photo to phones. Argued, and not built |
| a key that the owner names, or a founder who can act alone (chosen) | that founder could revoke everyone anyway |

A model of three honest devices and a liar, with all its 2,040,320 states, found no way to lose the last sound copy but a disk that fails after its keeper has vouched. Its six mutants failed, the revoker's check among them.

## When the wait begins again

Each was tried on a model of 100,000 stories of four devices and a stolen one.

| option | stories in which an undo did not bring the photo back |
| --- | --- |
| erase if no prefix of the log since then names the value | 49 |
| erase if the wait's first log, judged now, does not name it | 137 |
| begin again when an operation that bears on the row changes its verdict (chosen) | none, but for those of the second impossibility, and 28 that took the withdrawal of a revocation which had hidden nothing |

## How long a claim holds erasure up

| option | result |
| --- | --- |
| until the operations come, or their source is revoked | one liar stops erasure in its group, and a liar in the root stops all |
| until twice the wait has passed | a phone that was closed for that long erases at once, in the middle of an honest backlog |
| one wait for each value, from the first claim | a liar's early claim uses up the wait of a later honest one |
| one wait for each key | a liar enrols a new key for each wait |
| one wait for each sponsor and group, from its first claim against an erasure that is due (chosen) | a claim that is withdrawn and made again gains nothing. Liars of several sponsors can take turns, and each is named by an alert |

The options were argued, and only the last was built.

## What went

The revoker's poll and its lock, the two countdowns of the automatic hand-over, and the messages `Spare` and `Unnamed`. Offers of single values went too: an audit asks about 160 at a time, and its answer now says which are unnamed.

## Wrong guesses, and what was found on the way

- **A keeper's reading of ten minutes ago was thought to do for a hand-over.** A wipe that is refused, a bad sector, and a second wipe would then lose the photo. Each offer is now read afresh, and the keeper rests for as long as that took.
- **"Wait while bytes move" never ended** for a keeper that fetched a value and could not store it. Only twice the values' size now counts as progress.
- **Values were not all that a wipe could lose.** A device also has writes that no peer has, its own or carried, and may be the only founder. `wipe` has each partition confirmed as a drop does, and confirms nothing for others meanwhile.
- **Deleting the automatic hand-over left a phone no way to free what it had carried by file.** Hence `value release`.
- **A hub sweeps once a minute, and a phone links for seconds.** Once erasure needed a link, such a hub would hardly ever have erased. It now sweeps as soon as it is synced in a group where something is due.
- **"The keeper has erased it" was at first not enough if the device's own rows named the value.** But a revoked device hears of no later deletion, and so could never have been wiped.
- **A revoked device cannot hand over to a keeper that was enrolled after the revocation.** Going by the keeper's credentials was tried, but a member shows those to no revoked device. That takes an export.
- **One late erasure in a test was the test's.** It took the removal of one file to mean that the sweep was over, and a sweep removes its files in any order. With 60 ms between removals it failed 5 runs of 12, and none once it waited for the sweep.
- **Another was [the product's](bugs/fixed/idle-leaver-never-revisits.md).** It showed in 9 of some 150 runs on a busy disk, and in every run once each fsync was delayed by 0.1 to 0.9 s.

## The searches

| search | steps | seeds that were not used while fixing |
| --- | --- | --- |
| `TestNoStoryOfWipesAndClaimsLosesALastCopy`: four real keepers, with modelled rows, disks, links and time | write, delete, revive, leave, cache, crash, rot, meet a liar, release, wipe alone or in pairs, ask to leave, wait with no sync or under a claim | none of 60 fails, nor did 150 of an earlier form |
| the two [earlier searches](custody-of-values.md#the-searches) of that package, in which a revoked device is now wiped only if it allows that | as before | none of 210 fails |
| `TestNoStoryOfRealReplicasLosesAValueToAReleaseOrAWipe`: a real hub and phone | the steps of the earlier search of real replicas, and release and wipe | none of 16 fails |

Of 40 seeds of the first, 10 fail if a leaver goes on vouching, 7 if any member is trusted, and 7 if a device erases while it is not synced.
None failed when claims were ignored, since nothing was due when a claim came. The stories now wait first, and 5 of 20 fail if claims are ignored, as do 5 if claims have no bound.

## What a wipe takes

`go test . -run XXX -bench Wipe -benchtime 1x` at e6607a52, one run on an overloaded server, over loopback and with the folders in memory. The keeper has to fetch every value first.

| values | seconds |
| --- | --- |
| none | 0.09 |
| 10 of 300 bytes | 0.15 |
| 10,000 of 300 bytes | 7.4 |
| 100 of 3 MB | 14, of which a link's limit of 32 MB a second accounts for 9 |
