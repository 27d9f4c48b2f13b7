package lake

import "testing"

const modelRuns, modelVersions = 3, 4

// A set of files has a bit for each. Run r's own is bit r, and the table begins with two others.
type fileSet uint8

// world is a bucket with one table, and runs that may each pause or die at any step. None has a claim, as if every check of one came too early.
type world struct {
	versions   [modelVersions]fileSet
	latest     int8
	stored     fileSet
	writtenFor [modelRuns + 2]int8
	runs       [modelRuns]modelRun
}

type modelRun struct {
	step    int8
	seen    int8    // the version that it has read
	draft   fileSet // what it would commit
	removes fileSet
}

type rules struct{ blindCommit, anyDraft, earlyRemoval bool }

// next returns what run r's next step can lead to.
func (w world) next(r int, broken rules) (all []world) {
	run := &w.runs[r]
	run.step++
	switch run.step {
	case 1: // reads the log, and is up to date or not
		run.seen = w.latest
		all = append(all, w)
		run.step = 3
	case 2: // goes on from another run's draft, or stores a file. It keeps any of the table's own.
		kept := w.versions[run.seen]
		for other := range modelRuns {
			if own := fileSet(1) << other; w.stored&own != 0 && (w.writtenFor[other] == run.seen+1 || broken.anyDraft) {
				run.draft = own | kept&(kept-1)
				all = append(all, w)
			}
		}
		w.stored, w.writtenFor[r], run.draft = w.stored|1<<r, run.seen+1, 1<<r
		all = append(all, w)
		run.draft |= kept
	case 3: // commits
		if run.seen == w.latest || broken.blindCommit {
			w.latest++
			w.versions[w.latest] = run.draft
		}
	case 4: // reads the log again
		run.seen, run.draft = w.latest, 0
	case 5: // lists the files
		for f, version := range w.writtenFor {
			live := w.versions[run.seen]&(1<<f) != 0
			if w.stored&(1<<f) != 0 && (isSpent(int64(version), int64(run.seen), live) || broken.earlyRemoval && !live) {
				run.removes |= 1 << f
			}
		}
	default: // removes one
		if run.removes == 0 {
			return nil
		}
		rest := run.removes & (run.removes - 1)
		w.stored, run.removes, run.step = w.stored&^(run.removes^rest), rest, 5
	}
	return append(all, w)
}

// explore reports whether the latest version always has all of its files.
func explore(broken rules) (states int, whole bool) {
	start := world{stored: 3 << modelRuns}
	start.versions[0] = start.stored
	seen := map[world]bool{start: true}
	for queue := []world{start}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if w.versions[w.latest]&^w.stored != 0 {
			return len(seen), false
		}
		for r := range modelRuns {
			for _, later := range w.next(r, broken) {
				if !seen[later] {
					seen[later], queue = true, append(queue, later)
				}
			}
		}
	}
	return len(seen), true
}

func TestNoOrderOfStepsLosesAFileOfTheLatestVersion(t *testing.T) {
	states, whole := explore(rules{})
	t.Log(states, "states")
	if !whole {
		t.Error("the latest version lacks a file")
	}
	for _, broken := range []rules{{blindCommit: true}, {anyDraft: true}, {earlyRemoval: true}} {
		if _, whole := explore(broken); whole {
			t.Errorf("the model does not miss a rule: %+v", broken)
		}
	}
}
