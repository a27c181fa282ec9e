# safety-is-opt-in: a stream that is resumed by a bare position can miss changes

**Status:** fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** A whole schema that was edited from an old text undid a change that came meanwhile. A bare position skips changes once the log has been cut, dropped from or restored, and has grown past the position again.

**Cause.** Neither a number nor a schema's text said what the caller had seen.

**Fix.** A program reads the schema with a comment that names its versions, and a text with that comment may change only that very schema. The command line prints none, since people keep that file, and `migrate` shows them the difference.

The folder remembers which positions an earlier log may have used: those between a cut and the old end, those up to the old end of a log that lost a group, and [all of them](second-restore-skips-stream-lines.md) after a restore or on an empty disk.
A stream that is asked for such a position begins where the two logs surely agree. So it repeats lines, and misses none.

**What failed.** The TypeScript client first remembered what `schema()` had given. An independent check showed that two tasks which share a client defeat that.
Then the comment went into every printed schema, and a migration's steps were compared with those since, so that a kept file could be edited twice. An independent check broke that both ways: a dropped trigger came back, and a second edit of one view was refused. It also showed that the comment made every `based_on` fail, and swallowed text that was appended to its line.

Two other cures for positions were weighed. To refuse such a position would stop a program that starts from a status's `position`, for good in a restored folder, and the outside check itself resumes so.
To number each log from a new offset would end the promise that `position` counts the operations, on which progress and metrics rest.
A rollback that the device does not notice is [another bug](rollback-unnoticed.md), and a restore under an earlier build has left no record.

**Cost.** The schema's text has one more line. In a restored folder, each stream that is resumed by a bare position replays the whole log. The journal has one more fact, which earlier builds ignore.

**Test.** `TestAnEditedSchemaUndoesNoLaterChange` and positions_test.go, in acceptance/calls.

**An independent try at breaking it.** The first form of the comment made every `based_on` fail, let a dropped trigger or policy come back, and refused a second edit of a kept file. The scripts for all three pass on the second form.

**An independent try at breaking it.** A bare position after a restore, an empty disk, an import, a cut log and a drop, each with a kill; those held, but a backup put over a refilled folder left a gap (second-restore-skips-stream-lines).
