// Package differential holds a fuzzer that compares one device with plain SQLite.
//
// It makes random schemas and transactions, and runs each transaction on a replica and on
// SQLite. The replica may refuse one, but whatever it accepts must give SQLite's rows,
// counts and tables. Live queries, a second replica and a restart must show the same.
//
// Two things are not differences. Generated keys are not SQLite's, so any new one matches any
// other; here they ascend as SQLite's do, so that both keep rows in one order. And SQL leaves
// open in which order a statement visits rows and foreign keys, so an outcome counts if SQLite
// gives it with its tables laid out in either of two ways, or with one of them declared last.
// One rare difference is known, and is counted: see isIgnoredFailure.
//
// A second test compares two devices with SQLite, after a concurrent write. That shows which
// columns an operation writes, and whether it adds to a counter or recounts it.
//
// A third compares statements in one transaction with the same in several, against concurrent writes.
//
// A fourth saves rows in every way that tables and views allow, and checks that no addition is erased.
//
// For a long run:
//
//	LONG_TESTS=1 go test ./internal/testing/differential -transactions 100000 -netting-seeds 500 -v
package differential
