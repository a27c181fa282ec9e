package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// A Person is the devices on which author() gives the same.
type Person struct {
	// ActsAs is what author() gives there: the key of the person's first device.
	ActsAs op.Key `json:"acts_as"`
	// Devices lists the members that were enrolled as the person, or made so by this device or the founders.
	Devices []op.Key `json:"devices"`
	// Doubtful lists other members with a live grant to act as the person. A thief may have planted that on an honest device.
	Doubtful []op.Key `json:"doubtful"`
}

// A Move gives each of a person's devices its roles in another scope, and ends its grants in the old scope.
// That cancels any work in the old scope that has not reached this device. So a move is refused unless each device is linked and idle, and says that all its work is here.
type Move struct {
	Key      op.Key // any of the person's devices
	From, To string
	// Role, if set, moves only that role.
	Role string
	// CancelUnsent moves a device that is not linked, or that does not answer. It is off because that cancels any writes which the device has
	// saved and not sent. Set it once the device has synced, and its owner has stopped working in the old scope. See journal/people.md.
	CancelUnsent bool
}
