# null-since-keeps-thiefs-work: `"since": null` in a revocation was taken for the default cut

**Status:** fixed.

**Found by.** The author of the earlier fixes to the clients, by reading. An independent check confirmed it.

**How it showed.** JavaScript makes `null` of an invalid date. A revocation that was sent so succeeded, and kept all of the thief's work.

**Cause.** The API took `null` for a field that is absent.

**Fix.** It is refused with `bad_request`, wherever a revocation is given.

**Test.** `TestARefusedWriteSavesNothing`, in internal/api.

**Cost.** A client that writes `null` for what it leaves out must omit this field.

**Attempts to break it.** An independent check gave null, 0 and an empty text in revocations, proposals and replacements, and an invalid date in the TypeScript client. All were refused, and Go's zero time kept nothing. The same fault in another field was [null-keep-through-keeps-thief](null-keep-through-keeps-thief.md).
