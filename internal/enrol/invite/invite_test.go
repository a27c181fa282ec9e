package invite

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

var (
	noon   = time.Unix(1_800_000_000, 0)
	one    = noon.Add(time.Hour)
	two    = one.Add(time.Hour)
	sample = Ticket{op.ID{1}, op.Key{2}, Secret{3}, one, []string{"192.0.2.7:7400", "[::1]:7400"}}
)

func TestTicketSurvivesCopying(t *testing.T) {
	text := sample.String()
	for _, copied := range []string{text, strings.ToUpper(text), " " + text[:70] + "\r\n" + text[70:] + "\n"} {
		if got, err := Parse(copied); err != nil || !reflect.DeepEqual(got, sample) {
			t.Errorf("Parse(%q) = %v, %v", copied, got, err)
		}
	}
}

func TestDamagedTicketIsWrong(t *testing.T) {
	text := sample.String()
	for i := range len(text) - 1 { // the last digit has spare bits
		typo := "a"
		if text[i] == 'a' {
			typo = "b"
		}
		for _, bad := range []string{text[:i], text[:i] + typo + text[i+1:]} {
			if _, err := Parse(bad); !errors.Is(err, ErrWrong) {
				t.Errorf("Parse(%q): %v", bad, err)
			}
		}
	}
}

func FuzzTicket(f *testing.F) {
	b, _ := digits.DecodeString(strings.ToUpper(sample.String()[len(prefix):]))
	f.Add(b[:len(b)-sumBytes])
	f.Add(Reply(Enrolment{}, ErrUsed))
	f.Fuzz(func(t *testing.T, b []byte) {
		Parse(string(b))
		sample.ReadReply(noon, b)
		if ticket, err := decode(b); err == nil {
			if again, err := Parse(ticket.String()); err != nil || !reflect.DeepEqual(again, ticket) {
				t.Fatalf("%v came back as %v, %v", ticket, again, err)
			}
		}
	})
}

// grants stands for the log: it survives crashes, and has each grant's date.
type grants struct {
	mu    sync.Mutex
	keys  []op.Key
	asked map[int64]int
}

func (g *grants) grant(c Claim) (op.ID, op.Key, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.asked == nil {
		g.asked = map[int64]int{}
	}
	for date, n := range g.asked {
		if c.SettledBy(date, g.keys[n-1]) {
			return op.ID{byte(n)}, g.keys[n-1], nil
		}
	}
	if c.Lapsed != nil {
		return op.ID{}, op.Key{}, c.Lapsed
	}
	g.keys = append(g.keys, c.Key)
	g.asked[c.Date] = len(g.keys)
	return op.ID{byte(len(g.keys))}, c.Key, nil
}

func offer(uses int) Offer {
	return Offer{Rights: []Right{{"volunteer", "north"}}, Uses: uses, Expires: one}
}

