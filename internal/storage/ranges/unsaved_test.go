package ranges

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestARowIsUnsavedUnlessEachLoggedWriteIsShownToBeStoredOrRefused(t *testing.T) {
	repeatable := func(c Command) Command { c.OnePhase.Repeat = "r"; return c }
	receipted := func(c Command) Command { c.Prepare.Receipt = "r"; return c }
	for name, c := range map[string]struct {
		log        []Command
		flushed    int // commands
		unreadable int // a row
		want       string
	}{
		"a stored put":                    {[]Command{onePhase(20, put(1, 7))}, 1, 0, ""},
		"a stored put in a bad block":     {[]Command{repeatable(onePhase(20, put(1, 7), put(2, 7)))}, 1, 1, "[1,7] until 20"},
		"a stored deletion":               {[]Command{repeatable(onePhase(20, del(1))), onePhase(30, put(2, 7))}, 2, 0, "[] until 20"},
		"a transfer from a bad block":     {[]Command{onePhase(20, add(1, 7), add(2, -7))}, 0, 2, "[1,0 1,7] until 20"},
		"a condition on a bad block":      {[]Command{onePhase(20, put(1, 7), ifVersion(10, del(2)))}, 0, 2, "[1,0 1,7] until 20"},
		"a stored failure":                {[]Command{repeatable(onePhase(20, ifVersion(5, put(1, 7))))}, 1, 0, ""},
		"a repeat of a stored add":        {[]Command{repeatable(onePhase(20, add(1, 7))), repeatable(onePhase(30, add(1, 7)))}, 1, 0, ""},
		"an add after a failed condition": {[]Command{onePhase(20, put(1, 50), ifVersion(5, del(3))), onePhase(30, add(1, 7))}, 0, 0, "[1,0 1,50 1,57 1,7] until 30"},
		"an undecided prepare":            {[]Command{prepare(1, add(1, 7))}, 0, 0, "[1,0 1,7] until 18446744073709551615"},
		"a prepare that was sent twice":   {[]Command{prepare(1, add(1, 7)), prepare(1, add(1, 7)), commit(1, 20)}, 0, 0, "[1,0 1,7] until 20"},
		"a prepare found undecided":       {[]Command{prepare(1, add(1, 7)), {Findings: &Findings{Verdicts: []Verdict{{Txn: attempt(1)}}}}}, 0, 0, "[1,0 1,7] until 18446744073709551615"},
		"a prepare that surely fails":     {[]Command{prepare(1, ifVersion(5, put(1, 7)))}, 0, 0, ""},
		"a prepare that met a lock":       {[]Command{prepare(1, ifVersion(10, put(2, 7))), prepare(2, add(1, 7), add(2, 7)), commit(1, 20)}, 3, 0, ""},
		"a repeat of a stored commit":     {[]Command{receipted(prepare(1, put(1, 7))), commit(1, 20), receipted(prepare(2, put(1, 7)))}, 2, 0, ""},
		"a stored commit":                 {[]Command{prepare(1, add(1, 7)), commit(1, 20)}, 2, 0, ""},
		"an aborted prepare":              {[]Command{prepare(1, add(1, 7)), {Abort: new(attempt(1))}}, 0, 0, ""},
		"a prepare before a second copy":  {[]Command{onePhase(20, put(1, 5)), prepare(1, add(1, 7)), onePhase(20, put(1, 5))}, 1, 0, "[1,5 1,12] until 18446744073709551615"},
		"a put before a second copy":      {[]Command{onePhase(20, put(2, 5)), onePhase(30, put(1, 7)), onePhase(20, put(2, 5))}, 1, 0, "[1,0 1,7] until 30"},
		"a put after the log was cut":     {[]Command{onePhase(20, put(2, 5)), onePhase(30, put(1, 7)), onePhase(20, put(2, 5))}, 1, 0, "[1,0 1,7] until 30"},
		"a prepare after the log was cut": {[]Command{onePhase(20, put(1, 5)), prepare(1, add(1, 7)), onePhase(20, put(1, 5))}, 1, 0, "[1,5 1,12] until 18446744073709551615"},
		"a prepare that was written over": {[]Command{prepare(1, ifVersion(5, put(1, 50))), onePhase(20, put(1, 7))}, 2, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.write(10, put(1, 0), put(2, 0))
			var log [][]byte
			for i, command := range c.log {
				log = append(log, statemachine.Encode(nil, &command))
				if i < c.flushed {
					r.apply(command)
				}
			}
			if strings.HasSuffix(name, "was cut") {
				log = log[c.flushed:]
			}
			rows := must.Get(r.UnsavedRows([][][]byte{log}, func(keys map[string]bool) (Archived, error) {
				records := map[string][]byte{}
				for k := range keys {
					records[k] = r.buffer.Get(k)
				}
				delete(records, statemachine.RowSpace+string(key(c.unreadable)))
				return Archived{Records: records}, nil
			}))
			got := ""
			if row, unsaved := rows[statemachine.RowSpace+string(key(1))]; unsaved {
				var versions []string
				for _, v := range row.Versions {
					versions = append(versions, show(decodeVersion(v).Row))
				}
				got = fmt.Sprint(versions, " until ", row.Last)
			}
			must.Equal(t, "the first row", got, c.want)
		})
	}
}
