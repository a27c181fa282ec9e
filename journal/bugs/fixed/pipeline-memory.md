# pipeline-memory: a libSQL request of 10 KB held 1.9 GB

**Status:** fixed.

**How it showed.** A pipeline of 160 queries, each of 4 MB, was sent with the read-only token.

**Cause.** A pipeline, a batch and a cursor kept every result until the end, with no bound on their sum. Nor was there one on the answers that many
clients leave unread, or on the texts that many streams store.

**Fix.** One call's results, errors included, may have 64 MB. After that its statements fail, and a write that has taken effect is still reported as
such. All answers that are being sent, by /v1/query too, and all stored texts share one budget of 256 MB.

**Test.** `TestTheResultsOfAPipelineAreBounded` and `TestUnreadAnswersShareABoundOnMemory` in internal/api/memory_test.go. Without the fix they fail with
"was answered with 152 MB" and "an answer beyond the bound". The first reproduction now passes.

**Cost.** Availability: a batch with more than 64 MB of results must be split, and a large query is refused while other large answers wait to be read.
The budget counts rows as they are in memory, with their escapes in JSON. A plain copy as JSON comes on top.

**Attempts to break it.** An independent check ran unfinished requests, requests that decode into many values, and answers that JSON
makes six times as long. All three escaped the budget: see [reader-takes-writers-room](reader-takes-writers-room.md).
