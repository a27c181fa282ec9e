# A doubt is a condition, and `synced` is a lease

**The problem.** Checks from outside found `synced` true through a sleep, a hung disk, 15 s of folding and 17 s of held writes. They found it false for good on replicas that had everything. Both came from evidence that outlived what it stood for: a link that was once heard, a debt that was once admitted, a doubt that was once credible.

**The lease.** A review's finding holds in a partition only while a level member has been heard within the link's limit of silence, no operation there has been admitted for two seconds without being shown, and no step is two seconds late. The reader checks the first and the last by the clock, so neither needs the replica to be running well.

| option | why not |
| --- | --- |
| Close every link when a tick finds that the clock has jumped | A step of the calendar would make a hub drop 3,000 links, and a query can come before the tick |
| Date bytes when they are read | A woken process reads what came just after it fell asleep. Bytes are dated by the tick before, which also keeps the clock off the path of each read |
| Go by `lag_ms` | It stays 0 while operations are held back |
| One flag for all that is unshown | A thief's paced operation in one group would clear every group on a hub |
| Have the reader compare the oldest unshown operation's age | Only a step can see that it has been shown, so the flag would flicker between steps |

**Doubts.** A doubt names an operation, so anyone can end it by bringing that. It holds only while its source may read the partition. One function adds doubts, within the bounds.

A newcomer must not be `synced` through a hub that is behind, and one liar must not reach every newcomer. So a hub states just the doubts of members that are delivering, and of other hubs. It now states those that a list has named too, which it used to leave out.

| option | why not |
| --- | --- |
| Never pass a doubt on | A newcomer would be `synced` through a hub that is fetching a backlog |
| Judge by the hub's latest statement, and store nothing | `join` is a short run, so the next run would have forgotten |
| Judge every peer so, new or not | The word of one lost hub would spread over two links, where it now crosses one |
| Have a hub that is behind vouch for nobody | Each overdue list would clear the flag of thousands of phones |

**What it costs.** At 2,000 writes a second on four cores of a crowded machine, b0b9117f and 16fbd514 in turn, with the seeds 1 to 3. The later build has other fixes too.
The lab was the later build's, and did not call the earlier build's runs `ok`; why was not looked into.

    tidewatch-lab bench field --nodes 8 --liars 0 --rate 2000 --history 2000 --seconds 15 --count-synced
    tidewatch-lab bench field --schema groups --nodes 12 --hubs 3 --liars 10 --rate 2000 --history 2000 --seconds 15 --count-synced

| | before | after |
| --- | --- | --- |
| 8 replicas: how often `synced`, % | 100, 100, 100 | 100, 100, 100 |
| 8 replicas: µs an operation | 196, 197, 197 | 198, 196, 195 |
| groups: hubs `synced`, % | 91, 100, 100 | 78, 100, 100 |
| groups: members `synced`, % | 100, 100, 100 | 100, 100, 100 |
| groups: µs an operation | 151, 144, 132 | 155, 142, 141 |

In the first pair with groups the hubs really were behind: the slowest 1% of writes took 5.8 s before, and 9.8 s after. The share has not been measured with a thousand replicas.
