package engine

// LastTurns counts the links that have had a full turn in the latest Flush, and those that have had a short one.
func (e *Engine) LastTurns() (full, short int) { return len(e.visited), len(e.briefed) }
