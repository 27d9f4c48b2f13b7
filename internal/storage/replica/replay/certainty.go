package replay

import (
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// mostVersions bounds those that are kept of an unsure row: its first, and its latest.
const mostVersions = 8

// Unsure is a row of which a replica cannot tell what it has become.
type Unsure struct {
	Key string
	// Versions has records that it may have, in the order of the log. It may also be absent.
	Versions [][]byte
	// Last is the last entry that may have changed it.
	Last raftlog.Position
}

func (u *Unsure) add(version []byte) {
	if version == nil || len(u.Versions) > 0 && slices.Equal(version, u.Versions[len(u.Versions)-1]) {
		return
	}
	if u.Versions = append(u.Versions, version); len(u.Versions) > mostVersions {
		u.Versions = slices.Delete(u.Versions, 1, 2)
	}
}

// lenientStore takes a record that it cannot read to be absent, and follows what comes of that guess.
type lenientStore struct {
	*machinestore.Store
	unsure   map[string]*Unsure
	derived  map[string]bool // the rows whose next write builds on an unsure version
	locked   map[string]bool // the rows that a prepare has locked on a guess
	outcomes []string        // the records of those that were guessed

	// These are of one command.
	missed   bool              // it has met a bad block
	blind    map[string]bool   // the records that it read, and that are unreadable or unsure
	replaced map[string][]byte // the rows and outcomes that it wrote, as they were
}

func newLenientStore(b *store.Buffer) *lenientStore {
	return &lenientStore{
		Store:  &machinestore.Store{Buffer: b, OnBadBlock: func(error) {}},
		unsure: map[string]*Unsure{}, derived: map[string]bool{}, locked: map[string]bool{}, blind: map[string]bool{}, replaced: map[string][]byte{},
	}
}

func isRow(key string) bool     { return strings.HasPrefix(key, statemachine.RowSpace) }
func isOutcome(key string) bool { return strings.HasPrefix(key, statemachine.RepeatSpace) }

func (s *lenientStore) Get(key string) []byte {
	value, err := s.TryGet(key)
	if err != nil || s.unsure[key] != nil {
		s.blind[key], s.missed = true, s.missed || err != nil
	}
	return value
}

func (s *lenientStore) readable(key string) []byte {
	value, _ := s.TryGet(key) // nil if it is in a bad block
	return value
}

func (s *lenientStore) Set(key string, value []byte) {
	if _, again := s.replaced[key]; !again && (isRow(key) || isOutcome(key)) {
		s.replaced[key] = s.readable(key)
	}
	s.Store.Set(key, value)
}

func (s *lenientStore) Delete(key string) { s.Set(key, nil) }

// begin comes before each command.
func (s *lenientStore) begin() {
	s.missed, s.blind, s.replaced = false, map[string]bool{}, map[string][]byte{}
}

// judge comes after each command. It reports whether that may have gone otherwise on a sound replica.
func (s *lenientStore) judge(f statemachine.Footprint, at raftlog.Position) (guessed bool) {
	mayRepeat := slices.ContainsFunc(slices.Collect(maps.Keys(s.blind)), isOutcome)
	guessed = slices.ContainsFunc(f.Writes, func(w statemachine.Touch) bool {
		switch f.Fate {
		case statemachine.Postponed:
			return s.blind[w.Key]
		case statemachine.Blocked:
			return s.locked[w.Key]
		default:
			return w.Tests && (s.blind[w.Key] || mayRepeat)
		}
	})
	if f.Fate == statemachine.Accepted {
		prepares := len(s.replaced) == 0
		for _, w := range f.Writes {
			s.derived[w.Key], s.locked[w.Key] = w.Derives && s.blind[w.Key], s.locked[w.Key] || guessed && prepares
		}
		guessed = guessed && !prepares // a commit will show that its conditions held
	}
	if guessed {
		s.doubt(f.Writes, at)
	}
	for key := range s.replaced {
		switch delete(s.locked, key); {
		case guessed && isOutcome(key):
			s.outcomes = append(s.outcomes, key)
		case guessed:
		case s.derived[key]:
			s.doubt([]statemachine.Touch{{Key: key}}, at)
		default:
			delete(s.unsure, key)
		}
	}
	return guessed
}

// doubt notes that some writes of the present command may or may not have been made.
func (s *lenientStore) doubt(writes []statemachine.Touch, at raftlog.Position) {
	for _, w := range writes {
		u := s.unsure[w.Key]
		if u == nil {
			u = &Unsure{Key: w.Key}
			s.unsure[w.Key] = u
			before, written := s.replaced[w.Key]
			if !written {
				before = s.readable(w.Key)
			}
			u.add(before)
		}
		if _, written := s.replaced[w.Key]; written {
			w.Record = s.readable(w.Key)
		}
		u.add(w.Record)
		u.Last = at
	}
}

// end takes back the guessed outcomes, and returns the unsure rows in order.
func (s *lenientStore) end() (rows []Unsure) {
	for _, key := range s.outcomes {
		s.Store.Delete(key)
	}
	for _, key := range slices.Sorted(maps.Keys(s.unsure)) {
		rows = append(rows, *s.unsure[key])
	}
	return rows
}

// Sift is [Result.Page] for a recovery. The unsure rows come apart from the page, whose doubts are only those of the bad blocks themselves.
func (m *Result) Sift(in statemachine.Interval) (page store.Page, unsure []Unsure) {
	all := m.unsaved.Page(in, wire.PageBytes)
	page = store.Page{Doubtful: all.Doubtful, Deleted: all.Deleted, Next: all.Next}
	find := func(key string) (int, bool) {
		return slices.BinarySearchFunc(m.unsure, key, func(u Unsure, key string) int { return strings.Compare(u.Key, key) })
	}
	room := wire.PageBytes
	for i, _ := find(in.Start); i < len(m.unsure) && m.unsure[i].Key < page.Next; i++ {
		if room <= 0 {
			page.Next = m.unsure[i].Key
			break
		}
		unsure, room = append(unsure, m.unsure[i]), room-len(m.unsure[i].Key)
		for _, version := range m.unsure[i].Versions {
			room -= len(version)
		}
	}
	first, _ := find(in.Start)
	for i, key := range all.Keys {
		switch at, found := find(key); {
		case key >= page.Next:
		case !found:
			page.Keys, page.Values = append(page.Keys, key), append(page.Values, all.Values[i])
		case !slices.ContainsFunc(m.unsure[at].Versions, func(v []byte) bool { return slices.Equal(v, all.Values[i]) }): // from beneath a bad block
			unsure[at-first].Versions = slices.Concat(all.Values[i:i+1], m.unsure[at].Versions)
		}
	}
	page.Shadowed = m.unsaved.Shadowed(page)
	for _, key := range m.unsaved.Shadowed(store.Page{Keys: all.Deleted, Doubtful: all.Doubtful}) { // a bad block may have written it again
		if _, found := find(key); !found {
			unsure = append(unsure, Unsure{Key: key, Last: m.Reached})
		}
	}
	slices.SortFunc(unsure, func(a, b Unsure) int { return strings.Compare(a.Key, b.Key) })
	return page, unsure
}
