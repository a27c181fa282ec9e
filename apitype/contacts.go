package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// AskedHubs says which hubs were asked whom they have heard from.
type AskedHubs struct {
	Hubs []AskedHub `json:"hubs"`
}

// An AskedHub is one of those.
type AskedHub struct {
	Key op.Key `json:"key"`
	// Failure says why the hub has not answered. Its members may then have been in touch later than it seems.
	Failure string `json:"failure,omitempty"`
}
