package base

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
)

func TestEachKeyLiesInItsOwnTableOnly(t *testing.T) {
	for _, primaryKey := range []string{"", "\x00", "\xff\xff\xff\xff\xff"} {
		k := RowKey(256, []byte(primaryKey))
		if k.Table() != 256 || string(k.PrimaryKey()) != primaryKey {
			t.Errorf("%q does not come apart as it was put together", k)
		}
		if TableSpan(255).Contains(k) || !TableSpan(256).Contains(k) || TableSpan(257).Contains(k) {
			t.Errorf("%q is not in table 256 alone", k)
		}
	}
}

func TestTile(t *testing.T) {
	for bounds, want := range map[string]bool{
		"az": true, "ammz": true, "": false, "am": false, "mz": false, "almz": false, "anmz": false, "azaz": false,
	} {
		var extents []Extent
		for i := 0; i < len(bounds); i += 2 {
			extents = append(extents, Extent{Span: Span{Key(bounds[i : i+1]), Key(bounds[i+1 : i+2])}})
		}
		if Tile(extents, Span{"a", "z"}) != want {
			t.Errorf("%v: want %t", extents, want)
		}
	}
}

func TestCodeOf(t *testing.T) {
	for err, want := range map[error]Code{
		nil: "", errors.New("other"): Unavailable, fmt.Errorf("wrapped: %w", Expired(EndIdle)): SnapshotExpired,
	} {
		if got := CodeOf(err); got != want {
			t.Errorf("%v: got %q, want %q", err, got, want)
		}
	}
}

func TestAnErrorKeepsItsFieldsWhenEncoded(t *testing.T) {
	for _, want := range []Error{{}, {Busy, "why", EndIdle, 7, 0, nil}, {Busy, "why", EndIdle, 7, 1.5, nil}, {Overflow, "why", "", 0, 0, new(0)}} {
		var got Error
		encoded, _ := want.MarshalMsg(nil)
		if rest, err := got.UnmarshalMsg(encoded); !reflect.DeepEqual(got, want) || err != nil || len(rest) > 0 || len(encoded) > want.Msgsize() {
			t.Errorf("%#v came back from %q as %#v: %v", want, encoded, got, err)
		}
	}
}
