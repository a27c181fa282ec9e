// Package ports gives tests' replicas ports that stay free while they are paused.
//
// A port that the system has chosen goes back to it with a pause, and any other test's listener or
// connection may then get it. The replica would resume on another, where its peers never look.
package ports

import (
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
)

// No system picks a port of its own accord from this range. Several packages' tests run at once, so
// each process takes a block of the range for itself.
const first, blockSize, blocks = 10_000, 1_400, 16

var (
	given atomic.Int64
	// claim listens on the first port of this process's block, until the process ends.
	claim net.Listener
)

// blockStart is the first port of this process's block. If every block is claimed, it shares one.
var blockStart = sync.OnceValue(func() (start int) {
	for i := 0; i < blocks && claim == nil; i++ {
		start = first + (os.Getpid()+i)%blocks*blockSize
		claim, _ = net.Listen("tcp", fmt.Sprint("127.0.0.1:", start))
	}
	return start
})

// Listen is a Listen option with a port on loopback that this process has not used lately.
// Another program may have it, so it must go with AnyPort.
func Listen() []string {
	return []string{fmt.Sprint("127.0.0.1:", blockStart()+1+int(given.Add(1)%(blockSize-1)))}
}
