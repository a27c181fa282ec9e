# The API's types, written once

**The problem.** Each answer's type stood in `apitype`, in openapi.yaml and in the client's types.ts. They had drifted: openapi.yaml left nine fields of the status optional that always come,
and the client's type for an import's report lacked four fields.

**Chosen.** invopop/jsonschema writes the end of openapi.yaml from `apitype`, with its comments, and with enums from tags. openapi-typescript writes the client's schemas.ts from that file.
So the client's types come from the same schemas that `e2e/openapi` checks against real calls.

**Not tried.** kin-openapi's generator reads no comments and marks no field as required. A generator from Go straight to TypeScript would bypass the checked schemas.

**Requests** are reflected from the structs that `internal/api` decodes, which `described.go` lists, and so are the answers that are declared there or in the root package.
Moving them all into `apitype` would have made public some types that only HTTP has, such as a prefix of a key. The library reads the comments of exported types alone, so the generator has a reader of 30 lines.
The first run found a field that the server took and the file lacked: a grant's `replaces`.

The console [uses the client](console.md#one-client) too.

**What is left.** Types with a JSON of their own, the lines of streams and jobs, and the unions of a dry run's answer and a write's are still described by hand.
