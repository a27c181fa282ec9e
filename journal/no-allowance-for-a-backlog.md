# No allowance for a backlog

**The problem.** In a busy network some operation is always on its way, so `synced` gives what a list has named two seconds to come. That allowance had three faults.

1. A backlog had it too, though it could not come in time.
2. A debt was renewed only once paid, so an operation that was named just after a look had up to five seconds.
3. A hub stated only its doubts, so a device that joined within the allowance was filled without hearing of the backlog, and said `synced` for as long as the backlog took.

**The rule.** A list that is being read is *outpaced* if it has more to bring than the replica admits in two seconds at its present rate, beside one frame of 24 entries. If that is over 1,024 entries, which is what the reader already calls a backlog, the floor hears of it at once.
A lesser debt on such a list has one second. Each look notes what is owed, so any other operation has two to three.

A sender's `Standing` backs no statement to a reader that is not yet whole, until all that the sender had been told of when the list opened has come or is in its floor. A new statement goes first if the floor has changed.
The node numbers its looks at the debts, and the engine compares two numbers for each link. A sender that is owed nothing waits for nothing. The wire did not change.

| option | why not |
| --- | --- |
| No allowance for any debt | The flag would never be true at the peak, and each pull would cost the floor an fsync |
| No allowance for any outpaced list | A burst of thirty writes on a quick link would clear the flag for a round trip |
| The hub states all that is owed to each newcomer | That looks at every link for each opening. A chain that is new to the hub has no known group, so phones would be told of names that they can never get |
| Have the floor hear all debts whenever a newcomer comes | Each join would clear the hub's own flag |
| Say `IsBusy` to the newcomer | A hub that is not whole in one group would lose its vouchers whenever a list opened again |
| Hold back `Level` | It stops the list's cursor, and so the very operations that are awaited |

**What it costs.** A newcomer at a busy hub answers up to three seconds later. It waits for the backing, or `join` could end with the folder unfilled.

The share of `synced` at 2,000 writes a second did not change. These are fa292cb2 and 018b88d3 in turn, with the seeds 1 to 3, on three cores of a shared machine. All runs were `ok`. The later build has other changes too.

    tidewatch-lab bench field --nodes 8 --liars 0 --rate 2000 --history 2000 --seconds 15 --count-synced
    tidewatch-lab bench field --schema groups --nodes 8 --hubs 2 --liars 0 --rate 2000 --history 2000 --seconds 15 --count-synced

| | before | after |
| --- | --- | --- |
| 8 replicas: how often `synced`, % | 100, 100, 100 | 98, 100, 100 |
| 8 replicas: µs an operation | 107, 108, 109 | 110, 111, 104 |
| 8 replicas: p99, s | 0.7, 1.8, 1.2 | 2.5, 2.6, 2.2 |
| groups: hubs and members `synced`, % | 100, 100, 100 | 100, 100, 100 |
| groups: µs an operation | 119, 126, 122 | 128, 125, 111 |
| groups: p99, s | 1.7, 1.0, 0.7 | 0.9, 0.5, 4.6 |

The first p99 looked like a cost, so the change was timed by itself, against d034eb10, with the first command. That gave 1.7, 0.5 and 0.8 s before, and 1.1, 0.8 and 0.5 s after. It took 96, 125 and 112 µs before, and 90, 101 and 124 after, and `synced` was 100% in all six.
Twelve replicas with a liar overran the three cores, and fell 17 to 19 s behind. The hubs then said `synced` 9% of the time before and never after, and the members 100% and 99%. The share has not been measured on many machines.

**What stays.** An operation that is named on a live link can be missing for up to three seconds, as one that is admitted can be unshown. A crash within that time forgets the name, as if the frame had been lost.
