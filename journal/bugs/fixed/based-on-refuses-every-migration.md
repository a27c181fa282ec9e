# based-on-refuses-every-migration: every migration with `based_on` is refused

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [safety-is-opt-in](safety-is-opt-in.md), which caused it. It was in no release.

**How it showed.** The console could not change a schema (P73).

**Cause.** The text was compared with the schema less its new comment.

**Fix.** The comment is left out of the comparison.

**Cost.** None.

**Test.** `TestAnEditedSchemaUndoesNoLaterChange` in acceptance/calls.

**An independent try at breaking it.** based_on from before a kill, and from before a new view; the first was taken and the second refused. A base with CRLF, or with its comment lines removed, is refused too.
