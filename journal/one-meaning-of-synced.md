# One meaning of `synced`

## The problem

At caf34bae four pieces of code said whether a replica was synced: one for answers, one for `sync`, one for `last_sync_ms` and one for erasure. Each knew of different evidence.
A backlog was remembered only by its link, and only while it moved. So a slow line, a broken link or a restart each made a replica say `synced` though it had been offered more.
Four open bugs were of that kind: evidence was ignored or forgotten, or silence counted as evidence.

## The rule

The floor is the one set of operations that are known to exist and are missing. A replica is synced in a partition if it is level there with a linked member, and the set has nothing there or in the root.
Every list begins with its sender's heads, and a list that falls two seconds behind is asked for them again. Those heads join the set as doubts. `node/synced.go` has the only definition.

A member's bare word concerns only the partition that it names, and only if the member may read that partition. A hub's flag goes by the root, by what the hub surely lacks, and by another hub's word.
A claim in one group by that group's member shows only in `unsynced_groups`, as that member's absence does.

## What was tried

| option | outcome |
| --- | --- |
| Count bytes as delivering, and keep arrears by member | Not built. It adds two cases, and still forgets at a restart |
| Any doubt in any group clears a hub's flag | The first trial. One liar or one phone on a slow line, among 600 groups, would clear the flag for good |
| While any member is behind, raise no alert and seek nothing by id | The first trial. A liar who stayed behind would have stopped every repair. Now only that member's doubts are spared, and only while its list moves |
| Restate to every peer whenever the floor changes | The first trial. Each passing doubt on a hub would cost a statement on every link. Now a statement is sent only if it is news for that reader |
| Save an unnamed doubt as soon as a list is overdue | Rejected. A phone that loses its signal just after listing a write would keep the hub unsynced until that very phone came back, though the write had come from another |
| Hurry a save whenever a doubt may end, and seek by id whatever is not saved | A costly operation was fetched again and saved without its speculation. A member could also have lifted the frontier's hold at will |
| Delete `node/lag.go` | Rejected. Doubts clear the replica's own flag, but the lag also keeps a restarted hub from vouching to its phones during a long download, and bounds how long a liar can prolong that. `TestEndlessBacklog` needs both |

**What was left.** A list names operations only in short. So a backlog that began on a level link was forgotten if the link broke before the asked heads came. [The floor now keeps the short names](what-a-list-owes.md), and asks for no heads.

## How often the flag is true

At bf77a8eb, with 40 replicas in groups, 3 hubs, half on phones' links, and a fifth killed and restarted. Each replica was asked once a second while it was up.

    tidewatch-lab bench field --schema groups --nodes 40 --hubs 3 --history 5000 --rate 100 --seconds 60 --phones 50 --churn 20 --count-synced --liars L --seed S

| liars | seed | p99 of a write | hubs said `synced` | members said `synced` | members that said so less than half the time |
| --- | --- | --- | --- | --- | --- |
| 0% | 1 | 0.5 s | 93% | 97% | 0 |
| 5% | 1 | 0.5 s | 98% | 93% | 2 |
| 20% | 1 | 0.5 s | 100% | 47% | 16 |
| 0% | 2 | 9.4 s | 31% | 91% | 0 |
| 5% | 2 | 7.7 s | 70% | 78% | 8 |
| 20% | 2 | 11.2 s | 49% | 54% | 13 |

The machine was shared, and at most 11% idle. During seed 2 it was overrun: the replicas really were seconds behind, and the flag said so. Each row is one run, and caf34bae was not run beside it.

So liars in groups do not clear a hub's flag, and the flag does tell something. **But a liar clears the flag of each member that it is linked to.** The lab's liars claim backlogs and never name them, and after a minute the alert `incomplete` names such a member.
None of them invents a head. By reasoning, one that invented a head in the root would clear the flag of every peer, hubs too, until it was revoked. A silent honest source looks the same, so only revoking ends that.

## What the statements cost

`go test ./internal/node -run '^$' -bench Statements`, on a hub with one head in each of 600 groups, on the same busy machine. All of it is under the step's lock.

| | when | time | bytes |
| --- | --- | --- | --- |
| a statement for a phone | each list; and, unsent unless it is news, each change of the floor, at most five times a second | 1 µs | 81 |
| a statement for another hub | the same | 630 µs | 26,438 |
| the floor's encoding | each change, and then one fsync | 190 µs | 7,218 |
| working out what is lacking | each review of the peers | 84 µs | |

A phone's statement first took 445 µs, since each listed the heads of all groups. With 500 links, five changes a second would have taken a whole core. The heads are now kept from one save to the next.

## Story 821

It failed at caf34bae. A hub had a stalled group, and its status said to give `--give-up-lost-work` once. But on a hub that word fills a stalled group only if nothing else is missing, and a liar's doubt, which the status did not mention, used the word up.
To let one word do both was rejected: an owner who ends a departed phone's doubt would also allow cuts that cancel unseen work in a stalled group. Now the status asks for the word twice, and says why. A backlog that is arriving uses up no word.

Story 51782 is akin: a group proved stalled only after the first word had ended another wait. So the stories' owner gives a second word if, and only if, the status newly asks for one.
