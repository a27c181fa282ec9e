// Package coverage keeps a replica's floor: the one record of the operations that are known to exist and
// that the log lacks. Reads, writes, exports, revocations and the status all ask the floor whether the
// replica is complete. The package reads no clock and does no I/O. The node saves what [Floor.Encode] gives.
//
// # The rule
//
// The floor has a row for each partition. A row says whether a chain of finished downloads leads here from
// whoever opened the partition (filled), whether the device's key may have had more than this folder
// records (old), and which operations are missing. A partition is whole if its row is filled, is not old,
// and misses nothing. Every link and every file begins with a [Statement] of the sender's heads and missing
// operations. A replica that is not complete notes those, so a download that is cut off leaves the names of
// what it lacks.
//
// The folder's own evidence, or a superior's word, stops answers until the operations arrive or the owner accepts the loss.
// So does being old, until every keeper has been asked. No timer and no third party ends those waits. Any other member's word
// becomes a doubt once a whole follower is level with the replica, and so do the heads of a backlog that comes after the first download.
// A doubt only keeps the replica from saying that it is synced in that partition. No timer and no broken link ends a doubt.
//
// # Where to look
//
//	row.go        a row, and the kinds of missing entry
//	floor.go      what happens to a folder: restores, cuts, drops and the owner's two words
//	sources.go    what links and files do to the floor
//	settle.go     whose word makes a partition whole
//	keepers.go    the members that an old folder must ask
//	doubts.go     members' unproved word
//	short.go      the doubts that a list has named, which have no ids
//	words.go      how one word of the owner's covers one event
//	ask.go        the questions that the rest of the replica asks
//	progress.go   the notes and clients' receipts by which a disk that was rolled back finds that out
//	statement.go  statements and their encoding
//	encoding.go   the floor's own encoding
//
// The tests play seeded stories of faults and lies among seven devices, and judge what a user would see.
// journal/the-floor.md says why the rules are these.
package coverage
