package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/transport/peering"
)

// A full hub takes a device with no hub before another's third link. So a caller that has places for hubs
// claims how many others it has, as soon as it has called and whenever that changes. No claim stands for none.

// otherHubs counts the hubs, but for a link's own peer, that have given this device a good link.
func otherHubs(accepted []peering.Peer, l *Link) int32 {
	hubs := slices.DeleteFunc(slices.Clone(accepted), func(p peering.Peer) bool { return !p.IsGoodHub() || p.Key == l.Peer() })
	return int32(min(len(hubs), peering.HubPlaces))
}

// claimHubs tells the peer of a link that this device has made how many other hubs the device has, unless the peer knows.
func (l *Link) claimHubs(accepted []peering.Peer) {
	if others := otherHubs(accepted, l); l.claimed.Swap(others) != others {
		l.sendNote([]byte{noteOtherHubs, byte(others)})
	}
}

// noteClaim takes in a claim that came on an open link.
func (m *Mesh) noteClaim(l *Link, note []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l.slot.OtherHubs = claimIn(note)
}

// claimIn is zero for any other note.
func claimIn(note []byte) int {
	if len(note) != 2 || note[0] != noteOtherHubs {
		return 0
	}
	return min(int(note[1]), peering.HubPlaces)
}

// hearClaim reads a caller's first message after any pass. A caller that makes no claim there has no other hub.
// All that is read is left in the pipe for the link.
func hearClaim(ctx context.Context, p *pipe) (others int, err error) {
	defer context.AfterFunc(ctx, p.close)()
	var heard bytes.Buffer
	r := bufio.NewReader(io.TeeReader(io.LimitReader(p, unreadBytes), &heard))
	body, isNote, err := readMessage(r)
	if isNote && len(body) > 0 && body[0] == notePass {
		body, isNote, err = readMessage(r)
	}
	if isNote {
		others = claimIn(body)
	}
	p.unread = heard.Bytes()
	return others, cmp.Or(err, ctx.Err())
}

// isCrowdedHub reports whether this device is a hub at which a call may have to compete for its slot.
func (m *Mesh) isCrowdedHub() bool {
	in := m.interest()
	m.mu.Lock()
	defer m.mu.Unlock()
	return in.All && len(m.links) >= in.RoomAtHub()
}
