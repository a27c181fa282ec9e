# safety-is-opt-in: a stream that is resumed by a bare position can miss changes

**Status:** open. The half about schemas is fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** A whole schema that was edited from an old text undid a change that came meanwhile. A bare position skips changes once the log has been cut, dropped from or restored, and has grown past the position again.

**Cause.** Neither a number nor a schema's text said what the caller had seen.

**Fix.** A program reads the schema with a comment that names its versions, and a text with that comment may change only that very schema. The command line prints none, since people keep that file, and `migrate` shows them the difference.

**What failed.** The TypeScript client first remembered what `schema()` had given. An independent check showed that two tasks which share a client defeat that.
Then the comment went into every printed schema, and a migration's steps were compared with those since, so that a kept file could be edited twice. An independent check broke that both ways: a dropped trigger came back, and a second edit of one view was refused. It also showed that the comment made every `based_on` fail, and swallowed text that was appended to its line.

**What is left.** The documents also tell a program to start from the `position` of a status, and a replica cannot tell that number from an old one. Refusing bare positions in a folder that has ever been restored would refuse that use for good.
Left to try: number each log from a new offset, in every interface, so that no position is used twice.

**Cost.** The schema's text has one more line.

**Test.** `TestAnEditedSchemaUndoesNoLaterChange` in acceptance/calls. `TestBugABarePositionMissesChanges` there is expected to fail.

**An independent try at breaking it.** The first form of the comment made every `based_on` fail, let a dropped trigger or policy come back, and refused a second edit of a kept file. The scripts for all three pass on the second form.
