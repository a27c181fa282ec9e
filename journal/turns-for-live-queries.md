# Turns for live queries

**The problem.** Eight queries may run at once, and live queries queued for the same turns as all others. `bench calls --parts live` keeps 100 live queries of 0.3 s running.
A point read then waited behind some ninety of them: its p99 was 6.0, 7.0 and 7.3 s in three runs. The read itself takes 0.3 ms, so the limit is the scheduler's delay.

| option | why not |
| --- | --- |
| put ordinary reads at the front of the one queue | A read would still wait for a running query to end, which may take 10 s |
| interrupt a live query when a read comes | Under steady reads it would never finish |
| **turns of their own** | taken |

Only the last was built. Live queries have six turns, or one fewer than the cores if that is less. They have two more that are closed to a query whose last two runs both took over 50 ms,
so that a slow report does not freeze the quick queries of a screen. A query that has not run yet counts as quick.

The p99 became 7.4, 7.5 and 14.7 ms, and 18 ms in one run on two cores. The live queries gave 16 to 21 answers a second, against 19 to 21 before.

A live query now waits before it takes its snapshot. That removed the time limit on the wait, the error for it, and the loop that retried.

**The cost** is that sixteen connections can be busy, where eight could, and each may take 64 MB.
