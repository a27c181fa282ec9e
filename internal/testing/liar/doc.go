// Package liar holds dishonest peers, for the simulator and the lab. It is never
// linked into the product.
//
// A Relay rewrites what an honest sync engine sends, so as to delay other people's
// writes, and a Member is the two together. A Flooder tries to exhaust one replica.
// A Dealer hands out operations that no honest device would make, such as the branches
// of a forked key. A Thief spends a stolen key's allowance on valid operations. A Crowd and
// a Population are honest, but pass for thousands of devices.
//
// Most attacks keep just inside the protocol's rules, because a peer that is banned at
// once does little harm. None of these types does any I/O of its own: Run puts an Actor
// on real sockets.
package liar
