# early-erasure: a wrong clock and a lying peer together shortened the wait

**Status:** fixed.

**Found by** the outside check, on a build whose clock jumps.

**How it showed.** A hub erased a value early.

**Cause.** A peer's running time counted as far as the calendar agreed.

**Fix.** [The machine's uptime](../../last-copies-of-values.md#wrong-clocks) bounds it too. Where there is none, as in a browser, a peer's time counts only for others' values, on a device with a cache. A copied folder begins each wait again.

**Test.** `TestNeitherAWrongClockNorALiarHastensAnErasure`, and `TestWithNoUptimeAWrongClockAndALiarEraseNoOwnValueEarly`.

**Cost.** A browser erases its own values only after running for the whole wait.

**What failed, and wrong guesses.** A browser's copy of another author's deleted value can still go early. To refuse a peer's time there too would keep others' personal data in every page for years, and the author and the hubs keep their copies.

**An independent try at breaking it.** A wait of 20 s with one device killed and paused, and the author's folder copied half way; nobody erased before 21.5 s, and the copy kept the value. No wrong clock or liar was tried.
