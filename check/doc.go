// Package check tests Tidewatch's promises from outside. It was written from the
// project's documents, without reading the engine, and imports none of it.
// README.md says how to run the check, and check/promises.md has its results.
//
// Each package imports only those above it:
//
//	replica  the binary and its HTTP API
//	wire     operations, signatures and export files, from docs/protocol/README.md
//	history  depths and catalogs, for the headers of the checker's own operations
//	app      the schema, transactions and queries that the clients use
//	model    what the tables and the state hash must be
//	record   what was seen at a replica
//	liar     the attacks, and an eavesdropper
//	contract cases for a few devices, such as a comparison with SQLite, or attempts to read another group
//	story    cases in which two features meet, played through the command line and the API alone
//	agent    one replica with its clients and its liar; one machine's part
//	judge    holds the records to the promises
//	local    a whole check on one machine, with its faults, scenarios and planted bugs
package check
