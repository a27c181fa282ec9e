// Package liar holds dishonest peers, for the simulator and the lab. It is
// never linked into the product.
//
// A Relay rewrites what an honest gossip.Engine sends, and a Member is the two
// together. A Flooder tries to exhaust one replica. A Forker and its colluders
// try to fill every replica with branches. None of these does any I/O: Run puts
// an Actor on real sockets.
package liar
