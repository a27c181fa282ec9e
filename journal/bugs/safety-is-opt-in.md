# safety-is-opt-in: a stream that is resumed by a bare position can miss changes

**Status:** open. The half about schemas is fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** A whole schema that was edited from an old text undid a change that came meanwhile. A bare position skips changes once the log has been cut, dropped from or restored, and has grown past the position again.

**Cause.** Neither a number nor a schema's text said what the caller had seen.

**Fix.** A printed schema ends with a comment that names its versions. A migration is refused if it has a step that the edit did not ask for, or one that changes what has changed since. So one text can still be edited and sent again and again.

**What failed.** The TypeScript client first remembered what `schema()` had given. An independent check showed that two tasks which share a client defeat that. A mere hash in the comment would have refused the second edit of a kept file.

**What is left.** The documents also tell a program to start from the `position` of a status, and a replica cannot tell that number from an old one. Refusing bare positions in a folder that has ever been restored would refuse that use for good.
Left to try: number each log from a new offset, in every interface, so that no position is used twice.

**Cost.** The schema's text has one more line.

**Test.** `TestAnEditedSchemaUndoesNoLaterChange` in acceptance/calls. `TestBugABarePositionMissesChanges` there is expected to fail.
