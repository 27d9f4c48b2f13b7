package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// pruner works beside the rounds. It proposes what to keep, and deletes only what an entry has already said is not needed.
type pruner struct {
	journal
	keep   time.Duration // zero for ever
	notify func(string)
	heads  chan entry // has the last entry, unless that has been seen

	mu       sync.Mutex
	proposal retention

	gone uint64 // no entry is left below this one; zero until the journal has been listed
}

// note is called by one goroutine only.
func (p *pruner) note(head entry) {
	select {
	case <-p.heads:
	default:
	}
	p.heads <- head
}

func (p *pruner) kept() retention {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.proposal
}

func (p *pruner) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case head := <-p.heads:
			err := p.propose(ctx, head, time.Now())
			if err == nil {
				err = p.deleteBelow(ctx, head.Needed)
			}
			if err != nil && ctx.Err() == nil {
				p.notify(fmt.Sprintf("could not prune, and will try again: %v", err))
			}
		}
	}
}

// propose finds the last instant at or before the horizon, which a restore at that time takes.
// The horizon goes by the earlier of two clocks, so that one which leaps ahead deletes nothing.
// While a source is missing, the last instant that has it stays too.
func (p *pruner) propose(ctx context.Context, head entry, now time.Time) error {
	if p.keep == 0 {
		return nil
	}
	if head.Time.Before(now) {
		now = head.Time
	}
	var before entry
	isLost := func(source string) bool {
		return before.hasSource(source) && slices.Contains(head.MissingSources, source)
	}
	oldest := max(head.Oldest, p.kept().Oldest)
	for number := oldest; number <= head.Number; number++ {
		e, err := p.read(ctx, number)
		switch {
		case isUnreachable(err):
			return err
		case err != nil || e.Takeover: // a damaged entry goes in its turn
		case number == oldest:
			before = e
		case e.Time.After(now.Add(-p.keep)), slices.ContainsFunc(e.MissingSources, isLost):
			return nil
		default:
			before = e
			p.mu.Lock()
			p.proposal = retention{e.Number, e.needs()}
			p.mu.Unlock()
		}
	}
	return nil
}

// deleteBelow deletes each entry after its files, so that the next run finds whatever a kill leaves.
func (p *pruner) deleteBelow(ctx context.Context, needed uint64) (err error) {
	var numbers []uint64
	if p.gone == 0 {
		numbers, err = p.list(ctx, 0)
	}
	for number := p.gone; p.gone != 0 && number < needed; number++ {
		numbers = append(numbers, number)
	}
	if err != nil {
		return err
	}
	err = each(ctx, numbers, func(ctx context.Context, number *uint64) error {
		if *number >= needed {
			return nil
		} else if err := p.Remove(ctx, filesOf(*number)); err != nil {
			return err
		}
		return p.Remove(ctx, entryName(*number))
	})
	if err == nil {
		p.gone = needed
	}
	return err
}
