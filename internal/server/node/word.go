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
}

func (w *word) vouch() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.vouched = true
}

// giveUp reports whether the word is news.
func (w *word) giveUp(node base.NodeID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.Contains(w.givenUp, node) {
		return false
	}
	w.givenUp = append(w.givenUp, node)
	return true
}

func (w *word) takeBack(node base.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.givenUp = slices.DeleteFunc(w.givenUp, func(other base.NodeID) bool { return other == node })
}

func (w *word) given() (vouched bool, givenUp []base.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.vouched, slices.Clone(w.givenUp)
}

// orders is [peers.Config.Orders].
func (n *Node) orders() (vouched bool, givenUp []base.NodeID) {
	vouched, givenUp = n.word.given()
	return vouched || n.TrustDisks, givenUp
}
