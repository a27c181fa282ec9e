// Package ports gives tests' replicas ports that stay free while they are paused.
//
// A port that the system has chosen goes back to it with a pause, and any other test's listener or
// connection may then get it. The replica would resume on another, where its peers never look.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// No system picks a port of its own accord from this range. Dozens of processes run tests at once, so each
// claims small blocks of the range as it needs them. Once it has mostBlocks, it uses its own ports again.
const first, blockSize, blocks, mostBlocks = 10_000, 50, 448, 28

var process struct {
	sync.Mutex
	// claims listen on the first port of each of this process's blocks, until the process ends.
	claims []net.Listener
	// ports are the other ports of those blocks, and given counts those handed out since the last round began.
	ports []int
	given int
}

// claimBlock adds a free block to the process's ports. If no block is free, it adds none, or shares one if the process has no port yet.
func claimBlock() {
	var start int
	var claim net.Listener
	for _, block := range rand.Perm(blocks) {
		start = first + block*blockSize
		if claim, _ = net.Listen("tcp", fmt.Sprint("127.0.0.1:", start)); claim != nil {
			process.claims = append(process.claims, claim)
			break
		}
	}
	if claim == nil && len(process.ports) > 0 {
		return
	}
	for port := start + 1; port < start+blockSize; port++ {
		process.ports = append(process.ports, port)
	}
}

// Listen is a Listen option with a port on loopback that this process has not used lately.
// Another program may have it, so it must go with AnyPort.
func Listen() []string {
	if fakeclock.IsOn() { // Its network never gives a port twice.
		return []string{"127.0.0.1:0"}
	}
	process.Lock()
	defer process.Unlock()
	if process.given == len(process.ports) && len(process.claims) < mostBlocks {
		claimBlock()
	}
	process.given %= len(process.ports)
	process.given++
	return []string{fmt.Sprint("127.0.0.1:", process.ports[process.given-1])}
}
