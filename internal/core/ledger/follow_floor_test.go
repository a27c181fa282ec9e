package ledger_test

// unsettled is a floor that allows every write.
type unsettled []string

func (unsettled) CheckWrite(string) error { return nil }
func (u unsettled) Unsettled() []string   { return u }
