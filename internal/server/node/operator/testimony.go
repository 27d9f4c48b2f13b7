package operator

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// testify says what this node has that a lost meta group must be brought up to date with.
func (s *Service) testify() (*recovery.Testimony, error) {
	host, roster := s.cfg.Host(), s.cfg.Peers.Roster()
	self := slices.IndexFunc(roster.Members, func(n meta.Node) bool { return n.Token == s.cfg.Folder.Identity().Token })
	if host == nil || self < 0 {
		_, why := s.cfg.Directory.View()
		return nil, errors.Join(errors.New("its replicas have not started"), why)
	}
	t := &recovery.Testimony{Self: roster.Members[self], Members: roster.Members, LastNode: roster.Last, Term: s.cfg.Directory.Term(), Now: s.cfg.Clock.Stamp(0)}
	if view := s.cfg.Directory.Last(); view != nil {
		t.Catalogs = append(t.Catalogs, view.Catalog)
	}
	for _, r := range host.Replicas() {
		add := addRange
		if r == host.Replica(base.MetaRange) {
			applied, _ := host.Log.Group(base.MetaRange).Term(r.Progress()) // zero if the log has lost it
			add, t.Term = addMeta, max(t.Term, applied)
		}
		if err := add(t, r); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func addRange(t *recovery.Testimony, r *replica.Replica) error {
	described, replayed := route.Describe(r), r.ReplayAround(math.MaxUint64, ranges.Guessing{})
	if replayed == nil || described.Descriptor.Generation == 0 { // it has just been removed
		return nil
	}
	summary, err := ranges.Summarize(replayed.States)
	t.Replicas = append(t.Replicas, meta.Sighting{Range: described, Summary: summary})
	return err
}

func addMeta(t *recovery.Testimony, r *replica.Replica) (err error) {
	r.Inspect(func(m statemachine.Machine) {
		var applied meta.Catalog
		_, err = applied.UnmarshalMsg(statemachine.Encode(nil, &m.(*meta.Machine).Catalog))
		t.Catalogs = append(t.Catalogs, applied)
	})
	if replayed := r.Replay(); replayed != nil {
		t.Meta = recovery.Replica{Descriptor: r.Descriptor(), Term: replayed.Reached.Term, Index: replayed.Reached.Index, Stuck: recordsOf(replayed) == nil}
	}
	return err
}

// records are the meta group's, in memory.
type records map[string][]byte

// recordsOf returns nil unless the replica can apply all of its log, and read every record.
func recordsOf(replayed *replay.Result) records {
	if replayed == nil || replayed.Stuck {
		return nil
	}
	all := records{}
	for in := record.WholeSpace(statemachine.MetaSpace); in.Start < in.End; {
		page := replayed.Page(in)
		in.Start = page.Next
		if len(page.Tainted) > 0 {
			return nil
		}
		for i, key := range page.Keys {
			all[key] = page.Values[i]
		}
	}
	return all
}

func (all records) Get(key string) []byte        { return all[key] }
func (all records) Set(key string, value []byte) { all[key] = value }
func (all records) Delete(key string)            { delete(all, key) }

func (all records) DeleteRange(start, end string) {
	maps.DeleteFunc(all, func(key string, _ []byte) bool { return start <= key && key < end })
}

func (all records) Scan(start, end string, yield func(key, value []byte) bool) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(key string) bool { return key < start || key >= end })
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if !yield([]byte(key), all[key]) {
			return
		}
	}
}
