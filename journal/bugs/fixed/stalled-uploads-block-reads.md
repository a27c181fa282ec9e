# stalled-uploads-block-reads: eight stalled uploads kept every large query and upload at `overloaded`

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** Eight uploads of five bytes, with no length, were still holding the token's 256 MB after 100 s.

**Cause.** An upload of unknown length was charged 32 MiB beforehand. Only imports and streams had deadlines.

**Fix.** Every body is read and every answer written under `ClientStall`, in one place. An upload pays for what has come.

**Test.** `TestStalledClientsHoldLittleAndAreGivenUp` in internal/api.

**Cost.** A few changes of a deadline in each call, with no system call. A client must take 64 KiB of an answer in 30 s.

**What else was considered.** An idle connection between calls holds no share, and is left open: closing it could fail the next write of a client that cannot retry.

**An independent try at breaking it.** Thirty stalled bodies of 7 MB and six unread answers; other reads went on, and the connections were closed after 30 s.
