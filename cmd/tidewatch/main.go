// Command tidewatch runs and manages a replica. Its commands are in internal/cli.
package main

import "tidewatch.example/tidewatch/internal/cli"

func main() { cli.Main() }
