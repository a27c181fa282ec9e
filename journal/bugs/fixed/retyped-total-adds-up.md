# retyped-total-adds-up: a total that is typed in again is added to the old count when the thief is revoked

**Status:** closed. No replica can tell a total from a delivery, so the sum is listed as a conflict, and a total can be stated.

**How it showed.** A shelter has 400 bottles, and a thief deletes it. The founder types in the shelter and its 400 bottles from memory. After the revocation it has 800. Nothing is lost, and a recount mends it.
docs/guarantees.md had gained a sentence that excused this, which is taken out again.

**Cause.** An insert adds to its counters, and the revocation brings the old count back.

**Why no fix is possible.** Take a second history, in which 400 more bottles have really come, and the founder records them with the same statement, since the tables show no stock. The statements, their arguments, the clocks and so the
operations are the same in both, byte for byte. The first needs 400 and the second 800, since an honest delivery is promised to stay. No replica can tell them apart. Telling a plain `INSERT` from an upsert would not do: an app that sees no row
records its first delivery with a plain `INSERT` too. At b834b71 the insert was taken for a total, which lost deliveries for good ([retyping-wipes-counters](retyping-wipes-counters.md)).

The one other answer is to refuse both, and that was built: an insert that brings a count was refused if another device's live write had removed its row. It fails `TestCountersComeBackWithARetypedRow`, where a real delivery of 5 is to be recorded,
and `TestConcurrentInsertsAfterADeleteAddUp`. The writer cannot know that a delete is a thief's before the revocation, so every delivery to a stock that someone else had once deleted would be refused.

Whoever means a total can say so in a second transaction, after the insert: a recount, such as `SET quantity = 400`, replaces the old count too.

**As a conflict.** Every replica lists the second insert as `entered_again` once the two counts meet, and its writer hears of that. To apply it recounts to 400, with any later additions. `TestATotalThatIsTypedInAgainIsAConflict` checks that. See [conflicts and settlements](../../conflicts-and-settlements.md).

[A parting](../../ties-and-partings.md) of rules 3 could keep the old count out after the revocation. That would make this story right and the real delivery wrong, so the argument stands.

**The remedy.** Insert the row and recount it, in one transaction: `TestATotalThatIsTypedInAgainIsStatedByARecount`. An independent check found the argument sound, since any refusal would hit real deliveries too.
