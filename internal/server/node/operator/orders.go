package operator

import (
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// orders is what an operator has told a process.
type orders struct {
	mu      sync.Mutex
	vouched bool
	givenUp []base.NodeID

	refounding sync.Mutex // held while the meta group is being recovered
}

func (o *orders) vouch() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.vouched = true
}

// giveUp reports whether the order is news.
func (o *orders) giveUp(node base.NodeID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.Contains(o.givenUp, node) {
		return false
	}
	o.givenUp = append(o.givenUp, node)
	return true
}

func (o *orders) takeBack(node base.NodeID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.givenUp = slices.DeleteFunc(o.givenUp, func(other base.NodeID) bool { return other == node })
}

func (o *orders) given() (vouched bool, givenUp []base.NodeID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.vouched, slices.Clone(o.givenUp)
}
