package tidewatch

import "tidewatch.example/tidewatch/internal/store/replica"

// A Succession retires some founders, and adds at least as many. It cancels nothing.
// A retired key reads nothing more from a replica that has heard, once its own grants are revoked.
// A whole threshold of any earlier set of founders can still act.
type Succession struct {
	Retire []Key `json:"retire"`
	Add    []Key `json:"add" jsonschema:"required"`
}

// ForgetSuccession has the folder dir forget a succession that its key has co-signed. Until then, the
// key signs no proposal that was drafted without it. Call this only if it will never be submitted.
func ForgetSuccession(dir string, succession ID) error {
	folder, err := openFolder(dir)
	if err == nil {
		err = replica.ForgetSuccession(folder, succession)
	}
	return wrap(err)
}
