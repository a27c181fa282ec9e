package access

import "tidewatch.example/tidewatch/internal/core/authority"

// A replica that lacks a grant which was made in a group would lack its revocation too, and nothing in the root tells of that.
// So such a grant makes its holder a member only once it is in the log. Anyone may send, so the holder can bring it.
//
// Two volunteers who each lack the other's grant would then wait for each other. So the device whose grant in the group
// is the older introduces itself: it lets the other read up to that grant, and is then served in return.

// ReasonUnheld is why a key that has only shown such a grant may not read, or not to the end.
const ReasonUnheld = "the key's grant was made in a group, and counts only once it has arrived here"

// noteUnheld takes in a grant of the key's that was made in a group at some time, and is not in the log.
func (h *hearing) noteUnheld(g authority.Grant, madeMs int64) {
	a := &h.access
	if a.Has(g.Partition) {
		return
	}
	if a.Unheld == nil {
		a.Unheld = map[string]Pos{}
	}
	var introduction Pos
	if own := h.roster.OwnGrantMadeIn(g.Partition); own != 0 && h.isDatedBy(own, madeMs) {
		introduction = own
	}
	a.Unheld[g.Partition] = max(a.Unheld[g.Partition], introduction)
}

// isDatedBy reports whether the time of the operation at p is no later than another time.
func (j *Judge) isDatedBy(p Pos, timeMs int64) bool {
	o, err := j.roster.Log().Op(p) // The log remembers a failure.
	return err == nil && o.Time <= timeMs
}

// introduce sets the key's Introduction. It reaches this device's grant in each group that the key may read, since the key may lack any of them.
func (h *hearing) introduce() {
	a := &h.access
	for group, own := range a.Unheld {
		if a.Has(group) {
			delete(a.Unheld, group) // A later credential has shown a grant in the root.
		} else {
			a.Introduction = max(a.Introduction, own)
		}
	}
	if a.IsStranger() && len(a.Unheld) > 0 {
		a.Reason = ReasonUnheld
	}
	if a.Introduction == 0 {
		return
	}
	for _, group := range a.Groups {
		a.Introduction = max(a.Introduction, h.roster.OwnGrantMadeIn(group))
	}
}
