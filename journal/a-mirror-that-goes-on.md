# A mirror that goes on

**Problem.** The mirror assumed that PostgreSQL takes any name, text and value, at once. An independent check found eleven ways in which it then
showed wrong rows, stopped, or waited in silence.

**Rule.** Map every name, bound every wait for a machine that has vanished, and never stop in silence. After any error of PostgreSQL's, keep the last mark, log the cause and try again.

| choice | the other options, which were reasoned about and not built |
| --- | --- |
| Events wait in a file until their mark has come, and only then go to PostgreSQL | Reading on a second goroutine would overlap the two. But with no bound the file and the lag grow for ever behind a slow server, and "a slow reader gets fewer marks" is lost. A longer patience at the replica only moves the limit |
| A change of shape locks `tidewatch_mark`, which a report holds | Waiting for older snapshots leaves a gap before the commit. A row policy that raises an error does not bind superusers. So a report that takes no lock can still see old rows in a new shape, as after any `ALTER TABLE` |
| An added index that cannot take a value is dropped, and its definition logged | Waiting for a person lets any member hold up every table. The error does not always name the index, so the next try lifts all of that table's, and builds again those that it can |
| The session lifts `statement_timeout` and its like, as `pg_dump` does | A copy that exceeds one can never end |
| A database that is not UTF8 is refused | With conversion, one emoji would hold up every table |

At first the mirror waited for that lock without a limit, and so one long report kept out every later reader of the mark. It now leaves the queue after 1, 2, 4 seconds and so on, which outlasts any report in the end.

Only Linux bounds how long the mirror's own bytes are sent again.

## Speed

This is one run at ed5f65e9, before the events were spooled, with PostgreSQL 15, on a busy x86 server of 32 cores, with the folders in memory.

| | |
| --- | --- |
| the first copy | 157,000 rows a second. The stream alone gives about 600,000, through any interface |
| PostgreSQL's lag at 2,000 writes a second, to uneven keys | a median of 90 ms, and 130 ms at worst |
| catching up after an absence of 20,000 writes | 0.6 s |
