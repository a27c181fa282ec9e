// Package oplog is a replica's durable log of operations, and the indexes that
// find things in it.
//
// The log is in causal order, and an operation is known by its position there.
// Append stages operations, and Sync saves all that are staged or none.
//
// # Files
//
//	ops.log         the only truth: checksummed frames of records (frame.go, record.go)
//	ops.index       an Entry for each position, in checksummed blocks (index.go)
//	ops.ids.A-B     positions A to B, sorted by id (runs.go)
//	ops.checkpoint  what is kept in memory, as of some position (checkpoint.go)
//	ops.damaged     exists from the discovery of damage until its repair
//	salvage         operations rescued from beyond damage (salvage.go)
//	salvage.loose.*  records from beyond damage that lack the id of a parent (loose.go)
//	salvage.unread.*  a file of the log that had an unreadable sector (unread.go)
//	salvage.torn.*  the device's own operations from a Sync that was dropped as torn (torn.go)
//	draft.ops.*     a log that is being written to replace this one (replace.go)
//	replacing       exists while a finished draft is moved into place
//
// The log and its index go on in further files after each GiB, such as
// ops.log.part-000001 (series.go).
//
// A Sync writes ops.log and fsyncs only the folder's journal (journal.go, and package local). Open loads the checkpoint and
// replays the log from there, or from the start if any cache is missing,
// damaged or belongs to another log.
//
// Memory holds the recent past, bounded caches, and what there is to know of
// each author, head and control operation. Beyond that it grows by about a
// thirtieth of a byte an operation.
//
// # Errors
//
// Lookups return no error, for they are called a hundred times an operation.
// One that fails returns zeros and sets Err for good. From then on Sync fails,
// so nothing that was decided on a wrong answer is saved, and the owner closes
// the log and opens it again, which repairs it.
package oplog
