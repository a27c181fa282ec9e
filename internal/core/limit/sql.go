package limit

import "time"

// The page store. Like those in quota.go, these limits are local.
const (
	PageCacheBytes    = 2 << 20   // pages from the file that are kept for all connections
	WarmPageBytes     = 4 << 20   // published pages that stay in memory while they go on changing; half of this in a large database
	FramePoolBytes    = 3 << 20   // the warm pages, and those that wait to be written, stay outside the collected heap up to this
	PatchedStoreBytes = 64 << 20  // a smaller database writes its pages whole
	PagePatchBytes    = 1 << 10   // a page that differs more from its last whole copy is written whole
	PageEditBytes     = 3 << 10   // the edits that may wait in memory for one page
	CooledPageBytes   = 12 << 20  // the most beyond those that a step writes out; a larger burst waits too
	BranchSyncBytes   = 16 << 20  // what work beside the writer, such as a rebuild, writes before it waits for the disk
	WriterCacheBytes  = 1 << 20   // SQLite's cache in the writer
	WriterGuideBytes  = 4 << 20   // what the writer remembers of the interior pages of B-trees
	WriterHeapBytes   = 256 << 20 // all of SQLite's memory in the writer
	WriterSpillBytes  = 4 << 20   // unpublished pages kept in memory, and as many again while they are written
	ConnCacheBytes    = 2 << 20   // SQLite's cache in any other connection
	ConnHeapBytes     = 64 << 20  // all of SQLite's memory there
	ConfidentialBytes = 32 << 20  // a temporary file of a query that has read erasable values, which never reaches the disk
	ConnSpillBytes    = 4 << 20   // pages of an overlay or a temporary file kept in memory
	UnspilledBytes    = 128 << 20 // the same, while the disk is full
	SortedLongBytes   = 8 << 20   // a table whose long values take more is filled again for a new index, and not sorted
	OverlayBytes      = 2 << 30   // all of such an overlay or file
	ReadSetPages      = 4096      // a query that reads more depends on every page
)

// SQL from clients.
const (
	Queries             = 8         // running at once, and at most as many live queries; others wait
	QuickLiveQueries    = 2         // of those live queries, the ones that must be new or have been quick
	Scratches           = 32        // transactions open at once that may go on to write, and as many that only read; others wait, and are then refused
	QuickStatements     = 250       // a write that has more is taken to be slow, without a try
	SlowWriteRuns       = 3         // runs of a slow write that other devices' writes keep overtaking; nothing is shown during the last
	IdleConns           = 2         // connections kept for queries, and as many for writes
	CachedStatements    = 64        // prepared statements kept by one connection
	CachedSQLBytes      = 4 << 10   // a longer statement is not kept
	SQLBytes            = 2 << 20   // one statement's text
	SQLValueBytes       = 16 << 20  // any value or row that a statement makes
	SQLDepth            = 500       // the depth of an expression
	ResultBytes         = 64 << 20  // one query's result in memory
	WrittenBytes        = 32 << 20  // all that a transaction's statements write, before it is netted
	TouchedRows         = 2_000_000 // changes of rows in a transaction, those of cascades included
	RememberedBytes     = 1 << 20   // the results of a transaction that has a request id
	RememberedIdleBytes = 256       // the same, if it wrote nothing; a retry gets no longer ones

	InterruptGrace    = 20 * time.Millisecond // for SQLite to notice an interrupt, before it is halted
	QuickLiveTime     = 50 * time.Millisecond // a live query that takes longer is slow
	WriteLockWait     = 30 * time.Second      // a write waits for an interactive transaction
	ContestedIdleTime = 5 * time.Second       // a transaction that has written may be idle while other writes wait
	IdleTime          = time.Minute           // any transaction may be idle
)

// What SQLite may compute for one row. These decide no validity. But a generated column is
// NULL where it could pass them, so replicas must agree on them to show the same values.
const (
	ComputedBytes     = SQLValueBytes // one generated column, or one index
	GeneratedRowBytes = 32 << 20      // all of a table's generated columns
	IndexedRowBytes   = 112 << 20     // all of its indexes

	FullTextRowBytes     = 256 << 20 // the terms of one row in one full-text index; less in a schema with over four such indexes
	FullTextCopyBytes    = 16 << 20  // the texts of one row, shared equally by its table's full-text indexes
	FullTextPendingBytes = 1 << 20   // an index writes out at once the terms of a row that could take more
	FullTextHeapBytes    = 448 << 20 // added to the heap of a connection that keeps full-text indexes
)
