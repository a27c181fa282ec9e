//go:build js

// Command tidewatch-wasm is a replica for a browser's Worker. The TypeScript client builds it, and runs it.
package main

import "tidewatch.example/tidewatch/internal/browser"

func main() { browser.Run() }
