package meta

import (
	"iter"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// clockSet has a bit for each voter.
type clockSet uint

// readClocks returns the clocks that are heard at some time after noon. The first few are out by some skews.
func readClocks(voters int, heard clockSet, after time.Duration, skews ...time.Duration) WallClocks {
	w := WallClocks{Voters: voters}
	for i := range voters {
		reading := noon.Add(after)
		if i < len(skews) {
			reading = reading.Add(skews[i])
		}
		if place, _ := slices.BinarySearchFunc(w.Readings, reading, time.Time.Compare); heard>>i&1 != 0 {
			w.Readings, w.Nodes = slices.Insert(w.Readings, place, reading), slices.Insert(w.Nodes, place, base.NodeID(i+1))
		}
	}
	return w
}

// everyReading yields the clocks of each majority, with each choice of errors for fewer than half of the voters.
func everyReading(voters int, after time.Duration) iter.Seq2[WallClocks, [2]time.Duration] {
	errors := []time.Duration{0, -30 * time.Second, 30 * time.Second, -90 * time.Minute, 90 * time.Minute}
	return func(yield func(WallClocks, [2]time.Duration) bool) {
		for heard := range clockSet(1) << voters {
			for i := 0; bits.OnesCount(uint(heard)) > voters/2 && i < map[int]int{3: 5, 5: 25}[voters]; i++ {
				skews := [2]time.Duration{errors[i%5], errors[i/5]}
				if !yield(readClocks(voters, heard, after, skews[:]...), skews) {
					return
				}
			}
		}
	}
}

// grantedUnder returns a machine with an export and an old secret, each for an hour from some clocks' reading.
func grantedUnder(w WallClocks) *Machine {
	early, late := w.Readings[(len(w.Readings)-1)/2], w.Readings[len(w.Readings)/2]
	deadline, expiry, leeway := base.Time(time.Hour), early.Add(time.Hour), late.Sub(early)
	x, m := w.expiries(early, leeway, time.Hour), &Machine{State: State{Format: ExpiriesSince}}
	m.Catalog.Exports = []Export{{Deadline: deadline, ExpiresAt: expiry, Leeway: leeway, Expiries: x}}
	m.Catalog.Keys = []Key{{OldSecrets: []OldSecret{{Deadline: deadline, ExpiresAt: late.Add(time.Hour), Expiries: w.expiries(late, 0, time.Hour)}}}}
	return m
}

func TestNoMinorityOfClocksLengthensOrEndsALease(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, voters := range []int{3, 5} {
		for before, was := range everyReading(voters, 0) {
			for _, outage := range []time.Duration{0, time.Hour - 10*time.Second, time.Hour + 10*time.Second, 2 * time.Hour} {
				for after, is := range everyReading(voters, outage) {
					m := grantedUnder(before)
					m.walls, m.passed = after, after.Passed()
					m.crossGap(1, Uncounted)
					m.settleExpiries()
					e, key, over := &m.Catalog.Exports[0], &m.Catalog.Keys[0], outage > time.Hour
					old := key.OldSecrets[0]
					served, ended := !e.LapsesBy(0, after), m.hasPassed(e.ExpiresAt.Add(e.Leeway), e.Expiries)
					opens, closed := !key.SecretMayEndBy(0, after, 0), m.hasPassed(old.ExpiresAt, old.Expiries)
					certain := was == is && len(after.Readings) == voters
					if over && (served || opens) || !over && (ended || closed) || certain && (served == ended || opens == closed) {
						t.Fatalf("granted under %v, and after %v under %v: served %v, ended %v, opens %v, closed %v", before, outage, after, served, ended, opens, closed)
					}
				}
			}
		}
	}
}

func TestAnExportGoesByItsSnapshotsExpiriesToo(t *testing.T) {
	split := readClocks(3, 0b011, 0, 90*time.Minute)
	named := Snapshot{Deadline: base.Time(time.Hour), ExpiresAt: noon.Add(time.Hour), Leeway: 90 * time.Minute, CrossedGap: true, Expiries: split.expiries(noon, 0, time.Hour)}
	e := Export{Deadline: base.Time(8 * time.Hour), ExpiresAt: noon.Add(8 * time.Hour)}
	e.endWith(&named)
	must.Equal(t, "lapsed within the snapshot's hour, and after it",
		[]bool{e.LapsesBy(0, readClocks(3, 0b111, time.Minute)), e.LapsesBy(0, readClocks(3, 0b111, 2*time.Hour))}, []bool{false, true})
}

func TestALeaderThatHasYetToSetItsClockSettlesNoLease(t *testing.T) {
	m, after := grantedUnder(readClocks(3, 0b011, 0, 90*time.Minute)), readClocks(3, 0b111, 2*time.Hour)
	m.Apply(2, statemachine.Encode(nil, &Command{Walls: &after, Passed: after.Passed()}))
	m.Apply(2, statemachine.Encode(nil, &Command{Walls: &after, Passed: after.Passed(), Now: 1, Gap: Uncounted}))
	must.Equal(t, "the export and the old secret are refused",
		[]bool{m.Catalog.Exports[0].LapsesBy(m.Now, after), m.Catalog.Keys[0].SecretMayEndBy(m.Now, after, 0)}, []bool{true, true})
}
