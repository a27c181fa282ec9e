# Keepers at the peers

## The problem

[The one rule](one-rule-for-old-disks.md) has an old folder ask every keeper. But the list of keepers was on the very disk that had been lost, so [a restored hub went by its first caller](bugs/fixed/restored-hub-goes-by-first-caller.md).

## The options

| option | result |
| --- | --- |
| Ask every member, always | Not built. A phone that dials one hub never meets the other phones, so its wait would not end with all of them up |
| Ask the members that the device has enrolled | Not built. It fails in the same way for a founder who links only to a hub, and does nothing for a hub that enrols nobody |
| Put the list in exports | Not built. It changes a stored format, and is as old as the export |
| **Leave the signed list with every peer** | It names only real peers, and is as new as the last link to anyone within reach. A liar can withhold it, but can add nobody |
| **Ask every member, if the folder has no list and is given no address** | Such a folder would otherwise rest on whoever calls first, who may be a liar or an earlier build. It also replaces the wait that only an owner could end, after over 256 peers |

A folder that waits leaves no list, since its own may be the shorter. A list has at most the latest 64 keys, or 2 KB, and says if there were more. A folder that lacks those asks every member. [The first form](bugs/fixed/revoked-peers-overflow-keepers.md) did so too readily.

## A wrong guess

A member became a keeper when it left a note, acknowledged or stated something. `TestACopyWaitsForAPeerThatHasSyncedOnlyBriefly` failed once on a loaded machine, where a link can carry operations and end before any of those.
A member is now also a keeper once it sends a list, and every replica sends an empty one as a link opens.
To count every linked member, or each that asks for statements, went too far. The outside check's attackers keep no log, and each of their keys then held up a restore.

## What it costs

- A device that is restored from its key waits for its past peers. After more than 64 of those, it waits for every member, or for its owner.
- A replica keeps up to 256 lists, which is 550 KB at most, and saves them within five seconds of a change. A crash can lose the last change.
- The wire has the message `Keepers`, which earlier builds ignore.
- It does not find [a peer of which nobody within reach has a trace](bugs/fixed/untraced-keeper-goes-unasked.md).
