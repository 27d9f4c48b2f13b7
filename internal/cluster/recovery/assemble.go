package recovery

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Assembly makes the state and the records of a recovered range.
type Assembly struct {
	Stretches []Stretch
	Read      Reader
	State     *ranges.Rebuild
	// Set gets the rows in order, and then the outcomes by which repeats are known.
	Set func(key string, value []byte) error
	// SetAside gets the versions of the rows that a bad block leaves tainted.
	SetAside func(value []byte) error
}

// Run reads all of the stretches. A key's prepared writes come from the same replica as its row, since they build on that.
func (a Assembly) Run() error {
	var replicas []*Replica
	for _, s := range a.Stretches {
		for _, c := range s.Replicas {
			if !slices.Contains(replicas, c) {
				replicas = append(replicas, c)
			}
		}
	}
	for _, c := range replicas {
		var err error
		if c.locked, err = ranges.LockedRows(c.States); err != nil {
			return err
		}
	}
	sources, err := a.copyRows()
	if err != nil {
		return err
	}
	for _, c := range replicas {
		best := func(key base.Key) bool {
			return slices.ContainsFunc(a.Stretches, func(s Stretch) bool { return s.Contains(key) && len(s.Replicas) > 0 && s.Replicas[0] == c })
		}
		for _, state := range c.States {
			if err := a.State.Inherit(state, best, func(key base.Key) bool { return sources[key] == c }); err != nil {
				return err
			}
		}
	}
	return a.copyOutcomes()
}

// copyRows returns the replicas from which to take the prepared writes.
func (a Assembly) copyRows() (map[base.Key]*Replica, error) {
	sources := map[base.Key]*Replica{}
	for _, s := range a.Stretches {
		read := func(c *Replica, start, end string) (Page, error) {
			page, err := a.Read(c, start, end)
			page.Checked = page.Checked || !c.isTainted(s.Start)
			return page, err
		}
		in := ranges.RowsOf(s.Span)
		err := merge(read, s.Sources(), len(s.Ahead), in.Start, in.End, ranges.IsLater, func(record string, c choice) error {
			key := base.Key(record[len(statemachine.RowSpace):])
			if c.from.locks(record) {
				sources[key] = c.from
				if c.unknown {
					a.State.LeaveOut(key)
				}
			}
			if !c.unknown && len(c.versions) > 0 {
				a.State.AddRow([]byte(record), c.versions[0])
				return a.Set(record, c.versions[0])
			}
			for _, value := range c.versions {
				if err := a.SetAside(value); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return sources, nil
}

func (a Assembly) copyOutcomes() error {
	set := func(key string, c choice) error { return a.Set(key, c.versions[0]) }
	for _, prefix := range a.State.OutcomePrefixes() {
		for _, s := range a.Stretches {
			// An outcome is written once, so any replica will do, and those of a damaged one may be in a bad block.
			sources := s.downTo(func(c *Replica) bool { return !c.Damaged })
			if err := merge(a.Read, sources, 0, prefix+string(s.Start), prefix+string(s.End), func(_, _ []byte) bool { return false }, set); err != nil {
				return err
			}
		}
	}
	return nil
}
