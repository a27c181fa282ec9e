package transport

import (
	"context"
	"io"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Carrier takes the place of TCP and Noise. It answers for the key at the far end of each stream.
type Carrier interface {
	// Dial opens a stream to an address.
	Dial(context.Context, Addr) (Stream, error)
	// Accept waits for a stream that a peer has opened. It fails only once the context has ended.
	Accept(context.Context) (Stream, error)
}

// Substitute is nil in the product. Package testing/fakeclock sets it, before any mesh starts, so as to reach the meshes
// that are started through the public API. It returns a mesh's carrier and the addresses at which that listens, or nil
// if the mesh is to use the network. The context ends with the mesh.
var Substitute func(context.Context, Config) (Carrier, []Addr, error)

// substitute takes the carrier that Substitute gives, if any, in place of listening and discovery.
func (m *Mesh) substitute() error {
	if Substitute == nil || m.config.Carrier != nil {
		return nil
	}
	carrier, addrs, err := Substitute(m.ctx, m.config)
	if carrier == nil {
		return err
	}
	m.config.Carrier, m.config.Listen, m.config.Discovery = carrier, nil, false
	for _, a := range addrs {
		m.listening = append(m.listening, a.multiaddr())
	}
	return nil
}

// A Stream is what a Carrier gives. The peer can still read what was written before Close, which may be called again.
type Stream struct {
	io.ReadWriteCloser
	Remote Addr // with the peer's key
}

func (s Stream) pipe() *pipe {
	return &pipe{ReadWriter: s, ends: ends{peer: s.Remote.Key, remote: s.Remote.multiaddr()}, closeWrite: s.Close, close: func() { s.Close() }}
}

// dialLink is endpoint.dial for a link, by the carrier if there is one.
func (m *Mesh) dialLink(ctx context.Context, a Addr, proved func(op.Key) error) (*pipe, error) {
	if m.config.Carrier == nil {
		return m.dial(ctx, a, linkProtocol(m.config.DB), proved)
	}
	s, err := m.config.Carrier.Dial(ctx, a)
	if err != nil {
		return nil, err
	}
	if err := proved(s.Remote.Key); err != nil {
		s.Close()
		return nil, err
	}
	return s.pipe(), nil
}

// acceptCarried makes links of the carrier's streams, until the mesh is closed.
func (m *Mesh) acceptCarried() {
	for {
		s, err := m.config.Carrier.Accept(m.ctx)
		if err != nil {
			return
		}
		if _, err := m.openOrClose(s.pipe(), origin{}); err != nil {
			m.log.Debug("stream refused", "addr", s.Remote, "err", err)
		}
	}
}
