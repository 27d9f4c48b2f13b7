package machinestore

// Short entries can rewrite long rows, of which a replica holds several copies until they are saved. So a replica saves in the middle
// of a batch once its buffer has HugeBytes, and a command that has that much in its entry, its reads and its writes goes on only in one of the node's turns.
const (
	HugeBytes = 4 << 20
	// HugeTurns shrinks with the node's memory.
	HugeTurns = 8
)

// hugeTurn counts the bytes of the command that is being applied.
type hugeTurn struct {
	turns chan struct{} // nil if the replica never waits
	bytes int
	held  bool
}

func (t *hugeTurn) count(bytes int) {
	t.bytes += bytes
	t.takeFor(t.bytes)
}

func (t *hugeTurn) takeFor(bytes int) {
	if bytes >= HugeBytes && !t.held && t.turns != nil {
		t.turns <- struct{}{}
		t.held = true
	}
}

func (t *hugeTurn) end() {
	if t.held {
		<-t.turns
	}
	t.bytes, t.held = 0, false
}

// ShareTurns has each huge command hold a place in a channel that the node's replicas share. Without this call, none waits.
func (s *Store) ShareTurns(turns chan struct{}) { s.turn.turns = turns }

// AwaitTurn waits for a turn, if a command of so many bytes needs one.
func (s *Store) AwaitTurn(bytes int) { s.turn.takeFor(bytes) }

// ReleaseTurn gives back the turn of the last command, if it had one.
func (s *Store) ReleaseTurn() { s.turn.end() }

// CommandBytes returns how much the present command has had in its entry, its reads and its writes.
func (s *Store) CommandBytes() int { return s.turn.bytes }
