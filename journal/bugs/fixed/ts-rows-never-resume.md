# ts-rows-never-resume: a stream of rows never resumed if the replica needed over 30 s to go back

**Status:** fixed.

**Found by.** An independent check of the API behind proxies and slow clients.

**How it showed.** `db.rows({ after })` gave the connection up every 30 s, and began again for ever.

**Cause.** The heartbeat waited for the first line, which waited for the tables to go back to the mark.

**Fix.** The heartbeat begins the stream, and a later failure is the stream's last line. That goes for every stream with a heartbeat.

**Test.** `TestOnlyAClientThatAsksGetsHeartbeats` in internal/api.

**Cost.** None.
