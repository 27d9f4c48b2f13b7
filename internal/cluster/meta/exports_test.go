package meta

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARepeatFindsItsExportByTheStemAndADownloadOnlyByTheWholeID(t *testing.T) {
	try := func(n byte) ExportID {
		return NewExportID(make([]byte, stemBytes), bytes.Repeat([]byte{n}, endingBytes))
	}
	for name, first := range map[string]ExportID{"of this release": try(1), "of an earlier one": ExportID(try(1).Stem())} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.pin(export(first, ""))
			check := func(when string) {
				_, answer := r.Vet(export(try(2), ""))
				must.Equal(t, "what a repeat gets "+when, answer.Export.ID, first)
				_, byOwn := r.Export(first)
				_, byOther := r.Export(try(2))
				must.Equal(t, "it is found by its own id, and by the repeat's", []bool{byOwn, byOther}, []bool{true, false})
			}
			check("while it is active")
			r.expect("", end(first))
			for i := range recentlyEnded {
				r.pin(export(ExportID(fmt.Sprint(i)), ""))
				r.expect("", end(ExportID(fmt.Sprint(i))))
			}
			check("once it is only in the store")
		})
	}
}
