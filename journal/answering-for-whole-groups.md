# Answering for the groups that are whole

## The problem

Every keeper may have a write in the root. So one absent member of the south kept a restored hub from answering for the north, whose members were all back.

## The rule

A group is whole once the keepers who may read it have been asked. While an old or damaged folder waits for anything else, it runs a statement only if the statement plainly names whole groups.
It is not `ready` or `synced` meanwhile, and refuses every other call. If the root is known to lack something, it runs nothing.

## The options

| option | result |
| --- | --- |
| Answer everything, and name the unsynced groups | Most calls cannot name them, and none can name the root: see [old-hub-answers-unmarked](bugs/old-hub-answers-unmarked.md) |
| Watch which rows a statement reads | Not built. The rows that matter are the missing ones |
| Read the ranges from SQLite's program | Not built. It would allow joins, but would rest on the planner's choices |
| **Go by the text: one table, and the partition column equal to literals or parameters** | Anything that is not plainly so is refused. The same reading already finds a query's sole row |

The fence goes by the positions of snapshots. With a flag, a transaction that began before a group came back would have read the group as empty once the flag was cleared.

An address that has not answered, and whose key is not known, holds back every group, since a member whom no list names may be there.

## What it costs

The absent member may alone have a later write of the device's in the root. If that is a revocation, or a delete that cascades, the whole groups' rows do not show its effect until the member is back.
No rule avoids that and also answers: the replica gets the same bytes whether or not there was such a write. A write in a whole group forks nothing, since a key has one chain in each partition.

Each statement reads one atomic pointer, as before.
