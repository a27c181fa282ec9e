# cut-log-answers-without-peers: a damaged folder that knew of no peer answered with 16 of its 100 rows

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** One bit of `ops.log` was flipped on a device that syncs only by file. `serve` and `sql` answered from what lay before the damage.

**Cause.** A cut was excused whenever the folder remembered no peer.

**Fix.** Nothing excuses a cut but the operations' return, or the owner.

**Test.** `TestADamagedLogWithNoPeerIsServedOnlyOnItsOwnersWord` in internal/node, which had asked for the answer.

**Cost.** Such a device needs an import or its owner's word.

**An independent try at breaking it.** Damaged logs with peers away and back; the replica waited, relayed and got its unsent write back, but damage in one group stopped a hub's answers in all.
