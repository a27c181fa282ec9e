package tidewatch

import "context"

// Schema is the schema's text, as it stands.
func (db *DB) Schema(ctx context.Context) (string, error) {
	text, err := db.node.Load().Schema(ctx)
	return text, db.wrap(err)
}

// Catalog outlines the schema, as it stands.
func (db *DB) Catalog(ctx context.Context) (Catalog, error) {
	catalog, err := db.node.Load().Catalog(ctx)
	return catalog, db.wrap(err)
}
