// Package acceptance has what the tests of the public Go API share. The tests are in the folders below, by subject:
//
//	calls    statements, transactions, retries and live queries on one device
//	rows     what concurrent writes, thefts and revocations leave in the tables
//	schemas  migrations and constraints
//	groups   who follows and reads which group
//	members  tickets, renewals and the founders' proposals
//	catchup  first downloads, restores, repairs, drops and files
//	copying  streams of rows, and the copies that are built from them
//	claims   procedures, their deciders and witnesses, and handovers
//	cost     what an operation allocates
package acceptance

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
