# A seeded search over real nodes

## The problem

[The floor's own search](the-floor.md#the-search) runs the real `coverage` package, with stand-ins for the node, the engine and the log. It could not see timers, torn writes, or what the node tells the floor.

## The options

| option | result |
| --- | --- |
| Keep the stand-ins | About 2 ms a story. It stays, for trying a rule quickly. It had missed all three faults below in 500,000 stories |
| Put the node under the deterministic simulator | Not built. The node runs its own goroutines, so that needs another node |
| **Whole nodes under `testing/synctest`,** with disks and wires in memory | `internal/testing/stories`. About 0.1 s a story on one core. A seed fixes the events but not the order of goroutines, so a failure may need several plays |

## What it found

| fault | fix |
| --- | --- |
| A newcomer whose file was cut off in a group that is not its own waited for that group for ever | 381c6ee4 |
| An old folder that gave up a loss heard of it again from the peers that it had told, and waited anew | 381c6ee4 |
| A damaged folder that knew no peer answered, as it should. When a peer brought back the rest, it *stopped* answering until its floor opened, which a delivering peer can put off for a minute | It now goes on: `TestACutLogThatHasAnsweredAloneGoesOnWhenTheRestIsBack`. Seed 79139 failed 20 of 30 plays before, and none after |

All three are waits. No story showed a lost write or a wrong answer beyond the stated limits.

## The run

Seeds 0 to 99,999 took 2.7 hours of one core. They had 421,669 writes, 26,230 crashes, 26,424 damaged logs, 52,919 disks that were restored, rolled back or wiped, 12,518 imports, 9,479 drops and 318,039 links with the liar.
In 6,288 cases a device needed its owner's word at the end. The judge allows that only if work is lost, a lie cannot be outweighed, or a peer has left and fewer than two members are working.

Thirteen stories failed, and each passes now. One was the third fault above. In twelve the judge was wrong, and was changed:

- Eight expected a folder to remember a run under `--follow` in which its full disk had refused the floor. Such a folder is as it would be had the device been off.
- Four had an old or damaged hub answer without one of its groups, as hubs may, and then narrowed it to that group. It goes on answering, unsynced, and says what it lacks. The protocol says so, and the floor's own judge allowed it.

That was not one run of one build. The first 7,000 seeds met the first [roll call](roll-call.md), and passed again with the second. After the last fix, 6,000 fresh seeds from 100,000 passed.

## A second search

Seeds 200,000 to 300,000 ran at 96742fc5, and three failed.

| seed | what happened | whose fault |
| --- | --- | --- |
| 248754 | A folder was rolled back and forked its key. Its peer took the new branch's length to cover the old branch, and so showed no signature. The folder went on answering until that branch came | The product's. A list now always begins with the signatures of the reader's latest tips |
| 214511 | A damaged folder lost the withdrawal that had let its only peer back in. It served what it had, and said so, as one that knows of no peer does | The judge's. It counted an address that was given only after the start |
| 202111 | A newcomer was revoked between its link's opening and its list. It was told no heads, was cut off, and answered from a part without being `synced` | The judge's, which excuses a revoked reader but looked only when the link opened |

With those three changes, at 15f691dd, all 100,000 pass.

## Whether it can see a fault

Each of these was planted, and given 500 stories:

| fault | stories that failed |
| --- | --- |
| A restored folder is not marked as old | 51 |
| The floor is not told of a cut | 51 |
| Statements on links are ignored | 28 |
| A replica that cannot save says that it can | 7 |
| Notes of progress are ignored | 2 |
| Operations are saved without waiting for the floor | **0** |

The last is a blind spot, probably because these disks take no time, so the floor is saved before any operation comes. `TestAFolderThatIsKilledAtItsFirstSaveKnowsThatItIsBeingFilled` does fail for it.
The liar forges only what it says of itself. The stories have no tickets, and are all under the current rules.

## Where a story's time goes

The profile is flat. Starting nodes takes a quarter, mostly to open the tables in SQLite. The judge's calls of the status take a fifth, half of that for state hashes.
Copies of the disks made over half of the allocated bytes, so journals with laps of 16 KiB looked like a large gain. In one pair of runs they took a story from 129 to 120 ms. They stay, since short laps also bring checkpoints within a story's reach.
