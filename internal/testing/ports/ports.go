// Package ports gives tests' replicas ports that stay free while they are paused.
//
// A port that the system has chosen goes back to it with a pause, and any other test's listener or
// connection may then get it. The replica would resume on another, where its peers never look.
package ports

import (
	"fmt"
	"os"
	"sync/atomic"
)

// No system picks a port of its own accord from this range.
const first, count = 10_000, 10_000

var given atomic.Int64

// Listen is a Listen option with a port on loopback that this process has not used lately.
// Another process may have it, so it must go with AnyPort.
func Listen() []string {
	const stride = 3_779 // It keeps processes with close ids apart.
	return []string{fmt.Sprint("127.0.0.1:", first+(int64(os.Getpid())*stride+given.Add(1))%count)}
}
