package node

import "time"

// reissueGap is the time between two tries at signing expelled operations again. A try reads only what is new in the log.
const reissueGap = 250 * time.Millisecond

// keepReissuing signs the device's expelled operations again, as the operations of others come that those wait for.
func keepReissuing(n *Node) {
	for n.replica.IsReissuing() {
		pause := reissueGap
		if err := n.save(func(time.Time) error { return n.replica.StageReissue() }); err != nil {
			n.logger.Warn("cannot sign the expelled operations again", "error", err)
			pause = time.Minute
		}
		if !sleep(n.life, pause) {
			return
		}
	}
}
