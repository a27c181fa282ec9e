package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAPacedKeyHoldsUpNobodyElse(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	reader, thief, honest := net.Add(), net.Add(), net.Add()
	net.Link(reader, thief, honest)

	// The thief first earns its link more memory than it takes to hold a whole batch.
	earlier := chainOf(thief.Author, 4*limit.AdmitBatch)
	flood := chainOf(thief.Author, 4*limit.AdmitBatch)
	thief.Import(earlier...)
	net.Spread(time.Minute, earlier[len(earlier)-1], reader)
	reader.Paced = map[op.Key]bool{thief.Author.Key(): true}
	thief.Import(flood...)
	net.Run(5 * time.Second)
	net.Spread(time.Second, honest.Write(), reader)
	if reader.Has(flood[0]) {
		t.Fatal("the thief was not paced")
	}

	// Once an honest peer has taken some of the flood, the reader must.
	honest.Import(flood[:10]...)
	net.Spread(time.Second, flood[9], reader)
	if reader.Has(flood[10]) {
		t.Fatal("the thief is no longer paced")
	}
	reader.Paced = nil
	net.Spread(time.Minute, flood[len(flood)-1], reader, honest)
}

// The thief is the first to bring an honest write, with ancestors of its own that the honest list leaves out.
func TestWhatAnotherLinkHasBuiltOnIsNotPaced(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	reader, thief, honest := net.Add(), net.Add(), net.Add()
	stolen := chainOf(thief.Author, 2*limit.BulkAncestors)
	write := syncnet.NewAuthor("unaware").Next(last(stolen))
	thief.Import(append(stolen, write)...)
	reader.Cancel(thief.Author.Key(), true)
	honest.Cancel(thief.Author.Key(), true)
	reader.Paced = map[op.Key]bool{thief.Author.Key(): true}
	net.Link(thief, reader, honest)
	net.Run(2 * time.Second)
	if reader.Has(stolen[0]) || !honest.Has(write) {
		t.Fatal("the thief was not paced at the reader alone")
	}
	net.Link(reader, honest)
	net.Spread(time.Second, write, reader)
}
