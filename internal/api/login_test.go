package api

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestLoginCodesWorkOnceAndExpire(t *testing.T) {
	var l logins
	now := time.Now()
	if l.redeem("", now) != "" {
		t.Error("a code that was never issued works")
	}
	prompt, _ := l.issue("token", now)
	late, _ := l.issue("token", now)
	if l.redeem(prompt, now.Add(limit.LoginLife-1)) != "token" || l.redeem(prompt, now) != "" {
		t.Error("a code must work exactly once")
	}
	if l.redeem(late, now.Add(limit.LoginLife)) != "" {
		t.Error("an expired code works")
	}
	for range limit.Logins {
		l.issue("token", now)
	}
	if _, err := l.issue("token", now); err == nil {
		t.Error("unused codes have no bound")
	}
	if _, err := l.issue("token", now.Add(limit.LoginLife)); err != nil {
		t.Errorf("expired codes still take room: %v", err)
	}
}
