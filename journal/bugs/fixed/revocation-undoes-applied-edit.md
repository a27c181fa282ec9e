# revocation-undoes-applied-edit: revoking a thief took an applied edit out of its row, and nothing listed it

**Status:** fixed. Under rules 2 the edit is listed again, since that fold is frozen.

**Found by.** An independent check of rows under load, once. It then repeated under rules 2 and 3.

**How it showed.** A thief deleted a row, which stranded an offline edit. Someone typed the row in again, and applied the edit. After the thief's revocation the row had the retyped value (P84).

**Cause.** An application stopped counting once its write was back in its row. But the write has its own time there, which is before the retyped insert.

**Fix.** Under rules 3, an application to the write's own key goes on counting, [without its counters](applied-recount-wipes-returned-addition.md). A dismissal does not take it away then, since that would be of the write's `saved_back` or `entered_again`.
Under rules 2 the write is listed as `stranded` with the values that it has lost, and to apply it writes those.

**What was weighed.** The settler could also sign a copy of the values, anchored on the write, which needs no new rule. But a second device's copy would beat what people had written after the first, and a copy would stay in a row from which a later settlement had moved the write.
Two settlements, one for values and one for amounts, would compete as twins, and the amounts would lose. Neither was built. Under rules 2 a settler cannot refuse either, since it does not know that the deleter is a thief.

**Test.** returned_test.go in internal/testing/acceptance/rows. The crowded histories compare both rules with the slow model. One of 800 showed that a key with a marker must be examined even if its past is plain.

**Cost.** A new rule of the fold, and the tables have a new format, so they are rebuilt once. Totalling a counter again asks one more set about each addition.

**An independent try at breaking it.** 72 cases of one applied write under rules 2 and 3, with later deletes, withdrawals and a kill, and then two writes to one row; the 72 held, but an applied recount wiped an applied addition (applied-recount-wipes-returned-addition), which the fix had caused.
