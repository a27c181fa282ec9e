// Command build compiles the replica for browsers into the folder that it is given.
package main

import (
	"context"
	"log"
	"os"

	"tidewatch.example/tidewatch/internal/browser/engine"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: build FOLDER")
	}
	if err := engine.Build(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
