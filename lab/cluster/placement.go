//go:build linux

package cluster

// A Placement has the machine of each node. It is nil in a run on one machine.
type Placement []int

// Deal puts successive nodes on successive machines. If hubMachines is not zero, so many of the
// first machines take the hubs and nothing else.
func Deal(nodes, machines, hubMachines int, isHub func(node int) bool) Placement {
	p := make(Placement, nodes)
	var hubs, others int
	for node := range p {
		if hubMachines > 0 && isHub(node) {
			p[node] = hubs % hubMachines
			hubs++
		} else {
			p[node] = hubMachines + others%(machines-hubMachines)
			others++
		}
	}
	return p
}

// Apart reports whether a link between two nodes crosses the network. In a run on one machine
// every link does, since the lab emulates the network.
func (p Placement) Apart(a, b int) bool { return p == nil || p[a] != p[b] }
