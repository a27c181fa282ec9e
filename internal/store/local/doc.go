// Package local keeps what a folder knows that is no operation, and that no peer can give back.
//
// It also tells whether a folder is the one in which the device last ran, or a copy (origin.go).
package local
