package doublefaults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/whole"
)

// In each story, b is saved, takes writes with a while the third node hears nothing, and is put back once a is dead.
// To the third node, that looks like one of the sequences.
func TestNoOldDiskPassesForARestart(t *testing.T) {
	needLongStories(t)
	for name, story := range map[string]func(s *stage, third *whole.Machine) (putBack func()){
		"a folder is restored on the same boot": func(s *stage, third *whole.Machine) func() {
			s.Isolate(third)
			image := s.b.Image()
			return func() { s.b.PutFolderBack(image) }
		},
		"a disk is restored to a crash, after which the process restarted": func(s *stage, third *whole.Machine) func() {
			s.Isolate(third)
			s.b.Kill()
			image := s.b.Image()
			s.b.Start()
			return func() { s.b.PutFolderBack(image) }
		},
		"a disk is restored to a farewell that was used": func(s *stage, third *whole.Machine) func() {
			s.Export[0].PowerOff() // which leaves two witnesses, of which a is the first
			s.b.Stop()
			image := s.b.Image()
			s.Isolate(third)
			s.b.Start()
			return func() { s.b.PutBack(image) }
		},
		"a machine is restored with its memory, and the third node has restarted": func(s *stage, third *whole.Machine) func() {
			third.Kill()
			saved := s.b.Hibernate()
			s.b.Start()
			return func() { s.b.Wake(saved); third.Start() }
		},
		"a machine is restored with its memory, and the third node saw it restart": func(s *stage, third *whole.Machine) func() {
			saved := s.b.Hibernate()
			s.b.Start()
			time.Sleep(time.Second)
			s.Isolate(third)
			return func() { s.b.Wake(saved) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, whole.Options{Seed: *firstSeed, Storage: 3, Export: 1}, func(s *stage) {
				third := whole.Without(s.Storage, s.a, s.b)[0]
				putBack := story(s, third)
				s.mustCount(s.a, s.b)
				each(append(s.Export, s.a), (*whole.Machine).PowerOff)
				before := s.Logged(succession)
				putBack()
				s.Heal()
				s.b.Start()
				time.Sleep(15 * time.Second)
				s.mustNotForget(s.b, third)
				if s.Logged(succession) != before || s.counts(5*time.Second, s.b, third) {
					s.Fatalf("the old disk was taken for the latest")
				}
				s.Mend()
				s.AwaitWhole()
				s.mustNotForget(s.Storage...)
			})
		})
	}
}

// b goes on with a by a vouch, and without a succession, while the only witness of b's last word hears nothing. b is then put back beside that witness.
func TestAWordDoesNotOutlastARunThatWasVouchedFor(t *testing.T) {
	for name, story := range map[string]func(s *stage) (putBack func()){
		"a marker that the run could not replace": func(s *stage) func() {
			reveal := s.b.HideMemory()
			image := s.b.Image()
			return func() { reveal(); s.b.PutFolderBack(image) }
		},
		"a farewell that the run was not granted": func(s *stage) func() {
			s.b.Stop()
			image := s.b.Image()
			return func() { s.b.PutBack(image) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, whole.Options{Seed: *firstSeed, Storage: 3}, func(s *stage) {
				witness := s.a // the first, which is enough for a farewell
				s.a = whole.Without(s.Storage, witness, s.b)[0]
				putBack := story(s)
				s.Isolate(witness)
				s.b.Start()
				time.Sleep(2 * time.Second)
				s.VouchThrough(s.b)
				s.mustCount(s.a, s.b)
				s.a.PowerOff()
				before := s.Logged(succession)
				putBack()
				s.Heal()
				s.b.Start()
				time.Sleep(15 * time.Second)
				s.mustNotForget(s.b, witness)
				if s.Logged(succession) != before {
					s.Fatalf("the old disk was taken for the latest")
				}
				s.a.Start()
				s.Mend()
			})
		})
	}
}

// b's zone returns, and goes on with a's while the third hears nothing. One of its disks is then put back, and it meets only the third.
func TestAZoneWithAnOldDiskBreaksNoTieTwice(t *testing.T) {
	needLongStories(t)
	for old := range 2 {
		t.Run(fmt.Sprint("disk ", old), func(t *testing.T) {
			tell(t, whole.Options{Seed: *firstSeed, Storage: 6}, func(s *stage) {
				first, second := s.zoneOf(s.b), s.zoneOf(s.a)
				third := whole.Without(s.Storage, slices.Concat(first, second)...)
				each(first, (*whole.Machine).PowerOff)
				image := first[old].Image()
				time.Sleep(25 * time.Second)
				s.Isolate(third...)
				each(first, (*whole.Machine).Start)
				s.mustCount(second...)
				each(slices.Concat(first, second), (*whole.Machine).PowerOff)
				first[old].PutBack(image)
				s.Heal()
				each(first, (*whole.Machine).Start)
				time.Sleep(patience)
				s.mustNotForget(slices.Concat(first, third)...)
				s.Mend()
				s.AwaitWhole()
				s.mustNotForget(s.Storage...)
			})
		})
	}
}
