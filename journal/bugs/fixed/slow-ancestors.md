# slow-ancestors: a liar who repeated its answers stalled a replica for 50 minutes

**Status:** fixed.

**How it showed.** A member was asked first for 8,000 cancelled ancestors, and sent the same ones again and again. Whole but slow answers stretched 50,000 from
16 s to 156.

**Cause.** Every other link waited for as long as that walk seemed to deliver, and any bytes that were not held counted as delivering.

**Fix.** No link's word keeps another waiting beyond a fixed time. A link waits two seconds, or eight while the other brings 512 KiB a second. Then two fetch
side by side, and twice as many with each second, so thirty liars cost about seven seconds. While the device's own line is full, each doubling takes eight. A
link's wait carries over to its later walks. Each link has its own cache, and can take its equal share of memory back from the others.

**Test.** `TestALiarWhoRepeatsItsAnswersDoesNotStallAnAncestorFetch` in internal/sync/engine/ancestors_test.go. It fails without the fix with "an honest peer
had the write all along". It is the first reproduction, under a new name, and now passes. So does `TestASlowLiarDoesNotStretchAnAncestorFetch`.
`TestThirtySilentLiarsDelayAnAncestorFetchOnlyBySeconds` is new.

**Cost.** A long fetch that several honest links could serve is now made on more than one. In `TestReplicasConvergeWhateverColludersCarryIn`, the bytes received
for each operation went from 339-502 to 354-851.

**Attempts to break it.** An independent check ran up to six liars that mix fourteen tactics at random (`TestLiarsThatMixTheirTacticsStallNoHonestLink`), among them repeated, cut, endless and late answers. Over 700 seeds, of which 418 fetched backwards, one honest link always brought everything, in 11 s at most.
