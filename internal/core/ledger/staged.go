package ledger

// Staged is the batch that Commit would save. It is good until the ledger next changes.
func (desk Desk) Staged() Batch {
	return Batch{From: desk.l.view.Len, To: desk.l.log.Len(), Ops: desk.l.staged}
}
