package identity

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The model has one node, an image of its disk, a meta leader, and a witness that hears both. Runs are numbered by a clock that does not go back.
// A witness that loses power is left as one that never heard what it had not saved, and any mark may go unheard.

const (
	modelRuns = 3
	runLength = 2 // the Seqs that a run can use. The first is its number.
)

// seqSet is the truth against which marks and gaps are judged.
type seqSet uint32

// byRun has a Seq for each run, or zero.
type byRun [modelRuns + 1]uint8

func (b byRun) marks() (m base.Marks) {
	for run, seq := range b {
		m.Raise(base.Mark{Run: uint64(run * runLength), Seq: uint64(seq)})
	}
	return m
}

type modelDisk struct {
	seq, madeUp uint8
	skippedFrom byRun
	has         seqSet
}

type modelWitness struct {
	marks byRun
	heard seqSet
}

type witnessWorld struct {
	run         uint8
	disk, image modelDisk
	led         base.Mark // the leader's highest
	ledMadeUp   uint8     // from the last heartbeat, which may be of an earlier run
	witness     modelWitness
}

// hearing is how a witness takes in a mark.
type hearing func(m *base.Marks, mark base.Mark, madeUp uint64)

func (w witnessWorld) next(hear hearing) map[string]witnessWorld {
	all := map[string]witnessWorld{}
	step := func(name string, possible bool, change func(*witnessWorld)) {
		if after := w; possible {
			change(&after)
			all[name] = after
		}
	}
	reach := func(w *witnessWorld, seq uint8) { w.disk.seq, w.disk.has = seq, w.disk.has|1<<seq }
	start := func(w *witnessWorld) {
		w.run++
		w.disk.skippedFrom[w.run] = w.disk.seq
		reach(w, w.run*runLength)
	}
	tell := func(w *witnessWorld, mark base.Mark, madeUp uint8) {
		marks := w.witness.marks.marks()
		hear(&marks, mark, uint64(madeUp))
		w.witness = modelWitness{heard: w.witness.heard | 1<<mark.Seq}
		for _, m := range marks {
			w.witness.marks[m.Run/runLength] = uint8(m.Seq)
		}
	}
	now := base.Mark{Run: uint64(w.run * runLength), Seq: uint64(w.disk.seq)}
	canWrite, canStart := (w.disk.seq+1)%runLength != 0, w.run < modelRuns
	step("write", canWrite, func(w *witnessWorld) { reach(w, w.disk.seq+1) })
	step("make up", canWrite, func(w *witnessWorld) { reach(w, w.disk.seq+1); w.disk.madeUp = w.disk.seq })
	step("image", true, func(w *witnessWorld) { w.image = w.disk })
	step("restart", canStart, start)
	step("put back", canStart, func(w *witnessWorld) { w.disk = w.image; start(w) })
	step("swap disks", canStart, func(w *witnessWorld) { w.disk, w.image = w.image, w.disk; start(w) })
	step("frame to the leader", true, func(w *witnessWorld) { w.led = now })
	step("heartbeat", true, func(w *witnessWorld) { w.led, w.ledMadeUp = now, w.disk.madeUp })
	step("frame", true, func(w *witnessWorld) { tell(w, now, 0) })
	step("briefing", w.led.Seq != 0, func(w *witnessWorld) { tell(w, w.led, w.ledMadeUp) })
	return all
}

// flaw compares what the node would conclude from the witness with the truth.
func (d modelDisk) flaw(w modelWitness) string {
	roster, marks := rosterOf(1, 2), w.marks.marks()
	self, report := selfOf(starting(1, roster)), serving(2, roster)
	self.Seq, report.SeenByRun = uint64(d.seq), marks.Seqs()
	for _, gap := range d.skippedFrom.marks() {
		self.Skipped.InQuorum = append(self.Skipped.InQuorum, [2]uint64{gap.Seq, gap.Run})
	}
	switch found, lacks := Testify(self, answersOf(report)).Forgot > uint64(d.madeUp), (w.heard&^d.has)>>d.madeUp != 0; {
	case lacks && !found:
		return "the witness has forgotten"
	case found && !lacks:
		return "a sound disk looks old"
	}
	return ""
}

// searchWitnesses returns a shortest history that ends in a flaw, if there is one.
func searchWitnesses(hear hearing) (states int, flaw string) {
	type arrival struct {
		from int
		step string
	}
	type encounter struct {
		modelDisk
		modelWitness
	}
	first := modelDisk{seq: runLength, has: 1 << runLength}
	worlds, arrivals := []witnessWorld{{run: 1, disk: first, image: first}}, []arrival{{}}
	seen, judged := map[witnessWorld]bool{worlds[0]: true}, map[encounter]bool{}
	for i := 0; i < len(worlds); i++ {
		w := worlds[i]
		if e := (encounter{w.disk, w.witness}); !judged[e] {
			judged[e], flaw = true, w.disk.flaw(w.witness)
			if flaw != "" {
				for ; i > 0; i = arrivals[i].from {
					flaw = arrivals[i].step + ", " + flaw
				}
				break
			}
		}
		for step, after := range w.next(hear) {
			if !seen[after] {
				seen[after], worlds, arrivals = true, append(worlds, after), append(arrivals, arrival{i, step})
			}
		}
	}
	return len(worlds), flaw
}

func TestAWitnessShowsADiskToBeOldExactlyIfItLacksSomethingThatTheWitnessHeard(t *testing.T) {
	states, flaw := searchWitnesses(func(m *base.Marks, mark base.Mark, madeUp uint64) {
		m.Raise(mark)
		m.Release(mark, madeUp)
	})
	t.Log(states, "states")
	must.Equal(t, "the flaw", flaw, "")
}

func TestAWitnessThatKeepsLessForgets(t *testing.T) {
	keep := func(runs int) hearing {
		return func(m *base.Marks, mark base.Mark, _ uint64) {
			m.Raise(mark)
			*m = (*m)[max(len(*m)-runs, 0):]
		}
	}
	for name, hear := range map[string]hearing{
		"one mark":                     keep(1),
		"and the one that it overtook": keep(2),
		"nothing below what the node has made up in any run": func(m *base.Marks, mark base.Mark, madeUp uint64) {
			for m.Raise(mark); (*m)[0].Seq < madeUp; {
				*m = (*m)[1:]
			}
		},
	} {
		_, flaw := searchWitnesses(hear)
		t.Log(name, "-", flaw)
		must.Equal(t, name, strings.HasSuffix(flaw, "the witness has forgotten"), true)
	}
}
