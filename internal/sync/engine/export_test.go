package engine

// LastTurns counts the links that have had a full turn in the latest Flush, and those that have had a news turn.
func (e *Engine) LastTurns() (full, news int) { return len(e.visited), len(e.briefed) }
