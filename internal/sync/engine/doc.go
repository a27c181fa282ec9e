// Package engine is the sync protocol, as a state machine. It opens no socket or file, and reads
// the log only through its History. It reads no clock, and no result depends on the timing of a
// goroutine, so the same code runs on real links and in the simulator.
// docs/protocol/sync.md specifies what it sends.
//
// # From a write to its being readable elsewhere
//
// Every replica keeps one list: the operations that it has admitted, in that order, which is a
// causal order. Each link is told of each operation on the list, in an entry of about six bytes.
//
//  1. A device saves a write, which then joins its list. Its feeds announce it on every link,
//     and push its bytes along with the entry (packages feed and push).
//  2. A peer finds the parents, which are given as distances back in the list. It works out the
//     id, checks the signature in a batch with others, and has the history validate the
//     operation (package pending). The operation then joins the peer's own list.
//  3. The peer announces it on its own links. It pushes the bytes too if the operation has come few
//     hops, or is in the stripe that a reader has asked for. Those that still lack it pull it from
//     whichever link answers soonest, and ask another if that one is late (packages missing and
//     fetch). A busy reader learns which two links bring each author first, and then has only those push (package routes).
//  4. A replica's next save shows the operation, unless that would make too many heads (package
//     history). The replica's next Credit message acknowledges it.
//
// A backlog is only a longer list. When a link opens, the two ends find where the list should
// start (package reconcile), and from then on there is one mode.
//
// # Words
//
// These add to docs/glossary.md.
//
//   - To list an operation, or to announce it, is to send its entry. The sender does that, and the
//     reader gives credit, which says how many more entries it will take.
//   - A link is prompt if it lists most operations about as soon as they are admitted here.
//   - A list, in the code, is the part of that one list which a link has been told since its last
//     Start. Entries are numbered for each link, and are not the history's indexes.
//   - A name is the first bytes of the hash of a chain, and a seq. It is only a guess at an id,
//     until a signature or the checksum of its batch of entries confirms it.
//   - A record is an operation's short form, with distances and names for parents. The full form
//     has their ids, and is fetched when a record fails. Both forms end with the same bytes, the
//     body and signatures, which the code calls the rest.
//   - An operation is unwanted if it would be cancelled here, as a revoked key's is. It is admitted
//     only as the ancestor of one that is wanted, which is said to carry it.
//   - An entry is settled once its operation is held, or has been passed over as unwanted.
//   - The head of a list is its first entry that is not settled. It is not a head of the DAG.
//   - Level is the message that ends a backlog. A list that has sent it is live.
//
// # When the line is the limit
//
// The line is the device's own connection, which all its links share. A replica whose uplink is
// full serves backlog to one reader at a time (package uplink). If that uplink is narrow too, the
// replica becomes a leaf, and leaves relaying to its peers (leaf.go).
//
// A device that nobody can call has one of its hubs push it everything (hubs.go). A hub looks at
// each such link only in its turn (turns.go, news.go), and defers them all while it catches up after an absence (deferral.go).
// An author's hubs push its writes to all other hubs (mesh.go).
//
// One that is short of processor time has a peer with time to spare, its feeder, push it everything (package fetch).
// It then leaves relaying to its peers, as does one that has fallen behind (strain.go).
//
// Three kinds of replica read only the few lists that deliver best, and choke the rest: one with
// a long backlog to fetch, a busy leaf, and one that has fallen behind. Package fetch chooses the
// lists, and choke.go here has what follows for the links.
//
// # Where to look
//
// A link holds two conversations: this replica as the reader of the peer's list (reading.go), and
// as the sender of its own (sending.go, serve.go). Flush drives both (flush.go). Who may read what
// is in access.go and groups.go, and what a repair or a drop asks of peers is in question.go.
// What a narrowed device still owes to the groups that it has left is in handover.go.
// What it means to be level with a peer is in standing.go, and what peers tell each other of their floors is in statements.go, reckoning.go and progress.go.
// What follows when the root comes ahead of a group is in leads.go.
// Package wire has the messages, package names the short names in
// them, and package backfill fetches the ancestors that a list has left out. Package dag is the
// interface to the history, package hints keeps what makes signatures quicker to check,
// and package ring is a queue.
//
// The main tunables are in peers.go of package limit. Those of Cadence are in its quota.go, and
// many lesser ones are constants beside their use. ../mechanisms_test.go names the test that needs
// each mechanism.
//
// # Two laws
//
// Falling behind makes a replica cheaper, for itself and for its peers. A list runs only as far
// as its reader gives credit, and credit follows what the reader has settled. So a slow replica
// is told less, and its backlog comes in large batches.
//
// A peer's claims affect only its own link. Credit and memory are earned by operations that were
// admitted, never by what was announced. A link that stalls is hedged against, one that wastes
// work has to wait (package score), and one that provably lies is closed.
//
// # The caller's duties
//
// On one goroutine at a time, together with the history, the caller takes steps:
//
//	Connect, Receive and Disconnect, for what has happened since the last step
//	Admit
//	Flush, and send what it returns
//
// It takes one when frames have come, when the history has saved something, at Deadline, and at
// once if Admit has more to do. Unless it has time to spare, it leaves the time between steps that
// Cadence suggests: longer ones make larger batches, and so trade delay for processor time.
package engine
