# restored-note-beats-newer-note: the app entered an old note again, and that beat a person's newer one

**Status:** fixed.

**Found by.** An independent check of the fix of [false-counted-twice](false-counted-twice.md), in a real browser. That fix caused it, and no release had it.

**How it showed.** A first count cleared "All fine, send people". Headquarters then saved "GAS LEAK, send nobody". The first note's writer opened the app offline and touched nothing. After the next sync every replica said "All fine, send people".

**Cause.** The app restored a cleared note by an ordinary update, with a new timestamp. Its check for a later note saw only what had arrived.

**Fix.** The write is gone, since a write that the app adds by itself must never beat a person's. The app tells the writer that the note was overwritten. The inserts that it made before moving a stranded change went for the same reason: see [moved-first-count-wipes-note](moved-first-count-wipes-note.md).

**Test.** `TestUnderRulesTwoTheAppDoesNotEnterAClearedNoteAgain`, in e2e/field, fails on the app of eb74dbe3, which had the write. A first version passed there, since it ended before the app had checked its notices.

**Cost.** Under rules 2 a cleared note stays cleared until a person enters it again: [first-count-still-wipes-note](first-count-still-wipes-note.md).

**Rejected.** Restoring only while in sync. The newer note may be on a phone that is offline.

**An independent try at breaking it.** The offline volunteer also counted, and had two pages open; the newer note stayed on both replicas.
