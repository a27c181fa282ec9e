# bad-text-is-changed: text that is not UTF-8 was saved changed, with a 200

**Status:** fixed.

**How it showed.** A name in Latin-1, or with half of a surrogate pair, was saved with U+FFFD in its place, through /v1/execute, libSQL's protocol and
the command line.

**Cause.** `encoding/json` replaces such text without a word, both when it decodes and when it encodes.

**Fix.** Both servers check a body before they decode it, and so does a `Value`. The command line's client refuses a body in which the encoder has
replaced anything. See internal/core/op/jsontext.go.

**Test.** `TestTextThatWouldBeChangedIsRefused` in internal/api/api_test.go fails without the fix with "got 200".
`TestTextThatWouldBeChangedIsNotSent` in internal/cli/client/client_test.go covers the command line. The first reproduction now passes.

**Cost.** Two more passes over each request's body.

**Attempts to break it.** An independent check ran bytes that are not UTF-8 through the Go package, as an argument and in the SQL.
Both are refused. The two servers were only read.
