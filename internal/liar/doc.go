// Package liar holds dishonest peers, for the simulator and the lab. It is
// never linked into the product.
//
// A Relay does no I/O: it rewrites what an honest gossip.Engine sends.
package liar
