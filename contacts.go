package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/node"
)

// Package [apitype] describes these types.
type (
	AskedHub  = apitype.AskedHub
	AskedHubs = apitype.AskedHubs
)

// GatherContacts asks the other hubs whom they have heard from, so that the table tidewatch_contacts covers their members too.
// It waits for each hub, for up to 30 seconds. A device that is off the network, or has no grant for every group, asks nobody.
func (db *DB) GatherContacts(ctx context.Context) (AskedHubs, error) {
	hubs, err := node.GatherContacts(ctx, db.node.Load())
	return AskedHubs{Hubs: hubs}, db.wrap(err)
}
