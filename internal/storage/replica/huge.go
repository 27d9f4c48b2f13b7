package replica

// Short entries can rewrite long rows, of which a replica holds several copies until they are saved. So a replica saves in the middle
// of a batch once its buffer has hugeBytes, and a command that has that much in its entry, its reads and its writes goes on only in one of the node's turns.
const (
	hugeBytes = 4 << 20
	// hugeTurns shrinks with the node's memory.
	hugeTurns = 8
)

// hugeTurn counts the bytes of the command that is being applied. It is guarded by the replica's mu.
type hugeTurn struct {
	turns chan struct{} // nil if the replica never waits
	bytes int
	held  bool
}

func (t *hugeTurn) count(bytes int) {
	t.bytes += bytes
	t.takeFor(t.bytes)
}

// takeFor waits for a turn, if a command of so many bytes needs one.
func (t *hugeTurn) takeFor(bytes int) {
	if bytes >= hugeBytes && !t.held && t.turns != nil {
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
