# schema-command-changes-literals: what `tidewatch schema` printed into a file had other literals than the schema

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A literal held U+200F. After `schema > app.sql` and `migrate app.sql`, a default, a view and a policy had changed, and the policy cancelled an offline write. With CRLF line ends the file was refused.

**Cause.** All output went through the writer that escapes such characters for a terminal.

**Fix.** The schema, like CSV, is escaped only if it goes to a terminal.

**Test.** The script output.txtar, in internal/cli.

**Cost.** A schema that is piped on to a terminal is not escaped. Only founders write it.

**Attempts to break it.** An independent check put control characters, CRLF, marks of direction and a tag character in a default and a view. `schema`, `.schema`, JSON and CSV all kept them, and `migrate` found nothing to change.