func issue(t *testing.T, b *Book) Secret {
	t.Helper()
	s, err := issueAt(b, noon, offer(1))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestVerdicts(t *testing.T) {
	book, log := NewBook(disktest.New()), new(grants)
	used, unused := issue(t, book), issue(t, book)
	for _, c := range []struct {
		name   string
		now    time.Time
		secret Secret
		key    byte
		want   error
	}{
		{"unknown", noon, Secret{9}, 1, ErrWrong},
		{"first use", noon, used, 1, nil},
		{"another device", noon, used, 2, ErrUsed},
		{"the same device", noon, used, 1, nil},
		{"the same device, late", two, used, 1, nil},
		{"another device, late", two, used, 2, ErrUsed},
		{"late", two, unused, 2, ErrExpired},
		{"forgotten", two, Secret{9}, 2, ErrExpired},
	} {
		e, err := sample.ReadReply(c.now, Reply(book.Redeem(c.now, c.secret, op.Key{c.key}, "", log.grant)))
		if !errors.Is(err, c.want) || err == nil && e != (Enrolment{Key: op.Key{1}, Role: "volunteer", Scope: "north", Op: op.ID{1}}) {
			t.Errorf("%s: %v, %v; want %v", c.name, e, err, c.want)
		}
		clear(log.asked) // the log may have lost its end, and the book must not need it then
	}
	if len(log.keys) != 1 {
		t.Errorf("granted %v", log.keys)
	}
}

func TestTicketsOfOneInstantAreToldApart(t *testing.T) {
	book, log := NewBook(disktest.New()), new(grants)
	byHand := noon.Add(-time.Millisecond)
	log.grant(Claim{Key: op.Key{9}, Date: byHand.UnixMilli()})
	first, _ := issueAt(book, noon, offer(1), byHand.UnixMilli())
	second, _ := issueAt(book, noon, offer(1), byHand.UnixMilli())
	for i, s := range []Secret{first, second} {
		if _, err := book.Redeem(noon, s, op.Key{byte(1 + i)}, "", log.grant); err != nil {
			t.Errorf("ticket %d: %v", i, err)
		}
	}
}

func TestOneWinnerOfARace(t *testing.T) {
	book := NewBook(disktest.New())
	secret, log := issue(t, book), new(grants)
	winners := make(chan op.Key, 32)
	var racers sync.WaitGroup
	for i := range cap(winners) {
		racers.Go(func() {
			if e, err := book.Redeem(noon, secret, op.Key{byte(1 + i)}, "", log.grant); err == nil {
				winners <- e.Key
			}
		})
	}
	racers.Wait()
	if len(winners) != 1 || len(log.keys) != 1 || log.keys[0] != <-winners {
		t.Errorf("granted %v, and %d more were told so", log.keys, len(winners))
	}
}

// The disk fails at each call in turn, for good or just once, and then loses power.
func TestOnceAcrossACrash(t *testing.T) {
	for n, reached := 0, true; reached; n++ {
		reached = false
		for seed := range uint64(20) {
			folder, log, calls := disktest.New(), new(grants), 0
			book := NewBook(folder)
			secret := issue(t, book)
			folder.SetHook(func(disktest.Call) error {
				if calls++; calls == n+1 || calls > n && seed%2 == 0 {
					reached = true
					return errors.New("injected")
				}
				return nil
			})
			book.Redeem(noon, secret, op.Key{1}, "", log.grant)
			book.Redeem(noon, secret, op.Key{1}, "", log.grant)

			book = NewBook(folder.Crash(rand.New(rand.NewPCG(seed, 0))))
			_, second := book.Redeem(noon, secret, op.Key{2}, "", log.grant)
			_, first := book.Redeem(noon, secret, op.Key{1}, "", log.grant)
			winner := op.Key{1}
			if second == nil {
				winner = op.Key{2}
			}
			if (first == nil) == (second == nil) || len(log.keys) != 1 || log.keys[0] != winner {
				t.Fatalf("call %d, seed %d: granted %v; the first device got %v, and the second %v", n, seed, log.keys, first, second)
			}
		}
	}
}

func TestFullBookForgetsOnlySpentTickets(t *testing.T) {
	book, log := NewBook(disktest.New()), new(grants)
	good := issue(t, book)
	for i := range limit.Tickets - 1 {
		book.entries[op.ID{1, byte(i), byte(i >> 8)}] = &entry{Offer: Offer{Uses: 1, Expires: noon.Add(time.Minute)}}
	}
	if _, err := issueAt(book, noon, offer(1)); !errors.Is(err, ErrTooMany) {
		t.Errorf("issuing from a full book: %v", err)
	}
	later := noon.Add(2 * time.Minute)
	if _, err := issueAt(book, later, offer(1)); err != nil {
		t.Errorf("issuing once the others have expired: %v", err)
	}
	if _, err := book.Redeem(later, good, op.Key{1}, "", log.grant); err != nil {
		t.Errorf("a good ticket was lost: %v", err)
	}
}

// The book goes back to before any use, and the devices then come in another order.
func TestTicketForSeveralKeepsCountAcrossARestore(t *testing.T) {
	folder, log := disktest.New(), new(grants)
	book := NewBook(folder)
	secret, _ := issueAt(book, noon, offer(3))
	other, _ := issueAt(book, noon, offer(3))
	backup := NewBook(disktest.New())
	backup.entries = map[op.ID]*entry{secret.ID(): new(*book.entries[secret.ID()])}
	for _, step := range []struct {
		book   *Book
		secret Secret
		key    byte
		want   error
	}{
		{book, secret, 1, nil}, {book, secret, 2, nil}, {book, other, 9, nil},
		{backup, secret, 3, nil}, {backup, secret, 2, nil}, {backup, secret, 4, ErrUsed}, {backup, secret, 1, nil},
	} {
		if _, err := step.book.Redeem(noon, step.secret, op.Key{step.key}, "", log.grant); !errors.Is(err, step.want) {
			t.Errorf("key %d: %v, want %v", step.key, err, step.want)
		}
	}
	if want := []op.Key{{1}, {2}, {9}, {3}}; !slices.Equal(log.keys, want) {
		t.Errorf("granted %v", log.keys)
	}
}

func TestVoidTicketLetsNobodyElseIn(t *testing.T) {
	folder, log := disktest.New(), new(grants)
	book := NewBook(folder)
	secret, _ := issueAt(book, noon, offer(5))
	book.Redeem(noon, secret, op.Key{1}, "Vera", log.grant)
	if err := book.Void(secret.ID()); err != nil {
		t.Fatal(err)
	}
	book = NewBook(folder)
	if _, err := sample.ReadReply(noon, Reply(book.Redeem(noon, secret, op.Key{2}, "", log.grant))); !errors.Is(err, ErrVoid) {
		t.Errorf("a new device: %v", err)
	}
	if e, err := book.Redeem(noon, secret, op.Key{1}, "Sam", log.grant); err != nil || e.Name != "Vera" {
		t.Errorf("the device that had joined: %v, %v", e, err)
	}
	if all, _ := book.List(noon); len(all) != 1 || all[0].Status != "void" || len(all[0].Joined) != 1 {
		t.Errorf("listed %v", all)
	}
}

func TestTicketOfAnOlderBuildIsRefusedAsSuch(t *testing.T) {
	for _, old := range []string{"tw1", "tw2", "tw3"} {
		_, err := Parse(old + sample.String()[len(prefix):])
		if !errors.Is(err, ErrWrong) || !strings.Contains(err.Error(), "older build") {
			t.Errorf("parsing a ticket that begins with %s gave %v", old, err)
		}
	}
}

func TestATicketIsNotListedAsVoidUntilThatIsSaved(t *testing.T) {
	folder := disktest.New()
	book := NewBook(folder)
	secret, _ := issueAt(book, noon, offer(1))
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write {
			return disk.ErrFull
		}
		return nil
	})
	if book.Void(secret.ID()) == nil {
		t.Fatal("the void is saved on a full disk")
	}
	if all, _ := book.List(noon); len(all) != 1 || all[0].Status != "open" {
		t.Errorf("listed %v", all)
	}
}

