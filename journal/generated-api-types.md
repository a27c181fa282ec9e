# The API's types, written once

**The problem.** Each answer's type stood in `apitype`, in openapi.yaml and in the client's types.ts. They had drifted: openapi.yaml left nine fields of the status optional that always come,
and the client's type for an import's report lacked four fields.

**Chosen.** invopop/jsonschema writes the end of openapi.yaml from `apitype`, with its comments, and with enums from tags. openapi-typescript writes the client's schemas.ts from that file.
So the client's types come from the same schemas that `e2e/openapi` checks against real calls.

**Not tried.** kin-openapi's generator reads no comments and marks no field as required. A generator from Go straight to TypeScript would bypass the checked schemas.

**What is left.** Requests, and the answers whose Go types are private to `internal/api`, are still described by hand.
The console keeps its own `api.js`. Its editor must tell the REAL 1.0 from the INTEGER 1, and the client's decoder gives the same number for both.
