package coverage

// Words is a set of the owner's two words, as options of a start. The values are saved.
type Words uint8

const (
	// Accepts stands for [Floor.Accept].
	Accepts Words = 1 << iota
	// GivesUp stands for [Floor.GiveUp].
	GivesUp
)

// Fresh takes in the words that a run was started with, and returns those that count. A word covers one event, so words
// that have been spent, and given at every start since, count for nothing: they have been left in a service's file.
func (f *Floor) Fresh(given Words) Words {
	isFresh := given&^f.spent != 0
	f.Spend(f.spent & given)
	if isFresh {
		return given
	}
	return 0
}

// Spend takes in that the words with which the run was started have been acted on.
func (f *Floor) Spend(given Words) {
	f.noteChange(f.spent != given)
	f.spent = given
}
