# returned-life-overwrites-untold: a writer was not told when a hidden insert of its key returned and won

**Status:** fixed.

**Found by.** An independent check of the change stream, on real processes.

**How it showed.** Two devices entered one guest, the later at a shelter that a thief had deleted. Revoking the thief brought that entry back, with its empty note. The first writer's open stream said nothing (P54).

**Cause.** The stream decided once whether two lives were one row, and looked again only if a verdict changed on that very row. A parent's verdict, a restore or a move can bring a life back too.

**Fix.** Once a watched key has several lives, any change of verdicts has the stream read the log again, and tell what rests on those verdicts.
The stream also keeps each later write to a hidden life, with the keys that hide the life, and asks again when one of those is written. A stream that is resumed finds those writes in the tables.

**Test.** `TestAWriterHearsThatALifeWhichReturnsHasOverwrittenIt`, for an open, a resumed and a replayed stream.

**Cost.** That reading, and for a stream that is resumed, a flush and a look at each watched row. Neither was timed.

**An independent try at breaking it.** The hidden insert returned by a dropped policy, after its rival's writer had been killed; the open stream told of the overwrite.
