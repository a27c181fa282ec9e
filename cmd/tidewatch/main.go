// Command tidewatch runs and manages a replica. Its commands are in internal/cli.
package main

import (
	_ "time/tzdata" // The container has no zones, and would take the time of a cut for UTC whatever TZ says.

	"tidewatch.example/tidewatch/internal/cli"
)

func main() { cli.Main() }
