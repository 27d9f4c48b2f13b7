package store

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Versions returns about so many bytes of every version that the files have of an interval's records, also the files
// of the archives, and the key at which to go on. It passes over what it cannot read, even on a store that counts as sound.
func (s *Store) Versions(in statemachine.Interval, room int) (candidates []recordsum.Candidate, next string) {
	add := func(files *Store) {
		m := files.mergeFilesLike(merger{in: in, keepsAll: true}, room)
		candidates, in.End = append(candidates, m.all...), m.in.End
	}
	add(s)
	s.archive.Lock()
	defer s.archive.Unlock()
	all, err := s.cfg.archives()
	s.check(err)
	for _, k := range all {
		if err := k.read(s, add); err != nil {
			s.cfg.Logger.Warn("could not read the store as it was before a salvage", "error", err)
		}
	}
	return slices.DeleteFunc(candidates, func(c recordsum.Candidate) bool { return c.Key >= in.End }), in.End
}
