package crypt

// The searches unlock thousands of folders.
func init() { stretchKiB = 32 }
