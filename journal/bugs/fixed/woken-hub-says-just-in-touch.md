# woken-hub-says-just-in-touch: a hub that had slept dated every open link's contact by its waking

**Status:** fixed.

**Found by.** An independent check of sleeps.

**How it showed.** A hub slept for 90 s, and a phone went dead meanwhile. Its last contact was 90 s too late. With no sleep, a phone that vanished was dated 16 s too late.

**Cause.** The date came from the heartbeat's count of ticks. A sleep is one tick, and a failed read counted as a word from the peer.

**Fix.** Each tick looks at the link's count of bytes, and notes the time by the calendar. Bytes that are read within a tick of waking are dated before the sleep.

**Test.** `TestAContactIsNeverDatedMoreThanATickTooLate` in internal/transport.

**Cost.** A read pays nothing. A peer that really speaks just after the waking is dated too early, until it speaks again.
