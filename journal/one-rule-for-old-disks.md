# One rule for old, empty and damaged disks

## The problem

[The floor](the-floor.md) knew what a folder lacked, but much could overrule it: two members and ten seconds, a whole follower, a list of peers that forgot in ten minutes, having no peer, and any command.
Independent checks got a restored or damaged device to answer without its own saved write by each of those routes. The arguments for them showed only that a replica cannot be both right and always available.

## The rule

The folder's own evidence, or a superior's word, stops answers until the operations arrive or the owner accepts the loss. So does being old, until every peer that the folder has ever synced with, and every given address, has been asked.
Any other member's word is a doubt: it clears `synced` and names its source. Only a whole follower fills a partition. The owner's word covers one event, and can be given to a running replica.

## The options

| option | result |
| --- | --- |
| Make every member's stated heads firm | Not built: a thief could stop each new device |
| Pass doubts on with their sources' keys | Not built: it changes the wire and exports, and one thief would unsync everyone. A whole part's list of lacks carries them one step, and d1b82ab3 reads that as a statement that was cut short |
| Have a hub wait for every group | Not built: it would answer for none. It waits for its own writes, and refuses what cannot name an unsynced group |
| Ask every live member | Not built: see [restored-hub-goes-by-first-caller](bugs/fixed/restored-hub-goes-by-first-caller.md) |
| Only a whole follower settles, with no exception | 5 of 60 random runs with groups never synced. With an exception for groups that nobody has opened, 1 of 60, whose opener was narrowed. That opener now counts as filled |
| A keeper that refuses the device is still awaited | Two of the released folders under rules 1 waited for ever. Such a peer has none of the device's grants, so it counts as asked |

## Wrong guesses

An independent try at breaking the first form found thirteen faults within the hour. Three came from letting the owner's word reach beyond its event: [accept-forgets-every-keeper](bugs/fixed/accept-forgets-every-keeper.md), [give-up-waives-other-groups](bugs/fixed/give-up-waives-other-groups.md) and [status-rearms-spent-flag](bugs/fixed/status-rearms-spent-flag.md).
And a false sign of a copy, which had cost a warning, now cost an outage: [chmod-stops-intact-folder](bugs/fixed/chmod-stops-intact-folder.md).

## What it costs

- A restored device needs its owner's word unless every unrevoked peer of its past comes back. With over 256 such peers, it needs [every member](keepers-at-the-peers.md).
- Damage to a write that had reached nobody stops the device until a backup or the owner's word comes.
- In `go test ./internal/coverage -stories 6000`, 153 stories with no liar end in a wait that only an owner can end.
- A replica gets statements from a peer that says that it waits, and saves its floor once for each new peer and each change of a doubt.
- The floor's encoding is version 2. Version 1 is read, and d1b82ab3 takes version 2 for a lost record, and waits.

## The outside check

It now holds every first read after a restore, and every read of a damaged log, to the replica's earlier writes. It also plays the owners, who speak only if the check has destroyed the awaited device, or some operation is on no disk.

    tidewatch-check run -rate 20 -duration 80s -faults "old disk,empty disk,damaged log,partition,kill,pause" ...

The seeds were 27101 (`-replicas 4 -deliveries 0`), 27102 (the same with `-groups`) and 27103 (`-replicas 3 -deliveries 1`). The second found [give-up-leaves-stranded-repair](bugs/fixed/give-up-leaves-stranded-repair.md), and needs four owners' words.

`recovers` had been reported broken with `-faults "damaged log"` on seeds 8073 and 15493, for a refused export. The judge allowed that only for a lost write of the replica's own, though the manual refuses it for any lost operation. That is the likely cause, but the first failures were not reproduced. Both seeds hold with three replicas.
