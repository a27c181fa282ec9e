# woken-device-erases-live-photo: a phone that woke from a sleep erased the last copy of a live row's photo

**Status:** fixed.

**Found by** an independent check of pauses and clocks.

**How it showed.** A thief deleted a row, and the phone slept through both the revocation and the end of the wait. On waking it took its dead link for live, and its overdue sweep erased the photo.

**Cause.** An erasure went by the state of the links, and the heartbeat counts ticks, not time. A link that had died in the last minute had the same effect with no sleep.

**Fix.** A sweep that finds an erasure due first probes the linked members (`consult` in internal/node). It erases only values that were due before the probe, in groups where a follower has answered, and it looks at the rows only once those show the answers.

**Test.** `TestAnErasureWaitsForAnAnswer` in internal/values.

**Cost.** One probe on each link for a sweep with an erasure due. A member that does not answer delays that sweep by five seconds.
