# safety-is-opt-in: a program that resumes by a bare position, or posts a schema without `based_on`, is not protected

**Status:** open.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** A whole schema that was edited from an old text undoes a change that came meanwhile. A bare position skips changes once the log has been cut, dropped from or restored, and has grown past the position again.

**Cause.** Neither a number nor a schema's text says what the caller had seen.

**What was tried.** The TypeScript client now sends what `schema()` last gave as `based_on`, which "a migration undoes no change that came after the schema was read" tests. The console and the command line check already. Every client that resumes by itself, which now includes the phones' binding, uses bookmarks. Plain HTTP and the Go package have no session in which to remember what a caller read.

**Test.** `TestBugAnEditedSchemaUndoesALaterChange` in acceptance/calls is expected to fail.

**What is left.** The replica could demand `based_on` for any migration that drops something, and refuse a bare position other than 0 and the present one. Both break programs that follow the released documents. Or `GET /v1/schema` could end its text with a comment that names the version, which would survive an edit.

**Attempts to break it.** An independent check showed that the TypeScript guard covers only one editor for each client. The client remembers one text, which another task's `schema()` replaces and its `migrate()` clears. The first task's edit then undoes the change between. That needs a `basedOn` option, or the version in the text.
