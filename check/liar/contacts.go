package liar

import (
	"context"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"tidewatch.example/tidewatch/check/wire"
)

func contactsProtocol(db wire.ID) protocol.ID {
	return protocol.ID("/tidewatch/contacts/1/" + db.String())
}

// A Contact is a hub's word of when it last heard from a member.
type Contact struct {
	Key   wire.ID
	AgeMS uint64
	Build string
}

// Contacts is the frame of an answer with some contacts, of members who lacked nothing and had sent everything.
func Contacts(contacts ...Contact) wire.Buffer {
	answer := wire.Buffer{}.Count(len(contacts))
	for n, c := range contacts {
		answer = answer.ID(c.Key).Uint(c.AgeMS).Uint(1).Uint(0).Count(n).Text(c.Build)
	}
	return wire.Buffer{}.Bytes(answer)
}

// AnswerContacts has the hub send some bytes to whoever asks for its contacts, and then wait for the caller to hang up.
func (h *Hub) AnswerContacts(answer []byte) {
	h.host.SetStreamHandler(contactsProtocol(h.world.DB), func(stream network.Stream) {
		defer stream.Close()
		stream.Write(answer)
		io.Copy(io.Discard, stream)
	})
}

// AskContacts asks a replica for all its contacts, and returns whatever it sends before it hangs up.
func AskContacts(ctx context.Context, self wire.Key, db wire.ID, to Target) ([]byte, error) {
	h, err := newHost(self)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	stream, err := openStream(ctx, h, contactsProtocol(db), to)
	if err != nil {
		return nil, err
	}
	stream.SetDeadline(time.Now().Add(linkTimeout))
	stream.Write(wire.Buffer{}.Bytes(wire.Buffer{}.Uint(uint64((24 * time.Hour).Milliseconds()))))
	return io.ReadAll(stream)
}
