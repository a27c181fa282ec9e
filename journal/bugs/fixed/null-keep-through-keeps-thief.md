# null-keep-through-keeps-thief: `"keep_through": null` kept all of a thief's work

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** The API gives `"op": null` for a write that changed nothing. Passed on as `keep_through`, that was taken for the default cut.

**Cause.** The fix of [null-since-keeps-thiefs-work](null-since-keeps-thiefs-work.md) mended only `since`.

**Fix.** It is refused with `bad_request`, and so is an empty list in Go.

**Test.** A line of `TestARefusedWriteSavesNothing`, in internal/api, and `TestAnEmptyListOfOperationsToKeepIsNotTheDefaultCut`.

**Cost.** A client that sends null for a field that it means to leave out is refused.

**Attempts to break it.** An independent check gave null, `[null]`, empty texts, an empty list and the field's name in capitals, in revocations and proposals, and the like through the command line and the TypeScript client. All were refused.
