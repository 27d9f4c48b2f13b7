package store

import (
	"context"
	"errors"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// revealedSince is the first version that a folder can reach only after a start with [Store.revealDeletions].
const revealedSince base.Version = 7

// revealDeletions copies each file again that may have been [Store.Rewrite]'s work in release 0.5. That marked the file's
// deletions as obsolete, so readers would pass over them to the rows beneath. The database must not be open yet.
// A store of no known version, as in a rescue, may have such files too.
func (s *Store) revealDeletions() error {
	if s.cfg.Version != nil && s.cfg.Version() >= revealedSince {
		return nil
	}
	names, err := s.cfg.FS.List(s.cfg.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		if err := s.revealDeletionsOf(name); err != nil {
			return err
		}
	}
	return s.witness.swapRewritten()
}

// revealDeletionsOf leaves a file that is unfinished to Pebble, and one that is damaged to the repair that will rewrite it.
func (s *Store) revealDeletionsOf(name string) error {
	reader, err := s.openTable(context.Background(), s.rereading(), name)
	if err != nil {
		return unlessDamage(err)
	}
	format, formatErr := reader.TableFormat()
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err := errors.Join(formatErr, err, reader.Close()); err != nil {
		return unlessDamage(err)
	}
	isCopy := properties.FilterPolicyName == "" // every other file has a filter
	if !isCopy || properties.NumDeletions == properties.NumRangeDeletions {
		return nil
	}
	if err := s.cfg.FS.MkdirAll(s.cfg.importDir(), 0o700); err != nil {
		return err
	}
	return s.prepareCopy(name, s.copyOptions(format), func(skipped []statemachine.Interval) bool { return len(skipped) == 0 })
}
