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
// The work that has reached this device stays, and any other in the old scope is cancelled.
type Move struct {
	Key      op.Key // any of the person's devices
	From, To string
	// Role, if set, moves only that role.
	Role string
}
