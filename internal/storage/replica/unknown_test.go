package replica

import (
	"errors"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var errUnknownCommand = errors.New("what is that?")

// outdated is a machine of a release that knows none of the commands.
type outdated struct{ statemachine.Machine }

func (outdated) Apply(uint64, []byte) statemachine.Outcome {
	return statemachine.Outcome{Unknown: errUnknownCommand}
}

func TestANodeStopsAtACommandThatItDoesNotKnow(t *testing.T) {
	for role, node := range map[string]base.NodeID{"a follower": 2, "an observer": exportNode} {
		t.Run(role, func(t *testing.T) {
			withObserver(t, func(t *testing.T, r *rig, leader *Replica, _ rigFeed) {
				r.awaitValue(node, "b", "0")
				var failure atomic.Pointer[error]
				old := r.host(node).Replica(firstRange)
				old.mu.Lock()
				old.machine, old.host.Fail = outdated{old.machine}, func(err error) {
					old.stopped = true // as the process would end
					failure.Store(&err)
					runtime.Goexit()
				}
				old.mu.Unlock()
				r.check(propose(leader, "b 1"))
				r.await("the node to stop", func() bool { return failure.Load() != nil })
				err := *failure.Load()
				must.Equal(t, err.Error(), errors.Is(err, errUnknownCommand) && strings.Contains(err.Error(), "this release does not know"), true)
			})
		})
	}
}
