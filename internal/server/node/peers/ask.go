package peers

import (
	"context"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// sampleSize is how many addresses a new node asks at a time. Hundreds of nodes
// that each asked all the others would leave no time for the init command.
const sampleSize = 5

// Ask asks some addresses side by side for their reports.
func (s *Service) Ask(ctx context.Context, addrs []string) identity.Answers {
	return s.AskBy(ctx, route.MethodReport, addrs)
}

// AskBy is [Service.Ask] by either of the methods that [Service.ServeReport] answers.
func (s *Service) AskBy(ctx context.Context, method transport.Method, addrs []string) identity.Answers {
	return s.ask(ctx, s.question(), addrs, method)
}

// AskEveryWay asks by both. A node that waits at its start takes only the open method, and only the other goes round a cut link.
func (s *Service) AskEveryWay(ctx context.Context, addrs []string) identity.Answers {
	return s.ask(ctx, s.question(), addrs, route.MethodReport, route.MethodWitness)
}

func (s *Service) question() *question {
	id := s.cfg.Folder.Identity()
	return &question{Cluster: id.Cluster, Node: id.Node, Process: s.cfg.Transport.Process(), Addr: s.cfg.Addr, Moving: id.Home() != s.cfg.Addr, CallBack: !s.reached.Load(), Claim: s.claim.Load()}
}

// ask also takes in the waivers of those that answer.
func (s *Service) ask(ctx context.Context, q *question, addrs []string, methods ...transport.Method) identity.Answers {
	ctx, cancel := context.WithTimeout(ctx, AskTime)
	defer cancel()
	body := statemachine.Encode(nil, q)
	var mu sync.Mutex
	var asking sync.WaitGroup
	var anyWaivers bool
	answers := identity.Answers{}
	for _, addr := range addrs {
		for _, method := range methods {
			asking.Go(func() {
				var r identity.Report
				answer, err := s.cfg.Transport.Call(ctx, addr, method, body)
				if err == nil {
					_, err = r.UnmarshalMsg(answer)
				}
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					answers[addr], anyWaivers = r, anyWaivers || len(r.Waivers) > 0
				}
			})
		}
	}
	asking.Wait()
	if anyWaivers {
		s.changeWaivers(func(self identity.Self) identity.Waivers { return identity.HearWaivers(self, answers) })
	}
	return answers
}

// Addresses returns those of some members, those of the nodes named at start, and any more, without repeats.
func (s *Service) Addresses(members []meta.Node, more ...string) []string {
	addrs := slices.Concat(s.cfg.Join, more)
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	addrs = append(addrs, s.cfg.Addr)
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// Occupant returns the token of the store that answers at an address, or "".
func (s *Service) Occupant(ctx context.Context, addr string) string {
	redialling, cancel := context.WithTimeout(ctx, 3*RetryPause)
	defer cancel()
	for { // calls fail at once from a failed dial until the next, and that store may have started in between
		if r, answered := s.Ask(ctx, []string{addr})[addr]; answered || wait.For(redialling, RetryPause/4) != nil {
			return r.Token
		}
	}
}

// Sample shuffles some addresses, and returns up to sampleSize of them.
func Sample(addrs []string) []string {
	mathrand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(sampleSize, len(addrs))]
}
