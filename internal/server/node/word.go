package node

import (
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// word is what an operator has told a process.
type word struct {
	mu      sync.Mutex
	vouched bool
	givenUp []base.NodeID
	// movers has the members that wait at new addresses. The word must reach them too, though nothing else is sent there yet.
	movers map[base.NodeID]string
}

func (w *word) noteAddress(asker question) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.movers == nil {
		w.movers = map[base.NodeID]string{}
	}
	if delete(w.movers, asker.Node); asker.Moving {
		w.movers[asker.Node] = asker.Addr
	}
}

// addressOf returns where a member waits, or "".
func (w *word) addressOf(node base.NodeID) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.movers[node]
}

func (w *word) vouch() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.vouched = true
}

func (w *word) giveUp(node base.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.givenUp, node) {
		w.givenUp = append(w.givenUp, node)
	}
}

func (w *word) given() (vouched bool, givenUp []base.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.vouched, slices.Clone(w.givenUp)
}
