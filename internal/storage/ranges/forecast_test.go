package ranges

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestOnlyTheRowsThatWritesNameMayChange(t *testing.T) {
	r := newRig(t)
	r.expect(OK, prepare(1, put(1, 5)))
	var commands [][]byte
	for _, c := range []Command{commit(1, 7), onePhase(8, put(0, 1), del(3)), prepare(2, put(5, 1))} {
		commands = append(commands, statemachine.Encode(nil, &c))
	}
	span := base.Span{Start: key(1), End: key(6)}
	keys, known := r.MayChange(within(statemachine.RowSpace, span), slices.Values(commands))
	must.Equal(t, "whether it knows of rows", known, true)
	must.Equal(t, "the rows", keys, []string{"c" + string(key(1)), "c" + string(key(3)), "c" + string(key(5))})
	bucket := Bucket{Oldest: 2, Newest: 4, Shelf: commonShelf}.prefix()
	keys, known = r.MayChange(within(bucket, span), slices.Values(commands))
	must.Equal(t, "whether it knows of a bucket on the common shelf", known, true)
	must.Equal(t, "its versions", keys, []string{bucket + string(key(1)), bucket + string(key(3)), bucket + string(key(5))})
	for _, prefix := range []string{Bucket{Oldest: 2, Newest: 4, Shelf: r.state.ownShelf(4)}.prefix(), piecePrefix(4), r.epoch().prefix()} {
		_, known = r.MayChange(within(prefix, span), slices.Values(commands))
		must.Equal(t, "whether it knows of other records", known, false)
	}
}
