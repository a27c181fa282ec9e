package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
)

// This file has the owner's two words, which alone end a wait for what no peer brings. A start's options give them, and so does a call.

// An acceptance says how far the owner's word for an old disk has been acted on.
type acceptance uint8

const (
	notAccepted acceptance = iota
	toBeAccepted
	accepted
)

// takeWords acts on the options of the start, unless an earlier event has spent them.
func (c *catchUp) takeWords() {
	n, k := c.node, c.floor
	var given coverage.Words
	if n.config.AcceptOldDisk {
		given |= coverage.Accepts
	}
	if n.config.GiveUpLostWork {
		given |= coverage.GivesUp
	}
	if given == 0 && n.config.AsTool {
		return // A command says nothing of what is in the service's file.
	}
	c.words = k.Fresh(given)
	if c.staleWords = given &^ c.words; c.staleWords != 0 {
		n.logger.Warn("--accept-old-disk and --give-up-lost-work count only once, and are ignored now; take them out")
	}
	if c.words&coverage.GivesUp != 0 && !n.config.isRestart {
		c.giveUp()
	}
	switch {
	case c.words&coverage.Accepts != 0:
		c.acceptance = toBeAccepted
	case c.words != 0:
		k.Spend(c.words)
	}
}

func (c *catchUp) accept() {
	if o := c.floor.ToOpening(); o.Cause != coverage.None {
		c.node.logger.Warn("going on by the owner's word", "though", describe(o))
	}
	if err := c.node.replica.NoteOldDisk(time.Now()); err != nil {
		c.node.logger.Warn("cannot record that an old disk was accepted, so do not appoint deciders with this device's vote", "error", err)
	}
	c.floor.Outdate(time.Now().UnixMilli())
	c.floor.Accept()
	c.acceptance = accepted
	if c.words != 0 {
		c.floor.Spend(c.words)
	}
}

func (c *catchUp) giveUp() {
	c.node.receipts.noteGivenUp()
	c.floor.Outdate(time.Now().UnixMilli())
	c.floor.GiveUp(c.arrears.delivering...)
	c.node.engine.SetLeads(nil)
	c.node.replica.Author.WaiveMarks()
	c.node.replica.GiveUpExpelled()
}

// whyWordIsStale ends the reason of a replica that waits though it was started with the owner's word. It is otherwise empty.
func (c *catchUp) whyWordIsStale() string {
	if c.staleWords == 0 || c.floor.IsOpen() {
		return ""
	}
	return "; the flag that it was started with was spent on an earlier occasion, so give it anew, as in: tidewatch status --accept-old-disk"
}

// GoOn gives a running replica its owner's words, as Config.AcceptOldDisk and Config.GiveUpLostWork do at a start.
func GoOn(ctx context.Context, n *Node, words coverage.Words) error {
	return n.do(receipt.WithoutCheck(ctx), func(context.Context) error {
		locked(n, func() (struct{}, error) {
			c := n.catchUp
			switch {
			case words&coverage.Accepts == 0:
			case n.history.Logged() == 0:
				c.acceptance = toBeAccepted
			case c.floor.IsOpen() && !c.floor.IsOld() && c.floor.SureLack().Cause == coverage.None:
				c.floor.Accept() // It ends no wait, and so must not cover a sign of an old disk that comes later.
			default:
				c.accept()
			}
			if words&coverage.GivesUp != 0 {
				c.giveUp()
			}
			n.peers.changed = true
			n.reviewPeers(time.Now())
			n.inbox.Wake()
			return struct{}{}, nil
		})
		return n.floor.save()
	})
}
