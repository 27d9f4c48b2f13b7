package peers

import (
	"context"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// waivers holds the latest that a process has. The folder's lag if the disk is full.
type waivers struct {
	changing sync.Mutex
	mu       sync.Mutex
	latest   identity.Waivers
	token    string   // of the store that those belong to, which may have been set aside since
	settling sync.Map // the addresses that [Service.Settle] is asking
}

// Waivers returns the latest that the node has. The caller must not change them.
func (s *Service) Waivers() identity.Waivers {
	s.waivers.mu.Lock()
	defer s.waivers.mu.Unlock()
	return s.latestWaivers()
}

// latestWaivers needs s.waivers.mu.
func (s *Service) latestWaivers() identity.Waivers {
	if id := s.cfg.Folder.Identity(); s.waivers.latest == nil || s.waivers.token != id.Token {
		return id.Waivers
	}
	return s.waivers.latest
}

// TakeWaivers takes in some more.
func (s *Service) TakeWaivers(more identity.Waivers) {
	s.changeWaivers(func(self identity.Self) identity.Waivers { return self.WithWaivers(more) })
}

func (s *Service) changeWaivers(change func(identity.Self) identity.Waivers) {
	log := s.cfg.Log()
	if log == nil || s.cfg.Folder.Identity().Node == 0 {
		return
	}
	s.waivers.changing.Lock()
	defer s.waivers.changing.Unlock()
	self := s.factsWith(log)
	next := change(self)
	if next.Equal(self.Waivers) {
		return
	}
	if err := s.cfg.Folder.Update(func(id *folder.Identity) { id.Waivers = next }); err != nil {
		s.cfg.Logger.Warn("could not record which nodes the cluster went on without", "error", err)
	}
	s.waivers.mu.Lock()
	s.waivers.latest, s.waivers.token = next, self.Token
	s.waivers.mu.Unlock()
	if why := next.Objection(); why != "" && self.Waivers.Objection() == "" {
		s.cfg.Directory.Refuse(why)
		s.cfg.Logger.Error("this node does not serve", "reason", why)
	}
	s.cfg.Transport.HangUp(next.Awaits)
}

// Tell is [Service.AskEveryWay], and each member that answers has first taken in some waivers.
func (s *Service) Tell(ctx context.Context, addrs []string, waivers identity.Waivers) identity.Answers {
	q, id := s.question(), s.cfg.Folder.Identity()
	q.News = &news{Lineage: id.LineageName, Token: id.Token, Waivers: waivers}
	return s.ask(ctx, q, addrs, route.MethodReport, route.MethodWitness)
}

// hearNews is the other end of [Service.Tell].
func (s *Service) hearNews(q question) {
	id := s.cfg.Folder.Identity()
	if q.News == nil || q.Cluster != id.Cluster || q.News.Lineage != id.LineageName && !slices.Contains(id.Ancestors, q.News.Lineage) {
		return
	}
	told, refuted := q.News.Waivers, q.News.Waivers.Of(identity.Refuted)
	if roster := s.Roster(); q.News.Lineage != id.LineageName || roster.Excludes(q.Node, q.News.Token) || len(refuted) > 0 && !roster.Has(q.News.Token) {
		told = refuted.Among(s.Waivers()) // it may be of another history, whose own waivers must not stop this one
	}
	s.TakeWaivers(told)
	if told.Awaits(id.Node) {
		s.callers.put(q.Addr)
	}
}

// Settle has a node that some waiver awaits compare its marks, in the background. If it passes, it is admitted from then on.
func (s *Service) Settle(addr string) {
	if _, already := s.waivers.settling.LoadOrStore(addr, nil); !already {
		go func() {
			defer s.waivers.settling.Delete(addr)
			s.Tell(s.life, []string{addr}, s.Waivers())
			_ = wait.For(s.life, RetryPause) // the call itself has it refused again
		}()
	}
}