// The inviter is killed before it has noted what became of the place, and is away until the ticket has expired.
func TestACutJoinGoesOnAfterItsTicketHasExpiredOnlyIfItWasGranted(t *testing.T) {
	for wasGranted, want := range map[bool]error{true: nil, false: ErrExpired} {
		folder, log := disktest.New(), new(grants)
		book := NewBook(folder)
		secret := issue(t, book)
		book.Redeem(noon, secret, op.Key{1}, "", func(c Claim) (op.ID, op.Key, error) {
			if wasGranted {
				log.grant(c)
			}
			return op.ID{}, op.Key{}, errors.New("killed")
		})
		if _, err := NewBook(folder).Redeem(two, secret, op.Key{1}, "", log.grant); !errors.Is(err, want) {
			t.Errorf("the join is repeated with %v, want %v", err, want)
		}
	}
}

func TestAnEnrolmentByAnotherBuildIsRefusedAndSaysWhichToUpgrade(t *testing.T) {
	for _, text := range []string{`{"enrolment": {}}`, `{"enrolment": {}, "wire": 7}`} {
		if _, err := sample.ReadReply(noon, []byte(text)); err == nil || !strings.Contains(err.Error(), "upgrade the inviter") {
			t.Errorf("%s gives the error %v", text, err)
		}
	}
	if _, err := sample.ReadReply(noon, []byte(`{"enrolment": {"new": 1}, "wire": 1000, "new": 1}`)); err == nil || !strings.Contains(err.Error(), "upgrade this device") {
		t.Errorf("a later build's reply gives the error %v", err)
	}
}

