package deltalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const commit = `{"commitInfo":{"operation":"WRITE"}}
{"protocol":{"minReaderVersion":1,"minWriterVersion":7,"writerFeatures":["invariants"]}}
{"metaData":{"id":"x","name":null,"format":{"provider":"parquet","options":{}},"schemaString":"{}","partitionColumns":[],"configuration":{"a":"b"}}}
{"txn":{"appId":"stream","version":3}}
{"cdc":{"path":"_change_data/c"}}
{"add":{"path":"a","partitionValues":{},"size":1,"modificationTime":2,"dataChange":false,"stats":"{}","tags":{"k":"v"}}}
{"add":{"path":"b","partitionValues":{},"size":1,"modificationTime":2,"dataChange":false}}
{"remove":{"path":"old","deletionTimestamp":4}}
{"remove":{"path":"new","deletionTimestamp":5}}
`

func snapshotOf(text string) *Snapshot {
	s := NewSnapshot()
	s.Apply(0, must.Get(DecodeCommit([]byte(text))))
	return s
}

func TestACheckpointHasItsSnapshot(t *testing.T) {
	s, again := snapshotOf(commit), NewSnapshot()
	file, last, err := s.Checkpoint(5)
	must.Do(err)
	must.Equal(t, "the hint", string(last), `{"version":0,"size":6}`+"\n")
	again.Apply(0, must.Get(DecodeCheckpoint(file)))
	delete(s.tombstones, "old")
	must.Equal(t, "the snapshot", fmt.Sprintf("%+v", again), fmt.Sprintf("%+v", s))
}

func TestOnlyATableWhoseRulesAreKnownIsWritable(t *testing.T) {
	must.Do(snapshotOf(commit).CheckWritable())
	for _, change := range [][2]string{
		{`"minReaderVersion":1`, `"minReaderVersion":2`}, {`"minWriterVersion":7`, `"minWriterVersion":5`}, {"invariants", "rowTracking"},
		{`"a":"b"`, `"delta.appendOnly":"true"`}, {`"a":"b"`, `"delta.constraints.c":"id > 0"`}, {`"metaData"`, `"other"`},
		{`"schemaString":"{}"`, `"schemaString":"{\"fields\":[{\"name\":\"x\",\"metadata\":{\"delta.invariants\":\"y\"}}]}"`},
	} {
		if snapshotOf(strings.Replace(commit, change[0], change[1], 1)).CheckWritable() == nil {
			t.Errorf("a table with %s is writable", change[1])
		}
	}
}

func TestSurvey(t *testing.T) {
	part := func(n int) string { return fmt.Sprintf("%s.checkpoint.%010d.%010d.parquet", Stem(1), n, 2) }
	for _, c := range []struct {
		names []string
		want  string
	}{
		{nil, "-1 [-1]"},
		{[]string{CommitName(0), CommitName(1), CheckpointName(1), CommitName(2), LastCheckpoint, Stem(3) + ".crc"}, "2 [1 -1]"},
		{[]string{CheckpointName(1)}, "1 [1]"},
		{[]string{CheckpointName(0), CommitName(0), CommitName(2)}, "2 []"},
		{[]string{part(1), CommitName(1), CommitName(2)}, "2 []"},
		{[]string{part(1), part(2), CommitName(2)}, "2 [1]"},
	} {
		latest, starts := Survey(c.names)
		var versions []int64
		for _, s := range starts {
			versions = append(versions, s.Version)
		}
		must.Equal(t, fmt.Sprint(c.names), fmt.Sprint(latest, versions), c.want)
	}
}

func FuzzDecode(f *testing.F) {
	file, _, _ := snapshotOf(commit).Checkpoint(0)
	f.Add(file)
	f.Add([]byte(commit))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, decode := range []func([]byte) ([]Action, error){DecodeCommit, DecodeCheckpoint} {
			if actions, err := decode(data); err == nil {
				s := NewSnapshot()
				s.Apply(0, actions)
				_ = s.CheckWritable()
				if _, _, err := s.Checkpoint(0); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
