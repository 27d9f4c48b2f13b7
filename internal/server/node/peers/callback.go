package peers

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// An --advertise may be mistyped, and a clone of a folder may have its original's. A node's calls to its own address never leave it,
// so it has its peers call it back.

// hearEcho returns the answer to a call back, which is empty if it was meant for another process.
func (s *Service) hearEcho(process uint64) []byte {
	if process != s.cfg.Transport.Process() {
		return nil
	}
	s.reached.Store(true)
	return []byte{1}
}

// AwaitEcho gives the peers that have just been asked some time to call back, and reports whether any ever has.
func (s *Service) AwaitEcho(ctx context.Context, limit time.Duration) bool {
	for began := time.Now(); !s.reached.Load(); {
		if time.Since(began) >= limit || wait.For(ctx, RetryPause/20) != nil {
			return false
		}
	}
	return true
}

// DialSelf dials the node's own address, which a lone voter may have no peer to do. Another process of the node that answers there,
// or one that is still starting and may be, takes this one's place in some answers.
func (s *Service) DialSelf(ctx context.Context, answers identity.Answers) {
	ctx, cancel := context.WithTimeout(ctx, AskTime)
	defer cancel()
	twin := s.Report()
	if id, process, err := s.cfg.Transport.Knock(ctx, s.cfg.Addr); err == nil && process != twin.Process && (id.Token == twin.Token || id.Token == "") {
		twin.Process, twin.Running = process, true
		answers[s.cfg.Addr] = twin
	}
}

// callBack sends an asker its number, if it wants that.
func (s *Service) callBack(ctx context.Context, asker question) {
	if !asker.CallBack || asker.Addr == s.cfg.Addr {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, AskTime)
	defer cancel()
	answer, err := s.cfg.Transport.Call(ctx, asker.Addr, route.MethodReport, statemachine.Encode(nil, &question{Echo: asker.Process}))
	if err == nil && len(answer) == 0 { // the name may have been stale when it was dialled
		s.misled.Store(asker.Process)
		s.cfg.Transport.RedialOpen(asker.Addr)
	}
}