func issueAt(b *Book, now time.Time, o Offer, granted ...int64) (Secret, error) {
	s := o.NewSecret(nil)
	return s, b.Issue(s, now, o, granted...)
}

func TestATicketThatCouldNotBeSavedIsNotListed(t *testing.T) {
	folder := disktest.New()
	folder.SetLimit(1)
	book := NewBook(folder)
	if err := book.Issue(Secret{1}, noon, Offer{Rights: []Right{{"clerk", "*"}}, Uses: 1, Expires: one}); !disk.IsFull(err) {
		t.Fatal(err)
	}
	if listed, err := book.List(noon); err != nil || len(listed) > 0 {
		t.Errorf("the book lists %v, %v", listed, err)
	}
}

func TestAFullBookForgetsASuccessorLast(t *testing.T) {
	book, lost := NewBook(disktest.New()), op.Key{1}
	book.entries = map[op.ID]*entry{}
	for i := range limit.Tickets - 1 {
		book.entries[op.ID{1, byte(i), byte(i >> 8)}] = &entry{Offer: Offer{Uses: 1, Expires: one}}
	}
	book.entries[op.ID{2}] = &entry{Offer: Offer{Uses: 1, Expires: one, Replaces: lost}, Places: []place{{Key: op.Key{2}, Op: op.ID{3}}}}
	err := book.Issue(Secret{1}, two, Offer{Uses: 1, Expires: two})
	if listed, _ := book.List(two); err != nil || len(listed) != 2 || !listed[1].HasReplaced(lost) {
		t.Errorf("the book lists %d tickets, %v", len(listed), err)
	}
}

// The first claim's write is held up until every other claim has been made.
func TestARoomfulSharesAFewWritesAndEachClaimIsDurableBeforeItsGrant(t *testing.T) {
	const room = 50
	folder, log := disktest.New(), new(grants)
	book := NewBook(folder)
	secret, err := issueAt(book, noon, offer(room))
	if err != nil {
		t.Fatal(err)
	}
	var writes atomic.Int32
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Sync && writes.Add(1) == 1 {
			for key := range byte(room) {
				for book.Refuse(secret, op.Key{1 + key}) != nil {
					time.Sleep(time.Millisecond)
				}
			}
		}
		return nil
	})
	var claimed, joining sync.WaitGroup
	var writesForClaims atomic.Int32
	claimed.Add(room)
	for key := range byte(room) {
		joining.Go(func() {
			_, err := book.Redeem(noon, secret, op.Key{1 + key}, "", func(c Claim) (op.ID, op.Key, error) {
				writesForClaims.Store(writes.Load())
				if NewBook(folder.Crash(rand.New(rand.NewPCG(1, 1)))).Refuse(secret, c.Key) != nil {
					t.Error("a grant is made for a claim that a crash would lose")
				}
				claimed.Done()
				claimed.Wait()
				return log.grant(c)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	joining.Wait()
	if tickets, _ := NewBook(folder).List(noon); len(tickets[0].Joined) != room || writesForClaims.Load() > 2 {
		t.Errorf("%d have joined, and their claims took %d writes", len(tickets[0].Joined), writesForClaims.Load())
	}
}
