package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A hub asks another whom that has heard from, on a connection of its own. That needs no slot, and takes nothing from any link.

func contactsProtocol(db op.ID) protocol.ID {
	return protocol.ID("/tidewatch/contacts/1/" + db.String())
}

const (
	// inquiryTime bounds a question and its answer, which may have a few megabytes.
	inquiryTime = 30 * time.Second
	// inquiryPlaces is how many questions a hub answers at once.
	inquiryPlaces = 4
	questionBytes = 64
)

// A CallableHub is another device with a grant for every group, and where it may be called.
type CallableHub struct {
	Key   op.Key
	addrs []Addr
}

// CallableHubs lists the hubs that have a card, have been given, or have been dialled for a present link.
func (m *Mesh) CallableHubs() (hubs []CallableHub) {
	if m.config.Carrier != nil { // A carrier has only links.
		return nil
	}
	var addrs []Addr
	m.mu.Lock()
	for _, l := range m.openLinks() {
		if l.outbound {
			addrs = append(addrs, Addr{l.Peer(), string(l.pipe.remote.Bytes())})
		}
	}
	for a, given := range m.given {
		addrs = append(addrs, Addr{given.key, a.at})
	}
	m.mu.Unlock()
	for _, encoded := range m.Hubs() {
		if c, ok := decodeCard(encoded); ok {
			addrs = append(addrs, c.addrs...)
		}
	}
	for _, a := range addrs {
		if a.Key == m.key || isRelayed(a.multiaddr()) || !m.isHub(a.Key) || m.isDropped(a.Key) {
			continue
		}
		at := slices.IndexFunc(hubs, func(h CallableHub) bool { return h.Key == a.Key })
		if at < 0 {
			hubs = append(hubs, CallableHub{a.Key, []Addr{a}})
		} else if !slices.Contains(hubs[at].addrs, a) {
			hubs[at].addrs = append(hubs[at].addrs, a)
		}
	}
	slices.SortFunc(hubs, func(a, b CallableHub) int { return a.Key.Compare(b.Key) })
	return hubs
}

var errNoReport = errors.New("it gave no answer, since it is busy or does not know this device as a hub")

// Inquire sends a question to a hub's Config.Inquiry, and returns an answer of at most so many bytes.
func (m *Mesh) Inquire(ctx context.Context, hub CallableHub, question []byte, mostBytes int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, inquiryTime)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()
	p, err := first(ctx, hub.addrs, func(ctx context.Context, a Addr) (*pipe, error) {
		ctx, cancel := context.WithTimeout(ctx, a.dialTime())
		defer cancel()
		return m.dial(ctx, a, contactsProtocol(m.config.DB), func(op.Key) error { return nil })
	}, func(p *pipe) { p.close() })
	if err != nil {
		return nil, fmt.Errorf("it cannot be reached: %w", err)
	}
	defer p.close()
	defer context.AfterFunc(ctx, p.close)()
	var answer []byte
	if err = p.writeAll(codec.AppendBytes(nil, question)); err == nil {
		answer, err = readFrame(bufio.NewReader(p), mostBytes)
	}
	if err != nil && ctx.Err() == nil {
		return nil, errNoReport
	}
	return answer, errors.Join(ctx.Err(), err)
}

// answerInquiry answers only a hub. The answer is sent from a place outside the lobby.
func (m *Mesh) answerInquiry(ctx context.Context, p *pipe) error {
	if !m.isHub(p.peer) {
		return errors.New("only a hub may ask for contacts")
	}
	stop := context.AfterFunc(ctx, p.close)
	question, err := readFrame(bufio.NewReader(p), questionBytes)
	if !stop() || err != nil {
		return errors.Join(ctx.Err(), err)
	}
	defer m.inquiries.Add(-1)
	if m.inquiries.Add(1) > inquiryPlaces {
		return errFull
	}
	m.lobby.release(ctx)
	answer, err := m.config.Inquiry(question)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(m.ctx, inquiryTime)
	defer cancel()
	p.finish(ctx, codec.AppendBytes(nil, answer))
	return nil
}
