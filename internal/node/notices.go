package node

import (
	"errors"
	"io/fs"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// noticesFile keeps word of the revocations in groups, since the log has only those of the groups that are followed.
const noticesFile = "notices"

// noticeKeeper is the state of that file. The step's lock guards it.
type noticeKeeper struct {
	saved uint64        // the notices' count of changes when the file was last made
	due   chan struct{} // wakes keepNotices

	warned map[string]bool // the groups whose want of room has been logged
}

// recallNotices reads the file, before the first step.
func (n *Node) recallNotices(signer *op.Signer) {
	encoded, err := disk.ReadFile(n.folder, noticesFile)
	if err == nil {
		err = n.engine.RestoreNotices(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read the revocations of other groups; fetching them again from peers", "error", err)
	}
	n.history.Notices().IssueAs(signer)
	n.notices.due = make(chan struct{}, 1)
	n.notices.warned = map[string]bool{}
	n.busy.Go(n.keepNotices)
}

// reviewNotices has the file written if it is out of date, and warns of notices that had no room. The caller holds the step's lock.
func (n *Node) reviewNotices() {
	for group := range n.history.Notices().CrowdedGroups() {
		if !n.notices.warned[group] {
			n.notices.warned[group] = true
			n.logger.Warn("no room to tell other groups' devices of some revocations; unless another superior does, their keys can still read the root there", "group", group)
		}
	}
	if n.history.Notices().Changes() == n.notices.saved {
		return
	}
	select {
	case n.notices.due <- struct{}{}:
	default:
	}
}

// keepNotices writes the file off the step, at most once a second, and once more when the node stops.
func (n *Node) keepNotices() {
	var failure error
	for running := true; running; running = n.sleep(time.Second) {
		if failure == nil {
			select {
			case <-n.notices.due:
			case <-n.life.Done():
			}
		}
		err := n.saveNotices()
		if err != nil && failure == nil {
			n.logger.Warn("cannot save the revocations of other groups; will try again", "error", err)
		}
		failure = err
	}
	_ = n.saveNotices() // Nothing more can be done.
}

func (n *Node) saveNotices() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	changes := n.history.Notices().Changes()
	if changes == n.notices.saved {
		return nil
	}
	encoded := n.engine.EncodeNotices()
	var err error
	n.aside(func() { err = disk.WriteFile(n.folder, noticesFile, encoded) })
	if err == nil {
		n.notices.saved = changes
	}
	return err
}
