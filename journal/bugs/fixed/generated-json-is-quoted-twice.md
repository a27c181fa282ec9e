# generated-json-is-quoted-twice: a generated column's JSON goes into `json_object` as a string

**Status:** fixed.

**Found by.** An independent comparison with SQLite, at d1b82ab3.

**How it showed.** A nested array came out in quotes.

**Cause.** `tidewatch_try` returned the value without its subtype.

**Fix.** It passes the subtype on. No function that a schema may call reads a subtype, so no stored value changes, and no rules number is needed.

**Cost.** None.

**Test.** `TestAGeneratedColumnsJSONStaysJSON` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** virtual, stored, chained and indexed columns, beside plain SQLite; the answers were equal.
