// Package sync has no code. The packages under it are the sync protocol, and engine/doc.go has
// the overview. The test here lists the protocol's mechanisms, each with a test that needs it.
package sync
