# Who has overwritten whom, without a second merge

**The problem.** To say `overwritten`, package `watch` read the log and worked out who beat whom, in 1,440 lines that repeated the fold's anchors, causes, lives and claims.
Its answer also depended on what it had read so far, so an open stream, a resumed one and a replay each needed their own repairs. Twelve bugs came of that, the last of them [resumed-stream-misses-overwrite](bugs/fixed/resumed-stream-misses-overwrite.md).

**The rule.** Each value of a live change has at most one replacer: the first live write to arrive that follows the change in the fold's order and takes the value away. The change is overwritten by each replacer that had not seen it.
That is a function of the log and the present verdicts. A reader is told of an overwrite if the overwrite's operations come after its bookmark, or if an operation that the answer was read from has been rejudged since.

| option | result |
| --- | --- |
| One more repair of the second merge | Not tried: it would have been the twelfth |
| Ask only whether the value that shows now is another's who had not seen the write | Not built. One informed write after the winner would hide the overwrite from every reader who was away, and a resumed stream would repeat all the others |
| **The first replacer to arrive, read from the row's history** | Chosen. Of the old tests, only those of a dropped table and of a winner that was cancelled at the time changed |

**What it costs.** `BenchmarkAReplayOfOverwrites` has 8,000 writes of two devices, most of them to a few rows. One run of ten each, on a busy machine:

| ms | caf34bae | asking the fold |
| --- | --- | --- |
| a replay from the start | 2,341 | 116 |
| a stream that is resumed one operation before the end | 640 | 95 |

The first row flatters the change, since the old replay also told of the writes before the last 2,048.
A question takes a flush. An open stream asks only when a writer who had not seen a watched change touches its row with more than an addition, or when the row is deleted, hidden or rejudged. A resumed stream asks once.

**What failed.** `TestEveryReaderHearsAllThatAReplayTells` found one fault, in about one seed of a hundred.
A short cut passed over an insert that the writer had seen, unless a verdict had just changed. So the answer was again no function of the log. Whether the change's own life was hidden on arrival is as cheap to ask, and is one.

**Wrong guesses.**

- I had an open stream tell of each overwrite once. The volunteers' app takes its notice down while the winner is cancelled, and its test showed that the line must come again.
- I first blamed that fault on the position of a life that returns, which was then the last operation that the answer had read. That position did drift with later writes, so it is now the first length of the log at which both lives show.
- Under rules 1, an unseen addition is not left out because a retyped row *ends* it. It is left out because it precedes the row's new birth. The replacer is the birth.

**What is left.** A replay tells nothing of an addition that a repeated change of key has left out under rules 1.
