package backup

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func second(n int) time.Time { return time.Unix(int64(n), 0).UTC() }

// journalOf writes an entry for each of some times, which are due ten seconds apart. Zero stands for a takeover.
func journalOf(t *testing.T, seconds ...int) journal {
	j := journal{diskAt(t.TempDir()), "b"}
	must.Do(j.Prepare(t.Context(), draftsFolder))
	w := writer{journal: j, last: entry{Backup: j.id}}
	settings, _, err := wrap(continuousFormat, struct{}{})
	must.Do(err)
	for _, n := range seconds {
		e := w.last.takeover("w")
		if n != 0 {
			e = w.last.successor("w")
			e.moment = moment{second(n), 10 * time.Second}
			e.Settings = settingsFile{e.mark(), must.Get(writeFileOf(t.Context(), j.store, filesOf(e.Number)+"settings", settings))}
			e.retain(retention{})
		}
		must.Do(w.append(t.Context(), e))
	}
	return j
}

func (j journal) wantFound(t *testing.T, answers map[int]string) {
	t.Helper()
	for n, want := range answers {
		at := second(n)
		if n == 0 {
			at = time.Time{}
		}
		e, err := j.find(t.Context(), at, func(string) {})
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint("at ", e.Time.Unix())
		}
		if !strings.Contains(got, want) {
			t.Errorf("at %d it gives %q, and should give %q", n, got, want)
		}
	}
}

func TestARestoreTakesOnlyAnInstantThatCoversItsTime(t *testing.T) {
	j := journalOf(t, 0, 100, 110, 125, 0, 141, 151, 0)
	j.wantFound(t, map[int]string{
		0: "at 151", 99: "before the backup's first", 100: "at 100", 109: "at 100", 124: "at 110", 135: "at 125", 136: "in a gap", 141: "at 141", 161: "at 151", 162: "after the backup's last",
	})
	must.Equal(t, "the spans", fmt.Sprint(must.Get(j.verify(t.Context(), nil)).Spans), fmt.Sprint([]Span{{second(100), second(125), 3, nil}, {second(141), second(151), 2, nil}}))
	journalOf(t, 0, 0).wantFound(t, map[int]string{0: "no instant yet", 5: "no instant yet"})
}

func TestALostEntryIsNeverPassedOver(t *testing.T) {
	j := journalOf(t, 0, 100, 110, 120, 130, 140)
	must.Do(j.Remove(t.Context(), entryName(3), entryName(6)))
	j.wantFound(t, map[int]string{0: "6.json is missing", 131: "6.json is missing", 130: "at 130", 125: "at 120", 115: "3.json is missing", 101: "3.json is missing", 100: "at 100"})
}

func TestASearchGoesBackThroughManyEntries(t *testing.T) {
	seconds := []int{0}
	for i := range entriesAtOnce + 5 {
		seconds = append(seconds, 100+10*i)
	}
	journalOf(t, seconds...).wantFound(t, map[int]string{99: "before the backup's first", 105: "at 100", 145: "at 140", 155: "at 150", 165: "at 160"})
}

func TestAClockThatStepsBackHidesNoEarlierInstant(t *testing.T) {
	journalOf(t, 0, 100, 110, 120, 150, 5, 0, 15, 180, 190).wantFound(t, map[int]string{
		0: "at 190", 4: "before the backup's first", 6: "at 5", 99: "in a gap", 100: "at 100", 115: "at 110", 140: "in a gap", 160: "at 150", 161: "in a gap", 185: "at 180",
	})
	journalOf(t, 0, 100, 110, 120, 130, 95).wantFound(t, map[int]string{0: "at 95", 100: "at 95", 125: "at 120", 140: "at 130", 141: "after the backup's last"})
}

