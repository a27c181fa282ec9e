package wire

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A Decoder reads frames. The zero Decoder is ready.
type Decoder struct {
	reader   codec.Reader
	messages [tagLimit]Message // one of each kind that has been read, to be used again
}

// Messages yields the messages of a frame, or an error after which it stops. Each message is
// valid only until the next is read, and the bytes in it are part of the frame.
func (d *Decoder) Messages(frame []byte) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		d.reader = codec.NewReader(frame)
		for d.reader.Len() > 0 {
			m := d.next()
			if err := d.reader.Err(); err != nil {
				yield(nil, err)
				return
			}
			if !yield(m, nil) {
				return
			}
		}
	}
}

func (d *Decoder) next() Message {
	tag := d.reader.Byte()
	if int(tag) >= len(makers) || makers[tag] == nil {
		d.reader.Failf("no message has the tag %d", tag)
		return nil
	}
	if d.messages[tag] == nil {
		d.messages[tag] = makers[tag]()
	}
	d.messages[tag].read(&d.reader)
	return d.messages[tag]
}

// Frame puts messages together.
func Frame(messages ...Message) (frame []byte) {
	for _, m := range messages {
		frame = m.Append(frame)
	}
	return frame
}

var makers = [tagLimit]func() Message{
	tagHello:         fresh[Hello],
	tagPing:          fresh[Ping],
	tagPong:          fresh[Pong],
	tagFollow:        fresh[Follow],
	tagLocate:        fresh[Locate],
	tagOpen:          fresh[Open],
	tagTips:          fresh[Tips],
	tagCredentials:   fresh[Credentials],
	tagCredit:        fresh[Credit],
	tagPull:          fresh[Pull],
	tagPullFull:      fresh[PullFull],
	tagIdentify:      fresh[Identify],
	tagWantAncestors: fresh[WantAncestors],
	tagRefuse:        fresh[Refuse],
	tagCheckpoints:   fresh[Checkpoints],
	tagStart:         fresh[Start],
	tagAgain:         fresh[Again],
	tagEntries:       fresh[Entries],
	tagLevel:         fresh[Level],
	tagCatalog:       fresh[Catalog],
	tagPush:          fresh[Push],
	tagAnswer:        fresh[Answer],
	tagFull:          fresh[Full],
	tagSkip:          fresh[Skip],
	tagIDs:           fresh[IDs],
	tagAncestors:     fresh[Ancestors],
	tagQuiet:         fresh[Quiet],
	tagWantLost:      fresh[WantLost],
	tagConfirm:       fresh[Confirm],
	tagLost:          fresh[Lost],
	tagConfirmed:     fresh[Confirmed],
	tagInsider:       fresh[Insider],
	tagGranted:       fresh[Granted],
	tagProbe:         fresh[Probe],
	tagStanding:      fresh[Standing],
	tagRestate:       fresh[Restate],
	tagStatement:     fresh[Statement],
	tagProgress:      fresh[Progress],
	tagSigned:        fresh[Signed],
	tagDropped:       fresh[Dropped],
	tagNarrowed:      fresh[Narrowed],
	tagOffer:         fresh[Offer],
	tagLacking:       fresh[Lacking],
	tagStalled:       fresh[Stalled],
	tagHint:          fresh[Hint],
	tagKeepers:       fresh[Keepers],
	tagInquiry:       fresh[Inquiry],
	tagUnwanted:      fresh[Unwanted],
	tagLastWrites:    fresh[LastWrites],
	tagRoutes:        fresh[Routes],
	tagHeads:         fresh[Heads],
}

func fresh[T any, M interface {
	*T
	Message
}]() Message {
	return M(new(T))
}
