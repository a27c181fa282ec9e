# contents-null-until-it-comes: `contents()` gave NULL for a value that had yet to come, in an answer that said `synced`

**Status:** fixed.

**Found by** a reading of the documents against their earlier promises.

**How it showed.** A search by a field of a small value missed a row that was there.

**Cause.** Values travel after their rows, and the query did not know that it had missed one.

**Fix.** A query that misses a value waits up to 3 s while peers are being asked, and runs again on the same rows. If a value is still missing, the answer is not `synced`.

**Test.** `TestAQueryWaitsForTheSmallValuesThatAreOnTheirWay`, and `TestAnAnswerThatLacksASmallValueIsNotSynced`.

**Cost.** Such a query runs twice. A handle that names nothing keeps the queries that read it from saying `synced`.

**What failed, and wrong guesses.** An error was considered. Any member can write a handle to nothing, and would so stop every search of the table. A device with no link therefore still gives NULL, as it also lacks rows, and says that it is not synced.

An independent check then got NULL, not synced, in 12 of 200 reads two hops from the author, since the wait ended once the hub had said that it lacked the value too. A new value is now waited for all the same:
`TestAQueryWaitsForANewValueThatItsHubHasYetToFetch`. At one hop, d1b82ab3 gave NULL in 40 of 40 reads just after the write, and the fix in none of 40.

**An independent try at breaking it.** 200 reads, two hops from the write; 188 had the value, and the 12 NULLs all had synced false.
