# revived-delete-false-overwrite: a writer was told that a delete of an earlier row had overwritten its update

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** One device deleted a row, another entered it again, and a third updated it. The first was revoked, and that was withdrawn. The third was told that the old delete had beaten its update, which still showed. A real overwrite that followed got no line. A delete that merely arrived late did the same.

**Cause.** The watch let any delete beat an update. A delete that precedes the update does so only if no live insert of the row follows that delete.

**Fix.** In that case the watch looks the row's inserts up in its history, and counts those that are live and no further along the log than it has read. The independent check's search then showed that a revived write which does beat one of this device's still hid, from a resumed stream, a winner that came before the revival. It now takes nothing from the watch until the stream has read that far.

**Test.** `TestAWriterHearsOfNoOverwriteThatNeverShowed`, and "a winner in between" in `TestAWriterHearsOfAnOverwriteThatComesByWayOfAnother`.

**Cost.** A flush of the tables and a read of one row's history, when a delete meets a later update of this device's. That is some milliseconds a row. Rows that one operation inserted again share one look-up, which brought the independent check's replay below back to 0.06 s.

**Attempts to break it.** An independent check tried a late delete on an open stream and in replays after a rebuild, an added column, a rename and on a full disk, which held, though with 2,000 such rows a replay took 8 s in place of 0.06 s. Once the table is dropped a replay names the delete again, and, as before the fix, a replay that is broken off after a withdrawal and resumed loses a real overwrite by the revived write.
