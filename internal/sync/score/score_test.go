package score

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestADebtIsPaidAtTheRate(t *testing.T) {
	rate, now := limit.Rate{Burst: 100, PerSecond: 10}, time.Unix(1e9, 0)
	var b Bucket
	b.Spend(now, rate, -500) // a refund cannot be saved up
	b.Spend(now, rate, 100)
	if b.PaidAt(rate).After(now) {
		t.Error("the burst made a debt")
	}
	b.Spend(now.Add(time.Second), rate, 60)
	if got := b.PaidAt(rate).Sub(now); got != 6*time.Second {
		t.Errorf("it is paid after %v", got)
	}
}

func TestAnAccountOutlastsItsLinkButNotAThousandOthers(t *testing.T) {
	var book Book
	book.Account(op.Key{1}).Lied = true
	for i := range limit.Accounts {
		if !book.Account(op.Key{1}).Lied {
			t.Fatalf("it was forgotten after %d others", i)
		}
		book.Account(op.Key{2, byte(i), byte(i >> 8)})
	}
	if len(book.accounts) != limit.Accounts {
		t.Errorf("there are %d accounts", len(book.accounts))
	}
}
