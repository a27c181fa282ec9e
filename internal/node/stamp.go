package node

// stampedFact is in the journal of a folder that has had the files by which a copy is told. A backup may leave those out.
const stampedFact = "stamped"

// NoteStamped records that the folder has those files. If that fails, the next start tries again.
func NoteStamped(n *Node) {
	if journal := n.replica.Log.Journal(); journal.Get(stampedFact) == nil {
		_ = journal.Put(stampedFact, []byte{1})
	}
}

// BeganAsCopy reports whether the start has taken the folder for a copy.
func BeganAsCopy(n *Node) bool {
	n.networkMu.Lock()
	defer n.networkMu.Unlock()
	return n.config.Copied
}
