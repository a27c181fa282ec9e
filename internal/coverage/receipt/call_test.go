package receipt

import "testing"

func TestOnlyATokenForOneAnswerIsRetired(t *testing.T) {
	token := new(Token)
	kept := NewContext(t.Context(), token)
	if Retire(kept); FromContext(kept) != token {
		t.Error("a stream has stopped adding to a token that its caller keeps")
	}

	request := ForOneAnswer(t.Context(), token)
	stream, _ := Begin(WithoutCheck(request))
	if FromContext(stream) != token {
		t.Fatal("a stream has no token before its first line")
	}
	if Retire(request); FromContext(stream) != nil {
		t.Error("a stream goes on adding to a token that has been sent")
	}
}
