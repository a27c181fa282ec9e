# Remembering request ids

The files and rescues that this entry chose have since given way to [one journal](one-journal.md).

## The problem

A retry with the same request id must get the first answer and write nothing, across a crash, when the first wrote no row, and when the
two race. So no operation may be durable without its answer.

## Options

1. **In the operation.** Only reasoned about. Every replica would carry and store it for ever, for the benefit of one.
2. **A ring file, fsynced before the log** (8d590d3). An answer counts only if its *witness* is in the log: its operation, or for an
   answer with none, the last operation that it could see. (Without that, a DELETE that found nothing because of an earlier write in the
   same group could keep its answer when the crash took that write away.) It costs a second fsync for every write, and the benchmark's
   clients, like any careful client, send an id with each.
3. **In the operation's log record, with the ring behind it** (b3d6ce1). Twenty local bytes ride in the record. The ring is written at
   once but fsynced only before the log has grown by 8,192, and a start reads that much of the log's end. Answers with no operation, and
   those of grants and revocations, are rare and still go the old way.

3 is kept: one fsync a write. In one profile of 2, with 200 local writes a second, saving the ring took 0.18 s of CPU beside the log's
0.17 s. The gain in latency was not measured alone.

## What the tests found

Failing each disk call in turn, with a clock that stands still, broke option 2. The log's write fails after the ring has the answer. Then
*another* request makes the same change, on the same parents, in the same millisecond, and so makes the very same operation. The first
answer's witness is now in the log, and its retry is told "saved" for an addition that was made once for two requests. The first fix never
reused a failed commit's time (328f29e). Option 3 has no such answer lying about, and that fix went.

The crash test cuts the power at every write, fsync and rename of a workload, three ways each, and retries every request on what is left.
It fails without the witness, without the ring's fsync, without reading the log's end, and without the bound on the lag.

## Limits

The last 65,536 ids are kept. They are not on any other replica, so a lost disk forgets them.
