# What a list owes

## The problem

Four bugs in a row let a replica say `synced` without a backlog that it had been told of. The last was [broken-link-forgets-listed-writes](bugs/fixed/broken-link-forgets-listed-writes.md).
A list told of operations by short names and by a count, but the floor could remember only ids. So the reader had to ask for a statement, and each fix chose better moments to ask. A link can break between any question and its answer.

## The rule

A sender names all that it tells of: what it lists by the entries, and what it only counts by `Heads`, which goes ahead of the count. The names that have not come are what the list *owes*.
They become doubts when the link ends, when the replica stops, and whenever some of them have taken two seconds. The reader asks for nothing.

`arrears` lost its questions, its three timers for them, and the state of a backlog that no statement covered. `synced` now goes by the floor's doubts alone.

## The options

Only the last was built. The other prices are reasoned.

| option | price |
| --- | --- |
| Ask again at a doubling pace | It narrows the hole, and risks [the loop of statements](draining-a-backlog.md) |
| Keep a doubt that names nothing when a lagging link ends | No arrival ends such a doubt. The phones of a hub that died would stay unsynced until somebody acted |
| The sender gives the ids of its new heads whenever it lists to a lagging reader | This had looked best. But a sender cannot know at the start of a burst that its reader will lag, so some threshold stays open. And when a network is behind, nearly every write is a head, so each entry of 6 bytes would bring 32 more, on every link, just when the lines are full |
| **Keep the short names, and name the heads of what is only counted** | The entries are on the wire already. `Heads` costs about 6 bytes a head, and only on a list that is cut short. The floor needs a doubt that is no id |

A short name is stored as an id whose first 16 bytes are zero, so the floor's encoding and its bounds are as they were. A member's later names push out its earlier ones, which they descend from.

## What it costs

Nothing that shows. These are three runs each, alternately, on 32 quiet cores, and all were `ok`.

    tidewatch-lab bench field --nodes 20 --history 5000 --seconds 12 --seed 1 --count-synced
    tidewatch-lab bench hubs --cores 2 --history 2000 --seconds 12 --seed 1

| | before, 6e6fc517 | after, 3260d36c |
| --- | --- | --- |
| field: µs an operation | 157, 157, 151 | 154, 155, 154 |
| field: bytes an operation | 493, 489, 488 | 490, 489, 490 |
| field: p99, ms | 465, 449, 449 | 461, 497, 461 |
| field: how often `synced` | 100% | 100% |
| hubs, with 2,000 phones: cores | 0.75, 0.67, 0.68 | 0.70, 0.65, 0.66 |
| hubs: Mbit/s out | 102.5, 102.0, 101.7 | 102.2, 101.5, 101.7 |
| hubs: p99, ms | 619, 472, 522 | 571, 447, 465 |

Neither has a long backlog. In a surge, fewer bytes go than when readers asked for statements. The times vary too much to show a change: the host took processor time in the second pair.

    tidewatch-lab bench field --schema groups --nodes 16 --writers 40000 --cores 0.5 --liars 0 --history 2000 \
        --surge 4 --surge-at 3 --surge-for 8 --seconds 40 --seed 1 --count-synced

| | before, 6e6fc517 | after, 3260d36c |
| --- | --- | --- |
| bytes an operation | 487, 635, 542 | 444, 372, 490 |
| µs an operation | 135, 198, 111 | 131, 170, 119 |
| p99, s | 13.2, 32.2, 8.1 | 14.1, 24.2, 11.5 |

One of four hubs lost power under 20 members behind NAT, at 300 writes a second. The members said `synced` 100% of the time, to the nearest point, at 369cd44b and at 813018e6. That is one run each, on a busy machine.

    tidewatch-lab bench field --schema groups --nodes 24 --hubs 4 --dying-hubs 1 --unreachable 100 --discovery --phones 50 \
        --liars 0 --rate 300 --seconds 45 --history 2000 --seed 1 --count-synced

The price is in the promise itself. A phone that lists a write and vanishes, before anyone has fetched it, keeps its group unsynced on that hub until the phone is back.

## What a short name cannot do

- **It cannot be sought.** An id whose operation is cancelled is fetched and judged. A name is dropped if its author is known to be revoked, and the log has all that the revocation's marks keep. If the operation was cancelled otherwise, or its chain is unknown here, the doubt stays until the source is met again or revoked.
- **It is not exact.** If the writer's key has forked, and neither end knows that, the other branch's operation passes for it. A dropped name of a revoked key also takes along any live ancestors that were only counted.
- **It is not passed on.** A newcomer that is filled by a lagging replica no longer takes over that replica's backlog as a doubt, unless a statement had named it.
- **It does not say its partition** if its chain is new here. It then counts in each group that the two ends share, or in the root if they share all or none.

## Liars

A member could already leave a doubt by stating an invented head on a new link. It can now do the same by listing an invented entry, within the same bounds. A bare count no longer clears `synced`, since an honest sender names its heads first.
A link that is closed for a lie leaves no new doubt. Nor does a list that no statement came before, since only a statement lets its sender take a doubt back.

## A search

A throwaway search played 400 seeded stories on the fake clock: one to three writers, backlogs of up to 6,500 operations, first downloads, both kinds of scope, and a break with or without a restart.
In each the replica had to stay unsynced beside a stale neighbour, and become synced once that neighbour had all. 397 passed. In three it said `synced` one or two operations short of `position` plus `behind`.
Each time that was just the number that had overtaken the backlog, and `behind` counts those too. So the judge seems to have been wrong. The three were not traced further.

## Wrong guesses

- The first build gave an ended link's names the same two seconds as a live link's, so that the flag would not blink when a busy link closes. An outside story linked the phone to a stale neighbour within those seconds, and got the wrong answer. Now only the alert waits.
- The first build gave each new debt its two seconds, even on a list that was overdue. When large writes held up the next entries, the flag was true for two seconds after each. `TestABacklogOfLargeWritesIsNotCalledSynced` showed that, but only in the long tests, after 3260d36c had landed. A list now stays overdue until a debt has come in time.
- Going by places in the list, as before, would have made every choked list overdue for good. The statement had hidden that, since its heads had all come by other links. The test is now whether the names have come.
