# The database/sql driver and the phone bindings

**Transactions.** A driver could collect statements and send them at the commit, but then a read inside a transaction would miss
its writes. That was only reasoned about. The driver uses the replica's own transactions, each a private copy of the tables. They
merge as writes on different devices do, so the driver refuses snapshot and serializable isolation instead of claiming them. It waits
out `catching_up` within the caller's context, as no code written for database/sql would expect that error.

**Three faults in the Go package,** found by reading it as an app's author. Times were stored in `RFC3339Nano`, which drops trailing
zeros, so `12:00:00Z` sorted after `12:00:00.5Z`; they now have nine decimals. A nil `[]byte` became an empty BLOB and not NULL.
`ParseID` and `ParseKey` returned errors with no code.

**Left as it is.** Many public types are aliases of internal ones, so `go doc` shows their comments but not their fields.

**gobind** was first a tool in go.mod, run by a test. That brought a graphics module into the module graph, which `go doc` then
tried to fetch. It now gets a throwaway module in `mobile/check/run`. That script also builds the generated JNI code for Linux and
drives it from Java, since generating bindings shows only that the types fit. Only an error's message crosses into Java, so each begins with its code.