func TestAClockThatLeapsAheadPrunesNothing(t *testing.T) {
	j := journalOf(t, 0, 100, 110, 120, 130, 9000)
	head := must.Get(j.head(t.Context()))
	p := pruner{journal: j, keep: 25 * time.Second}
	must.Do(p.propose(t.Context(), head, second(140)))
	must.Equal(t, "what is kept if the cluster's clock has leapt", p.kept(), retention{3, 3})
	p = pruner{journal: j, keep: 25 * time.Second}
	must.Do(p.propose(t.Context(), must.Get(j.read(t.Context(), 5)), second(9000)))
	must.Equal(t, "what is kept if this machine's has", p.kept(), retention{})
}

func FuzzEntry(f *testing.F) {
	f.Add([]byte(`{"backup":"b","number":1,"oldest":1,"needed":1,"settings":{"entry":1,"file":"x"},"tables":[{"name":"t","base":{"entry":1},"copy":{"parts":[{}]}}]}`))
	f.Add([]byte(`{"backup":"b","number":1,"tables":[{"name":"t"}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		j := journalOf(t, 0)
		if !json.Valid(content) {
			return
		}
		must.Do(writeJSON(t.Context(), j.store, entryName(1), continuousFormat, json.RawMessage(content)))
		if e, err := j.find(t.Context(), time.Time{}, func(string) {}); err == nil {
			_, _ = j.manifestAt(t.Context(), e, func(string) bool { return true })
		}
		if _, err := j.verify(t.Context(), nil); err == nil {
			t.Error("an entry passes without its files")
		}
	})
}

func TestARunKeepsWhatTheLastOneKept(t *testing.T) {
	const long = 90 * 24 * time.Hour
	recorded := entry{Terms: terms{Every: time.Second, Keep: long, LeaseSeconds: 7}, retention: retention{1, 1}}
	must.Equal(t, "a new backup", must.Get(terms{}.after(&entry{})), terms{Every: DefaultInterval, Keep: DefaultKeep})
	must.Equal(t, "a run without flags", must.Get(terms{}.after(&recorded)), recorded.Terms)
	must.Equal(t, "a run with one", must.Get(terms{Keep: time.Hour}.after(&recorded)), terms{Every: time.Second, Keep: time.Hour, LeaseSeconds: 7})
	if _, err := (terms{Every: 2 * long}).after(&recorded); err == nil {
		t.Error("an interval may be longer than what is kept")
	}

	j := journalOf(t, 0, 100, 110, 1e8) // as release 0.6 wrote it
	head := must.Get(j.head(t.Context()))
	unknown := must.Get(terms{}.after(&head))
	p := pruner{journal: j, keep: unknown.Keep}
	must.Do(p.propose(t.Context(), head, second(1e8)))
	must.Equal(t, "the interval, and what may go", []any{unknown.Every, p.kept()}, []any{10 * time.Second, retention{}})
}

func TestAnEntryOfRelease06IsOfTheClusterThatHasHeardOfItsRound(t *testing.T) {
	e := entry{Round: 9}
	must.Equal(t, "a clone from round 8, and the original", []bool{e.isOf("clone", 8), e.isOf("original", 9)}, []bool{false, true})
}

func TestTheLastInstantOfAMissingSourceIsNotPruned(t *testing.T) {
	w := writer{journal: journalOf(t, 0)}
	w.last = must.Get(w.read(t.Context(), 1))
	proposal := func(missing ...string) retention {
		e := w.last.successor("w")
		e.Time, e.Settings.Entry, e.MissingSources = second(100*int(e.Number)), e.Number, missing
		if !slices.Contains(missing, "bank") {
			e.Tables = []link{{Base: e.mark(), Source: &client.SourcePosition{Name: "bank"}}}
		}
		e.retain(retention{})
		must.Do(w.append(t.Context(), e))
		p := pruner{journal: w.journal, keep: time.Second}
		must.Do(p.propose(t.Context(), e, e.Time))
		return p.kept()
	}
	for _, missing := range [][]string{nil, {"new"}, {"bank", "new"}} {
		proposal(missing...)
	}
	must.Equal(t, "what is kept while it is missing", proposal("bank", "new"), retention{3, 3})
	must.Equal(t, "and once it is back", proposal("new"), retention{5, 5})
}
